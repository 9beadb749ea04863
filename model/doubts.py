"""Every history of one version that is passed on as a doubt, judged by the rule of `protocol/membership/refutation.py`.

A join is one step here, since `protocol.py` covers its messages. Four slots, a quorum of three, two shares to read, and
one forgetful disk or one liar stand for ten, seven, three and three. The rule must never refute a saved version, and
without the liar always one that too few acknowledged.
"""

from collections import deque
from typing import NamedTuple

from model.search import Result, unwound
from model.state import put

SLOTS, WRITE, READ, SHARES, FORGETFUL = 4, 3, 2, 2, 1
SERVERS = 6
LIAR = 0
NEVER, LOST, MAYBE = range(3)

RULES = {
    "takeovers": "a successor does not deny what its predecessor may have acknowledged",
    "earlier-holders": "a successor counts once the holders of its arrival refute the version",
    "lost-disks": "a lost disk need not deny a version that has too few shares left",
    "seven-denials": "any other version takes a write quorum of denials",
}


class Disk(NamedTuple):
    kept: bool = False
    share: bool = False
    doubt: bool = False
    blank: bool = False
    takeovers: tuple = ()
    """(slot, tenure, holders)"""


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
    lying: bool = False


def refutes(state, holders, without):
    def past(slot, tenure, server):
        disk = state.disks[server]
        older = next((older for *place, older in disk.takeovers if place == [slot, tenure]), None)
        if state.lying and server == LIAR:
            return NEVER
        if disk.share or (older and without == "earlier-holders"):
            return MAYBE
        if older:
            return NEVER if without == "takeovers" or refutes(state, older, without) else MAYBE
        return LOST if disk.blank or not disk.kept else NEVER

    pasts = [past(slot, *holder) for slot, holder in enumerate(holders)]
    never = pasts.count(NEVER)
    if never >= (READ if without == "seven-denials" else WRITE):
        return True
    return without != "lost-disks" and never >= READ and pasts.count(MAYBE) < SHARES


def _join(state, server, slot, adopts):
    disk, (tenure, holder) = state.disks[server], state.holders[slot]
    if adopts and not (disk.share or disk.doubt):
        disk = disk._replace(doubt=True, blank=not disk.kept)
    if holder != server and disk.doubt:
        disk = disk._replace(takeovers=(*disk.takeovers, (slot, tenure + 1, state.holders)))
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
            after = state._replace(disks=put(state.disks, server, Disk()), losses=state.losses - 1)
            yield ("wipe", server), after._replace(forgetful=forgetful, stopped=state.stopped | {server})
        if disk.doubt and server in servers and refutes(state, state.holders, without):
            yield ("drop", server), state._replace(disks=put(state.disks, server, Disk(kept=True)))


def _failure(state, without):
    refuted = refutes(state, state.holders, without)
    if state.saved and refuted:
        return "a save is refuted"
    return "never refuted" if len(state.written) < SHARES and not (refuted or state.lying) else ""


def exhaust_doubts(joins, without="", *, liar=False):
    disks = tuple(Disk(kept=server < SLOTS) for server in range(SERVERS))
    start = State(tuple((0, server) for server in range(SLOTS)), disks, joins, losses=0 if liar else 2, lying=liar)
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
