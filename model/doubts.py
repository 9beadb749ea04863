"""Every history of one version that is passed on as a doubt, judged by the rule of `protocol/membership/refutation.py`.

A join is one step here, since `protocol.py` covers its messages. Four slots, a quorum of three and one forgetful disk
stand for ten, seven and three. The rule must never clear a saved version, and always one that too few acknowledged.
"""

from collections import deque
from typing import NamedTuple

from model.search import Result, unwound
from model.state import put

SLOTS, WRITE, FORGETFUL = 4, 3, 1
SERVERS = 6
NEVER, LOST, MAYBE = range(3)

RULES = {
    "bequests": "an heir does not deny what its predecessor may have acknowledged",
    "earlier-juries": "an heir counts once the jury of its arrival is clear",
    "excuses": "a lost disk need not deny",
    "full-jury": "a jury is clear only with a write quorum of denials and lost disks",
}


class Disk(NamedTuple):
    kept: bool = False
    share: bool = False
    doubt: bool = False
    blank: bool = False
    bequests: tuple = ()
    """(slot, tenure, jury)"""


class State(NamedTuple):
    holders: tuple
    disks: tuple
    joins: int
    losses: int
    stopped: frozenset = frozenset()
    """Those that have forgotten and not joined since."""
    forgetful: frozenset = frozenset()
    acks: frozenset = frozenset()
    """The slots whose acknowledgements can still count together."""
    written: frozenset = frozenset()
    saved: bool = False


def is_clear(state, jury, without):
    def past(slot, tenure, server):
        disk = state.disks[server]
        older = next((older for *place, older in disk.bequests if place == [slot, tenure]), None)
        if disk.share or (older and without == "earlier-juries"):
            return MAYBE
        if older:
            return NEVER if without == "bequests" or is_clear(state, older, without) else MAYBE
        return LOST if disk.blank or not disk.kept else NEVER

    pasts = [past(slot, *holder) for slot, holder in enumerate(jury)]
    lost = pasts.count(LOST)
    excused = lost if lost <= FORGETFUL and without != "excuses" else 0
    return pasts.count(NEVER) + excused >= WRITE - (without == "full-jury")


def _join(state, server, slot, adopts):
    disk, (tenure, holder) = state.disks[server], state.holders[slot]
    if adopts and not (disk.share or disk.doubt):
        disk = disk._replace(doubt=True, blank=not disk.kept)
    if holder != server and disk.doubt:
        disk = disk._replace(bequests=(*disk.bequests, (slot, tenure + 1, state.holders)))
    return state._replace(
        holders=put(state.holders, slot, (tenure + (holder != server), server)),
        disks=put(state.disks, server, disk._replace(kept=True)),
        joins=state.joins - 1,
        stopped=state.stopped - {server},
        acks=state.acks - {slot},
    )


def _successors(state, without):
    servers = [server for _, server in state.holders]
    for slot, server in enumerate(servers):
        if server not in state.stopped and not state.saved:
            acks, disks = state.acks | {slot}, put(state.disks, server, Disk(kept=True, share=True))
            after = state._replace(acks=acks, disks=disks, written=state.written | {server}, saved=len(acks) == WRITE)
            yield ("acknowledge", server), after
    for server, disk in enumerate(state.disks):
        slots = [servers.index(server)] if server in servers else range(SLOTS)
        for slot in slots if state.joins and state.written else ():
            for adopts in (True,) if state.saved else (True, False):
                yield ("join", server, slot, adopts), _join(state, server, slot, adopts)
        if state.losses and disk.kept and len(forgetful := state.forgetful | {server}) <= FORGETFUL:
            for kind, old in ("wipe", Disk()), ("roll_back", Disk(kept=True)):
                after = state._replace(disks=put(state.disks, server, old), losses=state.losses - 1)
                yield (kind, server), after._replace(forgetful=forgetful, stopped=state.stopped | {server})
        if disk.doubt and server in servers and is_clear(state, state.holders, without):
            yield ("drop", server), state._replace(disks=put(state.disks, server, Disk(kept=True)))


def _failure(state, without):
    clear = is_clear(state, state.holders, without)
    if state.saved and clear:
        return "a save is refuted"
    return "never refuted" if len(state.written) < WRITE - FORGETFUL and not clear else ""


def exhaust_doubts(joins, without=""):
    disks = tuple(Disk(kept=server < SLOTS) for server in range(SERVERS))
    start = State(tuple((0, server) for server in range(SLOTS)), disks, joins, losses=2)
    visited, queue, saves = {hash(start)}, deque([(start, None)]), 0
    while queue:
        state, path = queue.popleft()
        for step, after in _successors(state, without):
            if (name := hash(after)) not in visited:
                visited.add(name)
                saves += after.saved
                if failure := _failure(after, without):
                    return Result(len(visited), saves, failure, unwound((path, step)))
                queue.append((after, (path, step)))
    return Result(len(visited), saves)
