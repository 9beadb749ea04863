"""Which entries of the trash may be deleted to make room in a member's quota, and how much each frees.

An entry goes whole, by one edit of its trash, so one that is restored meanwhile loses nothing. It is passed over if
anything under it is another member's, is in use, has been saved since its removal, or is lost. One that is only out
of reach keeps its turn, so that nothing newer goes in its stead.

A file that had its name a day ago may have been removed by ransomware. Such a file gives way only into
history (see `into_history.py`). That takes an entry of its own, so a tree or a hard link with one is passed over.
So is a directory that had names a day ago, even if it is empty now, since only its history leads to what they named.

Servers go on holding a file from before today, so deleting it frees quota but no room under the owner's ceiling.
"""

import math
from collections.abc import AsyncGenerator, Iterator, Set
from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, State
from tenfold.client.directory.links.link_copies import charge_for
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.btree import scan
from tenfold.client.directory.trash.expiring import is_worked_in
from tenfold.client.directory.trees.items import Item
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.history.names import Names
from tenfold.client.history.revision import NoSuchVersionError, Revision, UnlistedError
from tenfold.errors import BygoneError, NotFoundError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap
from tenfold.format.deed import owner_of
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.file.holding import signed_day
from tenfold.protocol.file.keeping import CLOCK_SLACK_S, DAY_S

_WEIGHED_AT_ONCE = 64


class _StaysError(TenfoldError):
    pass


def _turn_of(item: Item) -> tuple[bool, int]:
    return not (item.label and item.label.is_precaution), item.removed_us


def _growing_batches(items: list[Item]) -> Iterator[list[Item]]:
    """To weigh an entry takes about 90 requests, and at a full quota most saves need only the oldest."""
    start, count = 0, 1
    while batch := items[start : start + count]:
        yield batch
        start, count = start + count, min(4 * count, _WEIGHED_AT_ONCE)


async def _had_names(versions: list[Revision], time_us: int) -> bool:
    version = next((one for one in reversed(versions) if one.time_us <= time_us), versions[0])
    with version.fetching():
        return any(HIDDEN not in key for key, _ in await scan(version.snapshot))


class GivingWay:
    def __init__(
        self,
        session: Session,
        walk: Walk,
        member: bytes,
        in_use: Set[bytes],
        refused_bytes: float = math.inf,
        *,
        spares_held: bool = False,
    ) -> None:
        """`in_use` has indexes. A directory into which a file is being saved is in use too.

        History is known to have no room for a file of `refused_bytes`. If it `spares_held`, only today's files go.
        """
        self.guarded: set[Item] = set()
        """Those that may only give way into history."""
        self.held: set[Item] = set()
        """Those of which servers would hold something."""
        self.has_withheld = False
        """Whether something was passed over for history's sake."""
        self._unread: list[Item] = []
        self._refused_bytes, self._spares_held = refused_bytes, spares_held
        self._old: set[Cap | None] = set()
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
        self._named: dict[Cap | None, set[Cap]] = {}
        self._unchanged: set[Item] = set()
        self._links = {copy.cap for item in walk.items if (copy := item.entry.link_copy)}

    async def oldest_first(self) -> AsyncGenerator[tuple[Item, int]]:
        """Each with what it frees once those before it have gone. Copies that are only a precaution come first."""
        items = sorted((item for item in self._walk.items if item.label), key=_turn_of)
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

    def is_in_turn(self, item: Item, unread_us: list[int]) -> bool:
        """`unread_us` has the time of the oldest entry of each trash that is out of reach."""
        turns = [*map(_turn_of, self._unread), *((True, time_us) for time_us in unread_us)]
        return all(_turn_of(item) < turn for turn in turns)

    async def _weigh(self, item: Item) -> list[Entry]:
        """The entries that go with it, or none if it is passed over."""
        if not (items := self._walk.under(item) or []) and self._walk.outage:
            self._unread.append(item)
        entries = [one.entry for one in items if one.entry.counted]
        entries += [row for entry in entries for row in self._abandoned.get(entry.cap, ())]
        entries += filter(None, (one.entry.link_copy for one in items))
        try:
            if not any(cap.index in self._in_use for entry in entries for cap in entry.caps):
                await each(entries, self._ask)
                await each([one for one in items if one.label], self._check_unchanged)
                self._check_holds(item, entries)
                await self._check_history(item, items)
                return entries
        except TenfoldError as error:
            if isinstance(error, UnavailableError) and not isinstance(error, NotFoundError | BygoneError):
                self._unread.append(item)
        return []

    def _check_holds(self, item: Item, entries: list[Entry]) -> None:
        if any(entry.cap in self._old for entry in entries):
            if self._spares_held:
                raise _StaysError
            self.held.add(item)

    async def _check_history(self, top: Item, items: list[Item]) -> None:
        if any(await each(items, self._is_guarded)):
            entry = top.entry
            is_plain = entry.kind is Kind.FILE and entry.sole_name and not (top.row or entry.next_cap or entry.move)
            if not is_plain or self._bytes[entry.cap] >= self._refused_bytes:
                self.has_withheld = True
                raise _StaysError
            self.guarded.add(top)

    async def _is_guarded(self, item: Item) -> bool:
        """Whether it has history, and had its name a day ago. A file may have given way already."""
        entry, session = item.entry, self._session
        if not entry.counted:
            return False
        now_s = await session.servers_clock.now_us(item.holder.index) // 10**6
        if item.removed_us // 10**6 > now_s - DAY_S:
            for cap in entry.caps:  # After a save by renaming, the name is as old as its pointer.
                with suppress(NotFoundError):
                    versions = await session.file(cap).past.own()
                    # Its maker's clock may have been fast.
                    is_old = not now_s - DAY_S < versions[0].time_us // 10**6 <= now_s + CLOCK_SLACK_S
                    if versions[-1].header.history and (is_old or cap in await self._named_in(item, now_s - DAY_S)):
                        return entry.kind is Kind.FILE or await _had_names(versions, (now_s - DAY_S) * 10**6)
        return False

    async def _named_in(self, item: Item, time_s: int) -> set[Cap]:
        """What had a name in the item's directory then."""
        if (directory := item.place.directory) and directory not in self._named:
            entries: list[Entry] = []
            with suppress(NoSuchVersionError, UnlistedError, NotFoundError):
                entries, version = await (names := Names(self._session)).entries(directory, time_s * 10**6)
                if version.disputed_us:  # The next version may be older than it says.
                    entries += (await names.entries(directory, version.disputed_us))[0]
            self._named[directory] = {cap for entry in entries for cap in entry.caps}
        return self._named.get(directory, set())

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
            today = await self._session.servers_clock.now_us(header.index) // 10**6 // DAY_S
            if await self._day_of_content(entry, header) < today:
                self._old.add(entry.cap)
        self._bytes.setdefault(entry.cap, size)

    async def _day_of_content(self, entry: Entry, header: Header) -> int:
        """The notice of its removal is a later version with the same content, and may be from today."""
        if not header.section(Tag.UNCHANGED):
            return signed_day(header)
        if not header.history:
            return min(signed_day(header), header.modified_us // 10**6 // DAY_S)
        versions = await self._session.file(entry.write_cap).past._replace(with_held=True).own()
        same = [one.header for one in versions if one.header.sequence >= header.last_change[0]]
        return min(map(signed_day, [header, *same]))
