"""Every history of one server's disks, slots and eras. Does it ever claim to reach back further than it knows?

Every slot acknowledges saves all the time. A join adopts all of the eras that its sources vouch for.
Under release 0.7.0, a substitute disk logs its joins and what it learns, for the real one's return.
"""

from collections import deque
from itertools import product
from typing import NamedTuple

from model.search import Result, unwound
from tenfold.protocol.membership.eras import Reach
from tenfold.protocol.membership.view import NO_SLOT

RULES = {"sealed": "a server that comes back to a slot keeps an era only if it held a slot when that era ended"}
ERAS, SLOTS, JOINS = 3, (0, 1), 3


class Disk(NamedTuple):
    reach: Reach
    missed: frozenset
    """The eras and slots of the saves that it lacks."""


class State(NamedTuple):
    era: int
    slot: int
    """The one that the view gives this server."""
    is_witness: bool
    disk: Disk
    missing: Disk | None = None
    joins: tuple = ()


def _saving(state):
    """This server's slot acknowledges only while it is a witness."""
    others = {(state.era, slot) for slot in SLOTS if slot != state.slot}
    own = {(state.era, state.slot)} if state.is_witness else set()
    disk, missing = state.disk, state.missing
    return state._replace(
        disk=disk._replace(missed=disk.missed | others),
        missing=missing and missing._replace(missed=missing.missed | others | own),
    )


def _joined(reach, slot, vouched, era, stayed, without):
    return (reach._replace(sealed=ERAS) if without else reach).after_join(slot, vouched, era, stayed=stayed)


def _steps(state, without):
    era, disk = state.era, state.disk
    yield "replace", state._replace(slot=NO_SLOT, is_witness=False)
    if era + 1 < ERAS:
        yield "new era", state._replace(era=era + 1)
    if state.is_witness:
        yield "poll", state._replace(disk=disk._replace(reach=disk.reach._replace(sealed=era)))
    if not state.missing:
        empty = Disk(Reach(NO_SLOT, 0, 0), frozenset(product(range(era + 1), SLOTS)))
        yield "swap", state._replace(is_witness=False, missing=disk, disk=empty)
    elif all(since for _, since, _, _ in state.joins):
        reach = state.missing.reach
        for join in state.joins:
            reach = _joined(reach, *join, without)
        back = Disk(reach, state.missing.missed & disk.missed)
        yield "put back", state._replace(is_witness=False, missing=None, joins=(), disk=back)
    for slot in SLOTS if state.slot == NO_SLOT else (state.slot,):
        for vouched in range(era + 1) if len(state.joins) < JOINS else ():
            stayed = slot == state.slot
            reach = _joined(disk.reach, slot, vouched, era, stayed, without)
            missed = frozenset(save for save in disk.missed if save[0] < vouched)
            joins = (*state.joins, (slot, reach.since, era, stayed)) if state.missing else ()
            after = state._replace(slot=slot, is_witness=True, disk=Disk(reach, missed), joins=joins)
            yield ("join", slot, vouched), after


def _overreaches(state):
    """Of the present era it must know its own slot's saves, and of each earlier one those of some slot."""
    reach, missed = state.disk
    if state.slot == NO_SLOT or reach.slot != state.slot:
        return False
    earlier = range(reach.since, state.era)
    return (state.era, state.slot) in missed or any(all((era, slot) in missed for slot in SLOTS) for era in earlier)


def exhaust_reaches(without=""):
    start = _saving(State(0, 0, True, Disk(Reach(0, 0, 0), frozenset())))
    visited, queue = {start}, deque([(start, None)])
    while queue:
        state, path = queue.popleft()
        for step, after in _steps(state, without):
            if (after := _saving(after)) not in visited:
                visited.add(after)
                if _overreaches(after):
                    return Result(len(visited), len(visited), "a save is denied", unwound((path, step)))
                queue.append((after, (path, step)))
    return Result(len(visited), len(visited))
