"""Holding versions as saves replace them, and moving them to the shelf in the background.

A save pays only for a *hold*: the replaced copy stays in its file's row, as under a pin. The log needs no word of that,
since replaying it replaces the same copies again. About a minute later the file is *settled*: what its held copies do
not share with the current one is closed and copied to the shelf, and the current one becomes the anchor.

A server that has missed some saves may not know whether they named the copy that it had. It holds such an *undecided*
copy without listing it, until repair brings the fellow holders' lists and headers, and the kept versions after it.

A hold ends only when its version is on the shelf, or is needless. If the shelf cannot take it, the file is *stuck*:
there is no room for both, the disk fails to read, or the shelf has another share. It then stays held, and is listed
and served from there until it can be settled, expires or gives way.
"""

import asyncio
import logging
import math
import struct
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import reduce
from itertools import accumulate, islice, takewhile
from operator import and_
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.base.waiting import wait
from tenfold.format.chunks import MAX_CHUNKS, RECORD_BYTES
from tenfold.format.history import NO_NAME, WHOLE
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.peers.kept import Lists
from tenfold.protocol.file import keeping
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet, first_chunks
from tenfold.protocol.file.keeping import Ending, Kept, Rank
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.server.history.lists import NEVER, KeptList, UnreadError, digest_of, source_of
from tenfold.server.history.space import NoRoomError, Space
from tenfold.server.history.undo import difference
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.server.membership import Membership
from tenfold.server.serving import rot
from tenfold.server.serving.shares import Shares
from tenfold.store.arm import urgency
from tenfold.store.store import DiskFullError, StoreError, Urgency

log = logging.getLogger(__name__)

SETTLE_S = 60.0
REVIEW_S = 600.0
HURRIED_FILES = 2048
MAX_WAITING_FILES = 8192
"""Each stays decoded in memory. With more, rewrites have to wait."""
HURRIED_HOLDS = 64
"""Of one file."""
MAX_STUCK_HOLDS = 4 * HURRIED_HOLDS
UNDECIDED_S = 3600.0
"""If all holders answer after this long and a copy is still undecided, the version that would tell has given way."""
_BATCH_FILES = 256
_BATCH_S = 10.0
"""Files that fall due within this time share their syncs."""
_ENDING = struct.Struct(">QQ?Q")
_LATEST_BYTES = 8
"""A hold's note has only the first field. Unless the others are as usual, a second hold has them all."""


class Held(NamedTuple):
    copy: Copy
    ending: Ending | None
    """None for one that is held only as the anchor."""


def _complete(copies: Iterable[Copy]) -> Iterator[Header]:
    return (copy.header for copy in copies if not copy.missing)


