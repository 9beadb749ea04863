"""Going on to the successor of a file that has been replaced, as by an editor that saves by renaming.

The pointer is asked every time, because it is pointed at a newer file by each such save. A file onto which
another is being moved *announces* its pointer, and counts as that once the move's verdict says so.
"""

import asyncio
import copy
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from typing import Any, Self, TypeVar

from tenfold.base.tasks import stop
from tenfold.client.read.finder import Finder
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import DeletedError, NotFoundError, TenfoldError, UnavailableError, UnvouchedError, vouched
from tenfold.format import pointer
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.format.verdict import Verdict, verdict_of
from tenfold.peers.patience import Patience
from tenfold.peers.survey import NO_HINT, Hint

T = TypeVar("T")

_MOST_STEPS = 8
"""A pointer leads straight to a file, except in the moment when that is being replaced too."""
_VERDICT_POLL_S = 2.0
"""How soon a watcher learns of a move whose session died just after its verdict."""


class ReplacedError(Exception):
    """The file is a pointer. No caller of `File` sees this."""

    def __init__(self, header: Header) -> None:
        self.header = header


class FileReplacedError(DeletedError):
    """The file is a pointer that leads nowhere, or that is not to be followed."""

    def __init__(self) -> None:
        super().__init__("the file has been replaced")


def check_not_replaced(header: Header) -> None:
    if header.section(Tag.SUCCESSOR):
        raise ReplacedError(header)


