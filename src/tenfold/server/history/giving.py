"""A former holder's part in handing earlier versions over. `protocol/file/handing.py` has the rule."""

from collections.abc import Awaitable, Callable, Container, Mapping, Sequence
from contextlib import suppress
from itertools import takewhile

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.kept import Lists
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file import handing, keeping, recovery
from tenfold.protocol.file.handing import Custody, Fate, Spread
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import View
from tenfold.protocol.wire.history_messages import (
    MAX_LISTED,
    KeptCustody,
    KeptLacking,
    MendKept,
)
from tenfold.protocol.wire.messages import Done
from tenfold.protocol.wire.repair_messages import Mend
from tenfold.protocol.wire.status_messages import Holdup
from tenfold.server.history.keeper import Keeper
from tenfold.server.history.lists import KeptList
from tenfold.server.history.mending import ANSWER_S
from tenfold.server.membership import Membership
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares

_HOLDUPS = {
    Custody.CURRENT: Holdup.CURRENT,
    Custody.EARLY: Holdup.CURRENT,
    Custody.LACKING: Holdup.FEW_SHARES,
    Custody.NO_ROOM: Holdup.NO_ROOM,
    Custody.SWAPPING: Holdup.SWAPPING,
}


IsCovered = Callable[[Header], Awaitable[bool]]
"""The proof for a current version, by `repair/surplus.py`."""


class _MovedError(Exception):
    """The slot has moved again. Its last holder may be freeing its share on the strength of the one here."""


