"""All the trash that a member can reach: what it takes of their quota, what has expired, and what gives way.

The member has a list of the trashes into which they have put something, each with the time of its oldest entry. That
finds what is due without walking any tree, also where 0.3.0 has deleted the directory and not known of its trash.
What others have removed from shared directories is found by walking from the aliases, and from the caps in use.
"""

import asyncio
import math
from contextlib import suppress
from functools import partial
from typing import NamedTuple, Protocol

from tenfold.client.directory.aliases import Aliases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.removing import Removal
from tenfold.client.directory.rows import Presence, Rows, presence
from tenfold.client.directory.session import Session
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash import (
    Item,
    Place,
    discard,
    headers_of,
    in_trash,
    items_at,
    listing,
    seems_due,
    split_by_age,
    unexpired,
    walk,
)
from tenfold.client.directory.trashed import trash_cap
from tenfold.errors import NotFoundError, RefusedError, TenfoldError
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.crypto import tagged_hash
from tenfold.format.deed import owner_of
from tenfold.format.statements import Header
from tenfold.protocol.file.accounting import file_bytes
from tenfold.protocol.file.state import FILE_OVERHEAD_BYTES

EXPIRING_EVERY_S = 3600
_WEIGHED_AT_ONCE = 64
_HEADER_BYTES = file_bytes(FILE_OVERHEAD_BYTES)


class Member(Session, Protocol):
    secret: bytes


class _Weighed(NamedTuple):
    item: Item
    charged_bytes: int


