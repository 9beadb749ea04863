"""The checker on histories written by hand: what it must allow, and one for each way in which it must object."""

import pytest

from tests.history.checker import NO_ID, check, needless_failures
from tests.history.record import Call, History, Holding, Outcome, digest_of, updated

DONE, FAILED, UNKNOWN, CANCELLED = Outcome.DONE, Outcome.FAILED, Outcome.UNKNOWN, Outcome.CANCELLED


def v(number):
    return number, f"id{number}"


def edit(who, start_s, end_s, data, result, kind="append", **more):
    """`result` is an outcome, or the confirmed (sequence number, size)."""
    done = (
        {"outcome": result}
        if isinstance(result, Outcome)
        else {"outcome": DONE, "version": v(result[0]), "size": result[1]}
    )
    return Call("f", who, kind, start_s, data=data, end_s=end_s, **done, **more)


def read(start_s, end_s, data, **more):
    return Call("f", "reader", "read", start_s, end_s=end_s, outcome=DONE, digest=digest_of(data), **more)


def watched(at_s, number, size):
    return Call("f", "w", "watch", 0.5, end_s=at_s, outcome=DONE, version=v(number), size=size)


def held(at_s, *numbers, server="s0", share=0, **more):
    return Holding(at_s, server, "f", [(v(number), share) for number in numbers], v(max(numbers)), **more)


def objections(events, complete=False, sizes=()):
    calls = [Call("f", "a", "create", 0, data=b"_", end_s=0, outcome=DONE)]
    calls += [event for event in events if isinstance(event, Call)]
    holdings = [event for event in events if isinstance(event, Holding)]
    return [violation.check for violation in check(History(calls, holdings, complete, sizes={"f": set(sizes)}))]


A = edit("a", 1, 2, b"A", (1, 2))
IF_A = {"if_version": v(1), "if_digest": digest_of(b"_A")}
B = edit("b", 3, 4, b"B", (2, 3))
UNAWARE = edit("a", 5, 8, b"C", (3, 4))
"""Its first attempt is on A, which its session saved last, and few servers take that."""
SEVEN = [held(1.5, 1, server=f"s{number}", share=number) for number in range(7)]

