"""The disk as the event loop sees it: nothing blocks, lack of space is waited out, and any other failure is final."""

import asyncio
import errno
import logging
import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import cached_property
from typing import Any, TypeVar

from tenfold.store.disk import MAX_THREADS, Disk
from tenfold.store.errors import DamagedError, DiskFullError, StoreError
from tenfold.store.watermark import Watermark

T = TypeVar("T")
logger = logging.getLogger("tenfold.store")

BALLAST = "ballast"
MIN_BALLAST_BYTES = 128 << 10
MAX_BALLAST_BYTES = 32 << 20
RETRY_S = 1.0
RECENT_S = 1.0
GIVE_WAY_S = 0.001
STEPS_PER_TURN = 4
MAX_READS = MAX_THREADS - 2
"""Further reads wait here. In the threads' queue they would stand before the log, and every acknowledgement."""

NO_SPACE = (errno.ENOSPC, errno.EDQUOT)
_NO_DESCRIPTOR = (errno.EMFILE, errno.ENFILE)
_BAD_SECTOR = (errno.ENOENT, errno.EIO, errno.EBADMSG)


class Volume:
    def __init__(self, disk: Disk) -> None:
        self.disk = disk
        self.blocking = True
        """While the store is being opened, every coroutine runs to its end without suspending."""
        self.closing = False
        self._full_at = -math.inf
        self.failure: StoreError | None = None
        self.ballast_bytes = disk.size(BALLAST) if BALLAST in disk.names() else 0
        self.owed_steps = 0
        """Background work that saves have caused since it last had a turn."""
        self.log_due = 0.0
        """While a thread writes the log, when a quick disk would have finished."""
        self.quick_save_at = -math.inf
        self.tasks: dict[asyncio.Task[None], None] = {}
        self._marks: list[Watermark] = []
        self._writes_since: list[float] = []
        self._steps = 0
        self._reads = asyncio.Semaphore(MAX_READS)

    @cached_property
    def loop(self) -> asyncio.AbstractEventLoop:
        """Kept, because asking for it is a system call."""
        return asyncio.get_running_loop()

    def finish(self, work: Coroutine[Any, Any, T]) -> T:
        try:
            work.send(None)
        except StopIteration as stop:
            result: T = stop.value
            return result
        raise RuntimeError("opening the store must not wait")

    def watermark(self, value: int) -> Watermark:
        """A mark whose waiters hear of a failure."""
        self._marks.append(Watermark(value, lambda: self.loop.create_future()))
        return self._marks[-1]

    def fail(self, error: StoreError) -> StoreError:
        if not self.failure:
            self.failure = error
            for mark in self._marks:
                mark.fail(error)
        return self.failure

    def check(self) -> None:
        if self.failure:
            raise self.failure.with_traceback(None)

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run a background job. Whatever it raises stops the store, whose state may be half changed."""
        task = self.loop.create_task(work)
        self.tasks[task] = None
        task.add_done_callback(self._ended)
        return task

    def _ended(self, task: asyncio.Task[None]) -> None:
        del self.tasks[task]
        error = None if task.cancelled() else task.exception()
        if error and not self.failure:
            logger.error("the store has stopped", exc_info=error)
            self.fail(StoreError(f"the store has stopped: {error!r}"))

    async def breathe(self) -> None:
        """Call between the small steps of a long job. Lets requests in, but keeps up with them."""
        self._steps -= 1
        if self._steps < 0 and not self.blocking:
            self.owed_steps = 0
            # A loop that never sleeps keeps the GIL from the thread that is syncing the log.
            await asyncio.sleep(GIVE_WAY_S if self.loop.time() < self.log_due else 0)
            self._steps = STEPS_PER_TURN + self.owed_steps

    @property
    def stalled_s(self) -> float:
        return self.loop.time() - self._writes_since[0] if self._writes_since else 0.0

    async def read(self, name: str, offset: int, length: int) -> bytes:
        while True:
            try:
                if self.blocking:
                    data = self.disk.read(name, offset, length)
                else:
                    async with self._reads:
                        self.check()
                        data = await self.disk.run(lambda: self.disk.read(name, offset, length))
            except OSError as error:
                if error.errno in _BAD_SECTOR:
                    raise DamagedError(f"cannot read {name}: {error.strerror}") from error
                if error.errno not in _NO_DESCRIPTOR or self.blocking:
                    raise self.fail(StoreError(f"cannot read {name}: {error.strerror}")) from error
                await asyncio.sleep(RETRY_S)
            else:
                return data

    def sync(self, name: str | None) -> None:
        """Sync a file, or the folder, from inside `write`. A failure is never retried: the kernel has dropped data."""
        try:
            self.disk.sync(name) if name else self.disk.sync_folder()
        except OSError as error:
            if error.errno in _NO_DESCRIPTOR:
                raise
            raise StoreError(f"the disk failed to sync {name or 'the data folder'}: {error.strerror}") from error

    async def try_write(self, work: Callable[[], object]) -> None:
        """Run blocking writes once. DiskFullError means that they may be tried again."""
        self.check()
        try:
            if self.blocking:
                work()
                return
            started = self.loop.time()
            self._writes_since.append(started)
            try:
                await self.disk.run(work)
            finally:
                self._writes_since.remove(started)
        except (StoreError, OSError) as error:
            raise self._judge(error) from error
        self.check()

    def _judge(self, error: StoreError | OSError) -> StoreError | DiskFullError:
        if isinstance(error, StoreError):
            return self.fail(type(error)(*error.args))
        if error.errno in NO_SPACE or error.errno in _NO_DESCRIPTOR:
            return DiskFullError(f"the server cannot write to its disk: {error.strerror}")
        return self.fail(StoreError(f"cannot write to the data folder: {error.strerror}"))

    def is_quick(self) -> bool:
        """Whether a small write and its sync would cost the event loop less than a hand-off to a thread."""
        return not self._writes_since and self.disk.is_quick()

    @property
    def has_quick_saves(self) -> bool:
        """Whether there are members whose saves a long sync would slow down noticeably."""
        return self.loop.time() < self.quick_save_at + RECENT_S

    def write_now(self, work: Callable[..., object], *args: object) -> bool:
        """Run blocking writes on the event loop. False if they failed."""
        if self.failure:
            return False
        try:
            work(*args)
        except (StoreError, OSError) as error:
            self._judge(error)
            return False
        return True

    async def write(self, work: Callable[[], object]) -> None:
        """Run blocking writes that must not fail, again and again if there is no room."""
        while True:
            try:
                return await self.try_write(work)
            except DiskFullError as error:
                if self.ballast_bytes:
                    self.ballast_bytes = 0
                    await self.try_write(self._drop_ballast)
                elif self.blocking or self.closing:
                    raise self.fail(StoreError(str(error))) from error
                else:
                    await self._wait_for_room(error)

    async def _wait_for_room(self, error: DiskFullError) -> None:
        if self.loop.time() > self._full_at + 2 * RETRY_S:
            logger.warning("%s; waiting for room", error)
        self._full_at = self.loop.time()
        await asyncio.sleep(RETRY_S)

    @property
    def full(self) -> bool:
        """Whether some write is waiting for room."""
        return self._full_at > -math.inf and self.loop.time() < self._full_at + 2 * RETRY_S

    def _write_ballast(self, start: int, stop: int) -> None:
        for offset in range(start, stop, MIN_BALLAST_BYTES):
            self.disk.write(BALLAST, offset, bytes(min(MIN_BALLAST_BYTES, stop - offset)))
        self.sync(BALLAST)
        self.sync(None)

    def _drop_ballast(self) -> None:
        with suppress(FileNotFoundError):
            self.disk.remove(BALLAST)

    async def fill_ballast(self, live_bytes: int) -> None:
        """Hold room for recording deletions after some other program has filled the disk."""
        wanted = min(max(MIN_BALLAST_BYTES, live_bytes // 16), MAX_BALLAST_BYTES)
        held = self.ballast_bytes
        if held * 2 <= wanted and self.disk.free_bytes() > 4 * wanted:
            self.ballast_bytes = wanted
            with suppress(DiskFullError):
                await self.try_write(lambda: self._write_ballast(held, wanted))
        elif held > 4 * wanted:
            self.ballast_bytes = 0
            await self.try_write(self._drop_ballast)
            await self.fill_ballast(live_bytes)
