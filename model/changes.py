"""A change that is begun and cannot be finished stays in the view for good. This checks when one may begin.

The rules only leave steps out of `protocol.py`, so they cannot cause a stale read. Here each change is tried on every
mix of running and absent servers, and must leave those that run able to do all that they could before.
"""

from itertools import product

from model import protocol
from model.search import Result, Schedule
from model.state import Setup

RULES = {
    "old-council": "a change begins only if the councils that the view has can publish it",
    "new-council": "a hand-over begins only if a majority of the new council answers",
    "spare": "and only if that council can lose as many servers as the old one, or three",
    "newcomer": "and only if one of its newcomers answers",
}
_TEN = Setup(10, 7, 10, (tuple(range(10)),), least_majority=7, outvoted=3, key_notes=True)


def _spare(setup, council, running):
    return sum(member in running for member in setup.councils[council]) - setup.majority(council)


def may_bid(setup, running):
    return setup.without == "old-council" or _spare(setup, 0, running) >= 0


def may_hand_over(setup, running):
    wanted = 0 if setup.without == "spare" else max(0, min(setup.outvoted, _spare(setup, 0, running)))
    gains = setup.without == "newcomer" or running[-1] >= _TEN.slots
    return may_bid(setup, running) and gains and (setup.without == "new-council" or _spare(setup, 1, running) >= wanted)


def _abilities(schedule, running):
    """Whether these servers can read, and whether one of them can restart and count again."""
    state = schedule.state
    view = state.servers[running[0]].view
    witnesses = [n for n in running if state.servers[n].witness]
    polled = protocol.is_polled(state.left, view, dict.fromkeys(running, True))
    reads = len(witnesses) >= state.left.write or (len(witnesses) >= state.left.read and polled)
    schedule.do("restart", running[0])
    restarts = schedule.recover(running)
    schedule.state = state
    return reads, restarts


def _harms(setup, running, change):
    """Also after up to three more of the founders have stopped."""
    before, after = Schedule(setup), Schedule(setup)
    change(after, running)
    for lost in range(setup.outvoted + 1):
        left = [n for n in running if not 1 < n <= 1 + lost]
        (read, restarted), (reads, restarts) = _abilities(before, left), _abilities(after, left)
        # A grid that has grown needs a larger poll, so its reads are compared only while nothing else fails.
        if restarted > restarts or (read > reads and not (lost and running[-1] >= _TEN.slots)):
            return tuple(after.trace)
    return ()


def _hand_over(schedule, running):
    if may_hand_over(schedule.state.left, running):
        schedule.do("hand_over", 0, 1)
        schedule.finish(0, running)


def _take_a_running_holders_slot(schedule, running):
    if running[-1] >= _TEN.slots and may_bid(schedule.state.left, running):
        schedule.join(running[-1], 1, running)


def exhaust_changes(without=""):
    """A grid of ten, of which four or more run, admits up to eleven, of which any number run."""
    cases = [(up, new, started) for up, new in product(range(4, 11), range(1, 12)) for started in range(new + 1)]
    for count, (up, new, started) in enumerate(cases, 1):
        setup = _TEN._replace(servers=10 + new, councils=(*_TEN.councils, tuple(range(10 + new))), without=without)
        running = [*range(up), *range(10, 10 + started)]
        for change in _hand_over, _take_a_running_holders_slot:
            if trace := _harms(setup, running, change):
                return Result(count, 0, f"an outage, with {up} founders and {started} of {new} newcomers up", trace)
    return Result(len(cases), 0)
