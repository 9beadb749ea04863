"""The pure rules for keeping, their model, and the records that can be closed."""

import hashlib
import itertools
import random

import pytest
from nacl.bindings import crypto_aead_chacha20poly1305_ietf_encrypt

from model import handing
from model.keeping import RULES, exhaust_keeping
from tenfold.format import checksums, chunks
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, SALT_BYTES
from tenfold.format.crypto import Signer
from tenfold.format.deed import DEED_BYTES
from tenfold.format.history import NO_NAME, History
from tenfold.format.sections import Tag
from tenfold.format.statements import NO_ID, Header
from tenfold.protocol.file import keeping
from tenfold.protocol.file.calendar import Calendar
from tenfold.protocol.file.keeping import DAY_S, Kept
from tests.format import reference
from tests.refusals import flipped

KEY, HISTORY_KEY = bytes(range(32)), bytes(range(1, 33))
PLAINTEXT, SALT = random.Random(0).randbytes(CHUNK_BYTES), bytes(range(SALT_BYTES))
OPENER = chunks.openers(HISTORY_KEY, SALT)
CODED, LEAF = chunks.code(KEY, 5, PLAINTEXT, SALT, OPENER)
RECORDS = chunks.all_records(CODED)


def test_no_version_ends_early_is_invented_or_stays_for_ever():
    result = exhaust_keeping(losses=3)
    assert not result.failure and result.saves > 100


@pytest.mark.parametrize("rule", RULES)
def test_the_model_fails_without_any_one_rule(rule):
    assert exhaust_keeping(losses=3, without=rule).failure


def test_no_hand_over_loses_a_version_or_waits_for_ever():
    result = handing.exhaust_handing()
    assert not result.failure and result.saves > 100


@pytest.mark.parametrize(
    ("mistake", "failure"),
    [
        ("done", "lost"),
        ("six", "lost"),
        ("silence", "lost"),
        ("never", "stuck"),
        ("current", "lost"),
        ("early", "lost"),
    ],
)
def test_the_model_of_a_hand_over_fails_with_any_one_mistake(mistake, failure):
    assert handing.exhaust_handing(handing.MISTAKES[mistake]).failure == failure


def test_a_giver_that_goes_by_a_newcomers_lower_allowance_loses_a_version():
    assert handing.exhaust_handing(remembers=False).failure == "lost"


@pytest.mark.parametrize(("miscount", "failure"), [("only seated", "stuck"), ("each other", "lost")])
def test_servers_that_swap_in_a_ring_count_on_each_other_one_way_only(miscount, failure):
    assert handing.exhaust_handing(counting=handing.MISCOUNTS[miscount]).failure == failure


def test_holders_thin_alike_however_far_each_has_got_although_signed_times_go_backwards():
    def order(versions):
        return [versions[at] for _, at in keeping.ranks(versions, 0)]

    rng = random.Random(0)
    for _ in range(200):
        versions = [
            Kept(at, b"", 1, keeping.DAYS, time_us, 0) for at, time_us in enumerate(rng.sample(range(1, 64), 8))
        ]
        first, *rest = order(versions)
        assert order([one for one in versions if one != first]) == rest


def test_three_liars_cannot_make_a_date_pass_for_seen_that_no_honest_holder_saw():
    for count, lies in itertools.product(range(8), itertools.product((0, 4700, 5000, 5300, 9000), repeat=3)):
        date_s = keeping.seen_date_s([*[5000] * count, *lies])
        assert date_s == 5000 if count > 3 else date_s in (5000, None)


def test_three_false_ages_make_no_version_older_than_an_honest_holder_has_it():
    for count, lies in itertools.product(range(8), itertools.product((0, 99), repeat=3)):
        age_s = keeping.vouched_age_s([*[5] * count, *lies])
        assert age_s is None if not count else age_s == 5 if count > 3 else age_s <= 5


def test_a_version_that_only_an_unsaved_one_vouches_for_is_not_kept():
    def header(sequence, parent=None):
        sections = {Tag.HISTORY: History(0, 30, 0, parent.id[:8] if parent else NO_NAME).pack()}
        fields = {"size": 0, "root": NO_ID, "deed": bytes(DEED_BYTES), "session": bytes(8), "sections": sections}
        return Header.sign(Signer(KEY), sequence=sequence, parent=parent.id if parent else NO_ID, **fields)

    first = header(1)
    refused, saved = header(20, first), header(40, first)
    assert keeping.to_keep([first, refused, header(21, refused), saved], saved.id) == [first]


