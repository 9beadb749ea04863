"""A server's rules for one file."""

import contextlib
import itertools
import random

import msgspec

from tenfold.format.refusal import Refusal
from tenfold.protocol.file import accept
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.membership.view import Standing
from tests.protocol.versions import claim, notice, version
from tests.refusals import refused

SHARE = 4


def holding(*headers, state=None):
    state = state or FileState()
    for header in headers:
        state = accept.with_copy(state, Copy(header, SHARE, 0))
    return state


def held(state):
    return [copy.header for copy in state.copies]


def test_a_lower_number_is_refused_even_after_the_share_is_lost():
    state = holding(version(5))
    for before in state, accept.without_share(state, SHARE):
        with refused("stale"):
            holding(version(4), state=before)


def test_every_order_of_arrival_picks_the_same_sibling():
    siblings = [version(5, by) for by in range(4)]
    for order in itertools.permutations(siblings):
        state = FileState()
        for header in order:
            with contextlib.suppress(Refusal):
                state = holding(header, state=state)
        assert state.head.id == max(header.id for header in siblings)


def test_the_same_version_again_changes_nothing_and_is_acknowledged():
    state = holding(version(5))
    assert holding(version(5), state=state) is state
    assert accept.acknowledges(state, version(5), SHARE)
    assert not accept.acknowledges(state, version(5), SHARE + 1)


def test_interrupted_writes_never_push_the_saved_version_out():
    saved = version(1)
    attempts = [version(number, saved=saved) for number in range(2, 100)]
    state = holding(saved, *attempts)
    assert held(state) == [saved, *attempts]
    assert held(accept.with_notice(state, notice(attempts[-2]))) == attempts[-2:]


def test_a_server_that_is_behind_keeps_its_copy_to_catch_up_from_but_does_not_acknowledge_it():
    state = accept.with_notice(holding(version(1)), notice(version(9)))
    assert held(state) == [version(1)]
    assert not accept.acknowledges(state, version(1), SHARE)


def test_a_lost_share_is_not_denied_and_can_be_refilled():
    state = accept.without_share(holding(version(5)), SHARE)
    assert (state.copies, state.doubts) == ((), (version(5),))
    assert not accept.acknowledges(state, version(5), SHARE)
    assert holding(version(5), state=state) == holding(version(5))


def test_surplus_copies_are_freed_oldest_first():
    state = accept.with_copy(holding(version(1)), Copy(version(5), SHARE + 1, 0))
    assert not accept.may_free(state, SHARE + 1, version(5))
    assert accept.may_free(state, SHARE, version(1))
    assert accept.may_free(accept.without_share(state, SHARE), SHARE + 1, version(5))


def test_holding_a_version_promises_the_next_sixteen_numbers():
    state = holding(version(5))
    assert [number for number in range(1, 24) if accept.may_grant(state, claim(number, by=1))] == [22, 23]


def test_a_server_that_only_knows_of_a_version_keeps_its_promise_too():
    """Its predecessor in the slot may have acknowledged it."""
    for state in accept.with_doubt(FileState(), version(5)), accept.with_notice(FileState(), notice(version(5))):
        assert [accept.may_grant(state, claim(number, by=1)) for number in (21, 22)] == [False, True]


def test_a_promised_number_is_not_granted_to_a_claim_that_came_from_a_peer():
    assert not accept.may_grant(accept.with_claim(holding(version(5)), claim(6, by=1)), claim(6, by=1))


def test_a_claim_is_granted_again_only_to_its_session_and_only_until_it_is_used():
    state = accept.with_claim(FileState(), claim(7))
    assert accept.may_grant(state, claim(7))
    assert not accept.may_grant(state, claim(7, by=1))
    assert not accept.may_grant(holding(version(7), state=state), claim(7))


