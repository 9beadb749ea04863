"""Trying a file's edits again, in the order in which they were made, once something has been done that one needs.

Mostly that is to make room in the quota.
"""

import asyncio
from collections.abc import Awaitable, Callable

from tenfold.base.waiting import Signal, abandon
from tenfold.client.read.finder import Finder
from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.client.write.edits import Deferred, Edit
from tenfold.errors import OutcomeUnknownError, RefusedError
from tenfold.format.refusal import Reason
from tenfold.protocol.file.accounting import share_bytes
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM
from tenfold.protocol.wire.messages import PIN_S
from tenfold.protocol.wire.status_messages import GetStatus, Status

Save = Callable[[Edit], Awaitable[tuple[object, Stat]]]
MakeRoom = Callable[[RefusedError], Awaitable[bool]]

_OLD_COPY_S = PIN_S + 10
"""So long after a file was sealed again, servers may still have the copy that was read for it."""


class _Behind(Deferred):
    """An earlier edit is waiting for room."""


class NeedsFirst(Deferred):
    """An edit raises this to be applied again after some other save of its file. It fails if that does."""

    def __init__(self, work: Callable[[], Awaitable[bool]]) -> None:
        self.work = work
        self.has_saved = False
        self.failure: Exception | None = None

    async def meet(self) -> bool:
        try:
            self.has_saved = await self.work()
        except Exception as failure:
            self.failure = failure
        return True


class Room:
    def __init__(self, finder: Finder, save: Save, make_room: MakeRoom) -> None:
        self._save, self._make_room = save, make_room
        self._finder = finder
        self._turn = self._saved_turn = 0
        self._sent: set[Edit] = set()
        self._making: asyncio.Task[None] | None = None
        self._waiting: dict[int, asyncio.Event] = {}
        """By turn, the edits that are kept out of the line while room is made, and until those before them are back."""
        self._rooms_made = 0

    async def save(self, edit: Edit) -> tuple[object, Stat]:
        """A refused first version may yet take effect, but is safe to repeat. Any other such edit is not."""

        async def in_order(draft: Draft) -> object:
            if self._making and not itself:
                raise _Behind
            if draft.snapshot and not draft.snapshot.size:  # Nothing of anyone else's is in it.
                self._finder.all_own = draft.snapshot.header.id
            try:
                return await apply(draft)
            except NeedsFirst as need:
                needs.append(need)
                self._begin(need.meet)  # At once, or the next edit of its batch would overtake it.
                raise

        turn = self._turn = self._turn + 1
        needs: list[NeedsFirst] = []  # An edit may be applied again before it fails, and is then only behind.
        apply, itself, edit.apply = edit.apply, edit.itself, in_order
        if not itself:
            await self._wait(turn)
        while True:
            self._sent.add(edit)
            try:
                saved = await self._save(edit)
            except (_Behind, NeedsFirst):
                await self._wait(turn)
                for need in needs:
                    if need.failure:
                        raise need.failure from None
            except (RefusedError, OutcomeUnknownError) as error:
                is_full = isinstance(error, RefusedError) and error.reason == Reason.DISK_FULL
                if is_full and any(need.has_saved for need in needs):
                    needs.clear()
                    self._begin(lambda: asyncio.sleep(_OLD_COPY_S, True))
                    await self._wait(turn)
                    if self._saved_turn > turn:
                        raise
                    edit.done = asyncio.Future()
                    continue
                refusal = error if isinstance(error, RefusedError) else error.__cause__ if edit.creates else None
                if not (isinstance(refusal, RefusedError) and refusal.short_bytes):
                    raise
                # It must not follow a later edit.
                if not await self._has_room(refusal, turn) or self._saved_turn > turn:
                    raise
            else:
                self._saved_turn = max(self._saved_turn, turn)
                return saved
            finally:
                self._sent.discard(edit)
            edit.done = asyncio.Future()

    async def _has_room(self, refusal: RefusedError, turn: int) -> bool:
        seen = self._rooms_made
        self._begin(lambda: self._make_room(refusal))
        await self._wait(turn)
        return self._rooms_made != seen

    def _begin(self, work: Callable[[], Awaitable[bool]]) -> None:
        """`work` says whether a refused edit is worth another try."""
        self._making = self._making or self._finder.peers.groups.spawn(self._make(work))

    async def _make(self, work: Callable[[], Awaitable[bool]]) -> None:
        try:
            if self._sent:
                await asyncio.wait([edit.done for edit in self._sent])
            self._rooms_made += await work()
        finally:
            self._making = None
            self._wake_first()

    async def _wait(self, turn: int) -> None:
        if not (self._making or self._waiting):
            return
        woken = self._waiting[turn] = asyncio.Event()
        try:
            while self._making or turn != min(self._waiting):
                await woken.wait()
                woken.clear()
        finally:
            del self._waiting[turn]
            self._wake_first()

    def _wake_first(self) -> None:
        if self._waiting:
            self._waiting[min(self._waiting)].set()


async def holders_lack_room(finder: Finder, size: int) -> bool:
    """Whether some say that they lack room for a new version of this size, and too few for a save that they have it.

    It would stay on those few, and until there is room no edit could be saved on it, however small.
    For a file four must say so: a holder that is only restarting must not cost it its content.
    """
    peers, signal, has_room = finder.peers, Signal(), list[bool | None]()

    async def ask(key: bytes) -> None:
        status = await peers.ask(key, GetStatus(), peers.timeout_s / 2)
        has_room.append(
            status.disk_bytes - status.used_bytes > share_bytes(size) if isinstance(status, Status) else None
        )
        signal.check()

    def is_decided() -> bool:
        return has_room.count(True) >= WRITE_QUORUM or has_room.count(False) > LIARS or len(has_room) == len(tasks)

    tasks = [asyncio.create_task(ask(key)) for key in peers.groups.holders(finder.index).servers]
    try:
        await signal.until(is_decided, peers.timeout_s)
    finally:
        abandon(tasks)
    if not finder.cap.directory:
        return has_room.count(False) > LIARS
    return False in has_room and has_room.count(True) < WRITE_QUORUM
