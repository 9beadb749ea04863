"""One open file's edits, in order.

A small write may *follow* a version that has been sent but not yet confirmed. Edits that have to wait go out together.
"""

import abc
import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Awaitable, Callable

from msgspec import Struct, field

from tenfold.base.waiting import Signal
from tenfold.client.local.source import WINDOW_BYTES, Progress
from tenfold.client.read.finder import Finder, check_exists
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.draft import Draft
from tenfold.client.write.lookahead import Ahead, Lookahead
from tenfold.client.write.uplink import is_near
from tenfold.errors import BadInputError, OutcomeUnknownError, TenfoldError, UnavailableError
from tenfold.format.statements import Header
from tenfold.peers.gathering import FetchError
from tenfold.peers.survey import NO_HINT, Hint
from tenfold.protocol.file.editors import last_by

MAX_IN_FLIGHT = 4
"""Unconfirmed versions of one session. It must not pass `accept.PROMISED`."""
SMALL_BYTES = 32 << 10
"""More than this takes about as long to send as to confirm, so nothing is gained by sending the next meanwhile."""
_MAX_BATCH = 256

Results = list[tuple[object, Exception | None]]


class Edit(Struct, eq=False):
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
    ahead: Ahead | None = None
    done: asyncio.Future[tuple[object, Stat]] = field(default_factory=asyncio.Future)

    @property
    def may_follow(self) -> bool:
        return 0 < self.size <= SMALL_BYTES and not self.alone

    def settle(self, outcome: tuple[object, Stat] | Exception) -> None:
        with contextlib.suppress(asyncio.InvalidStateError):
            if isinstance(outcome, Exception):
                self.done.set_exception(outcome)
            else:
                self.done.set_result(outcome)


async def apply_all(edits: list[Edit], draft: Draft) -> Results:
    """An edit that fails leaves no trace, and does not stop the others."""
    results: Results = []
    for edit in edits:
        mark = draft.mark()
        try:
            if draft.snapshot:
                check_exists(draft.snapshot.header)
            results.append((await edit.apply(draft), None))
        except FetchError:
            raise
        except Exception as failure:
            draft.undo(mark)
            results.append((None, failure))
    return results


class Batch(Struct, eq=False):
    """Edits that are saved together, from the moment that they leave the queue."""

    edits: list[Edit]
    task: asyncio.Task[object] | None
    attempts: dict[int, Results] = field(default_factory=dict)
    """Every version sent that contains them, by number. Servers that lie may have kept one that they refused."""
    exposed: list[int] = field(default_factory=list)
    """Its own attempts that enough servers may hold for them to take effect."""
    stranded: bool = False
    """It was built on a version that has not been confirmed after all."""
    outage: Exception | None = None
    """What a batch ahead of it gave up on."""
    moved: Signal = field(default_factory=Signal)

    def earlier_results(self, base: Snapshot | None, session: bytes) -> Results | None:
        """What the edits returned, if the base already contains them."""
        if not (base and self.attempts):
            return None
        last = last_by(base.header, session)
        if not last and self.exposed and base.header.forgotten >= self.exposed[0]:
            raise OutcomeUnknownError("the edit was sent, but too many others have followed to tell if it took effect")
        return self.attempts.get(last)