def test_an_overtaken_write_is_stored_but_not_acknowledged_and_neither_is_a_resend():
    rival = claim(9, by=1)
    for state in (
        holding(version(7), state=accept.with_claim(FileState(), rival)),
        accept.with_claim(holding(version(7)), rival),
    ):
        assert held(state) == [version(7)]
        assert not accept.acknowledges(state, version(7), SHARE)
        assert accept.highest(state) == rival


def test_no_sequence_of_events_takes_back_what_a_server_has_said():
    rng = random.Random(1)
    headers = [version(1)]
    for number in range(16, 16 * 15, 16):
        headers += [version(number, by, rng.choice([h for h in headers if h.sequence < number])) for by in range(2)]
    notices = {header.id: notice(header) for header in headers}
    for _ in range(500):
        state, stored, promised, granted = FileState(), [], 0, {}
        for step in range(30):
            old, event = state, rng.randrange(7)
            header = rng.choice(headers[max(0, step - 6) : step + 4])
            asked = claim(header.sequence + rng.choice((0, 1, 16, 17)), rng.randrange(2))
            if event < 2:
                with contextlib.suppress(Refusal):
                    state = holding(header, state=state)
                    stored.append(header)
                if accept.acknowledges(state, header, SHARE):
                    assert header.sequence >= promised
                    assert header.version == max(other.version for other in stored)
                    for number in range(header.sequence + 1, header.sequence + 17):
                        granted.setdefault(number, "the writer's next")
            elif event == 2 and accept.may_grant(state, asked):
                assert asked.sequence >= promised
                assert all(asked.sequence > other.sequence for other in stored)
                assert granted.setdefault(asked.sequence, asked) == asked
                state, promised = accept.with_claim(state, asked), asked.sequence
            elif event == 3:
                state = accept.with_notice(state, notices[header.id])
            elif event == 4:
                state = accept.with_doubt(state, header)
            elif event == 5:
                state = accept.without_share(state, SHARE, header.id)
            assert state.high >= old.high
            assert state.floor() >= old.floor()
            assert all(other in state.headers() for other in stored if other.version >= state.floor())
            assert FileState.decode(state.encode()) == state


def test_a_grant_leaves_a_receipt_only_for_what_a_witness_would_have_acknowledged():
    header, witness = version(1), Standing(SHARE, True, 77)
    granted = accept.with_grant(holding(header), claim(5), witness)
    assert granted.receipt == accept.with_grant(granted, claim(9), witness).receipt == (header.id, 77)
    assert FileState.decode(granted.encode()).receipt == granted.receipt
    assert accept.with_grant(holding(header), claim(5), Standing(SHARE, False, 77)).receipt is None
    assert accept.with_grant(holding(header), claim(5), Standing(SHARE + 1, True, 77)).receipt is None
    late = holding(header, state=accept.with_claim(FileState(), claim(5)))
    assert accept.with_grant(late, claim(9), witness).receipt is None
    assert accept.with_notice(granted, notice(version(5))).receipt is None


def test_missing_chunks_are_stored_and_a_state_of_format_1_has_none():
    state = FileState((Copy(version(5), SHARE, 0), Copy(version(6), SHARE, 1, ChunkSet.of([(0, 3), (7, 1)]))))
    assert FileState.decode(state.encode()) == state
    format_1 = msgspec.msgpack.encode(msgspec.msgpack.decode(state.encode())[:6])
    assert [copy.missing for copy in FileState.decode(format_1).copies] == [NO_CHUNKS] * 2


def test_finding_rot_frees_no_older_copy():
    old, saved = version(1, size=4096), version(2, size=4096)
    state = accept.with_copy(holding(old), Copy(saved, SHARE, 0, ChunkSet.of([(0, 1)])))
    state = accept.with_rot(accept.with_notice(state, notice(saved)), old.id, SHARE, [(0, 1)])
    assert [copy.header for copy in state.copies] == [old, saved]
    assert [copy.header for copy in accept.with_records(state, saved.id, SHARE, [(0, 1)]).copies] == [saved]
