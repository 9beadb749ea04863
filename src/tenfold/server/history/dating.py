"""Giving the versions that a server already has the midnights that four others list for them.

A copy that repair brings is dated today, so a thief could have it freed. Such a *late* copy is asked about until it has
its true day. A mark on the disk says that there are some, so that a restart finds them again.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from tenfold.protocol.file import holding, vouching
from tenfold.protocol.file.holding import NO_NIGHTS
from tenfold.protocol.file.keeping import Ending
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership.placement import Group
from tenfold.server.compare import table
from tenfold.server.history.holds import Holds
from tenfold.server.history.lists import KeptList
from tenfold.server.history.vouched_lists import VouchedLists
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError, StoreError

_MARK = b"history/late"
"""Its value is a change number of the store, from before the first of them came."""


def _may_be_late(state: FileState, now_s: int) -> bool:
    recent = (copy for copy in state.copies if copy.day >= holding.nights_held(now_s).start)
    return any(holding.is_late(copy, now_s) and not copy.header.deleted for copy in recent)


class Dating:
    """`want` has repair ask about a file, and returns False if too many are waiting."""

    def __init__(self, shares: Shares, holds: Holds, want: Callable[[bytes], bool]) -> None:
        self._shares, self._store, self._holds, self._want = shares, shares.store, holds, want
        self.late: set[bytes] = set()
        self._mark = self._store.get_meta(_MARK)
        self.unsearched_after: bytes | None = b"" if self._mark else None
        """Files above this index may have late copies without being in `late`."""

    def note_late(self, index: bytes) -> None:
        self._mark = self._mark or max(0, self._store.change_number - 1).to_bytes(8)
        with suppress(DiskFullError):
            self._store.put_meta(_MARK, self._mark)
        if self._want(index):
            self.late.add(index)
        else:
            self.unsearched_after = b""

    async def search(self) -> None:
        """It goes on from where too many were waiting."""
        with suppress(StoreError):
            await self._search()

    async def _search(self) -> None:
        async for index, _ in table.scan(self._store, Group(0, 0), (reached := self.unsearched_after) or b""):
            is_recent = self._store.last_change(index)[0] > int.from_bytes(self._mark or b"")
            if is_recent and _may_be_late(await self._store.peek(index), self._holds.now_s()):
                if not self._want(index):
                    return
                self.late.add(index)
            if self.unsearched_after != reached:  # An earlier file has been left out meanwhile.
                return
            self.unsearched_after = reached = index
        self.unsearched_after = None

    def unmark_if_done(self) -> None:
        if not self.late and self.unsearched_after is None:
            with suppress(DiskFullError):
                self._store.put_meta(_MARK, None)
                self._mark = None

    def is_late(self, index: bytes, state: FileState) -> bool:
        """A stand-in that takes a change starts with an empty copy of its base, which is gone again at once."""
        if not _may_be_late(state, self._holds.now_s()):
            self.late.discard(index)
        return index in self.late

    async def date(self, lists: VouchedLists) -> bool:
        """For the copies in the file's state. False if silent holders could make one older."""
        index, now_s = lists.index, lists.asked_s
        for copy in (await self._store.load(index)).copies:
            nights = lists.vouched(copy.header.id)
            if nights.last and (day := max(1, nights.first - 1)) < copy.day:
                await self._shares.learn(index, partial(holding.with_day, version_id=copy.header.id, day=day))
        copies = (copy for copy in (await self._store.load(index)).copies if not copy.header.deleted)
        return not any(vouching.falls_short(vouching.since(c.day), lists.possible(c.header.id), now_s) for c in copies)

    async def widen(self, lists: VouchedLists) -> None:
        """For the copies that have been replaced."""
        index, now_s = lists.index, lists.asked_s
        own = await KeptList.read(self._shares, index)
        for copy, ending in self._holds.held(index):
            nights = lists.to_adopt(copy.header.id)
            if vouching.falls_short(ending.nights if ending else NO_NIGHTS, nights, now_s) and not copy.header.deleted:
                self._holds.hold(copy.header, (ending or Ending(now_s, is_seen=False))._replace(nights=nights))
        if any(vouching.falls_short(one.kept.nights, lists.to_adopt(one.kept.id), now_s) for one in own.entries):
            async with KeptList.changing(self._shares, index) as kept:
                for entry in kept.entries.copy():
                    kept.hold(entry, lists.to_adopt(entry.kept.id))
