"""Moving one file's held versions to the shelf.

What they do not share with the current copy is closed and copied there, and the current one becomes the anchor.
"""

import math
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import reduce
from itertools import accumulate
from operator import and_

from msgspec.structs import replace

from tenfold.format.chunks import MAX_CHUNKS, RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.protocol.file import keeping
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet, first_chunks
from tenfold.protocol.file.keeping import Ending, Kept
from tenfold.protocol.file.state import Copy
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.server.history.holds import MAX_STUCK_HOLDS, Held, Holds
from tenfold.server.history.lists import KeptList, UnreadError, source_of
from tenfold.server.history.space import NoRoomError, Space
from tenfold.server.history.timekeeping import sure_date_s
from tenfold.server.history.undo import difference
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.server.membership import Membership
from tenfold.server.serving import rot
from tenfold.server.serving.shares import Shares


class Settler:
    def __init__(self, shares: Shares, membership: Membership, holds: Holds, space: Space) -> None:
        self._shares, self._store, self._membership = shares, shares.store, membership
        self._holds, self._space = holds, space
        self.left_to_settle: dict[bytes, int] = {}
        """How many held copies, of each file that is being settled now."""
        self.on_surplus: Callable[[bytes, int], None] = lambda index, share: None
        """Hears of a share that is not its slot's. An undecided copy can be kept long after the slot has moved."""

    async def settle(
        self, kept: KeptList, own_share: int | None = None, needless: Collection[Copy] = (), *, must_free: bool = False
    ) -> Copy | None:
        """Returns the copy that can now be built on, if there is one.

        `needless` copies are not kept. With `must_free` they go even if older versions then lack some of their chunks.
        """
        index, stored = kept.index, kept.stored
        await kept.tidy(keeping.erased_below(await self._store.load(index)))
        state, seated = await self._store.load(index), self._membership.seat(index).share
        everything, erased_below = self._holds.held(index), keeping.erased_below(state)
        shares = {seated, *(copy.share for copy in state.copies if not copy.header.deleted)}
        self._holds.free([c.header for c, _ in everything if c.header.sequence < erased_below or c.share not in shares])
        everything = [one for one in everything if one.copy.header not in self._holds.undecided.get(index, ())]
        if index in self._holds.stuck:
            needless = [*needless, *(copy for _, copy in self._holds.ranked(index)[: -MAX_STUCK_HOLDS // 2])]
        held = [
            Held(copy, None if copy in needless else self._lasting(copy, ending, erased_below))
            for copy, ending in everything
            if (index, copy.header.id) not in self._holds.settled
        ]
        if not kept.entries:
            wanted = [copy.share for copy, ending in held if ending]
            stored.share = next(one for one in (own_share, seated, *wanted[-1:], 0) if one is not None)
            stored.anchor = b""
        own = [copy for copy in state.copies if copy.share == stored.share]
        behind = [copy for copy in reversed(own) if copy.header.version < state.floor()]
        # Repair puts no saved version beneath a later one, so then an older copy would stay the anchor for good.
        ahead = [copy for copy in own if copy.header.version > state.floor() and not copy.missing]
        current = state.copy(state.floor().id, stored.share) or next(iter(ahead or behind or own), None)
        kept_shares = {copy.share for copy, ending in held if ending}
        staying = {copy.header.id for copy, ending in held if ending and copy.share != stored.share}
        held, needed_bytes = [one for one in held if one.copy.share == stored.share], math.inf
        with self._holds.holding(current):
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
                    self._holds.queue(index, hurried=True)
            if (newest := current.header if current else state.newest()) and newest.history:
                kept.newest, stored.current_us = newest, newest.history.time_us
            await kept.tidy(erased_below)
            self._shelve_arrivals(kept)
            kept.put()
        for share in sorted(kept_shares.union([stored.share] * bool(kept.entries)) - {seated}):
            self.on_surplus(index, share)
        self._holds.stuck.pop(index, None)
        self._holds.settled |= {
            (index, copy.header.id): None for copy, _ in everything if copy.header.id not in staying
        }
        if staying:
            self._holds.stuck[index] = needed_bytes
        else:
            self._space.note_settled()
        self._space.ceiling.recount(index, self._holds.for_nights(index), self._store.head(index))
        return current

    def _shelve_arrivals(self, kept: KeptList) -> None:
        if arrivals := self._holds.arrivals.pop(kept.index, {}) | kept.stored.arrivals:
            times_us = self._holds.signed_times_us(kept.index).union(entry.kept.time_us for entry in kept.entries)
            kept.stored.arrivals = {time_us: at_s for time_us, at_s in arrivals.items() if time_us in times_us}

    def _lasting(self, copy: Copy, ending: Ending | None, erased_below: int) -> Ending | None:
        """None unless the version is still kept or held."""
        if not ending:
            return None
        version, sure_s = Kept.of(copy.header, *ending), sure_date_s(self._shares)
        is_named = bool(version.days) and version.sequence >= erased_below and version.expires_s > sure_s
        return ending._replace(is_named=is_named) if is_named or ending.nights.ends_s > sure_s else None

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
                self._holds.note_unread(kept.index)
            return False
        finally:
            self.left_to_settle.pop(kept.index, None)
        return True

    async def _put_away(self, kept: KeptList, held: list[Held], current: Copy | None) -> None:
        """From the newest to the oldest, each as an undo of the one after it."""
        anchor = kept.check_anchor()
        if anchor and all(one.copy.header.id != anchor.header.id for one in held):
            held = sorted([Held(anchor, None), *held], key=lambda one: one.copy.header.version)
        base, lacking = current, NO_CHUNKS
        endings = [*(entry.kept.ending for entry in kept.entries), *(one.ending for one in held if one.ending)]
        # Repair will fill the current copy, unless a thief deletes it first. So no hold waits for that.
        unfilled = current.missing if current and any(one.nights.last for one in endings) else NO_CHUNKS
        for done, (copy, ending) in enumerate(reversed(held)):
            self.left_to_settle[kept.index] = len(held) - done
            if ending and (entry := kept.find(copy.header.id)):
                kept.hold(entry, ending.nights)
                ending = None
            is_base = base and base.header.chunks and base.header.version >= copy.header.version
            also = unfilled - copy.missing if base is current else NO_CHUNKS
            lost = await self._undo(kept, Held(copy, ending), base if is_base else None, lacking | also)
            base, lacking = (copy, lost) if ending else (base, lacking)
        kept.stored.anchor = current.header.id if current else b""

    async def _read_again(self, copy: Copy) -> Copy:
        """The chunks that it lacks may only have given read errors, and repair looks at no copy that is superseded."""
        for at in range(0, copy.header.chunks * bool(copy.missing), MAX_RUN_CHUNKS):
            for span in list(copy.missing.spans(at, MAX_RUN_CHUNKS)):
                with suppress(KeyError):
                    found = await rot.examine(self._shares.peers.host, self._store, copy, span)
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