ALLOWED = {
    "racing appends in either order": [
        edit("a", 1, 4, b"A", (2, 3)),
        edit("b", 2, 3, b"B", (1, 2)),
        read(5, 6, b"_BA"),
    ],
    "an edit confirmed by a later version": [
        edit("a", 1, 5, b"A", (2, 3)),
        edit("b", 2, 3, b"B", (1, 3)),
        read(6, 7, b"_AB"),
    ],
    "an unknown edit that was applied": [
        edit("a", 1, 2, b"A", UNKNOWN),
        edit("b", 3, 4, b"B", (1, 3)),
        read(5, 6, b"_AB"),
    ],
    "an unknown edit, seen and then lost": [edit("a", 1, 2, b"A", UNKNOWN), read(3, 4, b"_A"), read(5, 6, b"_")],
    "an unknown edit that a watch gave, and that stays": [
        edit("a", 1, 2, b"A", UNKNOWN),
        watched(3, 1, 2),
        edit("b", 4, 5, b"B", (2, 3)),
    ],
    "a read of an edit that later fails": [edit("a", 1, 4, b"A", FAILED), read(2, 3, b"_A"), read(5, 6, b"_")],
    "a slow read of an attempt that had missed a save": [A, B, UNAWARE, read(3.5, 6, b"_AC")],
    "the same with a condition that then fails": [
        A,
        B,
        edit("a", 5, 8, b"C", Outcome.CONFLICT, **IF_A),
        read(3.5, 6, b"_AC"),
    ],
    "a cancelled edit that lands late": [
        edit("a", 1, 2, b"A", CANCELLED),
        edit("b", 3, 4, b"B", (1, 2)),
        read(5, 6, b"_BA"),
    ],
    "a slow read of the version at its start": [read(0.5, 3, b"_"), A],
    "a conflict with a rival": [A, edit("b", 3, 4, b"B", (2, 3)), edit("a", 5, 6, b"C", Outcome.CONFLICT, **IF_A)],
    "an unsynced version lost in a crash": [held(1, 1), held(2, 1, 2, told=False), held(3, 1, run=1)],
    "a dropped version that is back after a crash": [held(1, 1, 2), held(2, 2), held(3, 1, 2, run=1)],
    "an old disk": [held(1, 2), held(2, 1, disk=1)],
}
REFUSED = {
    "wrong data": [
        [A, read(3, 4, b"_")],
        [A, read(3, 4, b"_AA")],
        [A, read(0.1, 0.2, b"_A")],
        [edit("a", 1, 2, b"A", UNKNOWN), watched(3, 1, 2), read(4, 5, b"_")],
        [edit("a", 1, 2, b"A", UNKNOWN), watched(3, 1, 2), read(0.1, 0.2, b"_A")],
        # The read began after the save that the attempt missed, or ended before the attempt.
        [A, B, UNAWARE, read(4.5, 6, b"_AC")],
        [A, B, UNAWARE, read(3.5, 4.5, b"_AC")],
        # The missed edit comes after the attempt.
        [A, B, UNAWARE, read(3.5, 6, b"_ACB")],
        # A session misses a save without having signed the version before, or misses its own.
        [A, B, edit("c", 5, 8, b"C", (3, 4)), read(3.5, 6, b"_AC")],
        [A, edit("a", 3, 4, b"B", (2, 3)), UNAWARE, read(3.5, 6, b"_AC")],
        # A later session builds on the attempt.
        [A, B, UNAWARE, edit("c", 5.5, 9, b"D", (4, 5)), read(3.5, 6, b"_ACD")],
        [edit("a", 1, 2, b"A", FAILED), read(3, 4, b"_A")],
        [edit("a", 1, 4, b"XY", (1, 2), "write"), read(2, 3, b"_Y")],
        [A, Call("f", "b", "read", 3, end_s=4, outcome=Outcome.ABSENT)],
        [A, edit("a", 3, 4, b"", (2, 0), "delete"), read(5, 6, b"_A")],
        [
            edit("a", 1, 5, b"U", (2, 10), "update"),
            edit("b", 2, 3, b"B", (1, 1), "write"),
            read(6, 7, updated(b"_", b"U")),
        ],
    ],
    "stale read": [[A, edit("a", 3, 4, b"B", (2, 3)), read(5, 6, b"_A", version=v(1))]],
    "save below a saved version": [[edit("a", 1, 2, b"A", (2, 3)), edit("b", 3, 4, b"B", (1, 2))]],
    "edit not applied exactly once": [
        [edit("a", 1, 3, b"A", (1, 2)), edit("b", 2, 4, b"B", (2, 2))],
        [edit("a", 1, 2, b"A", (1, 3))],
        [edit("a", 1, 2, b"A", UNKNOWN), watched(3, 1, 2), edit("b", 4, 5, b"B", (2, 2))],
        [edit("a", 1, 4, b"A", FAILED), watched(3, 1, 2)],
        [A, B, edit("a", 5, 8, b"C", (3, 3))],
        [edit("a", 1, 2, b"A", FAILED), edit("b", 3, 4, b"B", (1, 3))],
        [edit("a", 1, 2, b"A", UNKNOWN), edit("b", 3, 4, b"B", (1, 2)), edit("b", 5, 6, b"C", (2, 4))],
        [A, edit("b", 3, 4, b"B", (2, 3)), edit("a", 5, 6, b"C", (3, 4), **IF_A)],
    ],
    "false conflict": [[A, edit("a", 3, 4, b"B", Outcome.CONFLICT, **IF_A)]],
    "unexpected error": [[edit("a", 1, 2, b"A", Outcome.BROKE)]],
    "watch went back": [[A, watched(3, 1, 2), watched(3, 1, 2)]],
    "sequence lowered": [[held(1, 2), held(2, 1)], [held(1, 2), held(2, 1, 2)]],
    "acknowledged but lost": [[held(1, 2), held(2, 1, run=1)]],
    "two versions under one number": [[held(1, 1), Holding(1, "s1", "f", [((1, "other"), 1)], (1, "other"))]],
}
REFUSED_IF_COMPLETE = {
    "confirmed by too few": [[A, *SEVEN[:6]], [A, *SEVEN[:6], held(1.5, 1, server="s6", share=0)]],
    "called saved too early": [
        [*SEVEN[:6], held(2, 1, floor=v(1))],
        [*SEVEN[:6], held(2, 1, floor=(1, NO_ID))],
        [*SEVEN, held(2, 1, 2, floor=(2, NO_ID))],
    ],
    "pruned early": [[held(1, 1), held(2, 2)]],
}


