"""Which entries of the trash may be deleted before their 30 days are over, and how much each frees.

1. No save deletes what somebody has removed. It is refused, and the refusal names `tenfold trash empty`.
2. Only *scraps* give way to a save: temporary files, spent logs, and copies that were made as a precaution.
3. Apart from any save, a program that keeps running deletes temporary files after an hour, or soon if scraps have had
   to give way. It deletes week-old entries while the quota is nearly full.

An entry goes whole, by one edit of its trash, so one that is restored meanwhile loses nothing. It is passed over if
anything under it is another member's, is in use, has been saved since its removal, or cannot be read.
"""

from collections.abc import AsyncGenerator, Callable, Iterator, Set
from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.links.link_copies import charge_for
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.trash.expiring import is_worked_in
from tenfold.client.directory.trash.trashed import How
from tenfold.client.directory.trees.items import Item
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.deed import owner_of

SURELY_KEPT_S = 7 * 86_400
FREE_PART = 10
"""The quota is nearly full while less than one in so many of its bytes is free."""
_WEIGHED_AT_ONCE = 64


class _StaysError(TenfoldError):
    pass


def is_scrap(item: Item) -> bool:
    return bool(item.label and item.label.is_precaution) or item.how is How.SPENT


def _turn_of(item: Item) -> tuple[bool, int]:
    return not is_scrap(item), item.removed_us


def _growing_batches(items: list[Item]) -> Iterator[list[Item]]:
    """To weigh an entry takes about 90 requests, and at a full quota most saves need only the oldest."""
    start, count = 0, 1
    while batch := items[start : start + count]:
        yield batch
        start, count = start + count, min(4 * count, _WEIGHED_AT_ONCE)


class GivingWay:
    def __init__(self, session: Session, walk: Walk, member: bytes, in_use: Set[bytes]) -> None:
        """`in_use` has indexes. A directory into which a file is being saved is in use too."""
        self._session, self._walk, self._member = session, walk, member
        now_s = session.peers.host.wall_us() // 10**6
        expected = [edge for edge in walk.hidden if edge.entry.state is State.EXPECTED]
        self._in_use = in_use | {
            holder.index for holder, row in expected if row.until_s > now_s or row.write_cap.index in in_use
        }
        self._abandoned: dict[Cap | None, list[Entry]] = {}
        """By directory, the uploads that would go with it."""
        for holder, row in expected:
            self._abandoned.setdefault(holder, []).append(row)
        self._bytes: dict[Cap | None, int] = {}
        self._tokens: dict[Cap | None, set[int]] = {}
        """For a file with a register, the names that keep it alive."""
        self._unchanged: set[Item] = set()
        self._links = {copy.cap for item in walk.items if (copy := item.entry.link_copy)}

    async def oldest_first(self, may_go: Callable[[Item], bool]) -> AsyncGenerator[tuple[Item, int]]:
        """Each with what it frees once those before it have gone. Scraps come first."""
        items = sorted((item for item in self._walk.items if item.label and may_go(item)), key=_turn_of)
        waiting: dict[Cap | None, list[Item]] = {}
        for batch in _growing_batches(items):
            for item, entries in zip(batch, await each(batch, self._weigh), strict=True):
                freed_bytes, earlier = 0, []
                for entry in entries:
                    (tokens := self._tokens.get(entry.cap, set())).discard(entry.token)
                    if tokens:  # It frees this file only together with a later entry, if at all.
                        waiting.setdefault(entry.cap, []).append(item)
                    else:
                        freed_bytes, self._bytes[entry.cap] = freed_bytes + self._bytes[entry.cap], 0
                        earlier += waiting.pop(entry.cap, [])
                if item.entry.trash.copy_key and not freed_bytes:  # If its file went first, it would get a copy.
                    waiting.setdefault(item.entry.cap, []).append(item)
                for one in earlier:
                    yield one, 0
                if freed_bytes:
                    yield item, freed_bytes

    async def _weigh(self, item: Item) -> list[Entry]:
        """The entries that go with it, or none if it is passed over."""
        items = self._walk.under(item) or []
        entries = [one.entry for one in items if one.entry.counted]
        entries += [row for entry in entries for row in self._abandoned.get(entry.cap, ())]
        entries += filter(None, (one.entry.link_copy for one in items))
        with suppress(TenfoldError):
            if not any(cap.index in self._in_use for entry in entries for cap in entry.caps):
                await each(entries, self._ask)
                await each([one for one in items if one.label], self._check_unchanged)
                return entries
        return []

    async def _check_unchanged(self, item: Item) -> None:
        if item not in self._unchanged and await is_worked_in(self._session, item):
            raise _StaysError
        self._unchanged.add(item)

    async def _ask(self, entry: Entry) -> None:
        if entry.cap in self._bytes:
            return
        size = 0
        if entry.register:
            tokens = await Register(self._session, entry).tokens()
            if entry.write_cap.directory and tokens != [entry.token]:
                raise _StaysError
            if len(tokens) == 1 and {*await Register(self._session, entry).removed_links()} - self._links:
                raise _StaysError  # It would need a copy, for a link that is out of reach.
            self._tokens.setdefault(entry.cap, set(tokens))
        with suppress(NotFoundError):
            header = await self._session.file(entry.write_cap).own_header()
            if owner_of(header.deed).key != self._member:
                raise _StaysError
            size = charge_for(header)
        self._bytes.setdefault(entry.cap, size)
