"""Every history of one version that is passed on as a doubt, judged by the rule of `protocol/membership/refutation.py`.

A join is one step here, since `protocol.py` covers its messages. One that goes into debt adopts the version in a later
step, or never. Four slots, a quorum of three, two shares to read, and one forgetful disk or one liar stand for ten,
seven, three and three. The write may reach any holder at any time. The rule must never refute a saved version, and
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
    "every-debt": "a server remembers each tenure since it last caught up, and not only the last",
    "whole-debtors": "going into debt is not losing a disk",
    "merged-spells": "takeovers that no longer fit are merged, and not dropped",
    "circles": "juries that wait only for each other refute the version",
    "void-takeovers": "an old disk does not speak for the tenures that it remembers",
}


class Spell(NamedTuple):
    slot: int
    first: int
    last: int
    jury: tuple
    """(slot, server, first tenure, last tenure)"""


class Disk(NamedTuple):
    kept: bool = False
    """It has caught up at some time."""
    share: bool = False
    doubt: bool = False
    blank: bool = False
    debt: bool = False
    takeovers: tuple = ()
    merged: tuple = ()


class State(NamedTuple):
    holders: tuple
    disks: tuple
    joins: int
    losses: int
    room: int
    """How many takeovers a disk keeps apart."""
    most_forgetful: int
    stopped: frozenset = frozenset()
    """Those that have forgotten and not joined since."""
    forgetful: frozenset = frozenset()
    backups: frozenset = frozenset()
    """(server, disk) of heirs, from just before they got their shares. Other old disks answer as empty ones do."""
    acks: frozenset = frozenset()
    """The slots whose acknowledgements can still count together."""
    written: frozenset = frozenset()
    saved: bool = False
    lying: bool = False


def _jury(holders):
    return tuple((slot, server, tenure, tenure) for slot, (tenure, server) in enumerate(holders))


def _testimony(state, juror, without):
    """What it says for itself, and the juries that must refute the version before that counts."""
    slot, server, first, last = juror
    disk = state.disks[server]
    spells = [s for s in (*disk.merged, *disk.takeovers) if s.slot == slot and s.first <= last and first <= s.last]
    if state.lying and server == LIAR:
        return NEVER, ()
    if disk.share or (spells and without == "earlier-holders"):
        return MAYBE, ()
    is_whole = (disk.kept and not disk.blank) or any(spell.first <= first for spell in spells)
    return NEVER if is_whole else LOST, () if without == "takeovers" else [spell.jury for spell in spells]


def _suffice(pasts, without):
    never = SLOTS - pasts.count(LOST) - pasts.count(MAYBE)
    if never >= (READ if without == "seven-denials" else WRITE):
        return True
    return without != "lost-disks" and never >= READ and pasts.count(MAYBE) < SHARES


def is_refuted(state, without):
    def refutes(jury):
        pasts = {}
        for server, past, older in said[jury]:
            pasts[server] = max(pasts.get(server, NEVER), past if refuting.issuperset(older) else MAYBE)
        return _suffice(list(pasts.values()), without)

    said, juries = {}, [_jury(state.holders)]
    for jury in juries:
        if jury not in said:
            said[jury] = [(juror[1], *_testimony(state, juror, without)) for juror in jury]
            juries += [each for *_, older in said[jury] for each in older]
    refuting = set() if without == "circles" else set(said)
    while (found := set(filter(refutes, said))) != refuting:
        refuting = found
    return juries[0] in refuting


def _merged(spells):
    tenures = {}
    for slot, server, *ends in (juror for spell in spells for juror in spell.jury):
        tenures.setdefault((slot, server), []).extend(ends)
    jury = tuple((*place, min(ends), max(ends)) for place, ends in sorted(tenures.items()))
    return Spell(spells[0].slot, spells[0].first, spells[-1].last, jury)


def _with_takeover(state, disk, new, without):
    takeovers, merged = (*disk.takeovers, new), disk.merged
    if without == "every-debt" and not disk.doubt:
        takeovers, merged = (new,), ()
    if len(takeovers) > state.room:
        oldest, takeovers = takeovers[0], takeovers[1:]
        spell = _merged([*(spell for spell in merged if spell.slot == oldest.slot), oldest])
        if without != "merged-spells":
            merged = (*(other for other in merged if other.slot != oldest.slot), spell)
    return disk._replace(takeovers=takeovers, merged=merged)


def _adopted(disk):
    return disk if disk.share or disk.doubt else disk._replace(doubt=True, blank=not disk.kept)


def _join(state, server, slot, how, without):
    """A holder that is in debt may also begin a new tenure, having been outbid."""
    disk, (tenure, holder) = state.disks[server], state.holders[slot]
    is_new = holder != server or how == "owes"
    if how == "adopts":
        disk = _adopted(disk)
    disk = disk._replace(debt=how == "owes", kept=how != "owes" or (disk.kept and without != "whole-debtors"))
    if disk.share or not (disk.doubt or disk.debt):
        disk = disk._replace(takeovers=(), merged=())
    elif is_new:
        disk = _with_takeover(state, disk, Spell(slot, tenure + 1, tenure + 1, _jury(state.holders)), without)
    return state._replace(
        holders=put(state.holders, slot, (tenure + is_new, server)),
        disks=put(state.disks, server, disk),
        joins=state.joins - 1,
        stopped=state.stopped - {server},
        acks=state.acks - {slot},
    )


def _joins(state, server, slots, without):
    disk = state.disks[server]
    ways = ["adopts"] + ["denies"] * (not state.saved) + ["owes"] * (len(slots) > 1 or disk.debt)
    for slot in slots:
        for how in ways:
            yield ("join", server, slot, how), _join(state, server, slot, how, without)


def _losses(state, server, without):
    if len(forgetful := state.forgetful | {server}) <= state.most_forgetful:
        after = state._replace(losses=state.losses - 1, forgetful=forgetful, stopped=state.stopped | {server})
        yield ("wipe", server), after._replace(disks=put(state.disks, server, Disk()))
        for old in (disk for owner, disk in state.backups if owner == server):
            disk = (old if without == "void-takeovers" else Disk(doubt=True))._replace(kept=False, blank=True)
            yield ("restore", server), after._replace(disks=put(state.disks, server, disk._replace(debt=False)))


def _acknowledged(state, server, slot):
    disk, acks = state.disks[server], state.acks | {slot}
    return state._replace(
        disks=put(state.disks, server, Disk(kept=True, share=True)),
        backups=state.backups | {(server, disk)} if disk.doubt and state.losses else state.backups,
        acks=acks,
        written=state.written | {server},
        saved=len(acks) == WRITE,
    )


def _successors(state, refuted, without):
    servers = [server for _, server in state.holders]
    for slot, server in enumerate(servers):
        # The first holders differ only in who lies, so the write reaches the liar or its neighbour first.
        if server not in state.stopped and not state.saved and (state.written or server <= state.lying):
            yield ("acknowledge", server), _acknowledged(state, server, slot)
    for server, disk in enumerate(state.disks):
        if state.joins and state.written:
            yield from _joins(state, server, [servers.index(server)] if server in servers else range(SLOTS), without)
        if state.losses and (disk.kept or disk.debt):
            yield from _losses(state, server, without)
        if disk.debt and server in servers:
            yield ("adopt", server), state._replace(disks=put(state.disks, server, _adopted(disk)))
        elif disk.doubt and server in servers and refuted and server not in state.stopped:
            yield ("drop", server), state._replace(disks=put(state.disks, server, Disk(kept=True)))


def _failure(state, refuted):
    if state.saved and refuted:
        return "a save is refuted"
    is_due = len(state.written) < SHARES and len(state.forgetful) <= FORGETFUL and not state.lying
    return "never refuted" if is_due and not refuted else ""


def exhaust_doubts(joins, without="", *, liar=False, losses=2, room=1, forgetful=FORGETFUL):
    disks = tuple(Disk(kept=server < SLOTS) for server in range(SERVERS))
    holders = tuple((0, server) for server in range(SLOTS))
    start = State(holders, disks, joins, 0 if liar else losses, room, forgetful, lying=liar)
    visited, queue, saves = {hash(start)}, deque([(start, True, None)]), 0
    while queue:
        state, refuted, path = queue.popleft()
        for step, after in _successors(state, refuted, without):
            if (name := hash(after)) not in visited:
                visited.add(name)
                saves += after.saved
                if failure := _failure(after, verdict := is_refuted(after, without)):
                    return Result(len(visited), saves, failure, unwound((path, step)))
                queue.append((after, verdict, (path, step)))
    return Result(len(visited), saves)
