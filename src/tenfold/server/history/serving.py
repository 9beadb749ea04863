"""Listing and reading earlier versions, whether they are on the shelf or still held. Records leave only closed."""

from collections.abc import Callable
from contextlib import suppress

from tenfold.format import chunks
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.tree import height
from tenfold.protocol.file import keeping
from tenfold.protocol.file.keeping import Ending, Kept
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.wire.history_messages import (
    MAX_LISTED,
    GetKept,
    GetKeptHeaders,
    KeptHeaders,
    KeptVersions,
    Listed,
)
from tenfold.protocol.wire.messages import Fetch, GetHashes, Hashes, Records
from tenfold.server.history.holds import Holds
from tenfold.server.history.lists import Entry, KeptList
from tenfold.server.history.undo import View
from tenfold.server.membership import Membership
from tenfold.server.serving.shares import Shares
from tenfold.store.archive import Card

_CACHED_VIEWS = 4, 64
"""Repair reads many versions at once. More than the first number stay only while they are small."""
_CACHED_ITEMS = 8192


class KeptReads:
    """`is_behind` says whether this server may have yet to get some of a file's earlier versions."""

    def __init__(
        self, shares: Shares, membership: Membership, holds: Holds, is_behind: Callable[[bytes], bool]
    ) -> None:
        self._membership, self._is_behind = membership, is_behind
        self._shares, self._holds, self._archive = shares, holds, shares.store.archive
        self.on_damage: Callable[[bytes], None] = lambda index: None
        self._views: dict[tuple[Card | None, bytes], tuple[KeptList, View]] = {}

    async def versions(self, peer: object, request: GetKept) -> KeptVersions:
        is_behind = self._is_behind(request.index)
        held, kept, entries = await self._all(request.index)
        entries = [entry for entry in entries if request.with_expired or entry.kept.expires_s > kept.now_s]
        now_s, listed, whole = kept.now_s, dict[bytes, Listed](), {entry.kept.id for entry in kept.whole()}

        def add(one: Kept, share: int, size: int, is_whole: bool) -> None:
            age_s = max(0, now_s - one.ended_s) + one.earlier_s
            is_seen = one.is_seen and one.ended_s <= now_s + keeping.CLOCK_SLACK_S  # Or else this clock has gone back.
            is_whole &= request.index not in self._holds.unread
            ending = one.earlier_s, is_seen, one.signed_s
            listed[one.id] = Listed(one.sequence, one.id, share, age_s, size, is_whole, *ending)

        for copy, ending in held:
            add(Kept.of(copy.header, *ending), copy.share, 0, not copy.missing)
        for entry in entries:
            add(entry.kept, kept.stored.share, entry.size, entry.kept.id in whole)
        former = self._membership.former(request.index) if is_behind or not listed else ()
        arrivals = self._holds.arrivals.get(request.index, {}) | kept.stored.arrivals
        ages = tuple((time_us, now_s - at_s) for time_us, at_s in arrivals.items() if at_s <= now_s)
        return KeptVersions(list(listed.values())[-MAX_LISTED:], max(0, now_s), is_behind, former, ages[:MAX_LISTED])

    async def headers(self, peer: object, request: GetKeptHeaders) -> KeptHeaders:
        held, kept, entries = await self._all(request.index)
        found = {copy.header.id: copy.header.raw for copy, _ in held if copy.header.id in request.versions}
        for entry in entries:
            with suppress(Refusal):
                if entry.kept.id in request.versions:
                    found[entry.kept.id] = (await kept.header(entry)).raw
        return KeptHeaders(list(found.values()))

    async def read(self, request: Fetch | GetHashes) -> Records | Hashes:
        """It takes no lock, and so reads again if the file's list has changed meanwhile."""
        while True:
            card = self._archive.card(request.index)
            try:
                return await self._read(request, card)
            except Refusal as refusal:
                kept, _ = self._views.pop((card, request.version), (None, None))
                if self._archive.card(request.index) == card:
                    if refusal.reason == Reason.DAMAGED and kept and kept.find(request.version) in kept.whole():
                        self.on_damage(request.index)
                    raise

    async def _read(self, request: Fetch | GetHashes, card: Card | None) -> Records | Hashes:
        shares, index = self._shares, request.index
        state = await shares.store.load(index)
        for copy, _ in self._held(index, state):
            if (copy.header.id, copy.share) == (request.version, request.share):
                if isinstance(request, GetHashes):
                    return Hashes(b"".join(await shares.tiling(copy, request.nodes)))
                records, proof = await shares.records(copy, request.first, request.count)
                return Records(request.first, chunks.close(records), proof)
        view = await self._view(card, request.version) if card and card.share == request.share else None
        if not view or view.header.sequence < keeping.erased_below(state):
            raise Refusal(Reason.NOT_HELD, "this server does not keep that share of that version")
        if isinstance(request, Fetch):
            return Records(request.first, *await view.records(request.first, request.count))
        if any(level > height(view.header.chunks) or at << level >= view.header.chunks for level, at in request.nodes):
            raise Refusal(Reason.MALFORMED, "a node lies outside the file")
        return Hashes(b"".join(map((await view.hashes(request.nodes)).__getitem__, request.nodes)))

    async def _view(self, card: Card, version: bytes) -> View | None:
        views = self._views
        if not (found := views.pop((card, version), None)):
            kept = next((kept for (other, _), (kept, _) in views.items() if other == card), None)
            kept = kept or await KeptList.read(self._shares, card.file)
            if not (entry := kept.find(version)):
                return None
            found = kept, await kept.view(entry)
            while len(views) >= _CACHED_VIEWS[self._cached_items() < _CACHED_ITEMS]:
                del views[next(iter(views))]
        views[card, version] = found
        return found[1]

    def _cached_items(self) -> int:
        lists = {kept for kept, _ in self._views.values()}
        return sum(len(kept.entries) for kept in lists) + sum(view.nodes for _, view in self._views.values())

    def _held(self, index: bytes, state: FileState) -> list[tuple[Copy, Ending]]:
        """With those still to be held: a reader can be given their successor before its notice has come here."""
        erased_below, now_s = keeping.erased_below(state), max(0, self._shares.peers.host.wall_us() // 10**6)
        held = [(copy, ending) for copy, ending in self._holds.held(index) if ending]
        for copy in keeping.to_hold(state):
            held.append((copy, keeping.ending(copy.header, state.headers(), now_s, now_s, is_from_writer=False)))
        return [(copy, ending) for copy, ending in held if copy.header.sequence >= erased_below]

    async def _all(self, index: bytes) -> tuple[list[tuple[Copy, Ending]], KeptList, list[Entry]]:
        """Holds come first, since one ends only after its version is in the list."""
        state = await self._shares.store.load(index)
        held, kept = self._held(index, state), await KeptList.read(self._shares, index)
        erased_below = keeping.erased_below(state)
        return held, kept, [one for one in kept.entries if one.kept.sequence >= erased_below]
