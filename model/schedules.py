"""A schedule too long for the searches to find."""

from model.protocol import stale_read
from model.search import Result, Schedule
from model.state import Setup


def councillors_forget(without="", hasty=False):
    """Three times, a councillor records that a stand-in holds a slot, is rolled back, and polls those yet to hear.

    A `hasty` stand-in publishes that in one round.
    """
    old, other, stand_in, a, b, c, d, e = range(8)
    setup = Setup(2, 2, 8, ((a, b, c, d, e),), least_majority=3, outvoted=1, hasty=hasty, without=without)
    schedule = Schedule(setup)

    def record_and_forget(councillor, unaware):
        schedule.do("ask", stand_in, councillor)
        schedule.do("roll_back", councillor, True)
        schedule.do("poll", councillor)
        schedule.finish(councillor, unaware)

    schedule.do("join", stand_in, 0)
    for _ in "record", "verify", "adopt":
        schedule.round(stand_in, [a, b, c, other])
    if hasty:
        schedule.do("hurry", stand_in)
    else:
        record_and_forget(a, [b, d, e])
        record_and_forget(b, [a, d, e])
        schedule.round(stand_in, [c])
    record_and_forget(a, [b, d, e])
    schedule.round(stand_in, [b, c])
    schedule.acknowledge([stand_in, other])
    stale = stale_read(schedule.state) == (old,)
    return Result(1, schedule.state.saved, "stale read" * stale, tuple(schedule.trace) * stale)
