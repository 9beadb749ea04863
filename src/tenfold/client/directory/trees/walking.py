"""Finding all that is in a tree and in its trashes.

Each directory has a trash of its own (see `trash/trashed.py`), so whoever may write a directory finds what anyone has
removed from it. A tree that was removed whole is one entry there. One that was removed from the bottom up is an entry
for each name, in the trashes of directories that are now empty, and each of those is an entry in the trash above it.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.register import has_other_names
from tenfold.client.directory.removal.removing import settle
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import is_closed, is_superseded
from tenfold.client.directory.table import Listing, Table
from tenfold.client.directory.trash.filing import file_and_drop
from tenfold.client.directory.trash.missing_trash import check_never_made
from tenfold.client.directory.trash.trashed import EARLIER, Label, entry_for, is_bound_for_trash, trash_cap
from tenfold.client.directory.trees.items import Edge, Item, Place
from tenfold.client.read.snapshot import Stat
from tenfold.errors import (
    BygoneError,
    ConflictError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnavailableError,
    UnvouchedError,
)
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header

_FURTHER_WALKS = 3


class NoTraceError(BygoneError):
    """A directory may be on missing disks, and with it the keys of all that is under it."""

    def __init__(self, place: Place) -> None:
        command = "'tenfold revive -r'" if place.removed_us else "'tenfold revive' with an empty FILE"
        super().__init__(f"the directory {'/'.join(place.names) or '.'!r}", command)


async def look(session: Session, item: Item) -> Entry | None:
    """What is stored under the item's key by now."""
    with suppress(NotFoundError):
        return (await Table(session, item.holder).get_each([item.entry.name]))[0][0]
    return None


async def listing(
    session: Session, cap: WriteCap | None, *, trash_of: WriteCap | None = None, place: Place | None = None
) -> Listing:
    """It starts no chore and waits for none. A directory that is not there is empty.

    That of a `place` was made, unlike many a list or trash. So if it may be on missing disks, it is unavailable.
    """

    async def current(entry: Entry) -> Entry:
        return entry.superseded() if await is_superseded(session, entry) else entry

    try:
        if cap:
            found = await (table := Table(session, cap)).listing()
            if closed := [one for one in found.entries if await is_closed(session, one)]:
                await table.edit(partial(settle, closed))
                found = await table.listing()
            return found._replace(entries=[await current(entry) for entry in found.entries])
    except NotFoundError as error:
        if place and isinstance(error, UnvouchedError):
            raise NoTraceError(place) from None
        if trash_of and isinstance(error, UnvouchedError):
            await check_never_made(session, trash_of)
    return Listing("", [], [])


