"""One open file's edits, in line. Those that queue behind a save go out together as the next one."""

import abc
import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from tenfold.client.draft import Draft
from tenfold.client.finder import Finder
from tenfold.client.lookahead import Lookahead
from tenfold.client.snapshot import Stat
from tenfold.client.source import WINDOW_BYTES, Progress
from tenfold.client.survey import NO_HINT, Hint
from tenfold.errors import BadInputError

_MAX_BATCH = 256


@dataclass(slots=True, eq=False)
class Edit:
    apply: Callable[[Draft], Awaitable[object]]
    hint: Hint = NO_HINT
    size: int = 0
    """About how many bytes it writes."""
    alone: bool = False
    """It gets a version of its own."""
    creates: bool = False
    """It may find no file."""
    anew: bool = False
    """If the file's current version cannot be had, it starts from nothing."""
    progress: Progress | None = None
    queued_at: float = 0.0
    done: asyncio.Future[tuple[object, Stat]] = field(default_factory=asyncio.Future)

    def settle(self, outcome: tuple[object, Stat] | Exception) -> None:
        with contextlib.suppress(asyncio.InvalidStateError):
            if isinstance(outcome, Exception):
                self.done.set_exception(outcome)
            else:
                self.done.set_result(outcome)


class EditQueue(abc.ABC):
    def __init__(self, finder: Finder) -> None:
        self._lookahead = Lookahead()
        self._finder = finder
        self._now = finder.peers.host.now
        self._queue: deque[Edit] = deque()
        self._running: list[Edit] = []
        self._worker: asyncio.Task[object] | None = None

    async def save(self, edit: Edit) -> tuple[object, Stat]:
        if self._worker and self._worker is asyncio.current_task():
            raise BadInputError("inside an edit, change the draft and not the file")
        edit.queued_at = self._now()
        if not (self._worker or self._queue):
            # With nothing ahead of it, the edit runs in the caller's own task.
            self._worker = asyncio.current_task()
            try:
                await self._run([edit])
            finally:
                self._next_worker()
            return edit.done.result()
        self._queue.append(edit)
        self._lookahead.start(self._finder.latest, edit.hint)
        try:
            return await edit.done
        except asyncio.CancelledError:
            if self._worker and edit in self._running and all(other.done.done() for other in self._running):
                self._worker.cancel()
            raise

    @abc.abstractmethod
    async def _save_batch(self, edits: list[Edit]) -> None:
        """Settle each of the edits."""

    def _next_worker(self, _finished: object = None) -> None:
        self._worker = asyncio.create_task(self._work()) if self._queue else None
        if self._worker:
            self._worker.add_done_callback(self._next_worker)
        else:
            self._lookahead.drop()

    async def _work(self) -> None:
        while edits := self._next_batch():
            await self._run(edits)

    async def _run(self, edits: list[Edit]) -> None:
        self._running = edits
        try:
            await self._save_batch(edits)
        finally:
            self._running = []
            for edit in edits:
                edit.done.cancel()

    def _next_batch(self) -> list[Edit]:
        batch: list[Edit] = []
        size = 0
        while self._queue and len(batch) < _MAX_BATCH:
            edit = self._queue[0]
            if batch and (edit.alone or batch[0].alone or size + edit.size > WINDOW_BYTES // 2):
                break
            self._queue.popleft()
            if not edit.done.done():
                batch.append(edit)
                size += edit.size
        return batch

    def _refuse_queued(self, error: Exception, waited_s: float) -> None:
        long_ago = self._now() - waited_s
        while self._queue and self._queue[0].queued_at < long_ago:
            self._queue.popleft().settle(error)
