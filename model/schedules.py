"""Schedules too long for the searches to find."""

from model.protocol import is_free, stale_read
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


def stand_ins_are_stranded(without="", flapping=False):
    """Six are cut off and replaced early, a seventh loses its disk, and the six return. One lost disk must not matter.

    If the link is `flapping`, the six first take their slots back from the stand-ins, early if the rules let them.
    """
    everyone = range(21)
    schedule = Schedule(Setup(10, 7, 21, (tuple(everyone),), 7, 3, key_notes=True, early=True, without=without))

    def take(n, slot, reachable):
        schedule.do("stand_in" if is_free(schedule.state, n) else "join", n, slot)
        schedule.finish(n, reachable)

    for slot in range(6):
        take(10 + slot, slot, everyone[6:])
    schedule.acknowledge(range(15, 8, -1))
    for slot in range(6) if flapping else ():
        schedule.do("gossip", 6, slot)
        take(slot, slot, [*everyone[:10], *everyone[16:]])
    schedule.do("wipe", 9)
    failure = "" if schedule.recover(everyone) else "never recovers"
    return Result(1, schedule.state.saved, failure if stale_read(schedule.state) is None else "stale read")


def a_source_goes_into_debt(without=""):
    """A replaced holder misses a save, answers a joiner, and takes its slot back early. The joiner then adopts."""
    source, other, stand_in, joiner, councillor = range(5)
    schedule = Schedule(Setup(2, 2, 5, ((councillor,),), 1, 0, key_notes=True, early=True, without=without, hasty=True))
    schedule.do("join", stand_in, 0)
    schedule.finish(stand_in, [councillor, other])
    schedule.acknowledge([stand_in, other])
    schedule.do("gossip", councillor, source)
    schedule.do("join", joiner, 1)
    schedule.do("hurry", joiner)
    schedule.do("ask", joiner, source)
    schedule.do("stand_in", source, 0)
    for _ in "record", "verify", "record", "verify":
        schedule.round(source, [councillor, other])
    schedule.finish(joiner, [councillor, source])
    return Result(1, schedule.state.saved, "" if stale_read(schedule.state) is None else "stale read")


def holders_return_to_debtors(at_once=3, lost=(), without=""):
    """Six are cut off and replaced early, miss a save, and take their slots back before any debt is paid.

    So many bid `at_once`. Only one holder besides the stand-ins has the save, and the `lost` servers lose their disks
    once the bids are out.
    """
    everyone = range(21)
    schedule = Schedule(Setup(10, 7, 21, (tuple(everyone),), 7, 3, key_notes=True, early=True, without=without))
    for slot in range(6):
        schedule.do("stand_in", 10 + slot, slot)
        schedule.finish(10 + slot, everyone[6:])
    schedule.acknowledge(range(15, 8, -1))
    for first in range(0, 6, at_once):
        returning = range(first, min(first + at_once, 6))
        for n in returning:
            schedule.do("gossip", 6, n)
            schedule.do("join", n, n)
            schedule.round(n, everyone)
        for n in () if first else lost:
            schedule.do("wipe", n)
        for n in returning:
            schedule.finish(n, everyone)  # Those that lack the save answer first.
    failure = "" if schedule.recover(everyone) else "never recovers"
    for n in range(6):  # A join that has lost a source is tried again.
        if not (schedule.state.servers[n].witness or schedule.join(n, n, everyone)):
            failure = failure or "not handed back"
    return Result(1, schedule.state.saved, failure if stale_read(schedule.state) is None else "stale read")