class Walk:
    """It enters linked directories only with `links`, and a removed directory only if that has no other name."""

    def __init__(self, session: Session, *, links: bool = False, skipping: type[TenfoldError] = NotFoundError) -> None:
        self.places: dict[WriteCap, list[Item]] = {}
        """What each place has, by its trash."""
        self.hidden: list[Edge] = []
        """The hidden rows that are no items."""
        self.versions: dict[Cap, str] = {}
        """Of each directory and trash, as it was read."""
        self._moves: dict[Cap, object] = {}
        """For each directory that has had a part in one, something that changes with every move in or out."""
        self.outage: UnavailableError | None = None
        """Why something was skipped that a later walk may be able to read."""
        self.no_trace: NoTraceError | None = None
        self._is_unsettled = False
        self._session, self._links, self._skipping = session, links, skipping
        self._seen: set[WriteCap] = set()
        self._with_other_names: set[WriteCap] = set()

    @property
    def items(self) -> list[Item]:
        return [item for items in self.places.values() for item in items]

    @property
    def removed(self) -> list[Item]:
        """Also what is in a removed directory that the walk reached first by an alias or a link."""
        items, entered = [item for item in self.items if item.label], set()
        for item in items:
            if item.entry.counted and (inside := item.inside) and inside.trash not in entered:
                entered.add(inside.trash)
                items += [one for one in self.places.get(inside.trash, ()) if not one.label]
        return items

    def under(self, top: Item) -> list[Item] | None:
        """The item and all that would be deleted with it, unless this walk has not entered some of that."""
        items, entered = [top], set()
        for item in items:
            if item.entry.counted and (inside := item.inside) and inside.trash not in entered:
                if inside.trash not in self.places and inside.trash not in self._with_other_names:
                    return None
                entered.add(inside.trash)
                items += self.places.get(inside.trash, ())
        return items

    @contextmanager
    def noting_outage(self) -> Iterator[None]:
        try:
            yield
        except UnavailableError as error:
            if isinstance(error, NoTraceError):
                self.no_trace = error
            elif not isinstance(error, NotFoundError | BygoneError):
                self.outage = error
            raise

    async def through(self, places: Iterable[Place]) -> "Walk":
        """Adds all that is in these places and under them, removed or not."""

        async def visit(place: Place) -> list[Item]:
            with suppress(self._skipping), self.noting_outage():
                self.places[place.trash] = items = await self.items_at(place)
                return [item for item in items if item.inside and await self._enters(item)]
            return []

        while level := {place.trash: place for place in places if place.trash not in self._seen}:
            self._seen.update(level)
            places = [item.inside for items in await each(level.values(), visit) for item in items if item.inside]
        return self

    async def despite_moves(self, top: WriteCap) -> "Walk":
        """A walk misses what is moved from ahead of it to behind it. So this walks again, and adds that.

        It goes on until two walks show no move between directories. Other changes of names hide nothing.
        """
        last = await self.through([Place.of(top)])
        for _ in range(_FURTHER_WALKS):
            again = await Walk(self._session, links=self._links, skipping=self._skipping).through([Place.of(top)])
            known = {(item.entry.cap, item.entry.counted) for item in self.items}
            missed = [item for item in again.items if (item.entry.cap, item.entry.counted) not in known]
            for item in missed:
                self.places.setdefault(item.place.trash, []).append(item)
            await self.into(missed)
            if again._moves == last._moves:
                return self
            last = again
        self._is_unsettled = True
        return self

    def check_settled(self) -> None:
        """Raises if `despite_moves` may have missed something. An erasure first does what it can."""
        if self._is_unsettled:
            raise ConflictError("the tree keeps changing, so something may have been missed; repeat the command")

    async def into(self, items: list[Item]) -> "Walk":
        """Adds all that is under these."""
        return await self.through([item.inside for item in items if item.inside and await self._enters(item)])

    async def items_at(self, place: Place) -> list[Item]:
        items: list[Item] = []
        unfiled: list[Item] = []
        if directory := place.directory:
            file = self._session.file(directory)
            self.versions[directory], entries, hidden = listed = await listing(self._session, directory, place=place)
            if moves := _moves_in(file.last_seen, listed):
                self._moves[directory] = moves
            self.hidden += [Edge(directory, row) for row in hidden if not is_bound_for_trash(row)]
            items = [Item(place, directory, entry, entry.name) for entry in entries]
            rows = list(filter(is_bound_for_trash, hidden))
            try:
                await file_and_drop(self._session, directory, rows)
            except (RefusedError, UnavailableError):
                unfiled = [one for row in rows if (one := unfiled_item(place, row))]
        filed = await self.in_trash(place, [item.entry.write_cap for item in unfiled if item.name == EARLIER])
        names = {item.entry.name for item in filed}
        unfiled = [item for item in unfiled if item.entry.name not in names]
        return items + [item for item in filed + unfiled if item.name != EARLIER]

    async def in_trash(self, place: Place, earlier: Iterable[WriteCap] = ()) -> list[Item]:
        """Also the entries that lead to earlier trashes, and what is in those."""
        items, trashes = [], list(dict.fromkeys([place.trash, *earlier]))
        for trash in trashes:
            owner = place.directory if trash == place.trash else None
            self.versions[trash], entries, hidden = await listing(self._session, trash, trash_of=owner)
            self.hidden += [Edge(trash, row) for row in hidden]
            for item in filter(None, (_item(place, trash, entry) for entry in entries)):
                items.append(item)
                if item.name == EARLIER and item.entry.counted and item.entry.cap not in trashes:
                    trashes.append(item.entry.write_cap)
        return items

    async def _enters(self, item: Item) -> bool:
        if not item.removed_us:
            return item.entry.counted or self._links
        if item.entry.counted and await has_other_names(self._session, item.entry):
            self._with_other_names.add(trash_cap(item.entry.write_cap))
            return False
        return item.entry.counted


async def items_at(session: Session, place: Place) -> list[Item]:
    return await Walk(session).items_at(place)


async def check_none_missing(session: Session, directory: WriteCap) -> Walk:
    """Before a tree is deleted. That cannot be finished while there is no trace of a directory, so it is not begun.

    Any other directory that is out of reach only delays the deletion.
    """
    walk = await Walk(session, skipping=TenfoldError).through([Place.of(directory)])
    if walk.no_trace:
        raise walk.no_trace
    return walk


def unfiled_item(place: Place, row: Entry) -> Item | None:
    assert place.directory
    return _item(place, place.trash, entry_for(row, place.directory), row)


def _moves_in(seen: Stat | None, listed: Listing) -> object:
    """A directory that is gone may have got fresh keys, and so hides what is in it, as a move does."""
    is_gone = not (listed.version or listed.entries)
    if is_gone or not (seen and seen.header and listed.version in ("", seen.version)):
        return (listed.version,)
    return Header.parse(seen.header).section(Tag.MOVES)


def _item(place: Place, trash: WriteCap, entry: Entry, row: Entry | None = None) -> Item | None:
    parts = Label.split(entry.name)
    return parts and Item(place, trash, entry, parts[1], parts[0], row)
