"""Listing and reading earlier versions, whether they are on the shelf or still held.

Records leave only closed. A version without history has no openers, so it goes only to servers and write caps, as does
all else that is only held.
"""

import asyncio
from collections.abc import Callable
from contextlib import nullcontext, suppress
from weakref import WeakValueDictionary

from tenfold.format import chunks
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.tree import height
from tenfold.protocol.file import holding, keeping
from tenfold.protocol.file.keeping import Kept
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.wire.history_messages import (
    MAX_LISTED,
    Current,
    GetKept,
    GetKeptHeaders,
    KeptHeaders,
    KeptVersions,
    Listed,
)
from tenfold.protocol.wire.messages import Fetch, GetHashes, Hashes, Records
from tenfold.server.history.holds import Holds
from tenfold.server.history.lists import KeptList
from tenfold.server.history.undo import View
from tenfold.server.membership import Membership
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares
from tenfold.store.archive import Card
from tenfold.store.shelf import Place

_CACHED_VIEWS = 4, 64
"""Repair reads many versions at once. More than the first number stay only while they are small."""
_CACHED_ITEMS = 8192, 250_000
"""What counts as small, and what they may have in all. Each takes about 400 bytes."""
_LARGE_UNDO_BYTES = 1 << 20
"""Views of more than this are built one at a time."""


def _may_see_held(peer: Connection | None, index: bytes, proof: bytes) -> bool:
    """Without a peer, this server itself asks."""
    return not peer or peer.admission.role == Role.SERVER or holding.is_proof(proof, index, peer.admission.key)


def _is_history(version: Kept, erased_below: int) -> bool:
    return bool(version.days) and version.sequence >= erased_below


