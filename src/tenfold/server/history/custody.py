"""A holder's part in taking earlier versions over: its verdict on each one that a former holder names."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress

from tenfold.base.tasks import Tasks
from tenfold.format.refusal import Refusal
from tenfold.protocol.file import vouching
from tenfold.protocol.file.handing import Custody
from tenfold.protocol.file.holding import NO_NIGHTS, Nights
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.history_messages import KeptCustody, MendKept
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.server.history.holds import Holds
from tenfold.server.history.lists import KeptList
from tenfold.server.history.rebuilding import Shortfall
from tenfold.server.membership import Membership
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError, StoreError, Urgency

_MAX_UNCOLLECTED = 1024

Whole = dict[tuple[bytes, int], Nights]
"""By version and share, the midnights of the copies that lack nothing."""


def with_outlived(custody: KeptCustody, request: MendKept, found: Shortfall) -> KeptCustody:
    """Counts the midnights at which a version was outlived as taken. Release 0.8.0 would wait for those in vain."""
    verdicts, taken = custody.verdicts.copy(), list(custody.nights)
    for at, (version, wanted) in enumerate(zip(request.versions, request.nights, strict=False)):
        if (night := found.outlived.get(version)) is None:
            continue
        is_needless = verdicts[at] is Custody.LACKING and version not in found.named
        if night <= wanted.first and (is_needless or verdicts[at] is Custody.WHOLE):
            verdicts[at], taken[at] = Custody.WHOLE, wanted
        elif verdicts[at] is Custody.WHOLE and night - 1 <= taken[at].last < wanted.last:
            taken[at] = Nights(taken[at].first, wanted.last)
    return KeptCustody(custody.share, verdicts, tuple(taken))


class Custodian:
    """`verify` reads a file's shelf, and notes what has rotted."""

    def __init__(
        self, shares: Shares, membership: Membership, holds: Holds, verify: Callable[[bytes], Awaitable[None]]
    ) -> None:
        self._shares, self._store, self._membership, self._holds = shares, shares.store, membership, holds
        self._verify = verify
        self._reading: Tasks[bytes] = Tasks()
        self._read_back: dict[bytes, tuple[Whole, Whole]] = {}
        """By file, its sound earlier and current versions. Reading may outlast a request, so the next gets them."""

    async def close(self) -> None:
        await self._reading.close()

    async def has_all(self, index: bytes, wanted: Mapping[bytes, Nights]) -> bool:
        """Whether it lists each version whole, for those midnights. Nothing is read back."""
        slot, copies = self._membership.seat(index).slot, (await self._store.load(index)).copies
        current = {(copy.header.id, copy.share): vouching.since(copy.day) for copy in copies if not copy.missing}
        own, now_s = await self._whole(index) | current, self._holds.now_s()
        return all(
            (one, slot) in own and not vouching.falls_short(own[one, slot], wanted[one], now_s) for one in wanted
        )

    async def verdicts(
        self, index: bytes, versions: Sequence[bytes], excuses: Mapping[bytes, Custody], within_s: float
    ) -> KeptCustody | None:
        """None if it cannot tell yet. `excuses` has the verdict on each version in case it is not here."""
        if index not in self._read_back:
            self._reading.start(index, self._read(index))
            with suppress(TimeoutError):
                await asyncio.wait_for(self._reading.wait(index), within_s)
        if index not in self._read_back:
            return None
        sound, current = self._read_back.pop(index)
        state = await self._store.load(index)
        whole = await self._whole(index)
        sound = {key: nights for key, nights in sound.items() if key in whole}
        # Whoever is changing the list may be freeing it, for a holder that has had this slot in between.
        if (slot := self._membership.seat(index).slot) == NO_SLOT or self._store.archive.is_changing(index):
            return None
        here = {copy.header.id: Custody.CURRENT for copy in state.copies if copy.share == slot}
        here |= {version: Custody.WHOLE for version, share in sound if share == slot}
        current = {key: nights for key, nights in current.items() if state.copy(*key)}
        nights = (sound.get((one, slot), NO_NIGHTS).joined(current.get((one, slot), NO_NIGHTS)) for one in versions)
        return KeptCustody(slot, [here.get(version, excuses[version]) for version in versions], tuple(nights))

    async def _read(self, index: bytes) -> None:
        found = Whole(), Whole()
        with suppress(Refusal, DiskFullError, StoreError), self._store.working_for(Urgency.REPAIR):
            whole, copies = await self._whole(index), (await self._store.load(index)).copies
            await self._verify(index)
            for copy in await self._holds.off_shelf(index):
                for first in range(0, copy.header.chunks * (not copy.missing), MAX_RUN_CHUNKS):
                    await self._shares.records(copy, first, min(MAX_RUN_CHUNKS, copy.header.chunks - first))
            await self._store.durable(index)
            await self._holds.sync()
            found = whole, {(c.header.id, c.share): vouching.since(c.day) for c in copies if not c.missing}
        self._read_back[index] = found
        if len(self._read_back) > _MAX_UNCOLLECTED:
            del self._read_back[next(iter(self._read_back))]

    async def _whole(self, index: bytes) -> Whole:
        nights = {copy.header.id: ending.nights for copy, ending in self._holds.unshelved(index)}
        copies = (copy for copy in await self._holds.off_shelf(index) if not copy.missing)
        held = {(copy.header.id, copy.share): nights.get(copy.header.id, NO_NIGHTS) for copy in copies}
        kept = await KeptList.read(self._shares, index)
        shelved = {(entry.kept.id, kept.stored.share): entry.kept.nights for entry in kept.whole()}
        return {} if index in self._holds.unread else held | shelved
