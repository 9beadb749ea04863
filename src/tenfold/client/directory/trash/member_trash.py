"""All the trash that a member can reach: what it takes of their quota, what has expired, and what gives way.

The member has a list of the trashes into which they have put something, each with the time of its oldest entry. That
finds what is due without walking any tree, also where 0.3.0 has deleted the directory and not known of its trash.
What others have removed from shared directories is found by walking from the aliases, and from the caps in use.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import aclosing, contextmanager, suppress
from functools import partial
from typing import Protocol

from tenfold.client.api.usage import used_besides
from tenfold.client.directory.aliases import Aliases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.links import stale_names
from tenfold.client.directory.links.recounting import disown_moved, recount
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal.removing import Removal
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.discarding import discard, finish_freeing, half_freed
from tenfold.client.directory.trash.expiring import due_among, expire, seems_due
from tenfold.client.directory.trash.fingerprints import take_fingerprint
from tenfold.client.directory.trash.giving_way import GivingWay
from tenfold.client.directory.trash.restoring import is_gone
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk, listing
from tenfold.client.directory.unshare.relinking import notes_cap
from tenfold.errors import NotFoundError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.crypto import tagged_hash

EXPIRING_EVERY_S = 3600
_REFUSAL_ON_ITS_WAY_S = 10.0
_SEARCHED_FOR_USAGE = 64
_GUARDED = (
    "Files that you had a day ago are in the trash, and cannot give way yet. If their removal was not meant, stop the"
    " program that does it and run 'tenfold restore PATH --at TIME'. Otherwise wait a day, or erase them for good with"
    " 'tenfold trash empty'"
)
_HELD = (
    "The trash cannot make room, since servers hold what is deleted for eight days and your history is full. If its"
    " removal was not meant, stop the program that does it and run 'tenfold restore PATH --at TIME'. Otherwise ask the"
    " keeper to raise the quota with 'tenfold coop quota', or run 'tenfold trash empty' and wait until the holds end"
)


class Member(Session, Protocol):
    secret: bytes

    @property
    def quota_lag_s(self) -> float: ...


class _Reach(Walk):
    """All that the member can reach."""

    aliases: set[bytes] | None = None
    """The indexes of the files and directories that have one, unless the list could not be read."""
    elsewhere: list[Entry]
    """The entries of the list that no tree led to."""
    spare_directories = math.inf
    """How many more may be entered, apart from removed ones. It is negative if any was passed over."""

    async def _enters(self, item: Item) -> bool:
        self.spare_directories -= not item.removed_us
        return bool(item.removed_us or self.spare_directories >= 0) and await super()._enters(item)


class MemberTrash:
    def __init__(self, session: Member) -> None:
        self.roots: set[Cap] = set()
        """The directories from which this session's paths have started."""
        self.wanted: Callable[[], set[bytes]] = set
        """Gives the indexes of what must not give way to this session's saves."""
        self.precautions: set[bytes] = set()
        """The indexes of copies that are being made only as a precaution. Only earlier ones give way to those."""
        self._session = session
        self._list = WriteCap(tagged_hash("trashes", session.secret), directory=True) if session.secret else None
        self._noted: set[WriteCap] = set()
        self._spared: Counter[bytes] = Counter()
        self._expired_s = -math.inf
        self._making_room = asyncio.Lock()
        self._rooms_made = self._searches = 0
        self._counted_at = -math.inf
        """When the servers will have counted the last room that was made, by the loop's clock."""
        self._tried_again: set[bytes] = set()
        """The files whose saves have had another try since."""
        self._served = b""
        """The index of the file for which that room was made."""
        self._too_little: dict[bytes, tuple[int, int]] = {}
        """By member, the last search that found too little, and how much that was."""
        self._withheld: dict[bytes, str] = {}
        """By member, whether that search passed over what history guards."""

    @property
    def lists(self) -> list[WriteCap]:
        """The member's own, besides that of their aliases. Each is made when it is first needed."""
        return [self._list, notes_cap(self._aliases_cap)] if self._list else []

    async def note(self, directory: WriteCap) -> None:
        """Something is being put into this directory's trash."""
        entry = Entry.for_cap(directory.index.hex(), trash_cap(directory)).but(mtime_ns=self._now_us() * 1000)
        if self._list and directory not in self._noted:
            table = Table(self._session, self._list)
            if entry.name not in {known.name for known in (await listing(self._session, self._list)).entries}:
                await table.make_and_edit(lambda rows: rows.swap(entry.name, lambda old: old or entry))
            self._noted.add(directory)

    # ---- Expiring ----

    async def fingerprint(self, entry: Entry) -> int:
        return await take_fingerprint(self._session, entry)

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
        due = [entry for entry in entries if seems_due(self._session, entry.mtime_ns // 1000)]
        if any(await each(due, self._expire_in, 8)):  # A trash does not lead to its directory, so that is searched for.
            await expire(self._session, await self._reach())

    async def expire_everywhere(self) -> _Reach:
        """The same for all that the member can reach. Returns what it found."""
        return await self._expire_within(await self._reach())

    async def _expire_within(self, reach: _Reach) -> _Reach:
        await self._doubt_removed(reach)  # Release 0.4.0 left them marked.
        await expire(self._session, reach)
        await each(reach.elsewhere, self._expire_in, 8)  # Their directories may be gone.
        return reach

    async def _expire_in(self, listed: Entry) -> bool:
        """Returns whether something that is due could not be deleted. That is looked at again in 30 days."""

        async def postpone(rows: Rows) -> None:
            await rows.swap(listed.name, lambda old: None if gone else old and old.but(mtime_ns=oldest_us * 1000))

        assert self._list
        session, oldest_us, has_overdue = self._session, self._now_us(), False
        with suppress(TenfoldError):  # It stays due, and must not hold the others up.
            with suppress(NotFoundError):
                await Directory(session, listed.write_cap).tidy()
            walk = Walk(session, skipping=TenfoldError)
            items = walk.places[listed.write_cap] = await walk.in_trash(Place(None, listed.write_cap))
            due = await due_among(session, items)
            left = {*items} - await expire(session, await walk.into(due))
            has_overdue = not left.isdisjoint(due)
            oldest_us = min([oldest_us, *(item.since_us for item in left.difference(due))])
            gone = not left and await self._is_directory_deleted(listed)
            if gone:
                await session.chores.finished(listed.write_cap)  # Those drop the rows of what has just expired.
                await Removal(session).delete_if_empty(listed.write_cap)
            if gone or seems_due(session, listed.mtime_ns // 1000):
                await Table(session, self._list).edit(postpone)
        return has_overdue

    async def cut_off(self, reach: _Reach) -> list[WriteCap]:
        """The listed trashes with something in them whose directories are gone, and to which nothing in reach leads."""

        async def is_cut_off(listed: Entry) -> bool:
            with suppress(TenfoldError):
                if await self._is_directory_deleted(listed):
                    return bool((await listing(self._session, listed.write_cap)).entries)
            return False

        led_to = {item.entry.cap if item.holder == item.place.trash else item.holder for item in reach.items}
        left = [entry for entry in reach.elsewhere if entry.cap not in led_to]
        return [entry.write_cap for entry, found in zip(left, await each(left, is_cut_off), strict=True) if found]

    async def _is_directory_deleted(self, listed: Entry) -> bool:
        directory = self._session.file(VerifyCap(bytes.fromhex(listed.name), directory=True))
        return await presence(directory) is Presence.DELETED

    # ---- The quota ----

    async def charged_bytes(self, member: bytes) -> tuple[int, bool]:
        """What could give way to the saves of the member with this key, and whether that is surely all.

        A large tree is not searched for the trashes that only others have added to.
        """
        reach = await self._reach(_SEARCHED_FOR_USAGE)
        is_all = reach.spare_directories >= 0
        await (self._expire_within(reach) if is_all else self.expire())
        entries = GivingWay(self._session, reach, member, reach.aliases or set()).oldest_first()
        return sum([size async for _, size in entries]), is_all

    def spare(self, cap: Cap) -> None:
        """Keeps a file or directory from giving way to any later save of this session."""
        self._spared[cap.index] += 1

    @contextmanager
    def sparing(self, cap: Cap) -> Iterator[None]:
        """Keeps a file or directory that is being copied from giving way to its own copy."""
        self.spare(cap)
        try:
            yield
        finally:
            self._spared -= Counter([cap.index])

    async def make_room(self, refusal: RefusedError) -> bool:
        """Frees what a save lacked, oldest first. Returns whether the save is worth another try.

        If all that may give way would not be enough, it is left as it is. So it is for a refusal that may rest on a
        count from before the last room was made.
        """
        seen, searches, now = self._rooms_made, self._searches, asyncio.get_running_loop().time
        if now() < self._counted_at + _REFUSAL_ON_ITS_WAY_S and refusal.index not in self._tried_again:
            self._tried_again.add(refusal.index)
            await asyncio.sleep(self._counted_at - now())
            return True
        async with self._making_room:  # Saves that are refused together share a search.
            search, found_bytes = self._too_little.get(refusal.owner, (0, 0))
            if self._rooms_made == seen and (search <= searches or found_bytes >= refusal.short_bytes):
                self._searches += 1
                with suppress(TenfoldError):
                    if await self._free(refusal):
                        self._rooms_made, self._served = self._rooms_made + 1, refusal.index
                        self._counted_at, self._tried_again = now() + self._session.quota_lag_s, set()
        if self._rooms_made == seen and (why := self._withheld.get(refusal.owner, "")) not in str(refusal):
            refusal.args = (f"{refusal}. {why}",)
        return self._rooms_made != seen

    async def _free(self, refusal: RefusedError, refused_bytes: float = math.inf, todays_bytes: int = 0) -> bool:
        """If the owner's ceiling leaves no other way, it frees at least `todays_bytes`, and only of today's files."""
        session, reach = self._session, await self._reach()
        left = [edge for edge in half_freed(reach) if not session.chores.has(edge.holder, edge.entry.name)]
        with suppress(TenfoldError):
            if left:
                await finish_freeing(session, left)
                return True
        if reach.aliases is None:
            return False
        chosen: dict[Item, int] = {}
        found_bytes, enough_bytes = 0, max(todays_bytes, await self._shortage(refusal))
        in_use = {refusal.index, *reach.aliases, *self._spared, *self.wanted()}
        giving = GivingWay(session, reach, refusal.owner, in_use, refused_bytes, spares_held=bool(todays_bytes))
        unread_us = [one.mtime_ns // 1000 for one in reach.elsewhere if reach.outage and one.cap not in reach.places]
        async with aclosing(giving.oldest_first()) as entries:
            async for item, size in entries:
                if refusal.index in self.precautions and not (item.label and item.label.is_precaution):
                    return False
                if not giving.is_in_turn(item, unread_us):
                    return False
                chosen[item] = size
                if (found_bytes := found_bytes + size) >= enough_bytes:
                    break
            else:
                self._too_little[refusal.owner] = self._searches, found_bytes
                self._withheld[refusal.owner] = _HELD if todays_bytes else _GUARDED * giving.has_withheld
                return False
        held_bytes = sum(size for item, size in chosen.items() if item in giving.held)
        if held_bytes and refusal.owner == session.peers.identity.admission.key:
            excess_bytes = enough_bytes - await session.holdable_bytes()
            if excess_bytes > found_bytes - held_bytes:  # These would give way to a save that is then refused.
                return await self._free(refusal, refused_bytes, int(excess_bytes))
        if guarded := [item for item in chosen if item in giving.guarded]:  # First, since they may be refused.
            await discard(session, guarded, judged_by=reach, guarded=True)
            gone = await each(guarded, partial(is_gone, session))
            if not any(gone):
                return await self._free(refusal, min(chosen[item] for item in guarded))
            if not all(gone):
                return True
        await discard(session, [item for item in chosen if item not in giving.guarded], judged_by=reach)
        return True

    async def _shortage(self, refusal: RefusedError) -> int:
        """Of over ten servers, each may refuse by only those of the member's files that it holds.

        So the whole count decides, once for each save. It is taken without what other holders have accepted of that.
        """
        session = self._session
        has_begun = refusal.index == self._served
        if session.quota_lag_s and refusal.owner == session.peers.identity.admission.key and not has_begun:
            with suppress(UnavailableError):
                used_bytes = await used_besides(session.peers, refusal.index)
                return max(refusal.short_bytes, used_bytes - refusal.fitting_bytes)
        return refusal.short_bytes

    # ---- Names that are counted, but not there ----

    async def settle_names(self, *entries: Entry) -> bool:
        return await stale_names.settle(self._session, entries, self._reach)

    async def removed(self) -> list[Item]:
        """All that is in the trashes within the member's reach."""
        return (await self._reach()).removed

    async def _doubt_removed(self, reach: Walk) -> None:
        with suppress(TenfoldError):
            linked = [item.entry for item in reach.removed if item.entry.register]
            await each(linked, lambda entry: Register(self._session, entry).doubt())

    async def recount(self) -> None:
        """After a revival, which may have left two rows that each own one file. See `links/recounting.py`."""
        items = sorted((await self._reach()).items, key=lambda item: item.removed_us)
        await recount(self._session, [item.edge for item in items])
        await each({item.holder: None for item in items}, partial(disown_moved, self._session), 4)

    # ---- Internals ----

    async def _reach(self, directories: float = math.inf) -> _Reach:
        session = self._session
        aliases: list[Entry] = []
        listed: list[Entry] = []
        reach = _Reach(session, links=True, skipping=TenfoldError)
        reach.spare_directories = directories
        with suppress(TenfoldError), reach.noting_outage():
            if self._list:
                aliases = (await listing(session, self._aliases_cap)).entries
            reach.aliases = {entry.cap.index for entry in aliases if entry.cap}
            listed = (await listing(session, self._list)).entries
        roots: dict[Cap | None, tuple[str, ...]] = dict.fromkeys(self.roots, ())
        roots |= {entry.cap: (f"{entry.name}:",) for entry in aliases}
        tops = [cap for cap in roots if isinstance(cap, WriteCap) and cap.directory]
        await reach.through(Place(cap, trash_cap(cap), roots[cap]) for cap in tops)
        reach.elsewhere = [entry for entry in listed if entry.cap not in reach.places]
        await reach.through(Place(None, entry.write_cap) for entry in reach.elsewhere)
        return reach

    @property
    def _aliases_cap(self) -> WriteCap:
        return Aliases(self._session, self._session.secret).directory.cap.write_cap()

    def _now_us(self) -> int:
        return max(0, self._session.peers.host.wall_us())
