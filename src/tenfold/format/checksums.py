"""The keyed checksum that each chunk hides in its salt, by which its content is recognised at any offset of other data.

Its low 32 bits, the *head*, depend only on the chunk's first bytes and can be rolled along the data. A checksum is only
a clue: whether a chunk really is the same shows when it is sealed again under that salt.
"""

from array import array
from collections import Counter
from collections.abc import Sequence

from tenfold.format import _chunks

HEAD_BYTES = 256
LIMIT = 1 << 48
"""Checksums lie below this. Nearly every salt that hides none gives a higher number."""
_HEAD_MASK = (1 << 32) - 1
_SIEVE_BYTES_EACH = 32


def of_chunks(read_key: bytes, plaintext: bytes) -> "array[int]":
    return array("Q", _chunks.checksums(read_key, plaintext))


def in_salts(read_key: bytes, salts: bytes, openers: bytes = b"") -> "array[int]":
    return array("Q", _chunks.hidden_checksums(read_key, salts, openers))


class Heads:
    """Finds where any of some chunks may begin. Chunks that begin alike are left out, and each is reported once."""

    def __init__(self, read_key: bytes, checksums: Sequence[tuple[int, int]]) -> None:
        """Takes the caller's number and the checksum of each."""
        counts = Counter(checksum & _HEAD_MASK for _, checksum in checksums)
        self._key = read_key
        self._numbers = {head: number for number, checksum in checksums if counts[head := checksum & _HEAD_MASK] == 1}
        sieve = bytearray(_SIEVE_BYTES_EACH * (len(self._numbers) + 1))
        for head in self._numbers:
            bit = head * 8 * len(sieve) >> 32
            sieve[bit >> 3] |= 1 << (bit & 7)
        self._sieve = bytes(sieve)

    def __len__(self) -> int:
        return len(self._numbers)

    def find(self, data: bytes, start: int) -> tuple[int, int] | None:
        """The next offset in the data, and the chunk's number."""
        found = _chunks.find_head(self._key, data, start, self._sieve, self._numbers)
        return (found[0], self._numbers.pop(found[1])) if found else None