class Follower:
    def __init__(self, cap: Cap, finder: Finder, opener: Callable[[Cap], Self]) -> None:
        self.cap = cap
        self._finder = finder
        self._peers = finder.peers
        self._open = opener
        self._successor: Self | None = None
        self._only: Self | None = None
        """If this object never follows a pointer, the one that it was made from."""

    def itself(self) -> Self:
        """The same file, as a descriptor has it: once it is replaced, reads and edits raise `FileReplacedError`."""
        alone = copy.copy(self)
        alone._only, alone._successor = self._only or self, None
        return alone

    @property
    def content_cap(self) -> Cap:
        """That of the file which had the content when this one was last used."""
        return self._last.cap

    async def own_header(self) -> Header:
        """The current version, even if that is a pointer."""
        return (await self._finder.current()).header

    async def verdict(self, number: bytes | None) -> Verdict:
        """On the ticket with this file's cap and that number. Raises `UnvouchedError` if it may be on lost disks."""
        end = await self._end()
        return verdict_of(end, number) if end else Verdict.OPEN

    async def number_shown(self) -> bytes:
        """By a verdict of done."""
        return end.section(Tag.VERDICT) if (end := await self._end()) else b""

    async def announced(self, header: Header) -> bytes | None:
        """The pointer that this version announces, if its move is done. None while that move is open."""
        if not (cap := pointer.verdict_cap(header, self.cap)):
            return b""
        with vouched():
            end = await self._open(cap)._end()
        return pointer.announced(header, end.section(Tag.VERDICT)) if end else None

    async def _end(self) -> Header | None:
        """The file's deletion, if there is one."""
        try:
            header = self._finder.deletion or (await self._finder.find())[0].header
        except UnvouchedError:
            raise
        except NotFoundError:
            return None
        return header if header.deleted else None

    @property
    def _last(self) -> Self:
        return self._successor or self

    async def _following(self, step: Callable[[Self], Awaitable[T]]) -> T:
        """Runs `step` on this file, and then on its successor if it raises ReplacedError."""
        trail, gone = [self], dict[Cap, NotFoundError]()
        while True:
            file = trail[-1]
            try:
                return await step(file)
            except ReplacedError as replaced:
                if self._only:
                    raise FileReplacedError from None
                self._successor = self._led_to(file, await file._pointer_in(replaced.header), trail)
                if self._successor.cap in gone:
                    raise gone[self._successor.cap] from None  # It may only be on disks that are missing.
                trail.append(self._successor)
            except NotFoundError as error:
                if file is self:
                    raise
                gone[file.cap] = error  # Most likely it has just been replaced, and the pointer leads elsewhere by now.
                del trail[1:]

    async def _pointer_in(self, header: Header) -> bytes:
        """The pointer that this version of the file counts as, if any."""
        return await self.announced(header) or header.section(Tag.SUCCESSOR)

    def _led_to(self, file: Self, section: bytes, trail: list[Self]) -> Self:
        if section == pointer.ENDED:
            raise FileReplacedError
        if not (cap := pointer.successor_in(section, file.cap)):
            raise DeletedError("the file is no longer shared under this cap")
        if len(trail) > _MOST_STEPS or cap.index == self.cap.index:
            raise TenfoldError("the file's writer has made it lead round in a circle")
        return self._open(cap)

    async def _current(self, hint: Hint = NO_HINT, patience: Patience | None = None) -> Snapshot:
        async def current(file: Self) -> Snapshot:
            snapshot = await file._finder.current(hint, patience)
            if snapshot.header.tags and await file._pointer_in(snapshot.header):
                raise ReplacedError(snapshot.header)
            return snapshot

        return await self._following(current)

    async def _settled(self: Self, hint: Hint = NO_HINT, *, resumed: bool = False) -> AsyncGenerator[Snapshot]:
        """As `Finder.settled`. A pointer and the file that it leads to are watched side by side."""
        async with aclosing(self._through_pointers(hint, resumed, [self])) as snapshots:
            last = None
            async for snapshot in snapshots:
                if last != (
                    last := (snapshot.header.index, snapshot.header.id)
                ):  # A pointer may only have been turned.
                    yield snapshot

    async def _through_pointers(self, hint: Hint, resumed: bool, trail: list[Self]) -> AsyncGenerator[Snapshot]:
        first = trail[0]
        async with aclosing(self._versions(hint, resumed)) as versions:
            snapshot, section = await anext(versions)
            while not section:
                resumed = True
                yield snapshot
                snapshot, section = await anext(versions)
            if self._only:
                raise FileReplacedError
            while True:
                successor = first._successor = first._led_to(self, section, trail)
                turned = asyncio.ensure_future(anext(versions))
                try:
                    later = successor._through_pointers(hint, resumed, [*trail, successor])
                    async with aclosing(_until(turned, later)) as snapshots:
                        async for snapshot in snapshots:
                            resumed = True
                            yield snapshot
                    await self._check_not_deleted(resumed)
                    _, section = await turned
                finally:
                    await stop([turned])

    async def _versions(self, hint: Hint, resumed: bool) -> AsyncGenerator[tuple[Snapshot, bytes]]:
        """This file's own, each with the pointer that it counts as. One comes again if a verdict changes that."""
        async with aclosing(self._finder.settled(hint, resumed=resumed)) as versions:
            snapshot = await anext(versions)
            while True:
                if not snapshot.header.section(Tag.HEIR):
                    yield snapshot, snapshot.header.section(Tag.SUCCESSOR)
                    snapshot, resumed = await anext(versions), True
                    continue
                coming, is_given = asyncio.ensure_future(anext(versions)), False
                try:
                    while not coming.done():
                        try:
                            section = await self.announced(snapshot.header)
                        except UnavailableError:
                            if not resumed:
                                raise
                            section = None
                        else:
                            if section or not is_given:
                                yield snapshot, section or snapshot.header.section(Tag.SUCCESSOR)
                            is_given = resumed = True
                        await asyncio.wait([coming], timeout=_VERDICT_POLL_S if section is None else None)
                    snapshot = coming.result()
                finally:
                    await stop([coming])

    async def _check_not_deleted(self, outlasts_outage: bool) -> None:
        """Raises if the successor was deleted, and not replaced."""
        while True:
            try:
                await self._current()
                return
            except UnavailableError as error:
                if isinstance(error, NotFoundError) or not outlasts_outage:
                    raise
            await self._finder.pause_for_outage()


async def _until(end: asyncio.Future[Any], snapshots: AsyncGenerator[Snapshot]) -> AsyncGenerator[Snapshot]:
    """It also ends if their file is not found, as when it has been replaced and deleted."""
    async with aclosing(snapshots):
        with suppress(NotFoundError):
            while True:
                coming = asyncio.ensure_future(anext(snapshots))
                try:
                    await asyncio.wait([coming, end], return_when=asyncio.FIRST_COMPLETED)
                finally:
                    await stop([coming])
                if end.done():
                    return
                yield coming.result()
