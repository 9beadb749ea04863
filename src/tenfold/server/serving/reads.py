"""The requests that change nothing."""

import contextlib
from collections.abc import Callable

from tenfold.format import validate
from tenfold.format.chunks import RECORD_BYTES, SALT_BYTES, TOTAL_SHARES
from tenfold.format.refusal import Refusal
from tenfold.peers.fetch import INLINE_CHUNKS
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership.view import Standing
from tenfold.protocol.wire.messages import (
    WATCH_S,
    Done,
    Fetch,
    GetHashes,
    Hashes,
    Look,
    Pin,
    Pinned,
    Records,
    Report,
    Watch,
)
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares

StandingOf = Callable[[bytes, int], Standing]


def _mark(state: FileState) -> int:
    """Differs between two states of a file that a watcher could tell apart."""
    newest = state.newest()
    return int.from_bytes(state.floor().id[:7]) ^ (int.from_bytes(newest.id[8:15]) if newest else 0) ^ len(state.copies)


class Reads:
    def __init__(self, shares: Shares, standing: StandingOf) -> None:
        self.watchers: dict[bytes, int] = {}
        self._shares = shares
        self._store = shares.store
        self._standing = standing

    async def look(self, peer: Connection, request: Look) -> Report:
        state = await self._store.load(request.index)
        return await self.report(request.index, state, request.stamp, request.first, request.count)

    async def report(
        self, index: bytes, state: FileState, stamp: int, first: int | None, count: int, *, granted: bool = False
    ) -> Report:
        """Describe a state just loaded or saved. The reply waits for the disk, so a crash cannot take it back."""
        report = Report(
            self._standing(index, stamp),
            [(copy.header.raw, copy.share) for copy in state.copies],
            [header.raw for header in state.doubts],
            state.claim.raw if state.claim else b"",
            state.notice.raw if state.notice else b"",
            _mark(state),
            granted,
            receipt=state.receipt,
        )
        if count and state.copies:
            head = state.copies[-1]
            first = head.header.chunks - 1 if first is None else first
            count = min(count, head.header.chunks - first, INLINE_CHUNKS)
            with contextlib.suppress(Refusal):
                report.data = Records(first, *await self._shares.records(head.header, head.share, first, count))
        await self._store.durable(index)
        return report

    async def fetch(self, peer: Connection, request: Fetch) -> Records:
        if request.count <= INLINE_CHUNKS:
            return await self._records(request)
        async with peer.room_for_bulk():
            return await self._records(request)

    async def _records(self, request: Fetch) -> Records:
        header = await self._shares.readable(request.index, request.version, request.share)
        records, proof = await self._shares.records(header, request.share, request.first, request.count)
        if request.salts:
            salts = b"".join([records[at : at + SALT_BYTES] for at in range(0, len(records), RECORD_BYTES)])
            return Records(request.first, salts, b"")
        return Records(request.first, records, proof)

    async def get_hashes(self, peer: Connection, request: GetHashes) -> Hashes:
        """The nodes must tile the file, so that they can be validated on the way out."""
        header = await self._shares.readable(request.index, request.version, request.share)
        hashes = await self._shares.hashes(header, request.share, request.nodes)
        validate.check_tiling(header, dict(zip(request.nodes, hashes, strict=True)))
        return Hashes(b"".join(hashes))

    async def pin(self, peer: Connection, request: Pin) -> Pinned:
        state = await self._store.load(request.index)
        shares = [share for share in range(TOTAL_SHARES) if self._store.has(request.index, request.version, share)]
        if shares:
            header = await self._shares.readable(request.index, request.version, shares[0])
            self._shares.pin(header, peer.admission.key, state)
            await self._store.durable(request.index)
        return Pinned(shares)

    async def watch(self, peer: Connection, request: Watch) -> Done:
        index, now = request.index, self._shares.peers.host.now
        deadline = now() + WATCH_S
        self.watchers[index] = self.watchers.get(index, 0) + 1
        try:
            while _mark(await self._store.load(index)) == request.mark and now() < deadline and not peer.closed:
                await self._shares.changed(index, deadline - now() + 0.01)
        finally:
            self.watchers[index] -= 1
            if not self.watchers[index]:
                del self.watchers[index]
        return Done()
