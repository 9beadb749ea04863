import contextlib

import pytest

from tenfold.format.refusal import Refusal


@contextlib.contextmanager
def refused(reason):
    """Expects a refusal for this reason, or with None, no refusal."""
    if reason is None:
        yield
        return
    with pytest.raises(Refusal) as caught:
        yield
    assert caught.value.reason == reason


def flipped(data, at, bit=0):
    changed = bytearray(data)
    changed[at] ^= 1 << bit
    return bytes(changed)


def mutated(rng, data):
    """A few random flips, cuts, insertions and repeats."""
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 1, 2, 5])):
        # Structure is densest at the two ends.
        at = rng.choice([rng.randint(0, len(data)), rng.randint(0, 24), max(0, len(data) - rng.randint(0, 12))])
        old = data[at : at + rng.choice([0, 1, 1, 1, 4, 40])]
        edge = bytes([rng.choice(b"\0\x01\x7f\x90\xc0\xc3\xc6\xcf\xd3\xdb\xdd\xdf\xff")])
        data[at : at + len(old)] = rng.choice([b"", rng.randbytes(len(old) or 1), old * 2, edge, edge + b"\xff" * 8])
    return bytes(data)
