"""Going on to the successor of a file that has been replaced, as by an editor that saves by renaming.

The pointer is asked every time, because it is pointed at a newer file by each such save.
"""

import asyncio
import copy
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from typing import Self, TypeVar

from tenfold.base.tasks import stop
from tenfold.client.read.finder import Finder
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import DeletedError, NotFoundError, TenfoldError, UnavailableError, UnvouchedError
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


class ReplacedError(Exception):
    """The file is a pointer. No caller of `File` sees this."""

    def __init__(self, header: Header) -> None:
        self.header = header


class FileReplacedError(DeletedError):
    """What a file that does not follow pointers says of itself, once it is one."""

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

    async def verdict(self, number: bytes) -> Verdict:
        """On the ticket with this file's cap and that number. Raises `UnvouchedError` if it may be on lost disks."""
        try:
            return verdict_of(self._finder.deletion or (await self._finder.find())[0].header, number)
        except UnvouchedError:
            raise
        except NotFoundError:
            return Verdict.OPEN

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
                self._successor = self._led_to(file, replaced.header, trail)
                if self._successor.cap in gone:
                    raise gone[self._successor.cap] from None  # It may only be on disks that are missing.
                trail.append(self._successor)
            except NotFoundError as error:
                if file is self:
                    raise
                gone[file.cap] = error  # Most likely it has just been replaced, and the pointer leads elsewhere by now.
                del trail[1:]

    def _led_to(self, file: Self, header: Header, trail: list[Self]) -> Self:
        if not (cap := pointer.successor(header, file.cap)):
            raise DeletedError("the file is no longer shared under this cap")
        if len(trail) > _MOST_STEPS or cap.index == self.cap.index:
            raise TenfoldError("the file's writer has made it lead round in a circle")
        return self._open(cap)

    async def _current(self, hint: Hint = NO_HINT, patience: Patience | None = None) -> Snapshot:
        async def current(file: Self) -> Snapshot:
            snapshot = await file._finder.current(hint, patience)
            check_not_replaced(snapshot.header)
            return snapshot

        return await self._following(current)

    async def _settled(self: Self, hint: Hint = NO_HINT, *, resumed: bool = False) -> AsyncGenerator[Snapshot]:
        """As `Finder.settled`. A pointer and the file that it leads to are watched side by side."""
        async with aclosing(self._finder.settled(hint, resumed=resumed)) as versions:
            snapshot = await anext(versions)
            while not snapshot.header.section(Tag.SUCCESSOR):
                resumed = True
                yield snapshot
                snapshot = await anext(versions)
            if self._only:
                raise FileReplacedError
            while True:
                successor = self._successor = self._led_to(self, snapshot.header, [])
                turned = asyncio.ensure_future(anext(versions))
                try:
                    async with aclosing(successor._settled_until(turned, hint, resumed)) as later:
                        async for snapshot in later:
                            resumed = True
                            yield snapshot
                    await self._check_not_deleted(resumed)
                    snapshot = await turned
                finally:
                    await stop([turned])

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

    async def _settled_until(
        self, end: asyncio.Future[Snapshot], hint: Hint, resumed: bool
    ) -> AsyncGenerator[Snapshot]:
        """It also ends when this file is deleted. If this one becomes a pointer too, the first is about to be moved."""
        async with aclosing(self._finder.settled(hint, resumed=resumed)) as versions:
            with suppress(NotFoundError):
                while True:
                    coming = asyncio.ensure_future(anext(versions))
                    try:
                        await asyncio.wait([coming, end], return_when=asyncio.FIRST_COMPLETED)
                    finally:
                        await stop([coming])
                    if end.done():
                        return
                    if not coming.result().header.section(Tag.SUCCESSOR):
                        yield coming.result()
