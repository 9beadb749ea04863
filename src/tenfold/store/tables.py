"""What stays in memory for the whole store, and goes into every manifest."""

from functools import lru_cache
from typing import NamedTuple, Self

import msgspec

from tenfold.protocol.file.state import DIGEST_BYTES, GIST_BYTES, FileState, fingerprint_of
from tenfold.protocol.membership.placement import BUCKET_BITS

BUCKETS = 1 << BUCKET_BITS
_WIDE_BITS = 8
WIDE_BUCKETS = 1 << _WIDE_BITS
"""Ranges with edges at multiples of this are the cheapest to add up."""
_COUNT_BITS = 32
_ENTRY_BYTES = GIST_BYTES + 1
_SUM_BYTES = DIGEST_BYTES + 2 * _COUNT_BITS // 8
_SUM_MASK = (1 << 8 * _SUM_BYTES) - 1


class Totals(NamedTuple):
    digest: int
    """The sum of the fingerprints."""
    files: int
    """Files with a known version, unless the newest is a deletion."""
    current: int
    """Those of them with a share of a version that is not known to be superseded."""

    @classmethod
    def unpack(cls, packed: int) -> Self:
        digest, counts = divmod(packed & _SUM_MASK, 1 << 2 * _COUNT_BITS)
        return cls(digest, *divmod(counts, 1 << _COUNT_BITS))


class Tally(msgspec.Struct, frozen=True, gc=False):
    """One file's part in the tables."""

    entry: bytes = b""
    """Its gist, and a byte with its two counts."""
    packed: int = 0
    """Its `Totals`, as one number that can be added to others."""
    charges: dict[bytes, int] = {}

    @classmethod
    def of(cls, state: FileState) -> Self:
        entry, newest, head = state.gist(), state.newest(), state.head
        if not entry:
            return cls()
        counted = newest is not None and not newest.deleted
        entry += bytes([counted and 2 + (head is not None and head.version >= state.floor())])
        return cls(entry, _packed(entry), state.charges())


def _packed(entry: bytes) -> int:
    files, current = divmod(entry[-1], 2)
    return fingerprint_of(entry[:-1]) << 2 * _COUNT_BITS | files << _COUNT_BITS | current


def _split(entries: bytes) -> list[bytes]:
    return [entries[at : at + _ENTRY_BYTES] for at in range(0, len(entries), _ENTRY_BYTES)]


@lru_cache(4096)
def _sum_entries(entries: bytes) -> int:
    return sum(map(_packed, _split(entries)))


def _value(stored: bytes) -> int:
    return int.from_bytes(stored) if len(stored) == _SUM_BYTES else _sum_entries(stored)


def _with_sum(stored: bytes, change: int) -> bytes:
    total = (_value(stored) + change) & _SUM_MASK
    return total.to_bytes(_SUM_BYTES) if total else b""


def _with_entry(stored: bytes, old: Tally, new: Tally) -> bytes:
    if len(stored) < _SUM_BYTES:
        entries = [*_split(stored), b"", new.entry]
        if old.entry in entries:
            entries.remove(old.entry)
            if len(joined := b"".join(entries)) < _SUM_BYTES:
                return joined
    return _with_sum(stored, new.packed - old.packed)


def _put(sums: dict[int, bytes], key: int, stored: bytes) -> None:
    if stored:
        sums[key] = stored
    else:
        sums.pop(key, None)


class Tables(msgspec.Struct, array_like=True):
    sums: dict[int, bytes] = {}
    """For each bucket with files, their entries, or its packed totals once those are shorter."""
    wide_sums: dict[int, bytes] = {}
    """Packed totals for each 256 buckets, without the zeros."""
    usage: dict[bytes, int] = {}
    meta: dict[bytes, bytes] = {}

    def count(self, index: bytes, old: Tally, new: Tally) -> None:
        if old.entry != new.entry:
            bucket, wide = index[0] << 8 | index[1], index[0]
            _put(self.sums, bucket, _with_entry(self.sums.get(bucket, b""), old, new))
            _put(self.wide_sums, wide, _with_sum(self.wide_sums.get(wide, b""), new.packed - old.packed))
        if old.charges != new.charges:
            for member, charge in new.charges.items():
                self.usage[member] = self.usage.get(member, 0) + charge
            for member, charge in old.charges.items():
                self.usage[member] -= charge
                if not self.usage[member]:
                    del self.usage[member]

    def digests(self, lo: int, hi: int) -> dict[int, int]:
        sums = self.sums
        buckets = range(lo, hi) if hi - lo < len(sums) else sorted(sums)
        packed = {bucket: sums[bucket] for bucket in buckets if lo <= bucket < hi and bucket in sums}
        return {bucket: _value(total) >> 2 * _COUNT_BITS for bucket, total in packed.items()}

    def totals(self, lo: int, hi: int) -> Totals:
        wide = range(-(-lo >> _WIDE_BITS), hi >> _WIDE_BITS)
        narrow = [*range(lo, wide.start << _WIDE_BITS), *range(wide.stop << _WIDE_BITS, hi)] if wide else range(lo, hi)
        parts = [*map(self.wide_sums.get, wide), *map(self.sums.get, narrow)]
        return Totals.unpack(sum(map(_value, filter(None, parts))))

    def put_meta(self, key: bytes, value: bytes | None) -> None:
        if value is None:
            self.meta.pop(key, None)
        else:
            self.meta[key] = value
