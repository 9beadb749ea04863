"""Patches, envelopes and the list of quotas, with what a liar or a bad disk can make of them."""

import random
from itertools import product

import pytest
import zstandard

from tenfold.format.deed import Pass
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.editions import MAX_REBUILT_BYTES, MAX_STEPS, Edition, rebuilt
from tenfold.protocol.membership.envelope import Envelope
from tenfold.protocol.membership.quotas import MAX_QUOTAS, SECTION, QuotaList, proven_quota
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.spreading import MOST_BYTES, size_of


@pytest.mark.parametrize("size", [1, 100_000, 400_000])
def test_every_earlier_edition_is_led_to_the_last_and_recent_ones_cheaply(size):
    rng = random.Random(size)
    editions = [Edition(rng.randbytes(size))]
    for _ in range(MAX_STEPS + 5):
        raw = editions[-1].raw
        at = rng.randrange(len(raw))
        editions.append(editions[-1].then(raw[:at] + rng.randbytes(30) + raw[at + rng.randrange(40) :]))
    last = editions.pop()
    for earlier in editions:
        assert rebuilt(earlier.raw, last.patches_from(earlier.name)) == last.raw
    assert size_of(*last.patches_from(editions[-10].name)) < 1500


def test_patches_that_are_damaged_misplaced_or_swollen_are_refused():
    old = random.Random(0).randbytes(5000)
    (patch,) = Edition(old).then(old + b"more").patches_from(Edition(old).name)
    too_many = [Edition(bytes(MAX_REBUILT_BYTES // 9 + 1)).whole] * 9
    too_large = [Edition(bytes(MAX_REBUILT_BYTES // 7)).whole]
    unsized = zstandard.ZstdCompressor(write_content_size=False).compress(b"x" * 100)
    for base, patches in (old[::-1], [patch]), *product([old], ([patch[:-1]], [b""], too_many, too_large, [unsized])):
        with pytest.raises(Refusal):
            rebuilt(base, patches)


def test_an_envelope_that_is_cut_or_altered_is_refused():
    raw = Envelope(b"\3roster", (), b"quotas").closed()
    for at in range(1, len(raw)):
        for damaged in raw[:at], raw[:at] + bytes([raw[at] ^ 1]) + raw[at + 1 :]:
            with pytest.raises(Refusal):
                Envelope.open(damaged)


def naming(quotas):
    return Roster(bytes(32), 1, (), sections={SECTION: quotas.root})


@pytest.mark.parametrize("count", [1, 3000])
def test_a_proof_shows_a_members_quota_or_that_the_pass_counts_and_nothing_else(count):
    rng = random.Random(count)
    sizes = {rng.randbytes(32): rng.randrange(1 << 50) for _ in range(count)}
    quotas = QuotaList().changed(sizes)
    for key in *list(sizes)[:20], bytes(32), b"\xff" * 32:
        member, other = Pass(b"", 1, key, 7), bytes([key[0] ^ 128]) + key[1:]
        assert proven_quota(naming(quotas), member, *quotas.proof(key)) == sizes.get(key, 7)
        for false in quotas.changed({key: 1 << 51}).proof(key), quotas.proof(other), (b"", b""):
            assert proven_quota(naming(quotas), member, *false) is None


def test_no_other_order_and_no_further_entry_has_a_lists_hash():
    rng = random.Random(0)
    quotas = QuotaList().changed({rng.randbytes(32): size for size in range(4)})
    entries = [quotas.edition.raw[at : at + 20] for at in range(0, 80, 20)]
    for _ in range(100):
        raw = b"".join(rng.sample([*entries, entries[0][:12] + b"\1" * 8], rng.choice([4, 5])))
        assert QuotaList(Edition(raw)).belongs_to(naming(quotas)) == (raw == quotas.edition.raw)


def test_the_longest_list_fits_in_a_message():
    raw = random.Random(0).randbytes(20 * MAX_QUOTAS)
    assert len(QuotaList(Edition(raw)).edition.whole) <= MOST_BYTES
    with pytest.raises(Refusal):
        QuotaList(Edition(raw + bytes(20)))