class MemberTrash:
    def __init__(self, session: Member) -> None:
        self.roots: set[Cap] = set()
        """The directories from which this session's paths have started."""
        self._session = session
        self._list = WriteCap(tagged_hash("trashes", session.secret), directory=True) if session.secret else None
        self._noted: set[WriteCap] = set()
        self._expired_s = -math.inf
        self._making_room = asyncio.Lock()
        self._rooms_made = self._searches = 0
        self._too_little: dict[bytes, tuple[int, int]] = {}
        """By member, the last search that found too little, and how much that was."""

    async def note(self, directory: WriteCap) -> None:
        """Something is being put into this directory's trash."""
        entry = Entry.for_cap(directory.index.hex(), trash_cap(directory)).but(mtime_ns=self._now_us() * 1000)
        if self._list and directory not in self._noted:
            table = Table(self._session, self._list)
            if entry.name not in {known.name for known in (await listing(self._session, self._list)).entries}:
                await table.make_and_edit(lambda rows: rows.swap(entry.name, lambda old: old or entry))
            self._noted.add(directory)

    # ---- Expiring ----

    def expire_soon(self) -> None:
        now_s = self._now_us() / 10**6
        if self._list and abs(now_s - self._expired_s) >= EXPIRING_EVERY_S:
            self._expired_s = now_s
            self._session.chores.start(self._list, "", self.expire)

    async def keep_expiring(self) -> None:
        while True:
            await asyncio.sleep(EXPIRING_EVERY_S)
            self.expire_soon()

    async def expire(self) -> None:
        """Frees what has had its 30 days in the trashes on the list."""
        entries = (await listing(self._session, self._list)).entries
        await each([entry for entry in entries if seems_due(self._session, entry.mtime_ns // 1000)], self._expire_in, 8)

    async def expire_everywhere(self) -> list[Item]:
        """The same for all that the member can reach. Returns what is left."""
        items, elsewhere = await self._oldest_first()
        left = await unexpired(self._session, items)
        await each(elsewhere, self._expire_in, 8)  # Their directories may be gone.
        return left

    async def _expire_in(self, listed: Entry) -> None:
        async def postpone(rows: Rows) -> None:
            await rows.swap(listed.name, lambda old: None if gone else old and old.but(mtime_ns=oldest_us * 1000))

        assert self._list
        session, oldest_us = self._session, self._now_us()
        with suppress(TenfoldError):  # It stays due, and must not hold the others up.
            with suppress(NotFoundError):
                await Directory(session, listed.write_cap).tidy()
            due, left = await split_by_age(session, await in_trash(session, Place(None, listed.write_cap)))
            await discard(session, due)
            oldest_us = min([oldest_us, *(item.since_us for item in left)])
            directory = session.file(VerifyCap(bytes.fromhex(listed.name), directory=True))
            gone = not left and await presence(directory) is Presence.DELETED
            if gone:
                await Removal(session).delete_if_empty(listed.write_cap)
            if gone or seems_due(session, listed.mtime_ns // 1000):
                await Table(session, self._list).edit(postpone)

    # ---- The quota ----

    async def charged_bytes(self, member: bytes) -> int:
        """What emptying it all would give back to the member with this key."""
        items = await self.expire_everywhere()
        return sum(one.charged_bytes for one in await each(items, partial(self._weigh, member, b"")))

    async def make_room(self, refusal: RefusedError, file: Header | None = None) -> bool:
        """Frees what a save lacked, oldest first. Returns whether the save is worth another try.

        Only what is charged to the file's owner can help. A file with no version yet is this member's.
        If all of the trash would not be enough, it is left as it is.
        """
        member = (owner_of(file.deed) if file else self._session.peers.identity.admission).key
        seen, searches = self._rooms_made, self._searches
        async with self._making_room:  # Saves that are refused together share a search.
            search, found_bytes = self._too_little.get(member, (0, 0))
            if self._rooms_made == seen and (search <= searches or found_bytes >= refusal.short_bytes):
                self._searches += 1
                with suppress(TenfoldError):
                    self._rooms_made += await self._free(member, refusal.short_bytes, file.index if file else b"")
        return self._rooms_made != seen

    async def _free(self, member: bytes, short_bytes: int, saving: bytes) -> bool:
        """The file that is being saved may itself be in the trash, and stays."""
        items, _ = await self._oldest_first()
        chosen: list[Item] = []
        found_bytes = 0
        for start in range(0, len(items), _WEIGHED_AT_ONCE):
            for one in await each(items[start : start + _WEIGHED_AT_ONCE], partial(self._weigh, member, saving)):
                # A deleted directory's entry takes along all that was in it, which may be other members'.
                if one.charged_bytes and not (one.item.inside and await self._holds_more(one.item, chosen)):
                    chosen.append(one.item)
                    found_bytes += one.charged_bytes
                    if found_bytes >= short_bytes:
                        await discard(self._session, chosen)
                        return True
        self._too_little[member] = self._searches, found_bytes
        return False

    async def _holds_more(self, item: Item, chosen: list[Item]) -> bool:
        assert item.inside
        return not item.inside.directory and not {*await items_at(self._session, item.inside)} <= {*chosen}

    async def _oldest_first(self) -> tuple[list[Item], list[Entry]]:
        """Also the entries of the list that no tree led to."""
        session, roots = self._session, [*self.roots]
        listed: list[Entry] = []
        if self._list:
            lists = Aliases(session, session.secret).directory.cap.write_cap(), self._list
            with suppress(TenfoldError):
                aliases, listed = [found.entries for found in await each(lists, partial(listing, session))]
                roots += [entry.cap for entry in aliases if entry.cap]
        places = [Place.of(cap) for cap in roots if isinstance(cap, WriteCap) and cap.directory]
        items = await walk(session, places, links=True, skipping=TenfoldError)
        seen = {place.trash for place in (*places, *(item.inside for item in items)) if place}
        elsewhere = [entry for entry in listed if entry.cap not in seen]
        places = [Place(None, entry.write_cap) for entry in elsewhere]
        items += await walk(session, places, skipping=TenfoldError)
        items = list({(item.holder, item.entry.name): item for item in items if item.label}.values())
        return sorted(items, key=lambda item: item.since_us), elsewhere

    async def _weigh(self, member: bytes, saving: bytes, item: Item) -> _Weighed:
        with suppress(TenfoldError):
            headers = [one for _, one in await headers_of(self._session, item) if owner_of(one.deed).key == member]
            if all(one.index != saving for one in headers):
                return _Weighed(item, sum(one.chunks * CHUNK_BYTES + _HEADER_BYTES for one in headers))
        return _Weighed(item, 0)

    def _now_us(self) -> int:
        return max(0, self._session.peers.host.wall_us())