class EditQueue(abc.ABC):
    """Batches that have begun form a line. Only the first may claim or retry; the others can only follow it."""

    def __init__(self, finder: Finder) -> None:
        self._lookahead = Lookahead()
        self._finder = finder
        self._now = finder.peers.host.now
        self._queue: deque[Edit] = deque()
        self._line: list[Batch] = []
        self._tip: Snapshot | None = None
        """The newest version in the line that others could follow."""
        self._open = False
        """The next batch may follow the last in the line."""
        self._starting: asyncio.Task[None] | None = None

    async def save(self, edit: Edit) -> tuple[object, Stat]:
        task = asyncio.current_task()
        if self._line and self._line[-1].task is task:
            raise BadInputError("inside an edit, change the draft and not the file")
        edit.queued_at = self._now()
        if self._is_free(edit.may_follow):
            await self._run([edit], task)  # With nothing to wait for, the edit runs in the caller's own task.
            return edit.done.result()
        self._queue.append(edit)
        if not is_near(self._finder.links()):  # There, edits had better share a version and its fetches.
            edit.ahead = self._lookahead.start(self._lookahead.sent or self._finder.latest, edit.hint)
        try:
            return await edit.done
        except asyncio.CancelledError:
            for batch in self._line:
                if batch.task and edit in batch.edits and all(other.done.done() for other in batch.edits):
                    batch.task.cancel()
            self._advance()
            raise
        finally:
            if not any(edit in batch.edits for batch in self._line):
                self._lookahead.drop(edit.ahead)

    @abc.abstractmethod
    async def _save_batch(self, batch: Batch) -> None:
        """Settle each of the edits."""

    def _is_free(self, may_follow: bool) -> bool:
        return not (self._queue or self._starting) and self._has_room(may_follow)

    def _has_room(self, may_follow: bool) -> bool:
        return not self._line or (self._open and may_follow and len(self._line) < MAX_IN_FLIGHT)

    def _look_ahead_from(self, base: Snapshot) -> None:
        """What waiting edits have fetched from another version is of no use."""
        for edit in itertools.islice(self._queue, _MAX_BATCH):
            if not (edit.done.done() or (edit.ahead and edit.ahead.version == base.header.id)):
                self._lookahead.drop(edit.ahead)
                edit.ahead = self._lookahead.start(base, edit.hint)

    def _note_attempt(self, batch: Batch, base: Snapshot | None, header: Header, results: Results) -> None:
        """The new version contains this batch, and every other in the line that its base does."""
        if base and len(self._line) > 1:
            last = last_by(base.header, header.session)
            for other in self._line:
                if last in other.attempts:
                    other.attempts[header.sequence] = other.attempts[last]
        batch.attempts[header.sequence] = results
        batch.exposed.append(header.sequence)

    def _lead(self, batch: Batch, sent: Snapshot) -> None:
        """Let others follow this version. That starts a moment later, so that edits made together go out together."""

        def open_line() -> None:
            if self._tip is sent and self._line[-1] is batch:
                self._open = True
                self._advance()

        self._tip = sent
        asyncio.get_running_loop().call_soon(open_line)

    def _close_line(self) -> None:
        self._tip, self._open, self._lookahead.sent = None, False, None

    def _strand_followers(self, batch: Batch) -> None:
        self._close_line()
        for follower in self._followers(batch):
            follower.stranded = True
            follower.moved.check()

    def _followers(self, batch: Batch) -> list[Batch]:
        return self._line[self._line.index(batch) + 1 :]

    async def _until_first(self, batch: Batch, *, unless_stranded: bool = False) -> None:
        await batch.moved.until(lambda: self._line[0] is batch or (unless_stranded and batch.stranded), None)

    def _advance(self) -> None:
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
        self._line.append(batch)
        self._open = False
        try:
            await self._save_batch(batch)
        finally:
            for edit in edits:
                edit.done.cancel()
                self._lookahead.drop(edit.ahead)
            self._line.remove(batch)
            if self._line:
                self._line[0].moved.check()
            else:
                self._close_line()
            self._advance()

    def _next_batch(self) -> list[Edit]:
        batch: list[Edit] = []
        size = 0
        while self._queue and len(batch) < _MAX_BATCH and self._has_room(self._queue[0].may_follow):
            edit = self._queue[0]
            if batch and (edit.alone or batch[0].alone or size + edit.size > WINDOW_BYTES // 2):
                break
            if batch and self._line and edit.ahead and not edit.ahead.fetch.done():
                break  # It would hold the others up, and can follow them.
            self._queue.popleft()
            if not edit.done.done():
                batch.append(edit)
                size += edit.size
        return batch

    def _fail(self, batch: Batch, error: Exception) -> None:
        outage = isinstance(error, UnavailableError)
        if isinstance(error, OSError):
            error = TenfoldError(f"cannot use this device's disk: {error.strerror or error}")
        failure = error
        if batch.exposed and not isinstance(error, OutcomeUnknownError):
            failure = OutcomeUnknownError(f"the edit was sent but not confirmed, and may yet take effect: {error}")
            failure.__cause__ = error
        for edit in batch.edits:
            edit.settle(failure)
        if outage:
            self._refuse_queued(error, self._finder.peers.timeout_s)
            for follower in self._followers(batch):
                follower.outage = error

    def _refuse_queued(self, error: Exception, waited_s: float) -> None:
        long_ago = self._now() - waited_s
        while self._queue and self._queue[0].queued_at < long_ago:
            self._queue.popleft().settle(error)
