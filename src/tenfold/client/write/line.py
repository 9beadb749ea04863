"""One open file's edits, in the order of the calls.

Edits wait in a queue, and leave it in *batches* that are saved as one version each. The batches that have begun form
the *line*. Only the first may claim or try again. A small one may *follow* it: build on its version, and be sent before
that is confirmed. If the one ahead then fails, those behind are *stranded*, and each tries again once it is first.
"""

import asyncio
import itertools
from collections import deque
from collections.abc import Awaitable, Callable

from msgspec import Struct, field

from tenfold.base.waiting import Signal, abandon
from tenfold.client.local.source import WINDOW_BYTES
from tenfold.client.read.finder import Finder
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.edits import SMALL_BYTES, Edit, Results
from tenfold.errors import BadInputError, OutcomeUnknownError, TenfoldError, UnavailableError
from tenfold.protocol.file.saving import Attempts, Sent

MAX_IN_FLIGHT = 4
"""Unconfirmed versions of one session. It must stay below `twins.SPAN`."""
_MAX_BATCH = 256
_MAX_FETCHING = 64
_FETCHED_CHUNKS = 3


class Batch(Struct, eq=False):
    edits: list[Edit]
    task: asyncio.Task[object] | None
    attempts: Attempts[Results] = field(default_factory=Attempts)
    chain: tuple[Sent, ...] = ()
    """Its last attempt, after those in the line that it follows."""
    stranded: bool = False
    outage: Exception | None = None
    """What a batch ahead of it gave up on."""
    moved: Signal = field(default_factory=Signal)


