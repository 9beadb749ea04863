"""An open file: what members' programs call."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator
from functools import cached_property
from pathlib import Path
from typing import TypeVar, cast

from tenfold.client.announcer import Announcer
from tenfold.client.directory.errors import IsDirectoryError
from tenfold.client.draft import Draft
from tenfold.client.edits import Edit
from tenfold.client.finder import Finder
from tenfold.client.gathering import FetchError
from tenfold.client.replace import replace
from tenfold.client.saver import Saver
from tenfold.client.snapshot import Snapshot, Stat, check_place, chunks_under
from tenfold.client.source import WINDOW_BYTES, Data, Progress, Source, check_size
from tenfold.client.suppliers import PIN_EVERY_S
from tenfold.client.survey import MAX_HINT_CHUNKS, NO_HINT, Hint
from tenfold.client.waiting import Patience
from tenfold.errors import BadInputError, ConflictError, OverloadedError, TenfoldError, UnavailableError
from tenfold.format import tree
from tenfold.format.caps import Cap
from tenfold.format.chunks import CHUNK_BYTES, MAX_CHUNKS

T = TypeVar("T")

_LAST_CHUNK: Hint = (None, 1)


def _hint(offset: int, length: int | None) -> Hint:
    first, count = chunks_under(offset, MAX_HINT_CHUNKS // 2 * CHUNK_BYTES if length is None else length)
    return (first, count) if first < MAX_CHUNKS and count <= MAX_HINT_CHUNKS else NO_HINT


class File:
    """Every change returns once it is saved. With `if_version`, it is made only to exactly that version."""

    def __init__(self, cap: Cap, finder: Finder, announcer: Announcer, scratch: Path | None) -> None:
        self.cap = cap
        self._finder = finder
        self._peers = finder.peers
        self._announcer = announcer
        self._scratch = scratch
        self._calls = asyncio.Lock()
        """Every edit passes through it once, so that none overtakes an earlier one whose stream is being copied."""

    def __repr__(self) -> str:
        return f"<File {self.cap!r}>"

    # ---- Reading ----

    async def stat(self) -> Stat:
        return (await self._finder.current()).stat

    @property
    def last_seen(self) -> Stat | None:
        """The newest version that was read or saved through this object. It may be out of date."""
        return self._finder.latest.stat if self._finder.latest else None

    @property
    def latest(self) -> Snapshot | None:
        """That version itself. Hold it in `pinned` to go on reading it."""
        return self._finder.latest

    async def read(self, offset: int = 0, length: int | None = None) -> bytes:
        """Bytes of one version: the last one saved before the call, or a newer one."""
        check_place(offset, length)
        self.cap.read_cap()
        patience = Patience(self._peers.host, self._peers.timeout_s)
        while True:
            snapshot = await self._finder.current(_hint(offset, length), patience)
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
        snapshot = await self._finder.current(_hint(offset, length), patience)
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
            newer = await self._finder.current(patience=patience)
            if await _agree(snapshot, newer, offset, done):
                snapshot = newer

    @contextlib.asynccontextmanager
    async def snapshot(self, near: tuple[int, int] | None = None) -> AsyncIterator[Snapshot]:
        """The current version, which stays readable until the block ends. `near` is as for `commit`."""
        self.cap.read_cap()
        snapshot = await self._finder.current(_hint(*near) if near else self._first_need())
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
        async with contextlib.aclosing(self._finder.settled()) as snapshots:
            async for snapshot in snapshots:
                yield snapshot.stat

    async def follow(self, offset: int = 0) -> AsyncGenerator[bytes]:
        """The file from `offset`, then whatever is appended to it, for ever."""
        check_place(offset)
        self.cap.read_cap()
        start = offset
        while True:
            async with contextlib.aclosing(self._finder.settled(_LAST_CHUNK)) as snapshots:
                async for snapshot in snapshots:
                    if start < offset > snapshot.size:
                        raise TenfoldError("the file has been cut shorter than what was already read")
                    try:
                        with self.pinned(snapshot, brief=True):
                            async with contextlib.aclosing(snapshot.stream(offset)) as parts:
                                async for part in parts:
                                    offset += len(part)
                                    yield part
                    except FetchError:
                        self._finder.note_failure(snapshot)
                        break
            await asyncio.sleep(0.1)

    # ---- Changing ----

    async def write(
        self, offset: int, data: Data, *, if_version: str | None = None, progress: Progress | None = None
    ) -> Stat:
        check_place(offset)
        if isinstance(data, bytes):
            self._saver.expect_write(offset, len(data))
        return await self._write(offset, data, if_version, progress)

    async def append(self, data: Data, *, if_version: str | None = None, progress: Progress | None = None) -> Stat:
        return await self._write(None, data, if_version, progress)

    async def truncate(self, size: int, *, if_version: str | None = None) -> Stat:
        check_place(0, size)
        check_size(size)
        await self._in_turn()
        return await self._change(Edit(lambda draft: draft.truncate(size), _hint(size, 1)), if_version)

    async def replace(self, data: Data, *, if_version: str | None = None, progress: Progress | None = None) -> Stat:
        """Make `data` the whole content, as one version. Only the chunks that differ are sent."""
        self.cap.write_cap()
        with contextlib.closing(await self._in_turn(data)) as source:
            check_size(source.size)
            edit = Edit(lambda draft: replace(draft, source, self._finder.read_key, progress), progress=progress)
            edit.alone = True
            return await self._change(edit, if_version)

    async def update(self, function: Callable[[bytes], bytes]) -> Stat:
        """Replace the content by a function of it. The function runs again whenever another device got in first."""

        async def apply(draft: Draft) -> None:
            old = await draft.read()
            new = bytes(memoryview(function(old)))
            await draft.truncate(len(new))
            for at in range(0, len(new), CHUNK_BYTES):
                chunk = new[at : at + CHUNK_BYTES]
                if not old.startswith(chunk, at):
                    await draft.write(at, chunk)

        await self._in_turn()
        return await self._change(Edit(apply, _hint(0, None)), None)

    async def delete(self, *, if_version: str | None = None) -> Stat:
        """Free the file's space for good."""

        async def apply(draft: Draft) -> None:
            await draft.truncate(0)
            draft.deleted = True

        await self._in_turn()
        return await self._save(Edit(apply, alone=True), if_version)

    async def edit(self, function: Callable[[Draft], Awaitable[T]]) -> T:
        """Run `function` on a draft and save what it changed, atomically and exactly once.

        It runs again whenever another device got in first. If it raises, nothing that it did is saved.
        """
        await self._in_turn()
        result, _ = await self._saver.save(Edit(function, self._first_need()))
        return cast(T, result)

    async def commit(self, function: Callable[[Draft], Awaitable[object]], near: tuple[int, int] | None = None) -> Stat:
        """As `edit`, but in a version of its own, which it returns. `near` is the offset and length it needs."""
        await self._in_turn()
        return await self._change(Edit(function, _hint(*near) if near else NO_HINT, alone=True), None)

    async def replace_in(self, draft: Draft, data: Data) -> None:
        """What `replace` does, for the function given to `commit`."""
        with contextlib.closing(await Source.of(self._peers.host, data, self._scratch)) as source:
            await replace(draft, source, self._finder.read_key, None)

    async def create(self, data: Data, progress: Progress | None, *, new_key: bool) -> None:
        """Give the file its first version, unless it has one."""
        if new_key:
            self._saver.start_new_file()
        with contextlib.closing(await Source.of(self._peers.host, data, self._scratch)) as source:
            check_size(source.size)

            async def apply(draft: Draft) -> None:
                if draft.snapshot:
                    raise FileExistsError
                await source.write_to(draft.write, 0)

            try:
                await self._saver.save(Edit(apply, alone=True, creates=True, progress=progress))
            except FileExistsError:
                pass
            except TenfoldError:
                if new_key:
                    await self._saver.abandon_new_file()
                raise

    async def revive(self, data: Data | None = None, *, progress: Progress | None = None) -> bool:
        """If the file is unavailable, save it anew: with `data`, or else with the newest version that has three shares.

        That gives up whatever was saved since, even if its servers return. Returns False if the file needed nothing.
        """
        from tenfold.client.health import salvage

        self.cap.write_cap()
        if data is not None and self.cap.directory:
            raise IsDirectoryError("this is a directory; writing bytes to it would lose its entries")
        with contextlib.suppress(UnavailableError):
            await self.read(0, 1)
            return False
        with contextlib.closing(await Source.of(self._peers.host, data or b"", self._scratch)) as source:
            check_size(source.size)

            async def apply(draft: Draft) -> None:
                if draft.snapshot:
                    raise FileExistsError
                if data is not None:
                    return await source.write_to(draft.write, 0)
                snapshot = await salvage(self._peers, self.cap.read_cap())
                with self.pinned(snapshot):
                    async with contextlib.aclosing(snapshot.stream()) as parts:
                        async for part in parts:
                            await draft.write(draft.size, part)

            try:
                await self._saver.save(Edit(apply, alone=True, creates=True, anew=True, progress=progress))
            except FileExistsError:
                await self.read(0, 1)  # Its shares are listed, but they may have rotted.
                return False
        return True

    # ---- Internals ----

    def _first_need(self) -> Hint:
        """Every use of a directory starts at its first chunk, which can come along with the version."""
        return _hint(0, 1) if self.cap.directory and not self._finder.latest else NO_HINT

    @cached_property
    def _saver(self) -> Saver:
        return Saver(self._finder, self.cap.write_cap().signer, self._announcer, self._scratch)

    async def _in_turn(self, data: Data = b"") -> Source:
        async with self._calls:
            return await Source.of(self._peers.host, data, self._scratch)

    async def _write(self, offset: int | None, data: Data, if_version: str | None, progress: Progress | None) -> Stat:
        self.cap.write_cap()
        with contextlib.closing(await self._in_turn(data)) as source:
            check_size((offset or 0) + source.size if source.size else 0)

            def apply(draft: Draft) -> Awaitable[None]:
                return source.write_to(draft.write, draft.size if offset is None else offset)

            hint = _LAST_CHUNK if offset is None else _hint(offset, source.size)
            return await self._change(Edit(apply, hint, source.size, progress=progress), if_version)

    async def _change(self, edit: Edit, if_version: str | None) -> Stat:
        if self.cap.directory:
            raise IsDirectoryError("this is a directory; writing bytes to it would lose its entries")
        return await self._save(edit, if_version)

    async def _save(self, edit: Edit, if_version: str | None) -> Stat:
        if if_version is not None:
            edit.apply = _only_on(if_version, edit.apply)
            edit.alone = True
        _, stat = await self._saver.save(edit)
        return stat

    async def _before_retry(self, snapshot: Snapshot, patience: Patience, error: FetchError) -> None:
        if patience.spent():
            raise error
        if isinstance(error, OverloadedError):
            await self._peers.retries.wait_or_raise()
        self._finder.note_failure(snapshot)
        await patience.pause()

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


def _only_on(version: str, apply: Callable[[Draft], Awaitable[object]]) -> Callable[[Draft], Awaitable[object]]:
    wanted = version.strip().strip('"').lower() if isinstance(version, str) else ""
    if len(wanted) != 64 or wanted.strip("0123456789abcdef"):
        raise BadInputError("a version is the 64 hexadecimal digits that stat gives")

    def checked(draft: Draft) -> Awaitable[object]:
        if draft.base.version != wanted:
            raise ConflictError(f"the file has changed: it is now at version {draft.base.version}")
        return apply(draft)

    return checked


async def _agree(old: Snapshot, new: Snapshot, offset: int, length: int) -> bool:
    """Whether a reader that has handed out this part of one version may go on with another."""
    if not length or old.header.id == new.header.id:
        return True
    if new.size < offset + length:
        return False
    nodes = tree.cover(*chunks_under(offset, length))
    if not all(node in old.fetcher.nodes for node in nodes):
        return False
    with contextlib.suppress(FetchError):
        return await new.fetcher.hashes(nodes) == {node: old.fetcher.nodes.get(node) for node in nodes}
    return False
