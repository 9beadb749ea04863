"""What holders compare to find the files whose earlier versions differ.

A file's digest covers its whole versions, wherever they lie. Files fall into bins by the last byte of their indexes,
and digests combine by XOR. The archive keeps each bin's sum up to date, so a comparison visits only the files that
have changed lately, and those of the bins that differ.
"""

from collections.abc import Collection

from tenfold.protocol.file import holding
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.history_messages import DIGEST_BYTES
from tenfold.server.compare import table
from tenfold.server.history.holds import Holds
from tenfold.store.store import Store


class Digests:
    """Those of one group. Get them from `of`, and use them at once."""

    def __init__(self, store: Store, group: Group, off_shelf: dict[bytes, int]) -> None:
        self._archive, self._group, self._off_shelf = store.archive, group, off_shelf

    @classmethod
    async def of(cls, store: Store, holds: Holds, group: Group) -> "Digests":
        """With the older copies beneath an unconfirmed or lost version, which no other repair would bring."""
        beneath, today = dict[bytes, int](), (holds.now_s() + holding.SLACK_S) // holding.DAY_S
        for index in table.unsettled(store, group, with_copies=True):
            state = await store.peek(index)
            for copy in state.copies:
                if copy.day < today and copy.header.version < max(state.floor(), state.high):
                    beneath[index] = beneath.get(index, 0) ^ int.from_bytes(copy.header.id[-DIGEST_BYTES:])
        return cls(store, group, _combined(holds.digests(group), beneath))

    def bins(self) -> bytes:
        sums = self._archive.digest_sums(self._group.lo, self._group.hi).copy()
        for index, digest in self._off_shelf.items():
            sums[index[-1]] ^= digest
        return b"".join([one.to_bytes(DIGEST_BYTES) for one in sums])

    def differing_bins(self, bins: bytes) -> set[int]:
        pairs = enumerate(zip(own, bins, strict=True)) if (own := self.bins()) != bins else ()
        return {at // DIGEST_BYTES for at, (one, other) in pairs if one != other}

    def files(self, bins: Collection[int]) -> dict[bytes, int]:
        off_shelf = {index: digest for index, digest in self._off_shelf.items() if index[-1] in bins}
        return _combined(self._archive.digests(self._group.lo, self._group.hi, bins), off_shelf)


def _combined(digests: dict[bytes, int], others: dict[bytes, int]) -> dict[bytes, int]:
    return digests | {index: digests.get(index, 0) ^ digest for index, digest in others.items()}
