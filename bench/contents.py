"""What a file may contain, worked out from seeds and from when each write began and ended. No file is held whole."""

import hashlib
import itertools
import math
import os
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

_BLOCK = 1 << 16


class WrongAnswerError(Exception):
    pass


def noise(seed: bytes, offset: int, length: int) -> bytes:
    """A part of the endless random stream that the seed names."""
    blocks = range(offset // _BLOCK, -(-(offset + length) // _BLOCK))
    stream = b"".join(
        hashlib.shake_128(b"%b %d" % (seed, block)).digest(min(_BLOCK, offset + length - block * _BLOCK))
        for block in blocks
    )
    return stream[offset % _BLOCK :]


@dataclass(eq=False)
class Write:
    offset: int
    length: int
    began: float = math.inf
    saved: float = math.inf
    """A write that failed may still take effect at any time."""
    seed: bytes = field(default_factory=lambda: os.urandom(16))

    def part(self, start: int, stop: int) -> bytes:
        return noise(self.seed, start - self.offset, stop - start)

    def data(self) -> bytes:
        return noise(self.seed, 0, self.length)


class Contents:
    """A file of a fixed size."""

    def __init__(self, size: int, first: Write | None = None) -> None:
        self.size = size
        self._first = first or Write(0, size, -math.inf, -math.inf)
        self._by_block: defaultdict[int, list[Write]] = defaultdict(list)

    def first_version(self) -> Iterator[bytes]:
        for at in range(0, self.size, 1 << 20):
            yield self._first.part(at, min(self.size, at + (1 << 20)))

    def add(self, write: Write) -> None:
        for block in range(write.offset // _BLOCK, (write.offset + write.length - 1) // _BLOCK + 1):
            self._by_block[block].append(write)

    def check(self, offset: int, length: int, answer: bytes, began: float, ended: float) -> None:
        """Each byte must come from a write that had begun, and that no write saved before the read had replaced."""
        end = min(self.size, offset + length)
        if len(answer) != end - offset:
            raise WrongAnswerError(f"a read at {offset} gave {len(answer)} bytes, not {end - offset}")
        for block in range(offset // _BLOCK, (end - 1) // _BLOCK + 1):
            low, high = max(offset, block * _BLOCK), min(end, (block + 1) * _BLOCK)
            writes = [self._first, *(w for w in self._by_block.get(block, ()) if w.began < ended)]
            writes = [w for w in writes if w.offset < high and low < w.offset + w.length]
            covered_at = max(
                w.began for w in writes if w.saved < began and w.offset <= low and high <= w.offset + w.length
            )
            writes = [w for w in writes if w.saved >= covered_at]
            edges = {edge for w in writes for edge in (w.offset, w.offset + w.length) if low < edge < high}
            for start, stop in itertools.pairwise(sorted({low, high, *edges})):
                over = [w for w in writes if w.offset <= start and stop <= w.offset + w.length]
                replaced_before = max(w.began for w in over if w.saved < began)
                found = answer[start - offset : stop - offset]
                if not any(w.saved >= replaced_before and w.part(start, stop) == found for w in reversed(over)):
                    raise WrongAnswerError(f"bytes {start} to {stop} are stale or were never written")


def check_ledger(ledger: bytes, appends: list[Write]) -> None:
    """Every saved append is there once and whole, and nothing else but appends whose outcome is unknown."""
    left = {append.part(0, 16): append for append in appends}
    at = 0
    while at < len(ledger):
        append = left.pop(ledger[at : at + 16], None)
        if not append or not ledger.startswith(append.data(), at):
            raise WrongAnswerError(f"the ledger has a repeated or damaged entry at {at}")
        at += append.length
    if any(append.saved < math.inf for append in left.values()):
        raise WrongAnswerError("the ledger has lost a saved append")
