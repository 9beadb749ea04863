"""All the trash that a member can reach: what it takes of their quota, what has expired, and what gives way.

The member has a list of the trashes into which they have put something, each with the time of its oldest entry. That
finds what is due without walking any tree, also where 0.3.0 has deleted the directory and not known of its trash.
What others have removed from shared directories is found by walking from the aliases, and from the caps in use.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import aclosing, suppress
from functools import partial
from typing import Protocol

from tenfold.client.api.usage import own_usage, used_besides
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
from tenfold.client.directory.trash.expiring import bring_back, due_among, expire, is_worked_in, seems_due
from tenfold.client.directory.trash.fingerprints import UNKNOWN, stamps_under, take_fingerprint
from tenfold.client.directory.trash.giving_way import FREE_PART, SURELY_KEPT_S, GivingWay, is_scrap
from tenfold.client.directory.trash.trashed import entry_for, trash_cap
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk, listing
from tenfold.client.directory.unshare.relinking import notes_cap
from tenfold.errors import NotFoundError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.peers.ways_back import way_back

log = logging.getLogger(__name__)

EXPIRING_EVERY_S = 3600
_REFUSAL_ON_ITS_WAY_S = 10.0
_SEARCHED_FOR_USAGE = 64
_CRAMPED_KEPT_S = 30.0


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
        self._session = session
        self._list = WriteCap(tagged_hash("trashes", session.secret), directory=True) if session.secret else None
        self._noted: set[WriteCap] = set()
        self._expired_s = -math.inf
        self._cramped_until_us, self._is_sweep_due = 0, False
        """For an hour after scraps have given way, temporary files are deleted soon after their removal."""
        self._making_room = asyncio.Lock()
        self._rooms_made = self._searches = 0
        self._counted_at = -math.inf
        """When the servers will have counted the last room that was made, by the loop's clock."""
        self._tried_again: set[bytes] = set()
        """The files whose saves have had another try since."""
        self._too_little: dict[bytes, tuple[int, int]] = {}
        """By member, the last search that found too little, and how much that was."""
        self._served = b""
        """The index of the file for which the last room was made."""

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

    def note_temporary(self) -> None:
        """One has been filed. At a full quota it must not outlive its program, or each day would add to the holds."""

        async def sweep(key: WriteCap) -> None:
            await self._session.chores.pause(key, _CRAMPED_KEPT_S)
            self._is_sweep_due = False
            with way_back(is_one=False):
                await self.expire_temporary(0)

        if self._list and self._now_us() < self._cramped_until_us and not self._is_sweep_due:
            self._is_sweep_due = True
            self._session.chores.start(self._list, "", partial(sweep, self._list))

    async def bring_back_if_saved(self, directory: WriteCap, row: Entry) -> None:
        """For a removal that was cut off before its notices. What has been saved since must not stay out of sight."""
        if row.trash.fingerprint in (0, UNKNOWN):  # Its expiry sees to it.
            return
        name = entry_for(row, directory).name
        for item in await Walk(self._session).in_trash(Place.of(directory)):
            is_wanted = item.entry.name == name and await is_worked_in(self._session, item)
            if is_wanted and not await self._has_taken_from(item) and await bring_back(self._session, item):
                log.warning("%r is back, since it was saved to after its removal had been interrupted", item.name)

    async def _has_taken_from(self, item: Item) -> bool:
        """A move of this session may have raced a remover who is still at work. That change hides nothing."""
        sources = {*self._session.chores.moved_from}
        tree = (await stamps_under(self._session, item.entry)).values() if sources else ()
        return any(entry.cap in sources for entry in tree)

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
            for expire_some in self.expire_temporary, self.expire_early:
                with suppress(TenfoldError):
                    await expire_some()

    async def expire_temporary(self, kept_s: int = EXPIRING_EVERY_S) -> None:
        """Servers hold whatever has seen a midnight, so a program's temporary files stay for only an hour or two."""

        def is_due(item: Item) -> bool:
            return bool(item.label and item.label.is_temporary) and item.removed_us <= before_us

        if self._noted:
            reach, before_us = await self._reach(0), self._now_us() - kept_s * 10**6
            chosen = await self._choose(reach, self._session.peers.identity.admission.key, math.inf, is_due)
            await discard(self._session, [*chosen], judged_by=reach)

    async def expire_early(self) -> None:
        """Keeps a tenth of the quota free, as far as what has been in the trash for a week allows."""
        listed = (await listing(self._session, self._list)).entries
        if any(one.mtime_ns // 1000 <= self._now_us() - SURELY_KEPT_S * 10**6 for one in listed):
            usage = await own_usage(self._session.peers)
            if (wanted_bytes := usage.used_bytes + usage.quota_bytes // FREE_PART - usage.quota_bytes) > 0:
                await self.free_week_old(wanted_bytes)

    async def free_week_old(self, wanted_bytes: int) -> None:
        """The week must be over by this device's clock and by the servers', for all that goes with an entry."""

        def is_old(item: Item) -> bool:
            return all(0 < one.since_us <= before_us for one in reach.under(item) or [item] if one.label)

        assert self._list
        session, reach = self._session, await self._reach()
        before_us = min(self._now_us(), await session.servers_clock.now_us(self._list.index)) - SURELY_KEPT_S * 10**6
        chosen = await self._choose(reach, session.peers.identity.admission.key, wanted_bytes, is_old)
        for item in chosen:
            log.warning("the quota is nearly full, so %r is deleted from the trash, where it has had a week", item.path)
        await discard(session, [*chosen], judged_by=reach)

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
        """What emptying would free for the member with this key, and whether that is surely all.

        A large tree is not searched for the trashes that only others have added to.
        """
        reach = await self._reach(_SEARCHED_FOR_USAGE)
        is_all = reach.spare_directories >= 0
        await (self._expire_within(reach) if is_all else self.expire())
        entries = GivingWay(self._session, reach, member, reach.aliases or set()).oldest_first(lambda item: True)
        return sum([size async for _, size in entries]), is_all

    async def make_room(self, refusal: RefusedError) -> bool:
        """Frees what a save lacked, from the oldest scraps. Returns whether the save is worth another try.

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
                        self._cramped_until_us = self._now_us() + EXPIRING_EVERY_S * 10**6
                        self._counted_at, self._tried_again = now() + self._session.quota_lag_s, set()
        return self._rooms_made != seen

    async def _free(self, refusal: RefusedError) -> bool:
        session, reach = self._session, await self._reach()
        left = [edge for edge in half_freed(reach) if not session.chores.has(edge.holder, edge.entry.name)]
        with suppress(TenfoldError):
            if left:
                await finish_freeing(session, left)
                return True
        if not any(map(is_scrap, reach.items)):
            self._too_little[refusal.owner] = self._searches, 0
            return False
        enough_bytes = await self._shortage(refusal)
        chosen = await self._choose(reach, refusal.owner, enough_bytes, is_scrap, refusal.index)
        if (found_bytes := sum(chosen.values())) < enough_bytes:
            self._too_little[refusal.owner] = self._searches, found_bytes
            return False
        await discard(session, [*chosen], judged_by=reach)
        return True

    async def _shortage(self, refusal: RefusedError) -> int:
        """Of over ten servers, each may refuse by only those of the member's files that it holds.

        So the whole count decides, once for each save. It is taken without what other holders have accepted of that.
        """
        session = self._session
        if session.quota_lag_s and refusal.owner == session.peers.key and refusal.index != self._served:
            with suppress(UnavailableError):
                used_bytes = await used_besides(session.peers, refusal.index)
                return max(refusal.short_bytes, used_bytes - refusal.fitting_bytes)
        return refusal.short_bytes

    async def _choose(
        self, reach: _Reach, member: bytes, wanted_bytes: float, may_go: Callable[[Item], bool], *saving: bytes
    ) -> dict[Item, int]:
        """The oldest that free so much, or else all that may go. Each with what it frees."""
        chosen: dict[Item, int] = {}
        if reach.aliases is not None:
            giving = GivingWay(self._session, reach, member, {*saving, *reach.aliases, *self.wanted()})
            async with aclosing(giving.oldest_first(may_go)) as entries:
                async for item, size in entries:
                    chosen[item] = size
                    if (wanted_bytes := wanted_bytes - size) <= 0:
                        break
        return chosen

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