class Line:
    """`save_batch` settles each of a batch's edits."""

    def __init__(self, finder: Finder, save_batch: Callable[[Batch], Awaitable[None]]) -> None:
        self.batches: list[Batch] = []
        self._finder = finder
        self._save_batch = save_batch
        self._now = finder.peers.host.now
        self._queue: deque[Edit] = deque()
        self._tip: Snapshot | None = None
        """The newest version in the line that others could follow."""
        self._open = False
        """The next batch may follow the last in the line."""
        self._starting: asyncio.Task[None] | None = None
        self._moved = asyncio.Event()

    @property
    def idle(self) -> bool:
        return not (self.batches or self._queue or self._starting)

    async def save(self, edit: Edit) -> tuple[object, Stat]:
        task = asyncio.current_task()
        if self.batches and self.batches[-1].task is task:
            raise BadInputError("inside an edit, change the draft and not the file")
        edit.queued_at = self._now()
        if not (self._queue or self._starting) and self._has_room(edit.may_follow):
            await self._run([edit], task)  # With nothing to wait for, the edit runs in the caller's own task.
            return edit.done.result()
        self._queue.append(edit)
        if len(self._queue) <= _MAX_FETCHING:
            self._fetch_for(edit, self._tip or self._finder.latest)
        try:
            return await edit.done
        except asyncio.CancelledError:
            for batch in self.batches:
                if batch.task and edit in batch.edits and all(other.done.done() for other in batch.edits):
                    batch.task.cancel()
            self._advance()
            raise

    async def drain(self) -> None:
        """Wait until less than a batch of edits is queued."""
        await asyncio.sleep(0)  # Calls that have only been made into tasks have yet to join the queue.
        while len(self._queue) >= _MAX_BATCH or sum(edit.size for edit in self._queue) >= WINDOW_BYTES:
            await self._moved.wait()

    def hold_for(self, work: asyncio.Task[None]) -> None:
        """Keep an idle line's next edits waiting until this ends."""

        def release(_: object) -> None:
            self._starting = None
            self._advance()

        self._starting = work
        work.add_done_callback(release)

    def fetch_ahead(self, base: Snapshot) -> None:
        """A claim has found this version, from which the waiting edits will need their chunks."""
        for edit in itertools.islice(self._queue, _MAX_FETCHING):
            self._fetch_for(edit, base)

    def is_first(self, batch: Batch) -> bool:
        return self.batches[0] is batch

    async def until_first(self, batch: Batch, *, unless_stranded: bool = False) -> None:
        await batch.moved.until(lambda: self.is_first(batch) or (unless_stranded and batch.stranded), None)

    def needless_tags(self, batch: Batch, tags: list[bytes]) -> list[bytes]:
        """Those that this batch's next attempt need not list: its own, and those of batches that have ended."""
        others = [other.attempts.results for other in self.batches if other is not batch]
        return [tag for tag in tags if not any(tag in needed for needed in others)] if others else tags

    def note_sent(self, batch: Batch, tag: bytes, mark: int, sent: Sent, results: Results) -> None:
        ahead = self.batches[: self.batches.index(batch)]
        batch.chain = *(other.chain[-1] for other in ahead if other.chain), sent
        batch.attempts.note(tag, mark, results, batch.chain)

    def may_lead(self, batch: Batch, changed_bytes: int) -> bool:
        return changed_bytes <= SMALL_BYTES and self.batches[-1] is batch

    def lead(self, batch: Batch, sent: Snapshot) -> None:
        """Let others follow this version. That starts a moment later, so that edits made together go out together."""

        def open_line() -> None:
            if self._tip is sent and self.batches[-1] is batch:
                self._open = True
                self._advance()

        self._tip = sent
        asyncio.get_running_loop().call_soon(open_line)

    def strand_followers(self, batch: Batch) -> None:
        self._tip, self._open = None, False
        for follower in self._followers(batch):
            follower.stranded = True
            follower.moved.check()

    def fail(self, batch: Batch, error: Exception) -> None:
        outage = isinstance(error, UnavailableError)
        if isinstance(error, OSError):
            error = TenfoldError(f"cannot use this device's disk: {error.strerror or error}")
        failure = error
        if batch.attempts.exposed and not isinstance(error, OutcomeUnknownError):
            failure = OutcomeUnknownError(f"the edit was sent but not confirmed, and may yet take effect: {error}")
            failure.__cause__ = error
        for edit in batch.edits:
            edit.settle(failure)
        if outage:
            self.refuse_queued(error, self._finder.peers.timeout_s)
            for follower in self._followers(batch):
                follower.outage = error

    def refuse_queued(self, error: Exception, waited_s: float) -> None:
        long_ago = self._now() - waited_s
        while self._queue and self._queue[0].queued_at < long_ago:
            self._queue.popleft().settle(error)

    def _has_room(self, may_follow: bool) -> bool:
        return not self.batches or (self._open and may_follow and len(self.batches) < MAX_IN_FLIGHT)

    def _followers(self, batch: Batch) -> list[Batch]:
        return self.batches[self.batches.index(batch) + 1 :]

    def _fetch_for(self, edit: Edit, version: Snapshot | None) -> None:
        """Whatever later versions leave unchanged is found in the cache again."""
        first, count = edit.hint
        if version and first is not None and count <= _FETCHED_CHUNKS and not edit.done.done():
            abandon([edit.fetching] if edit.fetching else [])
            edit.fetching = version.fetch_ahead(first, count)

    def _advance(self) -> None:
        self._moved.set()
        self._moved.clear()
        if self._queue and not self._starting and self._has_room(self._queue[0].may_follow):
            self._starting = asyncio.create_task(self._work())

    async def _work(self) -> None:
        task, self._starting = self._starting, None
        if edits := self._next_batch():
            await self._run(edits, task)
        else:
            self._advance()

    async def _run(self, edits: list[Edit], task: asyncio.Task[object] | None) -> None:
        batch = Batch(edits, task)
        self.batches.append(batch)
        self._open = False
        try:
            await self._save_batch(batch)
        finally:
            for edit in edits:
                edit.done.cancel()
            self.batches.remove(batch)
            if self.batches:
                self.batches[0].moved.check()
            else:
                self._tip, self._open = None, False
            self._advance()

    def _next_batch(self) -> list[Edit]:
        batch: list[Edit] = []
        size = 0
        while self._queue and len(batch) < _MAX_BATCH and self._has_room(self._queue[0].may_follow):
            edit = self._queue[0]
            if batch and (edit.alone or batch[0].alone or size + edit.size > WINDOW_BYTES // 2):
                break
            if batch and self.batches and edit.fetching and not edit.fetching.done():
                break  # It would hold the others up, and can follow them.
            self._queue.popleft()
            if not edit.done.done():
                batch.append(edit)
                size += edit.size
        return batch
