"""What stays in memory for the whole store, and goes into every manifest."""

import msgspec

from tenfold.protocol.state import FileState

BUCKETS = 1 << 16
_DIGEST_BYTES = 16
_DIGEST_MASK = (1 << 8 * _DIGEST_BYTES) - 1


class Tally(msgspec.Struct, frozen=True, gc=False):
    """One file's part in the tables."""

    fingerprint: int = 0
    charges: dict[bytes, int] = {}

    @classmethod
    def of(cls, state: FileState) -> "Tally":
        return cls(state.fingerprint(), state.charges())


class Tables(msgspec.Struct, array_like=True):
    sums: dict[int, bytes] = {}
    usage: dict[bytes, int] = {}
    meta: dict[bytes, bytes] = {}

    def count(self, index: bytes, old: Tally, new: Tally) -> None:
        bucket = index[0] << 8 | index[1]
        total = (int.from_bytes(self.sums.get(bucket, b"")) + new.fingerprint - old.fingerprint) & _DIGEST_MASK
        if total:
            self.sums[bucket] = total.to_bytes(_DIGEST_BYTES)
        else:
            self.sums.pop(bucket, None)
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
        return {bucket: int.from_bytes(sums[bucket]) for bucket in buckets if lo <= bucket < hi and bucket in sums}

    def put_meta(self, key: bytes, value: bytes | None) -> None:
        if value is None:
            self.meta.pop(key, None)
        else:
            self.meta[key] = value
