"""Reading an open file. Each call gives the bytes of one version, whatever is saved meanwhile."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator
from typing import TypeVar

from tenfold.client.local.source import WINDOW_BYTES, Progress
from tenfold.client.read.appended import Appended
from tenfold.client.read.following import Follower
from tenfold.client.read.snapshot import Snapshot, Stat, check_place, chunks_under
from tenfold.errors import OverloadedError
from tenfold.format.chunks import CHUNK_BYTES, MAX_CHUNKS
from tenfold.net import budget
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import FetchError
from tenfold.peers.patience import Patience
from tenfold.peers.survey import MAX_HINT_CHUNKS, NO_HINT, Hint
from tenfold.peers.timing import PIN_EVERY_S

T = TypeVar("T")

LAST_CHUNK: Hint = (None, 1)
SMALL_FILE_BYTES = MAX_HINT_CHUNKS // 2 * CHUNK_BYTES
"""So much is asked for along with a file's version, when all of it is wanted."""
_DIRECTORY_CHUNKS = 8


def hint_for(offset: int, length: int | None) -> Hint:
    first, count = chunks_under(offset, SMALL_FILE_BYTES if length is None else length)
    return (first, count) if first < MAX_CHUNKS and count <= MAX_HINT_CHUNKS else NO_HINT


class Reader(Follower):
    async def stat(self) -> Stat:
        return (await self._current(NO_HINT)).stat

    @property
    def last_seen(self) -> Stat | None:
        """The newest version that was read or saved through this object. It may be out of date."""
        return self.latest.stat if self.latest else None

    @property
    def latest(self) -> Snapshot | None:
        """That version itself. Hold it in `pinned` to go on reading it."""
        return self._last._finder.latest

    def cached(self) -> Snapshot | None:
        """The version that any process of this device last saw. No server is asked whether it is current."""
        header = self._finder.contents().header
        return Snapshot(Fetcher(self._peers, header, []), self._finder.contents()) if header else None

    async def read(self, offset: int = 0, length: int | None = None) -> bytes:
        """Bytes of one version: the last one saved before the call, or a newer one."""
        check_place(offset, length)
        self.cap.read_cap()
        patience = Patience(self._peers.host, self._peers.timeout_s)
        while True:
            snapshot = await self._current(hint_for(offset, length), patience)
            try:
                if min(snapshot.size - offset, snapshot.size if length is None else length) <= WINDOW_BYTES:
                    return await snapshot.read(offset, length)
                with self.pinned(snapshot):
                    return await snapshot.read(offset, length)
            except FetchError as error:
                await self._before_retry(snapshot, patience, error)

    async def stream(
        self, offset: int = 0, length: int | None = None, *, progress: Progress | None = None
    ) -> AsyncGenerator[bytes]:
        """The same bytes as `read`, in parts and in bounded memory."""
        check_place(offset, length)
        self.cap.read_cap()
        patience = Patience(self._peers.host, self._peers.timeout_s)
        snapshot = await self._current(hint_for(offset, length), patience)
        done = 0
        while True:
            try:
                left = None if length is None else length - done
                with self.pinned(snapshot, brief=min(snapshot.size, left or snapshot.size) <= WINDOW_BYTES):
                    async with contextlib.aclosing(snapshot.stream(offset + done, left)) as parts:
                        async for part in parts:
                            done += len(part)
                            if progress:
                                progress(done, min(snapshot.size - offset, length or snapshot.size))
                            yield part
                            patience.renew()
                return
            except FetchError as error:
                await self._before_retry(snapshot, patience, error)
            newer = await self._current(patience=patience)
            if await _agree(snapshot, newer, offset, done):
                snapshot = newer

    @contextlib.asynccontextmanager
    async def snapshot(self, near: tuple[int, int] | None = None) -> AsyncIterator[Snapshot]:
        """The current version, which stays readable until the block ends. `near` is the offset and length needed."""
        self.cap.read_cap()
        snapshot = await self._current(hint_for(*near) if near else self._first_need())
        with self.pinned(snapshot, brief=True):
            yield snapshot

    async def look(self, function: Callable[[Snapshot], Awaitable[T]]) -> T:
        """Run `function` on the current version, and again on a fresh snapshot if its servers fail meanwhile."""
        patience = Patience(self._peers.host, self._peers.timeout_s)
        while True:
            async with self.snapshot() as snapshot:
                try:
                    return await function(snapshot)
                except FetchError as error:
                    await self._before_retry(snapshot, patience, error)

    async def watch(self) -> AsyncGenerator[Stat]:
        """The current version, then later ones as they are saved. A slow caller skips some."""
        async with contextlib.aclosing(self._settled()) as snapshots:
            async for snapshot in snapshots:
                yield snapshot.stat

    async def follow(self, offset: int = 0) -> AsyncGenerator[bytes]:
        """The file from `offset`, then whatever is appended to it, until an edit changes or moves its end."""
        check_place(offset)
        self.cap.read_cap()
        appended, resumed = Appended(offset), False
        while True:
            async with contextlib.aclosing(self._settled(LAST_CHUNK, resumed=resumed)) as snapshots:
                async for snapshot in snapshots:
                    try:
                        with self.pinned(snapshot, brief=True):
                            async with contextlib.aclosing(appended.in_version(snapshot)) as parts:
                                async for part in parts:
                                    yield part
                    except FetchError:
                        self._last._finder.note_failure(snapshot)
                        break
            resumed = True
            await asyncio.sleep(0.1)

    @contextlib.contextmanager
    def pinned(self, snapshot: Snapshot, *, brief: bool = False) -> Iterator[None]:
        """Servers keep a superseded version for a few seconds anyway, so a `brief` use starts without a pin."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def renew() -> None:
            nonlocal timer
            snapshot.fetcher.keep_pinned()
            timer = loop.call_later(PIN_EVERY_S / 2, renew)

        timer = loop.call_later(1.0 if brief else 0.0, renew)
        try:
            yield
        finally:
            timer.cancel()

    def _first_need(self) -> Hint:
        """Every use of a directory starts at its first chunk, and most are so small that all can come at once."""
        return (0, _DIRECTORY_CHUNKS) if self.cap.directory else NO_HINT

    async def _before_retry(self, snapshot: Snapshot, patience: Patience, error: FetchError) -> None:
        patience.note_progress(snapshot.fetched_chunks)
        if patience.spent():
            raise error
        if isinstance(error, OverloadedError):
            await patience.wait_out_overload(2 * budget.ROUND)  # It asks everyone again, and some disks read in vain.
        self._last._finder.note_failure(snapshot, error)
        await patience.pause()


async def _agree(old: Snapshot, new: Snapshot, offset: int, length: int) -> bool:
    """Whether a reader that has handed out this part of one version may go on with another."""
    if not length or old.header.id == new.header.id:
        return True
    if new.size < offset + length:
        return False
    with contextlib.suppress(FetchError):
        nodes = await old.nodes_shared_with(new, offset, length)
        if nodes is None or not all(map(old.fetcher.find, nodes)):
            return False
        return await new.fetcher.hashes(nodes) == {node: old.fetcher.nodes.get(node) for node in nodes}
    return False