@pytest.mark.parametrize("seed", range(20))
def test_holders_that_thin_by_different_steps_keep_the_same_versions(seed):
    rng, now_s = random.Random(seed), 40 * DAY_S
    times_us = list(itertools.accumulate(int(2 ** rng.uniform(15, 36)) for _ in range(61)))
    ended_s = [now_s - (times_us[-1] - time_us) // 10**6 for time_us in times_us[1:]]
    versions = [Kept(at, b"", 1, 30, times_us[at], ended_s[at]) for at in range(60)]
    held, outcomes = rng.choice(versions), set()
    for step in 1, 5, 45:
        left = versions
        while len(left) > 15:
            going = {at for _, at in keeping.ranks(left, times_us[-1], [left.index(held)])[:step]}
            left = [version for at, version in enumerate(left) if at not in going]
        outcomes.add(tuple(left))
    assert len(outcomes) == 1 and held in left


def test_a_writer_cannot_give_two_chunks_one_lock():
    """Hashes collide only under one lock. Whoever has the key can give another text the same Poly1305 tag."""
    key, prime = hashlib.sha256(b"K" + KEY + SALT + OPENER).digest(), 2**130 - 5

    def box(plaintext):
        return crypto_aead_chacha20poly1305_ietf_encrypt(plaintext, (5).to_bytes(8), bytes(12), key)

    def with_end(before_last, last):
        end = before_last.to_bytes(16, "little") + last.to_bytes(16, "little")
        return box(PLAINTEXT[:-32] + reference.xor(end, box(bytes(CHUNK_BYTES))[-48:-16]))

    true = box(PLAINTEXT)
    before_last, last = (int.from_bytes(true[at : at + 16], "little") for at in (-48, -32))
    # A step in a block adds r² or r³ to the tag, but for the bits that are cut off. Those are guessed.
    zero, square, cube = (int.from_bytes(with_end(*end)[-16:], "little") for end in ((0, 0), (0, 1), (1, 0)))
    squares, cubes = (
        [(tag - zero - wrapped) % 2**128 + (top << 128) for top in range(4) for wrapped in (0, 5)]
        for tag in (square, cube)
    )
    guesses = [one * pow(other, -1, prime) for one in cubes for other in squares]
    ends = ((before_last + step, (last - step * r) % prime) for step in range(1, 30) for r in guesses)
    twin = next(made for end in ends if end[1] < 2**128 and (made := with_end(*end))[-16:] == true[-16:])
    assert twin != true
    with pytest.raises(ValueError, match="rejected"):
        chunks.unseal(KEY, 5, SALT + twin[:-16] + CODED[SALT_BYTES + CHUNK_BYTES : chunks.SEALED_BYTES])


def test_a_kept_chunk_opens_only_under_its_own_lock():
    three = [(share, flipped(chunks.close(RECORDS[share]), 1379 + 23)) for share in range(3)]
    with pytest.raises(ValueError, match="rejected"):
        chunks.unseal(KEY, 5, chunks.reopen(HISTORY_KEY, chunks.decode_closed(*three)))


def test_any_three_shares_give_the_opener_without_the_chunk():
    parts = [(share, chunks.opener_parts(record, share)) for share, record in enumerate(RECORDS)]
    assert {chunks.decode_openers(*three) for three in itertools.permutations(parts, 3)} == {OPENER}


def test_closed_records_are_validated_and_rebuilt_with_no_key_and_pass_for_no_open_ones():
    closed = list(map(chunks.close, RECORDS))
    for share in range(10):
        assert chunks.leaves(RECORDS[share], share) == chunks.closed_leaves(closed[share], share) == LEAF
        assert LEAF not in (chunks.leaves(closed[share], share), chunks.closed_leaves(RECORDS[share], share))
        for record, leaves in (RECORDS[share], chunks.leaves), (closed[share], chunks.closed_leaves):
            assert LEAF not in leaves(b"".join(flipped(record, at, at % 8) for at in range(RECORD_BYTES)), share)
    for three in itertools.combinations(enumerate(closed), 3):
        assert list(chunks.all_records(chunks.encode(chunks.decode_closed(*three)))) == closed
    assert chunks.unseal(KEY, 5, chunks.reopen(HISTORY_KEY, chunks.decode_closed(*three))) == PLAINTEXT
    with pytest.raises(ValueError, match="rejected"):
        chunks.unseal(KEY, 5, chunks.reopen(KEY, chunks.decode_closed(*three)))


def test_a_salt_shows_no_checksum_without_its_opener():
    salt = chunks.code_new(KEY, 0, PLAINTEXT, SALT, OPENER)[0][:SALT_BYTES]
    assert checksums.in_salts(KEY, salt, OPENER) == checksums.of_chunks(KEY, PLAINTEXT) != checksums.in_salts(KEY, salt)


@pytest.mark.parametrize("seed", range(10))
def test_by_the_sure_date_nothing_expires_before_the_server_has_run_for_its_days_nor_long_after(seed):
    rng, calendar, clock_s, readings = random.Random(seed), Calendar(), 10**9, []
    for _ in range(1000):
        elapsed_s = rng.randrange(DAY_S // 4)
        clock_s += elapsed_s + rng.choice([0, 1, 3600, 40 * DAY_S, -40 * DAY_S * (seed % 2)])
        calendar = calendar.after(elapsed_s, clock_s)
        readings.append((calendar.running_s, clock_s))
        for running_s, date_s in readings[-400:]:
            days, has_expired = (calendar.running_s - running_s) / DAY_S, calendar.sure_s >= date_s + 30 * DAY_S
            assert days >= 30 if has_expired else days < 33 or seed % 2