class Giver:
    """`on_gap` hears of a file whose shelf has come free for the share of this server's own slot."""

    def __init__(
        self, shares: Shares, membership: Membership, keeper: Keeper, on_gap: Callable[[bytes], object]
    ) -> None:
        self._on_gap = on_gap
        self.freed = 0
        """How many versions."""
        self._shares, self._membership = shares, membership
        self._holds, self._settler = keeper.holds, keeper.settler
        self._peers, self._store, self._archive = shares.peers, shares.store, shares.store.archive

    async def files(self, group: Group) -> dict[bytes, set[int]]:
        """Those with earlier versions here, even if they are deleted, each with the share numbers of those."""
        found = {card.file: {card.share} async for card in self._archive.cards(group.lo, group.hi)}
        return found | {index: self.shares(index) for index in filter(group.holds, self._store.superseded())}

    def shares(self, index: bytes) -> set[int]:
        held = {copy.share for copy, _ in self._holds.unshelved(index)}
        return held | {card.share} if (card := self._archive.card(index)) else held

    async def hand_over(self, index: bytes, share: int, view: View, is_covered: IsCovered) -> Holdup | None:
        """Frees what it can of a file's earlier versions. Returns what the others wait for, if anybody needs them."""
        try:
            return await self._hand_over(index, share, view, is_covered)
        except Refusal:
            return Holdup.UNREADABLE
        except _MovedError:
            return Holdup.COPYING

    async def _hand_over(self, index: bytes, share: int, view: View, is_covered: IsCovered) -> Holdup | None:
        if not (own := await self._versions(index, share)):
            return None
        holder, erased_below = view.servers[share], 0
        verdicts = await self._ask(holder, index, share, list(own)[:MAX_LISTED])
        fates = {} if isinstance(verdicts, Holdup) else await self._fates(index, view, verdicts)
        if not isinstance(verdicts, Holdup) and (saved := await self._saved_and_kept(index, fates, verdicts)):
            fates[saved.id] = Fate.FREED if await is_covered(saved) else Fate.OWED
        if any(fates.get(version) is not Fate.FREED for version in own):
            erased_below = await self._erased_below(index, [holder] if verdicts is Holdup.COPYING else view.servers)
        freed = {version for version in own if fates.get(version) is Fate.FREED or own[version] < erased_below}
        if freed and share in self.shares(index):
            await self._free(index, share, view, freed)
        left = await self._versions(index, share)
        if not (owed := [one for one in left if one not in freed and fates.get(one) is not Fate.LEFT_OVER]):
            return None
        if isinstance(verdicts, Holdup):
            return verdicts
        if verdicts.get(owed[0]) is Custody.EARLY and (self._membership.departing or self._has_other_slot(index)):
            await self._peers.ask(holder, Mend(index, share, awaited=False), LATE_S)  # A stand-in would put it off.
        return _HOLDUPS[verdicts[owed[0]]] if owed[0] in verdicts else Holdup.COPYING

    async def _saved_and_kept(
        self, index: bytes, fates: Mapping[bytes, Fate], verdicts: Mapping[bytes, Custody]
    ) -> Header | None:
        """The newest saved version, if only a failed save has made it an earlier one here."""
        state = await self._store.peek(index)
        saved = next((header for header in state.headers() if header.version == state.floor()), None)
        return saved if saved and verdicts.get(saved.id) is Custody.CURRENT and fates[saved.id] is Fate.OWED else None

    async def erase(self, peer: Connection, request: MendKept) -> Done | KeptLacking:
        """Frees what a saved header on the sender has erased."""
        index, seat = request.index, self._membership.seat(request.index)
        if peer.admission.key not in seat.holders:
            raise Refusal(Reason.NOT_ADMITTED, "only a holder may say that")
        if shares := self.shares(index) - {seat.share}:
            erased_below = await self._erased_below(index, [peer.admission.key])
            for share in shares:
                own = await self._versions(index, share)
                if erased := {version for version, sequence in own.items() if sequence < erased_below}:
                    with suppress(_MovedError):
                        await self._free(index, share, seat.view, erased)
        is_owing = any(shares - {seat.share} for shares in (await self.files(seat.group)).values())
        return KeptLacking(0) if is_owing else Done()

    async def _erased_below(self, index: bytes, holders: Sequence[bytes]) -> int:
        await (inquiry := Inquiry(self._peers, index)).take(holders)
        return keeping.erased_by(saved) if (saved := recovery.saved_header(inquiry.heard)) else 0

    def _has_other_slot(self, index: bytes) -> bool:
        return self._peers.key in self._membership.seat(index).holders

    async def _versions(self, index: bytes, share: int) -> dict[bytes, int]:
        """By id, their sequence numbers."""
        copies = await self._holds.off_shelf(index)
        found = {copy.header.id: copy.header.sequence for copy in copies if copy.share == share}
        if (card := self._archive.card(index)) and card.share == share:
            kept = await KeptList.read(self._shares, index)
            found |= {entry.kept.id: entry.kept.sequence for entry in kept.entries if kept.stored.share == share}
        return found

    async def _ask(self, holder: bytes, index: bytes, share: int, own: list[bytes]) -> dict[bytes, Custody] | Holdup:
        reply = await self._peers.ask(holder, MendKept(index, versions=tuple(own)), ANSWER_S)
        if isinstance(reply, KeptCustody) and reply.share == share:
            return dict(zip(own, reply.verdicts, strict=False))
        return Holdup.COPYING if isinstance(reply, KeptLacking | KeptCustody) else Holdup.SILENT

    async def _fates(self, index: bytes, view: View, verdicts: dict[bytes, Custody]) -> dict[bytes, Fate]:
        current = {copy.header.id for copy in (await self._store.peek(index)).copies}
        has_other_slot, spreads = self._has_other_slot(index), dict[bytes, Spread]()
        if {Custody.LACKING, Custody.NO_ROOM, *[Custody.SWAPPING] * has_other_slot}.intersection(verdicts.values()):
            roster, group, lists = (
                self._membership.roster,
                self._membership.seat(index).group,
                Lists(self._peers, index),
            )
            others = [key for key in roster.by_key if key not in roster.barred and roster.has_sat(key, group)]
            await lists.ask_all(others)
            silent = len(self._may_have_shares(index) - {*lists.clocks_s, self._peers.key})
            for version in verdicts:
                listers = offer.by_server if (offer := lists.offers.get(version)) else {}
                whole = {key: one.share for key, one in listers.items() if one.is_whole}
                spreads[version] = Spread(
                    handing.firm_shares(self._peers.key, view.servers, whole), len(listers) + 1, silent
                )
        return {
            one: handing.fate(custody, spreads.get(one), is_current=one in current, has_other_slot=has_other_slot)
            for one, custody in verdicts.items()
        }

    def _may_have_shares(self, index: bytes) -> set[bytes]:
        """A retired server that lost its slot before this one has left, or else does its own waiting."""
        seat, roster = self._membership.seat(index), self._membership.roster
        later = takewhile(lambda key: key != self._peers.key, seat.former)
        staying = (key for key in seat.former if key in roster.by_key and not roster.by_key[key].retired)
        return {key for key in (*seat.holders, *later, *staying) if key not in roster.barred}

    async def _free(self, index: bytes, share: int, view: View, freed: Container[bytes]) -> None:
        async with KeptList.changing(self._shares, index) as kept:
            seat = self._membership.seat(index)
            if seat.view.holders != view.holders or seat.share == share:
                raise _MovedError
            shelved = [entry.kept.id for entry in kept.entries if kept.stored.share == share and entry.kept.id in freed]
            for version in shelved:
                await kept.drop(version)
            held = [copy for copy, _ in self._holds.unshelved(index) if copy.share == share and copy.header.id in freed]
            await self._settler.settle(kept, needless=held)
        self.freed += len(shelved) + len(held)
        self._holds.sync_soon()
        if self._has_other_slot(index) and share not in self.shares(index):
            self._on_gap(index)