class Keeper:
    """`on_gap` hears of a file that may have earlier versions which this server never held."""

    def __init__(self, shares: Shares, membership: Membership, space: Space, on_gap: Callable[[bytes], object]) -> None:
        self._shares, self._space, self._on_gap = shares, space, on_gap
        self._membership = membership
        self._store, self._archive, self._host = shares.store, shares.store.archive, shares.peers.host
        self._waiting: dict[bytes, float] = {}
        """The files that are to be settled, each with when."""
        self.left_to_settle: dict[bytes, int] = {}
        """How many held copies, of each file that is being settled now."""
        self._hurried: dict[bytes, None] = {}
        self._overtaken: dict[bytes, bytes] = {}
        """By file, a copy that was saved. The notice of a save that this server missed has replaced its own."""
        self._undecided: dict[bytes, dict[Header, Ending]] = {}
        """By file, each with when it was replaced."""
        self._settled: dict[tuple[bytes, bytes], None] = {}
        """By file and version, the holds that end once the archive is synced."""
        self._stuck: dict[bytes, float] = {}
        """Each with how many free bytes are worth another try before the next review."""
        self._wanted = 0, False
        """The most room that has been asked for since the last pass, and whether for repair."""
        self.unread: set[bytes] = set()
        """The files of which the disk has failed to read something, until repair has seen to it."""
        self.on_surplus: Callable[[bytes, int], None] = lambda index, share: None
        """Hears of a share that is not its slot's. An undecided copy can be kept long after the slot has moved."""
        self._wake = asyncio.Event()
        self._pass_ended = asyncio.Event()
        self._reviewed_at = -math.inf
        self._settle_s = SETTLE_S * (1 - shares.peers.key[0] / 1024)
        """A file's holders see the same saves. If they settled it together, no seven would be quick."""

    # ---- With each save ----

    def resume(self) -> None:
        """At a start, while the store still has the copies that replaying its log has replaced."""
        for index, copies in self._store.superseded().items():
            if any(copy.header.history for copy in copies):
                self._hold(index, copies, self._store.head(index), within_s=int(self._store.replayed_age_s))
                self._queue(index)
        if self._waiting:
            self._store.record_holds()  # The log is being written again, so another start could not date them.

    def note(self, index: bytes, old: FileState, new: FileState) -> None:
        if not (leaving := [copy for copy in old.copies if not new.copy(copy.header.id, copy.share)]):
            if new.notice is not old.notice and old.copies and old.copies[0].header.version == old.floor():
                self._overtaken[index] = old.floor().id
                if len(self._overtaken) > MAX_WAITING_FILES:
                    del self._overtaken[next(iter(self._overtaken))]
            if (not old.copies or old.copies[-1].missing) and new.copies and not new.copies[-1].missing:
                history = new.copies[-1].header.history
                if history and history.kept != NO_NAME:
                    self._on_gap(index)
            return
        if not (before := leaving[0].header.history or leaving[-1].header.history):
            return
        overtaken = self._overtaken.pop(index, b"")
        if not self._needs_no_hold(leaving, new):
            self._hold(index, leaving, new, overtaken or old.floor().id)
        after = new.copies[0].header.history if new.copies else None
        if not after or after.since != before.since:
            if index in self._waiting or self._store.holds(index) or self._archive.card(index):
                self._queue(index, hurried=True)
        elif after.kept != before.kept and all(copy.header.id != new.copies[0].header.parent for copy in leaving):
            self._on_gap(index)
        if after and index in self._waiting:
            self._space.expect(leaving[0].header, new.copies[0])

    def admit(self, state: FileState, header: Header, added_chunks: int) -> None:
        if (head := state.head) and head.history and keeping.is_rewrite(head, header, added_chunks):
            if len(self._waiting) > MAX_WAITING_FILES:
                raise Refusal(Reason.BUSY, "this server is behind with putting earlier versions away")
            self._space.admit_rewrite(head, keeping.displaced_chunks(head, header, added_chunks) * RECORD_BYTES)

    def _needs_no_hold(self, leaving: Sequence[Copy], state: FileState) -> bool:
        """As after most small saves: the one copy that is left is a child which does not name it."""
        if len(leaving) > 1 or len(state.copies) != 1 or state.doubts:
            return False
        header, child = leaving[0].header, state.copies[0].header
        before, after, card = header.history, child.history, self._archive.card(header.index)
        is_unnamed = before and after and before.kept == after.kept and not before.flags & WHOLE
        return bool(is_unnamed) and child.parent == header.id and not (card and header.id.startswith(card.anchor))

    def _hold(
        self, index: bytes, leaving: Sequence[Copy], state: FileState, old_floor_id: bytes = b"", within_s: int = 0
    ) -> None:
        """The copies were replaced just now, or `within_s` before."""
        others, floor_id, copies = state.headers(), state.floor().id, (*leaving, *state.copies)
        known = [*(copy.header for copy in leaving), *others]
        kept, card = keeping.to_keep(known, floor_id), self._archive.card(index)
        now_s, is_from_writer = self._now_s(), not within_s and urgency.get() is not Urgency.REPAIR
        for copy in leaving:
            ending = keeping.ending(copy.header, known, now_s, within_s, is_from_writer=is_from_writer)
            is_replaced = copy.header.id == old_floor_id != floor_id
            if copy.header in kept or (is_replaced and any(keeping.is_surely_named(copy.header, h) for h in others)):
                self._keep(copy.header, ending)
            elif self._is_undecided(copy.header, known, floor_id, copies) and self._has_room_for_undecided(index):
                self._store.hold(index, copy.header.id, b"")
                self._undecided.setdefault(index, {})[copy.header] = ending
                self._queue(index)
                self._on_gap(index)
            elif card and copy.header.id.startswith(card.anchor):
                self._store.hold(index, copy.header.id, b"")
                self._queue(index)
            else:
                continue
            self._settled.pop((index, copy.header.id), None)

    def _now_s(self) -> int:
        return max(0, self._host.wall_us() // 10**6)

    def _keep(self, header: Header, ending: Ending) -> None:
        index, note = header.index, _ENDING.pack(*ending)
        holds = self._store.hold(index, header.id, note[:_LATEST_BYTES])
        if ending != Ending(ending.latest_s):
            self._store.hold(index, header.id, note)
        self._queue(index, hurried=holds >= (MAX_STUCK_HOLDS if index in self._stuck else HURRIED_HOLDS))

    def _queue(self, index: bytes, *, hurried: bool = False) -> None:
        if hurried:
            self._hurried[index] = None
        if hurried or not self._waiting or len(self._waiting) > HURRIED_FILES:
            self._wake.set()
        self._waiting.setdefault(index, self._host.now() + self._settle_s)

    def held(self, index: bytes) -> list[Held]:
        """Oldest first."""
        found: dict[Copy, Ending | None] = {}
        for copy, note in self._store.holds(index):
            first, latest_s = found.get(copy), int.from_bytes(note[:_LATEST_BYTES])
            if not first:
                found[copy] = Ending(latest_s) if note else None
            elif len(note) == _ENDING.size and first == Ending(latest_s):
                found[copy] = keeping.corrected(Kept.of(copy.header, *_ENDING.unpack(note)), self._now_s()).ending
        return sorted(map(Held._make, found.items()), key=lambda held: held.copy.header.version)

    def unshelved(self, index: bytes) -> list[tuple[Copy, Ending]]:
        """The kept versions that are only held."""
        return [(copy, end) for copy, end in self.held(index) if end and (index, copy.header.id) not in self._settled]

    async def off_shelf(self, index: bytes) -> list[Copy]:
        """With those that only an unconfirmed save has replaced."""
        return [*keeping.to_hold(await self._store.peek(index)), *(copy for copy, _ in self.unshelved(index))]

    async def digests(self, group: Group) -> dict[bytes, int]:
        """For each file, the digest of its whole versions, whether they are on the shelf or still held."""
        found = {card.file: card.digest async for card in self._archive.cards(group.lo, group.hi)}
        for index in filter(group.holds, self._waiting | self._stuck):
            held = {copy.header.id for copy, _ in self.unshelved(index) if not copy.missing}
            found[index] = found.get(index, 0) ^ digest_of(held)
        return found

    # ---- Undecided copies ----

    @staticmethod
    def _is_undecided(header: Header, known: list[Header], floor_id: bytes, copies: Iterable[Copy]) -> bool:
        return keeping.may_be_named(header, known, floor_id) or keeping.may_lend(header, known, _complete(copies))

    def _has_room_for_undecided(self, index: bytes) -> bool:
        others = self._undecided.get(index)
        return len(others) < HURRIED_HOLDS // 2 if others else len(self._undecided) < MAX_WAITING_FILES

    async def decide(self, lists: Lists) -> list[Header]:
        """Keeps a file's undecided copies, as far as the other holders' lists and headers tell.

        Returns those to `free` once this server has every version that those lists vouch for.
        """
        if not (asked := list(self._undecided.get(index := lists.index, ()))):
            return []
        vouched = [offer.id for offer in lists.offers.values() if offer.is_vouched]
        lowest = min((header.sequence for header in asked if header.id not in vouched), default=math.inf)
        later = [one for one in lists.offers.values() if any(at.sequence > lowest for at in one.by_server.values())]
        known = await lists.headers(later)
        state, held = await self._store.load(index), self.held(index)
        known += [*state.headers(), *(one.copy.header for one in held)]
        saved = state.floor().id, *vouched, *(one.copy.header.id for one in held if one.ending)
        kept, undecided, needless = keeping.to_keep(known, *saved), self._undecided.get(index, {}), []
        coming = [*(one for one in known if one.id in vouched), *_complete(state.copies)]
        for header in filter(undecided.__contains__, asked):
            if header.id in vouched or header in kept:
                self._keep(header, undecided[header])
                self._end_doubt(header)
            elif (
                lists.has_all and lists.are_caught_up and self._now_s() >= undecided[header].latest_s + UNDECIDED_S
            ) or not (keeping.may_be_named(header, known, *saved) or keeping.may_lend(header, known, coming)):
                needless.append(header)
        return needless

    def free(self, needless: list[Header]) -> None:
        for header in needless:
            if header in self._undecided.get(header.index, ()):
                self._end_doubt(header)

    def _end_doubt(self, header: Header) -> None:
        """The next settling frees the copy, unless it has been kept."""
        del self._undecided[header.index][header]
        if not self._undecided[header.index]:
            del self._undecided[header.index]
        self._queue(header.index)

    def _give_up_undecided(self, age_s: float) -> None:
        for header, ending in [one for file in self._undecided.values() for one in file.items()]:
            if abs(self._now_s() - ending.latest_s) >= age_s:
                self._end_doubt(header)

    # ---- In the background ----

    def ask_for_room(self, size: int, for_repair: bool) -> asyncio.Event | None:
        """Has history give way until the store has so much free. The event is set when it has done what it can."""
        is_enough = self._space.want(size, for_repair=for_repair)
        if for_repair and not is_enough and size > self._store.free_bytes:  # They may be guarded, so they go last.
            self._give_up_undecided(0)
        self._wanted = max(self._wanted, (size, for_repair))
        if not (is_enough or self._waiting or self._stuck):
            return None
        self._hurried |= dict.fromkeys(islice(self._waiting, _BATCH_FILES))
        self._wake.set()
        # Held copies may free much or nothing. A busy server always has some, so repair does not wait for them.
        return self._pass_ended if is_enough or self._stuck or not for_repair else None

    async def run(self) -> None:
        with suppress(StoreError), self._store.working_for(Urgency.CLEANING):
            while True:
                self._wake.clear()
                ended, self._pass_ended = self._pass_ended, asyncio.Event()
                try:
                    with suppress(DiskFullError):
                        await self._pass()
                finally:
                    ended.set()
                if self._waiting or self._undecided or self._stuck or self._settled or self._archive.size:
                    await wait(self._wake, 0 if self._due(0) else _BATCH_S if self._waiting else SETTLE_S)
                else:
                    await self._wake.wait()

    def _due(self, within_s: float) -> list[bytes]:
        until = math.inf if len(self._waiting) > HURRIED_FILES else self._host.now() + within_s
        due = takewhile(lambda index: self._waiting[index] <= until, islice(self._waiting, _BATCH_FILES))
        return list(self._hurried | dict.fromkeys(due))

    async def _pass(self) -> None:
        owners, had_bytes = dict[bytes, None](), self._store.free_bytes
        for index in self._due(_BATCH_S):
            is_hurried = index in self._hurried
            self._hurried.pop(index, None)
            del self._waiting[index]
            if self._archive.is_changing(index) and not is_hurried:  # Repair may take long, and others must not wait.
                self._queue(index)
                continue
            owners[await self._settle_file(index)] = None
            if self._store.free_bytes < had_bytes * 7 // 8:  # The next file may need what these have held.
                with suppress(DiskFullError):
                    await self.sync()
            await asyncio.sleep(0)
        if is_review := self._host.now() >= self._reviewed_at + REVIEW_S:
            self._reviewed_at = self._host.now()
            self._give_up_undecided(keeping.DAYS * keeping.DAY_S)
            for index in self._undecided:
                self._on_gap(index)
            await self._review()
            owners |= dict.fromkeys(self._archive.accounts)
        free_bytes = self._store.free_bytes
        for index, needed_bytes in self._stuck.items():
            if is_review or free_bytes > needed_bytes:
                self._queue(index)
        with suppress(DiskFullError):
            await self.sync()
        await self._space.make_room(owners)
        await self._relieve()

    async def _settle_file(self, index: bytes, giving_way: Collection[Copy] = ()) -> bytes:
        """Returns the owner of its shelf. After a failure it is tried again."""
        try:
            async with KeptList.changing(self._shares, index) as kept:
                await self.settle(kept, needless=giving_way, must_free=bool(giving_way))
        except StoreError:
            raise
        except Exception as error:  # One file must not leave all others' versions held.
            if isinstance(error, UnreadError):
                self.note_unread(index)
            elif not isinstance(error, DiskFullError):
                log.exception("earlier versions of file %s could not be put away", index.hex()[:16])
            self._waiting.setdefault(index, self._host.now() + self._settle_s)
            return b""
        if not all(entry.is_whole for entry in kept.entries):
            self._on_gap(index)
        return kept.stored.owner

    def note_unread(self, index: bytes) -> None:
        if index not in self.unread:
            log.warning("the disk fails to read earlier versions of file %s", index.hex()[:16])
            self.unread.add(index)
            self._on_gap(index)

    async def _relieve(self) -> None:
        """Once the shelf has given what it can, stuck versions give way. One goes in each pass."""
        (wanted_bytes, for_repair), self._wanted = self._wanted, (0, False)
        reserved = reserved_bytes(self._store)
        if not self._stuck or await self._store.reclaim(max(wanted_bytes, reserved)):
            return
        ranked = [one for index in list(self._stuck) for one in self._ranked_holds(index)[:1]]
        guarded_too = self._store.free_bytes < (wanted_bytes if for_repair else reserved // 2)
        if ranked := [one for one in ranked if guarded_too or one[0] < NEVER]:
            _, copy = min(ranked, key=lambda one: one[0])
            log.warning("there is no room for an earlier version of file %s", copy.header.index.hex()[:16])
            await self._settle_file(copy.header.index, [copy])
            await self.sync()

    def _ranked_holds(self, index: bytes) -> list[tuple[Rank, Copy]]:
        """In the order in which they give way."""
        if not (held := self.unshelved(index)):
            return []
        newest = self._store.head(index).newest()
        current_us = newest.history.time_us if newest and newest.history else 0
        ranks = keeping.ranks([Kept.of(copy.header, *ending) for copy, ending in held], current_us, self._now_s())
        return [(rank, held[at][0]) for rank, at in ranks] or [(NEVER, held[0][0])]

    def sync_soon(self) -> None:
        self._wake.set()

    async def sync(self) -> None:
        """A file that has no card needs nothing of the archive, so its holds end even if that finds no room."""
        settled = list(self._settled)
        try:
            await self._archive.sync()
        except DiskFullError:
            self._let_go([key for key in settled if not self._archive.card(key[0])])
            raise
        self._let_go(settled)

    def _let_go(self, settled: list[tuple[bytes, bytes]]) -> None:
        if ended := [key for key in settled if key in self._settled]:
            self._store.let_go(ended)
        for key in ended:
            del self._settled[key]

    async def _review(self) -> None:
        async for card in self._archive.cards():
            if card.review_s * 10**6 <= self._host.wall_us():
                with suppress(UnreadError):
                    async with KeptList.changing(self._shares, card.file) as kept:
                        await kept.tidy(0)

    async def settle(
        self, kept: KeptList, own_share: int | None = None, needless: Collection[Copy] = (), *, must_free: bool = False
    ) -> Copy | None:
        """Returns the copy that can now be built on, if there is one.

        `needless` copies are not kept. With `must_free` they go even if older versions then lack some of their chunks.
        """
        index, stored = kept.index, kept.stored
        await kept.tidy(keeping.erased_below(await self._store.load(index)))
        state, seated = await self._store.load(index), self._membership.seat(index).share
        everything, erased_below = self.held(index), keeping.erased_below(state)
        shares = {seated, *(copy.share for copy in state.copies if not copy.header.deleted)}
        self.free([c.header for c, _ in everything if c.header.sequence < erased_below or c.share not in shares])
        everything = [one for one in everything if one.copy.header not in self._undecided.get(index, ())]
        if index in self._stuck:
            needless = [*needless, *(copy for _, copy in self._ranked_holds(index)[: -MAX_STUCK_HOLDS // 2])]
        held = [
            Held(copy, None if copy in needless or self._is_expired(copy, ending) else ending)
            for copy, ending in everything
            if (index, copy.header.id) not in self._settled and copy.header.sequence >= erased_below
        ]
        if not kept.entries:
            wanted = [copy.share for copy, ending in held if ending]
            stored.share = next(one for one in (own_share, seated, *wanted[-1:], 0) if one is not None)
            stored.anchor = b""
        own = [copy for copy in state.copies if copy.share == stored.share]
        behind = [copy for copy in reversed(own) if copy.header.version < state.floor()]
        current = state.copy(state.floor().id, stored.share) or next(iter(behind or own), None)
        kept_shares = {copy.share for copy, ending in held if ending}
        staying = {copy.header.id for copy, ending in held if ending and copy.share != stored.share}
        held, needed_bytes = [one for one in held if one.copy.share == stored.share], math.inf
        with self.holding(current):
            await self._store.durable(index)
            free_bytes, count = self._store.free_bytes, self._count_at_once(held)
            has_moved = await self._try_to_put_away(kept, held[:count], held[count].copy if held[count:] else current)
            if held[count:] or not has_moved:
                is_cast_off = must_free and not has_moved and any(copy.header.id == stored.anchor for copy in needless)
                if is_cast_off and not await self._try_to_put_away(kept, [], None):
                    kept.lose(stored.anchor)
                left = (one for one in held if not kept.find(one.copy.header.id))
                staying |= {copy.header.id for copy, ending in left if ending or kept.based_on(copy.header.id)}
                current, needed_bytes = None, free_bytes + reserved_bytes(self._store) / 8
                if has_moved:
                    self._queue(index, hurried=True)
            if (newest := current.header if current else state.newest()) and newest.history:
                kept.newest, stored.current_us = newest, newest.history.time_us
            await kept.tidy(erased_below)
            kept.put()
        for share in sorted(kept_shares.union([stored.share] * bool(kept.entries)) - {seated}):
            self.on_surplus(index, share)
        self._stuck.pop(index, None)
        if staying:
            self._stuck[index] = needed_bytes
        else:
            self._space.settled(index)
        self._settled |= {(index, copy.header.id): None for copy, _ in everything if copy.header.id not in staying}
        return current

    def _is_expired(self, copy: Copy, ending: Ending | None) -> bool:
        return bool(ending and Kept.of(copy.header, *ending).expires_s <= self._now_s())

    def _count_at_once(self, held: list[Held]) -> int:
        """The oldest that surely fit, and at least one that is kept. They leave room for the next."""
        sizes = accumulate(copy.header.chunks * RECORD_BYTES for copy, _ in held)
        fitting = sum(size <= self._store.free_bytes // 2 for size in sizes)
        return next((at for at in [at for at, one in enumerate(held) if one.ending][1:] if at >= fitting), len(held))

    async def _try_to_put_away(self, kept: KeptList, held: list[Held], anchor: Copy | None) -> bool:
        """If it fails, the list is as it was."""
        kept.check_anchor()
        entries = kept.entries.copy()
        try:
            await self._put_away(kept, held, anchor)
        except (NoRoomError, UnreadError) as error:
            kept.entries[:] = entries
            if isinstance(error, UnreadError):
                self.note_unread(kept.index)
            return False
        finally:
            self.left_to_settle.pop(kept.index, None)
        return True

    @contextmanager
    def holding(self, current: Copy | None) -> Iterator[None]:
        """While a copy is becoming the anchor, a save may replace it before its file's card says so."""
        if not (current and current.header.chunks):
            yield
            return
        index, version = key = current.header.index, current.header.id
        self._store.hold(index, version, b"")
        self._settled.pop(key, None)
        try:
            yield
        finally:
            if self._store.head(index).copy(version, current.share):
                self._settled[key] = None
            else:
                self._queue(index)

    async def _put_away(self, kept: KeptList, held: list[Held], current: Copy | None) -> None:
        """From the newest to the oldest, each as an undo of the one after it."""
        anchor = kept.check_anchor()
        if anchor and all(one.copy.header.id != anchor.header.id for one in held):
            held = sorted([Held(anchor, None), *held], key=lambda one: one.copy.header.version)
        base, lacking = current, NO_CHUNKS
        for done, (copy, ending) in enumerate(reversed(held)):
            self.left_to_settle[kept.index] = len(held) - done
            ending = None if kept.find(copy.header.id) else ending
            is_base = base and base.header.chunks and base.header.sequence >= copy.header.sequence
            lost = await self._undo(kept, Held(copy, ending), base if is_base else None, lacking)
            base, lacking = (copy, lost) if ending else (base, lacking)
        kept.stored.anchor = current.header.id if current else b""

    async def _read_again(self, copy: Copy) -> Copy:
        """The chunks that it lacks may only have given read errors, and repair looks at no copy that is superseded."""
        for at in range(0, copy.header.chunks * bool(copy.missing), MAX_RUN_CHUNKS):
            for span in list(copy.missing.spans(at, MAX_RUN_CHUNKS)):
                with suppress(KeyError):
                    found = await rot.examine(self._host, self._store, copy, span)
                    copy = replace(copy, missing=copy.missing - ChunkSet.of(found.sound))
        return copy

    async def _undo(self, kept: KeptList, held: Held, base: Copy | None, lacking: ChunkSet) -> ChunkSet:
        """Returns the chunks that the shelf lacks of this copy, given those of its base."""
        header, base_id, wanted = held.copy.header, base.header.id if base else b"", first_chunks(MAX_CHUNKS)
        if not held.ending:
            if header.id == base_id or not (based := kept.based_on(header.id)):
                return NO_CHUNKS
            with suppress(Refusal):
                wanted -= reduce(and_, [(await kept.undo(entry)).covered() for entry in based])
        side, read_errors = self._shares.side(base) if base else None, self._store.read_errors
        undo = await difference(
            source_of(self._shares, await self._read_again(held.copy)), side, wanted, self._space.moving(kept), lacking
        )
        if self._store.read_errors > read_errors and undo.lost() and not kept.is_replaceable:
            raise UnreadError
        if held.ending:
            await kept.add(header, held.ending, base_id, undo)
        else:
            await kept.rebase(header.id, undo, base_id)
        return undo.lost()
