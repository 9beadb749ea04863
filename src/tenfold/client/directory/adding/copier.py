"""Uploading many small new files.

A new file takes two saves of its directory, one for its key and one for its name, and each sends as much as a small
file does. So files that are waiting for the same directory go as one batch, and share those. Many have their keys
recorded ahead, so that the line stays full. Few are sent at once, so that the directories' saves do not queue for long.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from functools import partial

from tenfold.base.waiting import ignore_failure
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory, Upload
from tenfold.client.directory.entry import Entry
from tenfold.client.local.source import Data
from tenfold.errors import BadInputError
from tenfold.format.caps import Cap

SMALL_BYTES = 128 << 10
BATCH_FILES, FILES_UNDER_WAY, SENT_AT_ONCE = 64, 192, 48
CALLS_AT_ONCE = 2 * FILES_UNDER_WAY + BATCH_FILES
"""So many keep it busy, if they come directory by directory."""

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
        self._turn, self._ended = asyncio.Lock(), asyncio.Event()

    async def create(self, directory: Directory, upload: Upload, check: Check) -> Entry:
        """As `Directory.create_one`. Cancelling one call cancels its batch.

        The `check` of a batch's first file runs just before anything is sent, and may call all of it off by raising.
        """
        batch = self._waiting.get(directory.cap)
        if not batch or len(batch.uploads) == BATCH_FILES or batch.sending.cancelling():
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
                while self._under_way >= FILES_UNDER_WAY:
                    self._ended.clear()
                    await self._ended.wait()
                self._under_way += (counted := len(batch.uploads))
            try:
                await check()
            finally:
                if self._waiting.get(directory.cap) is batch:
                    del self._waiting[directory.cap]
            self._under_way, counted = self._under_way - counted + len(batch.uploads), len(batch.uploads)
            return await self._create_each(directory, batch.uploads)
        finally:
            self._under_way -= counted
            self._ended.set()

    async def _create_each(self, directory: Directory, uploads: list[Upload]) -> list[Entry | Exception]:
        try:
            return await directory.create_each(uploads, replace=self._replace)
        except BadInputError as error:  # One taken or unfit name has kept all from getting theirs.
            if len(uploads) == 1:
                return [error]
        return [outcome for (outcome,) in await each(uploads, lambda one: self._create_each(directory, [one]))]
