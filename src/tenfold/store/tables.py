"""What stays in memory for the whole store, and goes into every manifest."""

from typing import NamedTuple, Self

import msgspec

from tenfold.protocol.placement import BUCKET_BITS
from tenfold.protocol.state import FileState

BUCKETS = 1 << BUCKET_BITS
_WIDE_BITS = 8
_COUNT_BITS = 32
_SUM_BYTES = 24
_SUM_MASK = (1 << 8 * _SUM_BYTES) - 1


class Totals(NamedTuple):
    digest: int
    """The sum of the fingerprints, modulo DIGEST_MODULUS."""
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

    packed: int = 0
    """Its `Totals`, as one number that can be added to others."""
    charges: dict[bytes, int] = {}

    @classmethod
    def of(cls, state: FileState) -> Self:
        packed, newest, head = state.fingerprint() << 2 * _COUNT_BITS, state.newest(), state.head
        if newest and not newest.deleted:
            packed += (1 << _COUNT_BITS) + (head is not None and head.version >= state.floor())
        return cls(packed, state.charges())


class Tables(msgspec.Struct, array_like=True):
    sums: dict[int, bytes] = {}
    """Packed totals by bucket, without the zeros."""
    wide_sums: dict[int, bytes] = {}
    """The same for each 256 buckets."""
    usage: dict[bytes, int] = {}
    meta: dict[bytes, bytes] = {}

    def count(self, index: bytes, old: Tally, new: Tally) -> None:
        change = new.packed - old.packed
        for sums, key in (self.sums, index[0] << 8 | index[1]), (self.wide_sums, index[0]):
            if total := (int.from_bytes(sums.get(key, b"")) + change) & _SUM_MASK:
                sums[key] = total.to_bytes(_SUM_BYTES)
            else:
                sums.pop(key, None)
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
        return {bucket: int.from_bytes(total) >> 2 * _COUNT_BITS for bucket, total in packed.items()}

    def totals(self, lo: int, hi: int) -> Totals:
        wide = range(-(-lo >> _WIDE_BITS), hi >> _WIDE_BITS)
        narrow = [*range(lo, wide.start << _WIDE_BITS), *range(wide.stop << _WIDE_BITS, hi)] if wide else range(lo, hi)
        parts = [*map(self.wide_sums.get, wide), *map(self.sums.get, narrow)]
        return Totals.unpack(sum(map(int.from_bytes, filter(None, parts))))

    def put_meta(self, key: bytes, value: bytes | None) -> None:
        if value is None:
            self.meta.pop(key, None)
        else:
            self.meta[key] = value
