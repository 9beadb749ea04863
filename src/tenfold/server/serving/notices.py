"""Notices for which nobody waits, as release 0.4.0 sends them. Most of their signatures never need to be checked.

After a small edit, a notice only lets this server drop the chunk or two that the edit replaced. The next version's
header says the same under a signature that is checked anyway, and it usually follows within seconds. So such a notice
waits until somebody asks about the file, or a few seconds have passed. Until then it counts for nothing, exactly as if
it were still on its way. If it is lost meanwhile, `repair/overdue.py` makes up for it.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from tenfold.format.chunks import SEGMENT_CHUNKS
from tenfold.format.refusal import Refusal
from tenfold.format.statements import NO_VERSION, Notice, Version
from tenfold.protocol.file.state import FileState
from tenfold.store.errors import DiskFullError, StoreError

WAIT_S = 5.0
_BATCH_S = 0.25


def can_wait(state: FileState, notice: Notice) -> bool:
    """Whether it is about the newest version held, and would free only what one small edit has overwritten."""
    if len(state.copies) != 2 or state.doubts:
        return False
    base, head = state.copies
    small = head.added_chunks <= SEGMENT_CHUNKS and head.header.size >= base.header.size
    return small and head.header.version == notice.saved and not head.header.deleted


class Notices:
    """`believe` checks a notice and applies it."""

    def __init__(self, believe: Callable[[Notice], None]) -> None:
        self._believe = believe
        self._waiting: dict[bytes, tuple[Notice, float]] = {}
        """Each with the time when it is due, soonest first."""
        self._timer: asyncio.TimerHandle | None = None

    def hold(self, notice: Notice, loop: asyncio.AbstractEventLoop) -> None:
        """Any member could forge one, so it must not displace another unchecked."""
        if notice.index in self._waiting:
            self.settle(notice.index)
        self._waiting[notice.index] = notice, loop.time() + WAIT_S
        if not self._timer:
            self._timer = loop.call_later(WAIT_S, self._settle_due, loop)

    def _settle_due(self, loop: asyncio.AbstractEventLoop) -> None:
        self._timer = None
        while self._waiting:
            notice, due = next(iter(self._waiting.values()))
            if (wait_s := due - loop.time()) > _BATCH_S:
                self._timer = loop.call_later(wait_s, self._settle_due, loop)
                return
            self.settle(notice.index)

    def settle(self, index: bytes, implied: Version = NO_VERSION) -> None:
        """Check a file's notice now, unless it says no more than that `implied` is saved."""
        if (waiting := self._waiting.get(index)) and (notice := waiting[0]).saved > implied:
            del self._waiting[index]
            with suppress(Refusal, DiskFullError, StoreError):
                self._believe(notice)

    def drop(self, index: bytes, floor: Version) -> None:
        """Forget a file's notice if the state has caught up with it. A write that is refused leaves it waiting."""
        if (waiting := self._waiting.get(index)) and waiting[0].saved <= floor:
            del self._waiting[index]

    def settle_all(self, but: bytes = b"") -> None:
        """Members are charged for what these would free. `but` is a file whose state is being changed."""
        for index in [index for index in self._waiting if index != but]:
            self.settle(index)
