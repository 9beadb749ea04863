"""A change that is begun and cannot be finished stays in the view for good. This checks when one may begin.

The rules only leave steps out of `protocol.py`, so they cannot cause a stale read. Here each change is tried on every
mix of running and absent servers, and must leave those that run able to do all that they could before.

A hand-over that shuts out a retired key is *pressing*. It may cost spare servers, but must still come to an end.
"""

from itertools import product
from typing import NamedTuple

from model import protocol
from model.search import Result, Schedule
from model.state import UNPROVEN, Setup

RULES = {
    "old-council": "a change begins only if the councils that the view has can publish it",
    "new-council": "a hand-over begins only if a majority of the new council answers",
    "new-poll": "and only if those answers are a poll of it",
    "spare": "unless it is pressing, only if that council can lose as many servers as the old one, or three",
    "spare-for-saves": "those are counted against what a save needs, and not against a majority",
    "spare-for-polls": "nor against the ten that could fill every slot",
    "newcomer": "and only if one of its newcomers answers",
}
_TEN = Setup(10, 7, 10, (tuple(range(10)),), least_majority=7, outvoted=3, key_notes=True)


class Case(NamedTuple):
    old: int
    """The size of the present council. Its first ten hold the slots."""
    up: int
    new: int
    started: int
    informed: int
    """How many of the newcomers that run have polled the group already."""

    @property
    def councils(self):
        return tuple(range(self.old)), tuple(range(self.old + self.new))

    @property
    def running(self):
        return [*range(self.up), *range(self.old, self.old + self.started)]

    def knows(self, n):
        return n < self.old + self.informed

    def start(self, without=""):
        schedule = Schedule(_TEN._replace(servers=self.old + self.new, councils=self.councils, without=without))
        servers = enumerate(schedule.state.servers)
        schedule.state = schedule.state._replace(
            servers=tuple(s if self.knows(n) else s._replace(informed=False, memory=UNPROVEN) for n, s in servers)
        )
        return schedule


def cases():
    """A grid of ten, of which four or more run, admits up to eleven, of which any number run, and have polled.

    A grid of 13, with up to three down, admits one: the only growth that leaves the size of a poll as it is.
    """
    grids = [*product([13], range(10, 14), [1]), *product([10], range(4, 11), range(1, 12))]
    for old, up, new in grids:
        for started in range(new + 1):
            yield from (Case(old, up, new, started, informed) for informed in range(started + 1))


def _answering(setup, council, running):
    return sum(member in running for member in setup.councils[council])


def _save_size(setup, council):
    return len(setup.councils[council]) - setup.majority(council) + 1 + setup.outvoted


def _spare(setup, council, running):
    needed = _save_size(setup, council)
    if setup.without == "spare-for-saves":
        needed = setup.majority(council)
    if setup.without == "spare-for-polls":
        needed = min(needed, max(setup.slots, setup.majority(council)))
    return _answering(setup, council, running) - needed


def may_bid(setup, running):
    return setup.without == "old-council" or _answering(setup, 0, running) >= setup.majority(0)


def may_hand_over(state, running, pressing):
    setup = state.left
    both = state.servers[0].view._replace(councils=(0, 1))
    informed = {n: state.servers[n].informed for n in running}
    has_spare = _spare(setup, 1, running) >= min(setup.outvoted, _spare(setup, 0, running))
    kept = {
        "new-council": _answering(setup, 1, running) >= setup.majority(1),
        "new-poll": protocol.is_polled(setup, both, informed),
        "spare": pressing or has_spare,
        "newcomer": pressing or running[-1] not in setup.councils[0],
    }
    return may_bid(setup, running) and all(holds or rule == setup.without for rule, holds in kept.items())


class Abilities(NamedTuple):
    reads: bool
    saves: bool
    restarts: bool
    """One of them can restart and count again."""


def _abilities(schedule, running):
    """At once, before any stand-in has come."""
    state = schedule.state
    setup, view = state.left, state.servers[running[0]].view
    witnesses = sum(state.servers[n].witness for n in running)
    informed = {n: state.servers[n].informed for n in running}
    reads = witnesses > setup.write or (witnesses >= setup.read and protocol.is_polled(setup, view, informed))
    saves = witnesses == setup.slots or (
        witnesses >= setup.write and protocol.is_polled(setup, view, informed, spare=setup.outvoted)
    )
    schedule.do("restart", running[0])
    restarts = schedule.recover(running)
    schedule.state = state
    return Abilities(reads, saves, restarts)


def _harm(case, without, change):
    """What is lost by it, also after up to three more of the holders have stopped."""
    after = case.start(without)
    change(after, case.running)
    if not (trace := tuple(after.trace)):
        return None
    before, pressing = case.start(without), change is _hand_over_pressing
    for lost in range(1 if pressing else _TEN.outvoted + 1):
        left = [n for n in case.running if not 1 < n <= 1 + lost]
        had, has = _abilities(before, left), _abilities(after, left)
        # A grid that has grown needs a larger poll, so its reads are compared only while nothing else fails.
        waived = {"reads": lost and case.started, "saves": pressing}
        for name, was, now in zip(Abilities._fields, had, has, strict=True):
            if was > now and not waived.get(name):
                return f"an outage of {name}, with {lost} more down in {case}", trace
    return None


def _hand_over(schedule, running, pressing=False):
    """Newcomers poll once the view names them."""
    if may_hand_over(schedule.state, running, pressing):
        schedule.do("hand_over", 0, 1)
        schedule.finish(0, running)
        for n in running[1:]:
            schedule.do("gossip", 0, n)
        for n in running:
            if not schedule.state.servers[n].informed:
                schedule.do("poll", n)
                schedule.finish(n, running)


def _hand_over_pressing(schedule, running):
    _hand_over(schedule, running, pressing=True)


def _take_a_running_holders_slot(schedule, running):
    if running[-1] not in schedule.state.left.councils[0] and may_bid(schedule.state.left, running):
        schedule.join(running[-1], 1, running)


def exhaust_changes(without="", among=None):
    count = 0
    for count, case in enumerate(among or cases(), 1):
        for change in _hand_over, _hand_over_pressing, _take_a_running_holders_slot:
            if change is _take_a_running_holders_slot and case.informed:
                continue  # A bid goes to the old council alone.
            if harm := _harm(case, without, change):
                return Result(count, 0, *harm)
    return Result(count, 0)