def cases(table):
    return [pytest.param(name, events, id=f"{name} {n}") for name in table for n, events in enumerate(table[name])]


@pytest.mark.parametrize("name", ALLOWED)
def test_allows(name):
    assert objections(ALLOWED[name]) == objections(ALLOWED[name], sizes=[99]) == []


def test_the_sizes_of_versions_lead_through_more_orders_than_could_be_tried():
    unknown = [edit(f"d{number}", 1, 2, bytes([number]) * (1 << number), UNKNOWN) for number in range(12)]
    events = [
        *unknown,
        edit("a", 3, 4, b"A", (1, 4097)),
        read(5, 6, b"".join([b"_", *(e.data for e in unknown), b"A"])),
    ]
    assert objections(events, sizes=[4097, *(1 << number for number in range(13))]) == []


def test_allows_pruning_below_a_version_that_seven_hold():
    assert objections([held(0, 0), held(1, 0, 1), A, *SEVEN[1:], held(3, 1, floor=v(1))], complete=True) == []


@pytest.mark.parametrize(("forged", "found"), [(v(1), []), (v(2), ["called saved too early"])])
def test_a_server_is_not_blamed_for_believing_a_notice_that_was_signed_falsely(forged, found):
    create = Call("f", "a", "create", 0, data=b"_", end_s=0, outcome=DONE)
    history = History([create], [held(2, 1, floor=v(1))], complete=True, false_notices={forged})
    assert [violation.check for violation in check(history)] == found


@pytest.mark.parametrize(("name", "events"), cases(REFUSED))
def test_objects(name, events):
    assert objections(events) == objections(events, sizes=range(20)) == [name]


@pytest.mark.parametrize(("name", "events"), cases(REFUSED_IF_COMPLETE))
def test_objects_when_it_knows_every_change(name, events):
    assert objections(events, complete=True) == [name]


@pytest.mark.parametrize(
    ("version", "holders", "error", "excused"),
    [
        (v(1), 3, "FetchError", True),
        (v(1), 4, "FetchError", False),
        (None, 3, "FetchError", False),
        (v(1), 3, "ShedFetchError", False),
    ],
)
def test_a_failed_read_is_excused_only_if_it_was_tied_to_a_version_that_the_well_servers_lack(
    version, holders, error, excused
):
    failed = Call("f", "reader", "read", 2, end_s=3, outcome=FAILED, error=error, version=version)
    assert bool(list(needless_failures(History([failed], SEVEN[:holders]), {"s0"}))) != excused


@pytest.mark.parametrize(
    ("liars", "kept", "allowed"), [(1, b"_A", True), (0, b"_A", False), (1, None, False), (1, b"_X", False)]
)
def test_a_confirmed_twin_may_be_displaced_only_by_a_liar_and_into_a_conflict(liars, kept, allowed):
    calls = [Call("f", "a", "create", 0, data=b"_", end_s=0, outcome=DONE), A, edit("copy", 1, 3, b"B", UNKNOWN)]
    calls += [edit("c", 4, 5, b"C", (2, 3)), read(6, 7, b"_BC")]
    history = History(calls, liars=liars, siblings=True, conflicts={v(1): (v(1), kept)} if kept else {})
    assert check(history), "not if saves wait for their notices"
    history.lost_notices = True
    assert (not check(history)) == allowed
