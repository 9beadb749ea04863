"""Digests of buckets, in both of the forms in which they are stored."""

import bisect
import random
from types import SimpleNamespace

import msgspec

from tenfold.protocol.file.state import FINGERPRINT_BYTES, FileState
from tenfold.store.tables import Tables, Tally
from tests.protocol.versions import claim, version

INDEX = bytes(32)


def test_a_bucket_adds_up_the_same_as_it_fills_and_empties():
    tables, rng = Tables(), random.Random(0)
    for most in 3, 8, 9, 40:
        states = [FileState()] * most
        steps = [(rng.randrange(most), FileState(doubts=(version(n),))) for n in range(1, 8 * most)]
        for at, state in [*steps, *((at, FileState()) for at in range(most))]:
            tables.count(INDEX, Tally.of(states[at]), Tally.of(state))
            states[at] = state
            expected = sum(map(FileState.fingerprint, states)), sum(bool(state.doubts) for state in states), 0
            assert tables.totals(0, 1) == tables.totals(0, 256) == expected
            assert len(tables.sums.get(0, b"")) <= FINGERPRINT_BYTES + 12
        assert tables == Tables()


def test_a_small_grids_many_thin_buckets_keep_the_manifest_small():
    tables = Tables()
    for number in range(768):
        tables.count((number // 3).to_bytes(2) + bytes(30), Tally(), Tally.of(FileState(claim=claim(number + 1))))
    assert len(msgspec.msgpack.encode(tables)) < 20 * 768


def test_files_crafted_to_cancel_a_change_in_128_bits_do_not_hide_it():
    """Sort the differences between files' states, subtract neighbours, and repeat: each round clears a dozen bits."""
    before, after = FileState(claim=claim(1)), FileState(claim=claim(2))
    crafted = [FileState(claim=SimpleNamespace(id=number.to_bytes(32))) for number in range(1 << 18)]
    modulus = 1 << 128
    residues = [(state.fingerprint() % modulus, state) for state in crafted]
    left, steps = (after.fingerprint() - before.fingerprint()) % modulus, []
    while left:
        residues.sort(key=lambda pair: pair[0])
        at = max(0, bisect.bisect(residues, left, key=lambda pair: pair[0]) - 1)
        if residues[at][0] <= left:
            value, recipe = residues.pop(at)
            left -= value
            steps.append(recipe)
        residues = [(b - a, (y, x)) for (a, x), (b, y) in zip(residues[::2], residues[1::2], strict=False)]

    behind, ahead = Tables(), Tables()

    def place(recipe, adds, subtracts):
        if isinstance(recipe, FileState):
            adds.count(INDEX, Tally(), Tally.of(recipe))
        else:
            place(recipe[0], adds, subtracts)
            place(recipe[1], subtracts, adds)

    place((before, after), behind, ahead)
    for recipe in steps:
        place(recipe, behind, ahead)
    difference = ahead.totals(0, 1).digest - behind.totals(0, 1).digest
    assert difference % modulus == 0
    assert difference != 0