class KeptReads:
    """`is_behind` says whether this server may have yet to get some of a file's earlier versions."""

    def __init__(
        self, shares: Shares, membership: Membership, holds: Holds, is_behind: Callable[[bytes], bool]
    ) -> None:
        self._membership, self._is_behind = membership, is_behind
        self._shares, self._holds, self._archive = shares, holds, shares.store.archive
        self.on_damage: Callable[[bytes], None] = lambda index: None
        self._views: dict[tuple[Card | None, bytes], tuple[KeptList, View]] = {}
        self._building = WeakValueDictionary[Card, asyncio.Lock]()
        self._building_large = asyncio.Lock()

    async def versions(self, peer: Connection | None, request: GetKept) -> KeptVersions:
        is_behind = self._is_behind(request.index)
        with_held = request.with_held and _may_see_held(peer, request.index, request.proof)
        state, held, kept = await self._all(request.index)
        now_s, listed, whole = kept.now_s, dict[bytes, Listed](), {entry.kept.id for entry in kept.whole()}
        erased_below, until_s = keeping.erased_below(state), 0 if request.with_expired else now_s

        def add(one: Kept, share: int, size: int, is_whole: bool) -> None:
            is_history = _is_history(one, erased_below) and one.expires_s > until_s
            nights = one.nights.joined(listed[one.id].nights) if one.id in listed else one.nights
            if not (is_history or (with_held and nights.ends_s > until_s)):
                return
            age_s = max(0, now_s - one.ended_s) + one.earlier_s
            is_seen = one.is_seen and one.ended_s <= now_s + keeping.CLOCK_SLACK_S  # Or else this clock has gone back.
            is_whole &= request.index not in self._holds.unread
            ending = one.earlier_s, is_seen, one.signed_s, nights, not is_history
            listed[one.id] = Listed(one.sequence, one.id, share, age_s, size, is_whole, *ending)

        for copy, version in held:
            add(version, copy.share, 0, not copy.missing)
        for entry in kept.entries:
            add(entry.kept, kept.stored.share, entry.size, entry.kept.id in whole)
        versions = list(listed.values())
        if len(versions) > MAX_LISTED:  # A thief's versions, which saw only later midnights, must crowd none out.
            versions.sort(key=lambda one: (one.nights.ends_s <= now_s, one.nights.first, -one.sequence))
        former = self._membership.former(request.index) if is_behind or not listed else ()
        if with_held and request.proof:  # A hold may be on its way here without this server's knowing.
            former = self._membership.all_former(request.index)
        arrivals = self._holds.arrivals.get(request.index, {}) | kept.stored.arrivals
        ages = tuple((time_us, now_s - at_s) for time_us, at_s in arrivals.items() if at_s <= now_s)
        current = tuple(Current(*c.header.version, c.share, c.day) for c in state.copies[: MAX_LISTED * with_held])
        left = self._membership.left(request.index) if with_held else ()
        return KeptVersions(versions[:MAX_LISTED], max(0, now_s), is_behind, former, ages[:MAX_LISTED], current, left)

    async def headers(self, peer: Connection | None, request: GetKeptHeaders) -> KeptHeaders:
        state, held, kept = await self._all(request.index)
        erased_below, with_held = keeping.erased_below(state), _may_see_held(peer, request.index, request.proof)

        def is_shown(one: Kept) -> bool:
            return one.id in request.versions and (
                _is_history(one, erased_below) or (with_held and bool(one.nights.last))
            )

        found = {version.id: copy.header.raw for copy, version in held if is_shown(version)}
        found |= {c.header.id: c.header.raw for c in state.copies if with_held and c.header.id in request.versions}
        for entry in kept.entries:
            with suppress(Refusal):
                if is_shown(entry.kept):
                    found[entry.kept.id] = (await kept.header(entry)).raw
        return KeptHeaders(list(found.values()))

    async def read(self, peer: Connection | None, request: Fetch | GetHashes) -> Records | Hashes:
        """It takes no lock, and so reads again if the file's list has changed meanwhile. Hashes reveal nothing."""
        with_held = isinstance(request, GetHashes) or _may_see_held(peer, request.index, request.proof)
        while True:
            card = self._archive.card(request.index)
            try:
                return await self._read(request, card, with_held)
            except Refusal as refusal:
                kept, _ = self._views.pop((card, request.version), (None, None))
                if self._archive.card(request.index) == card:
                    if refusal.reason == Reason.DAMAGED and kept and kept.find(request.version) in kept.whole():
                        self.on_damage(request.index)
                    raise

    async def _read(self, request: Fetch | GetHashes, card: Card | None, with_held: bool) -> Records | Hashes:
        shares, index = self._shares, request.index
        erased_below = keeping.erased_below(state := await shares.store.load(index))

        def is_shown(one: Kept) -> bool:
            return _is_history(one, erased_below) or (with_held and bool(one.nights.last))

        for copy in *(copy for copy, one in self._held(index, state) if is_shown(one)), *state.copies * with_held:
            if (copy.header.id, copy.share) == (request.version, request.share):
                if copy.missing and card and card.share == copy.share and await self._view(card, request.version):
                    break  # The shelf has it too, and that is the one which `versions` lists.
                if isinstance(request, GetHashes):
                    return Hashes(b"".join(await shares.tiling(copy, request.nodes)))
                records, proof = await shares.records(copy, request.first, request.count)
                return Records(request.first, chunks.close(records), proof)
        found = await self._view(card, request.version) if card and card.share == request.share else None
        if not (found and is_shown(found[0])):
            raise Refusal(Reason.NOT_HELD, "this server does not keep that share of that version")
        view = found[1]
        if isinstance(request, Fetch):
            return Records(request.first, *await view.records(request.first, request.count))
        if any(level > height(view.header.chunks) or at << level >= view.header.chunks for level, at in request.nodes):
            raise Refusal(Reason.MALFORMED, "a node lies outside the file")
        return Hashes(b"".join(map((await view.hashes(request.nodes)).__getitem__, request.nodes)))

    async def _view(self, card: Card, version: bytes) -> tuple[Kept, View] | None:
        """Requests for one file's versions take turns, so each view is built once."""
        if (card, version) not in self._views:
            async with self._building.setdefault(card, asyncio.Lock()):
                if (card, version) not in self._views and not await self._build(card, version):
                    return None
        kept, view = self._views[card, version] = self._views.pop((card, version))
        return (entry.kept, view) if (entry := kept.find(version)) else None

    async def _build(self, card: Card, version: bytes) -> bool:
        views = self._views
        kept = next((kept for (other, _), (kept, _) in views.items() if other == card), None)
        kept = kept or await KeptList.read(self._shares, card.file)
        if not (entry := kept.find(version)):
            return False
        undos = (one.undo for one in kept.entries if one.kept.sequence >= entry.kept.sequence)
        is_large = sum(undo.size for undo in undos if isinstance(undo, Place)) > _LARGE_UNDO_BYTES
        async with self._building_large if is_large else nullcontext():
            view = await kept.view(entry)
        while views and (
            len(views) >= _CACHED_VIEWS[(items := self._cached_items()) < _CACHED_ITEMS[0]]
            or items + view.nodes > _CACHED_ITEMS[1]
        ):
            del views[next(iter(views))]
        views[card, version] = kept, view
        return True

    def _cached_items(self) -> int:
        lists = {kept for kept, _ in self._views.values()}
        return sum(len(kept.entries) for kept in lists) + sum(view.nodes for _, view in self._views.values())

    def _held(self, index: bytes, state: FileState) -> list[tuple[Copy, Kept]]:
        """With those still to be held: a reader can be given their successor before its notice has come here."""
        now_s = max(0, self._shares.peers.host.wall_us() // 10**6)
        held = [(copy, ending) for copy, ending in self._holds.held(index) if ending]
        for copy in keeping.to_hold(state):
            held.append((copy, keeping.ending(copy.header, state.headers(), now_s, now_s, is_from_writer=False)))
        return [(copy, Kept.of(copy.header, *ending)) for copy, ending in held]

    async def _all(self, index: bytes) -> tuple[FileState, list[tuple[Copy, Kept]], KeptList]:
        """Holds come first, since one ends only after its version is in the list."""
        state = await self._shares.store.load(index)
        return state, self._held(index, state), await KeptList.read(self._shares, index)
