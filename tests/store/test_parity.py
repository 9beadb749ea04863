"""A text comes back from any cells that leave each stripe enough, and is never made up from fewer."""

import random

import pytest

from tenfold.store import cells, parity
from tenfold.store.cells import CELL_BYTES, PAYLOAD_BYTES, Text


@pytest.mark.parametrize("seed", range(60))
def test_a_stripe_can_lose_as_many_cells_as_it_has_spares(seed):
    rng = random.Random(seed)
    data, spares = rng.randbytes(rng.choice((1, PAYLOAD_BYTES, rng.randrange(1, 30_000)))), rng.choice((1, 2, 8))
    encoded, count = cells.encode(7, data, spares=spares), -(-len(data) // PAYLOAD_BYTES)
    assert len(encoded) == cells.encoded_bytes(len(data), spares)
    width = parity.stripes(count)
    stripes = [[*range(at, count, width), *range(count + at, count + spares * width, width)] for at in range(width)]
    lost = {position for stripe in stripes for position in rng.sample(stripe, spares)}

    def without(lost):
        text, kept = Text(len(data)), sorted(set(range(len(encoded) // CELL_BYTES)) - lost)
        text.take(b"".join(encoded[at * CELL_BYTES : (at + 1) * CELL_BYTES] for at in kept), 7)
        return text.data() if text.mend() else None

    assert without(lost) == data
    assert without(lost | {min(set(stripes[0]) - lost)}) is None
