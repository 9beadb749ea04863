"""Uploading many small new files.

A new file takes two saves of its directory, one for its key and one for its name, and each sends as much as a small
file does. So files that are waiting for the same directory go as one batch, and share those. Many have their keys
recorded ahead, so that the line stays full. Few are sent at once, so that the directories' saves do not queue for long.

All that is under way at an interruption is lost, and freeing it costs more than sending did. So the repeat of a copy
begins with a few files, and takes on as many more as have ended. It then leaves little more to free than it gets done.

A whole new tree is cheaper still: see `planting.py`. What overloaded servers turn away is tried again after a pause.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

from tenfold.base.waiting import ignore_failure
from tenfold.client.directory.adding.planting import NewTree, Planted, Planting, was_begun
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory, Upload
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.lost_disks import knows_of_loss
from tenfold.client.local.source import Data
from tenfold.errors import BadInputError, OverloadedError, RefusedError, UnavailableError
from tenfold.format.caps import Cap

SMALL_BYTES = 128 << 10
BATCH_FILES, FILES_UNDER_WAY, SENT_AT_ONCE = 64, 192, 48
CALLS_AT_ONCE = 2 * FILES_UNDER_WAY + BATCH_FILES
"""So many keep it busy, if they come directory by directory."""
_FIRST_OF_A_REPEAT = 4
_TREES_AT_ONCE = 3
_PAUSES_S = 1, 2, 4, 8, 16
_NAME_BYTES = 20_000
"""A new file, its row and its place in a scaffold are charged less than this, besides its content."""
_ROOM_S = 60.0

Check = Callable[[], Awaitable[object]]


@dataclass
class _Batch:
    uploads: list[Upload] = field(default_factory=list)
    sending: asyncio.Task[list[Entry | Exception]] = field(init=False)


class Copier:
    def __init__(self, *, replace: bool) -> None:
        self._replace = replace
        self._waiting: dict[Cap, _Batch] = {}
        self._under_way, self._sending = 0, asyncio.Semaphore(SENT_AT_ONCE)
        self._most, self._is_repeat = FILES_UNDER_WAY, False
        self._turn, self._ended = asyncio.Lock(), asyncio.Event()
        self._planting, self._asking = asyncio.Semaphore(_TREES_AT_ONCE), asyncio.Lock()
        self._free_bytes, self._asked_at = 0, -math.inf

    async def plant(
        self, directory: Directory, name: str, tree: NewTree, size: int, check: Callable[[Planted], Awaitable[None]]
    ) -> Planted:
        """As `Planting.run`, for files of that `size` in all. With no result, they are to be added one by one.

        That is so near the quota, where each has its own chance, where disks have been lost, and after an interruption.
        """
        async with self._planting:
            session = directory.session
            if knows_of_loss(session, directory.cap):
                return {}
            if await was_begun(directory, name):
                self._begin_slowly()
                return {}
            if not await self._has_room(session, size + _NAME_BYTES * len(tree)):
                return {}
            with suppress(RefusedError, BadInputError):
                for pause_s in _PAUSES_S:
                    with suppress(OverloadedError):
                        return await Planting(directory, name, tree).run(check)
                    await asyncio.sleep(pause_s)
            return {}

    def _begin_slowly(self) -> None:
        if not self._is_repeat:
            self._most, self._is_repeat = _FIRST_OF_A_REPEAT, True

    async def _has_room(self, session: Session, size: int) -> bool:
        async with self._asking:
            if (now := asyncio.get_running_loop().time()) > self._asked_at + _ROOM_S:
                self._free_bytes, self._asked_at = 0, now
                with suppress(UnavailableError):
                    self._free_bytes = await session.free_bytes()
            self._free_bytes -= size
            return self._free_bytes >= 0

    async def create(self, directory: Directory, upload: Upload, check: Check) -> Entry:
        """As `Directory.create_one`. Cancelling one call cancels its batch.

        The `check` of a batch's first file runs just before anything is sent, and may call all of it off by raising.
        """
        if not self._is_repeat and directory.session.chores.has_beside(directory.cap, upload.name):
            self._begin_slowly()
        batch = self._waiting.get(directory.cap)
        if not batch or len(batch.uploads) >= min(BATCH_FILES, self._most) or batch.sending.cancelling():
            batch = self._waiting[directory.cap] = _Batch()
            batch.sending = asyncio.create_task(self._send(directory, batch, check))
            ignore_failure(batch.sending)
        number = len(batch.uploads)
        batch.uploads.append(upload._replace(opened=partial(self._in_turn, upload)))
        if isinstance(outcome := (await batch.sending)[number], Exception):
            raise outcome
        return outcome

    @asynccontextmanager
    async def _in_turn(self, upload: Upload) -> AsyncIterator[Data]:
        async with self._sending, upload.opened() as data:
            yield data

    async def _send(self, directory: Directory, batch: _Batch, check: Check) -> list[Entry | Exception]:
        counted = 0
        try:
            async with self._turn:
                while self._under_way >= self._most:
                    self._ended.clear()
                    await self._ended.wait()
                self._under_way += (counted := len(batch.uploads))
            try:
                await check()
            finally:
                if self._waiting.get(directory.cap) is batch:
                    del self._waiting[directory.cap]
            self._under_way, counted = self._under_way - counted + len(batch.uploads), len(batch.uploads)
            outcomes = await self._create_each(directory, batch.uploads)
            for pause_s in _PAUSES_S:
                if not (shed := [at for at, one in enumerate(outcomes) if isinstance(one, OverloadedError)]):
                    break
                await asyncio.sleep(pause_s)
                with suppress(OverloadedError):
                    await check()
                    again = await self._create_each(directory, [batch.uploads[at] for at in shed])
                    for at, outcome in zip(shed, again, strict=True):
                        outcomes[at] = outcome
            return outcomes
        finally:
            self._under_way -= counted
            self._most = min(FILES_UNDER_WAY, self._most + counted)
            self._ended.set()

    async def _create_each(self, directory: Directory, uploads: list[Upload]) -> list[Entry | Exception]:
        try:
            return await directory.create_each(uploads, replace=self._replace)
        except OverloadedError as error:
            return [error] * len(uploads)
        except BadInputError as error:  # One taken or unfit name has kept all from getting theirs.
            if len(uploads) == 1:
                return [error]
        return [outcome for (outcome,) in await each(uploads, lambda one: self._create_each(directory, [one]))]
