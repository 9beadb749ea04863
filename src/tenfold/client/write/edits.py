"""One call that changes a file, and applying several to a draft."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import asynccontextmanager
from typing import Protocol

from msgspec import Struct, field

from tenfold.client.cache.siblings import PlainEdit
from tenfold.client.local.source import Progress
from tenfold.client.read.finder import check_exists
from tenfold.client.read.following import check_not_replaced
from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.peers.gathering import FetchError
from tenfold.peers.survey import NO_HINT, Hint
from tenfold.peers.ways_back import is_way_back, way_back
from tenfold.protocol.file.offers import Appended, RowChange

SMALL_BYTES = 72 << 10
"""A larger edit waits until those ahead are confirmed, since it would have to be sent again if one of them failed."""


class Deferred(Exception):
    """An edit raises this if its caller will apply it again or give it up, and so learns nothing about the base."""


class Declined(Exception):
    """The rows were not as an offer had guessed, so its edit was not applied."""


class RowEdit(Protocol):
    """An edit of a directory that another device may save. See `directory/stored/offering.py`."""

    async def guess(self, draft: Draft) -> tuple[tuple[RowChange, ...], object] | None:
        """What to offer on the draft's base, and the edit's result if that is applied. It fetches nothing."""

    async def fetch_for(self, changes: Iterable[RowChange], draft: Draft) -> None:
        """Brings the pages that others' offers need, all at once."""

    async def apply(self, changes: Sequence[RowChange], draft: Draft) -> bool:
        """For another's offer. If this returns False, the draft is to be thrown away."""


class Results(Struct):
    """What the edits of a batch gave when they were applied to one draft."""

    each: list[tuple[object, BaseException | None]] = []
    stat: Stat | None = None
    """The version that was made of that draft."""

    @property
    def all_failed(self) -> bool:
        return all(failure for _, failure in self.each)

    @property
    def all_deferred(self) -> bool:
        return all(isinstance(failure, Deferred) for _, failure in self.each)

    def stat_within(self, saved: Stat) -> Stat:
        """What the callers are told. It holds no later edit, or their next `if_version` would overwrite that unseen."""
        if not self.stat or self.stat is saved or self.stat.last_change == saved.last_change:
            return saved
        return dataclasses.replace(self.stat, saved_in=saved)


class Edit(Struct, eq=False):
    apply: Callable[[Draft], Awaitable[object]]
    hint: Hint = NO_HINT
    """The chunks that it is likely to need."""
    size: int = 0
    """About how many bytes it writes, if that is known."""
    batched: bool = False
    """It may share a version with others that may. Then the draft's base is not the content that it is applied to.

    So it must not judge by the base, stand for it, or replace content that history is to keep.
    """
    creates: bool = False
    """It may find no file."""
    anew: bool = False
    """If the file's current version cannot be had, it starts from nothing."""
    revives: bool = False
    """If the file's group has lost its disks, it declares them lost for good."""
    itself: bool = False
    """It applies even to a pointer. Any other edit goes on to the file that the pointer leads to."""
    keeps_base: bool = False
    """If it would replace the content of a file that has no history, the file is first given one."""
    appended: Appended | None = None
    """If it succeeds on a base, this is all that it does there. So another device may do it: see `posting.py`."""
    rows: RowEdit | None = None
    """The same for a directory."""
    plain: Callable[[], Awaitable[PlainEdit]] | None = None
    """If this is all that it does, another process of the device may do it: see `siblings.py`."""
    is_handed: bool = False
    """It is such a process's."""
    is_way_back: bool = field(default_factory=is_way_back)
    """It may use the owner's second quota, and so may the saves that it makes of other files."""
    progress: Progress | None = None
    queued_at: float = 0.0
    fetching: asyncio.Task[None] | None = None
    """Its chunks, while it waits in line."""
    checking: Awaitable[object] | None = None
    """As `Draft.checking`, from the last time that it was applied."""
    running: asyncio.Timeout | None = None
    """Ends `apply`, while that runs in a task that other edits need."""
    done: asyncio.Future[tuple[object, Stat]] = field(default_factory=asyncio.Future)

    @property
    def is_wanted(self) -> bool:
        """Its caller still waits for it."""
        return not self.done.done()

    @property
    def is_fetching(self) -> bool:
        return bool(self.fetching and not self.fetching.done())

    @property
    def chunks(self) -> range:
        """Those of its hint, if their place is known."""
        first, count = self.hint
        return range(0) if first is None else range(first, first + count)

    @property
    def unplaced_bytes(self) -> int:
        """What it writes where its hint does not say. Appends adjoin, and any other may straddle two more chunks."""
        if self.chunks or not self.size:
            return 0
        return self.size if self.hint[0] is None else self.size + 2 * CHUNK_BYTES

    @property
    def may_follow(self) -> bool:
        return self.size <= SMALL_BYTES and not self.creates

    def stop(self) -> None:
        """Its caller has given up."""
        if self.running and not self.running.expired():
            self.running.reschedule(0)

    @asynccontextmanager
    async def ended_by_errors_in(self, progress: Progress) -> AsyncIterator[None]:
        """An upload reports from its shares' tasks. What the callback raises there cancels the block, and is raised."""
        failure: Exception | None = None

        def report(done: int, total: int) -> None:
            nonlocal failure
            if self.progress is report and not failure:
                try:
                    progress(done, total)
                except Exception as error:
                    failure = error
                    stop.reschedule(0)

        try:
            async with asyncio.timeout(None) as stop:
                self.progress = report
                yield
        except TimeoutError:
            if not failure:
                raise
        finally:
            self.progress = progress
        if failure:
            raise failure

    def settle(self, outcome: tuple[object, Stat] | BaseException) -> None:
        if not self.done.done():
            if isinstance(outcome, BaseException):
                self.done.set_exception(outcome)
            else:
                self.done.set_result(outcome)


async def apply_all(edits: list[Edit], draft: Draft) -> Results:
    """An edit that fails leaves no trace, and does not stop the others."""
    results = Results()
    for edit in edits:
        try:
            if draft.snapshot:
                check_exists(header := draft.snapshot.header)
                if header.tags and not edit.itself:
                    check_not_replaced(header)
            async with draft.apart() as own:
                with way_back(is_one=edit.is_way_back):
                    result = await (_while_wanted(edit, own) if len(edits) > 1 else edit.apply(own))
            draft.is_way_back |= edit.is_way_back
            results.each.append((result, None))
            edit.checking = draft.checking
        except (GeneratorExit, KeyboardInterrupt):
            raise
        except FetchError as failure:
            if not draft.snapshot or failure.index in (None, draft.snapshot.header.index):
                raise
            results.each.append((None, failure))  # It was reading another file.
        except asyncio.CancelledError as failure:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            results.each.append((None, failure))  # Only something that it awaited was cancelled.
        except BaseException as failure:  # Even `sys.exit` may only be due to a base that is out of date.
            results.each.append((None, failure))
    return results


async def _while_wanted(edit: Edit, draft: Draft) -> object:
    if not edit.is_wanted:
        raise TimeoutError
    try:
        async with asyncio.timeout(None) as edit.running:
            return await edit.apply(draft)
    finally:
        edit.running = None
