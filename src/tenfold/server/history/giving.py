"""A former holder's part in handing earlier versions over. `protocol/file/handing.py` has the rule for history,
and `vouching.py` beside it the one for holds. A version that is both has to pass both.
"""

from collections.abc import Awaitable, Callable, Container, Mapping, Sequence
from contextlib import suppress
from itertools import takewhile

from msgspec.structs import replace

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import MAX_SEQUENCE, Header, Version
from tenfold.peers.gathering import FetchError
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file import handing, keeping, recovery, vouching
from tenfold.protocol.file.handing import Custody, Fate, Spread
from tenfold.protocol.file.holding import NO_NIGHTS, Nights
from tenfold.protocol.file.keeping import Ending, Kept
from tenfold.protocol.file.quorums import WRITE_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import View
from tenfold.protocol.wire import features
from tenfold.protocol.wire.history_messages import MAX_LISTED, KeptCustody, KeptLacking, MendKept
from tenfold.protocol.wire.messages import Done
from tenfold.protocol.wire.repair_messages import Mend
from tenfold.protocol.wire.status_messages import Holdup
from tenfold.server.history.keeper import Keeper
from tenfold.server.history.lists import KeptList
from tenfold.server.history.mending import ANSWER_S
from tenfold.server.history.moving import Moving
from tenfold.server.history.timekeeping import sure_date_s
from tenfold.server.history.vouched_lists import VouchedLists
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
        self, shares: Shares, membership: Membership, keeper: Keeper, moving: Moving, on_gap: Callable[[bytes], object]
    ) -> None:
        self._moving, self._on_gap = moving, on_gap
        self.freed = 0
        """How many versions."""
        self._shares, self._membership = shares, membership
        self._holds, self._settler = keeper.holds, keeper.settler
        self._peers, self._store, self._archive = shares.peers, shares.store, shares.store.archive

    async def files(self, group: Group) -> dict[bytes, set[int]]:
        """Those with earlier versions here, even if they are deleted, each with the share numbers of those."""
        self._moving.count(group, cards := [card async for card in self._archive.cards(group.lo, group.hi)])
        found = {card.file: {card.share} for card in cards}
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

    async def hand_over_days(self, index: bytes, share: int, view: View) -> Holdup | None:
        """For the copies in a file's state. The slot's holder would free one that it takes to have come today."""
        copies = (c for c in (await self._store.peek(index)).copies if c.share == share and not c.header.deleted)
        own = {copy.header.version: vouching.since(copy.day) for copy in copies}
        if not (own := {one: nights for one, nights in own.items() if self._falls_short(NO_NIGHTS, nights)}):
            return None
        verdicts, taken = await self._ask(view.servers[share], index, share, {one.id: own[one] for one in own})
        if isinstance(verdicts, Holdup):
            return verdicts
        owed = await self._owed_holds(index, share, view, own, taken)
        return _HOLDUPS.get(verdicts.get(owed[0], Custody.LACKING), Holdup.CURRENT) if owed else None

    async def _hand_over(self, index: bytes, share: int, view: View, is_covered: IsCovered) -> Holdup | None:
        if not (own := await self._versions(index, share)):
            return None
        holder, erased_below = view.servers[share], 0
        verdicts, taken = await self._ask(holder, index, share, {one: own[one].nights for one in own})
        held = {one: kept.nights for one, kept in own.items() if self._falls_short(NO_NIGHTS, kept.nights)}
        fates = dict[bytes, Fate]()
        if not isinstance(verdicts, Holdup):
            is_lowered = self._has_former_quota(index)
            verdicts = {one: handing.understood(said, has_former_quota=is_lowered) for one, said in verdicts.items()}
            fates = await self._fates(index, view, {one: custody for one, custody in verdicts.items() if own[one].days})
            if saved := await self._saved_and_kept(index, fates, verdicts):
                fates[saved.id] = Fate.FREED if await is_covered(saved) else Fate.OWED
            shelved = {one: nights for one, nights in taken.items() if verdicts[one] is Custody.WHOLE}
            versions = {Version(own[one].sequence, one): nights for one, nights in held.items()}
            held = {one: held[one] for one in await self._owed_holds(index, share, view, versions, shelved)}
        fates |= {one: Fate.FREED for one, kept in own.items() if not kept.days} | dict.fromkeys(held, Fate.OWED)
        if any(fates.get(version) is not Fate.FREED for version in own.keys() - held):
            erased_below = await self._erased_below(index, [holder] if verdicts is Holdup.COPYING else view.servers)
        freed = {one for one in own.keys() - held if fates.get(one) is Fate.FREED or own[one].sequence < erased_below}
        if freed and share in self.shares(index):
            await self._free(index, share, view, freed)
        left = await self._versions(index, share)
        if not (owed := [one for one in left if one not in freed and fates.get(one) is not Fate.LEFT_OVER]):
            return None
        if isinstance(verdicts, Holdup):
            return verdicts
        if verdicts.get(owed[0]) is Custody.EARLY and (self._membership.departing or self._has_other_slot(index)):
            await self._peers.ask(holder, Mend(index, share, awaited=False), LATE_S)  # A stand-in would put it off.
        return _HOLDUPS.get(verdicts[owed[0]], Holdup.COPYING) if owed[0] in verdicts else Holdup.COPYING

    def _has_former_quota(self, index: bytes) -> bool:
        """Whether the file's owner may have more room for history here than the roster shows."""
        book, card = self._peers.groups.book, self._archive.card(index)
        if book.lacks_quotas or not card:
            return book.lacks_quotas or bool(book.lowerings)
        now_s = self._holds.now_s()
        return book.quota_for_history(card.owner, card.quota_bytes, now_s) > book.quota_of(card.owner, card.quota_bytes)

    def _falls_short(self, taken: Nights, wanted: Nights) -> bool:
        """Until the feature is on, the slot's holder may know nothing of holds. A clock that jumps ahead ends none."""
        has_holds = features.PROTOCOL_6 in self._membership.roster.features
        dates_s = sure_date_s(self._shares), self._holds.now_s()
        return has_holds and any(vouching.falls_short(taken, wanted, now_s) for now_s in dates_s)

    async def _owed_holds(
        self, index: bytes, share: int, view: View, own: Mapping[Version, Nights], taken: Mapping[bytes, Nights]
    ) -> list[bytes]:
        """Rules 3 and 4 of `vouching.py`. Servers that have swapped slots go by `handing.py`, as for history."""
        if not (short := [one for one in own if self._falls_short(taken.get(one.id, NO_NIGHTS), own[one])]):
            return []
        (lists, silent), found = await self._survey(index), []
        for version in short:
            nights = lists.testimony.until_outlived(version, own[version])
            owed = vouching.owed(nights, lists.listed(version.id), silent)
            is_excused = self._has_other_slot(index) and self._is_firm(lists, view, version.id, owed)
            if self._falls_short(taken.get(version.id, NO_NIGHTS), owed) and not is_excused:
                found.append(version)
        if others := [version for version in short if version not in found]:
            newest = await self._newest_lacking(lists, silent, share, view, min(others))
            found += (version for version in others if version < newest)
        return [version.id for version in found]

    def _is_firm(self, lists: VouchedLists, view: View, version: bytes, nights: Nights) -> bool:
        listers = lists.sources(version).by_server
        whole = {key: o.share for key, o in listers.items() if o.is_whole and not self._falls_short(o.nights, nights)}
        return handing.firm_shares(self._peers.key, view.servers, whole) >= WRITE_QUORUM

    async def _newest_lacking(
        self, lists: VouchedLists, silent: int, share: int, view: View, above: Version
    ) -> Version:
        """Rule 4: of the held versions that the slot's holder has yet to get, and that seven others have not got."""
        index, wanted = lists.index, dict[bytes, Nights]()
        here = {one: kept.nights for one, kept in (await self._versions(index, share)).items()}
        here |= {copy.header.id: vouching.since(copy.day) for copy in (await self._store.peek(index)).copies}
        for version, offer in lists.holds.items():
            nights = vouching.vouched([here.get(version, NO_NIGHTS), *lists.listed(version)], silent)
            is_later = any(Version(listed.sequence, version) > above for listed in offer.by_server.values())
            if is_later and self._falls_short(NO_NIGHTS, nights) and not self._is_firm(lists, view, version, nights):
                wanted[version] = nights
        try:
            headers = [header for header in await lists.headers(list(map(lists.sources, wanted))) if header.chunks]
        except FetchError:
            return Version(MAX_SEQUENCE + 1, b"")
        if headers:
            _, taken = await self._ask(view.servers[share], index, share, {one.id: wanted[one.id] for one in headers})
            headers = [one for one in headers if self._falls_short(taken.get(one.id, NO_NIGHTS), wanted[one.id])]
        return max((header.version for header in headers), default=above)

    async def _saved_and_kept(
        self, index: bytes, fates: Mapping[bytes, Fate], verdicts: Mapping[bytes, Custody]
    ) -> Header | None:
        """The newest saved version, if only a failed save has made it an earlier one here."""
        state = await self._store.peek(index)
        saved = next((header for header in state.headers() if header.version == state.floor()), None)
        return (
            saved if saved and verdicts.get(saved.id) is Custody.CURRENT and fates.get(saved.id) is Fate.OWED else None
        )

    async def erase(self, peer: Connection, request: MendKept) -> Done | KeptLacking:
        """Frees what a saved header on the sender has erased."""
        index, seat = request.index, self._membership.seat(request.index)
        if peer.admission.key not in seat.holders:
            raise Refusal(Reason.NOT_ADMITTED, "only a holder may say that")
        if shares := self.shares(index) - {seat.share}:
            erased_below = await self._erased_below(index, [peer.admission.key])
            for share in shares:
                own = await self._versions(index, share)
                erased = (kept for kept in own.values() if kept.sequence < erased_below)
                if freed := {kept.id for kept in erased if not self._falls_short(NO_NIGHTS, kept.nights)}:
                    with suppress(_MovedError):
                        await self._free(index, share, seat.view, freed)
        is_owing = any(shares - {seat.share} for shares in (await self.files(seat.group)).values())
        return KeptLacking(0) if is_owing else Done()

    async def _erased_below(self, index: bytes, holders: Sequence[bytes]) -> int:
        await (inquiry := Inquiry(self._peers, index)).take(holders)
        return keeping.erased_by(saved) if (saved := recovery.saved_header(inquiry.heard)) else 0

    def _has_other_slot(self, index: bytes) -> bool:
        return self._peers.key in self._membership.seat(index).holders

    async def _versions(self, index: bytes, share: int) -> dict[bytes, Kept]:
        copies, now_s = await self._holds.off_shelf(index), self._holds.now_s()
        endings = {copy.header.id: ending for copy, ending in self._holds.unshelved(index)}
        headers = (copy.header for copy in copies if copy.share == share)
        found = {header.id: Kept.of(header, *endings.get(header.id, Ending(now_s))) for header in headers}
        if (card := self._archive.card(index)) and card.share == share:
            kept = await KeptList.read(self._shares, index)
            for version in (entry.kept for entry in kept.entries if kept.stored.share == share):
                found[version.id] = replace(
                    version, nights=version.nights.joined(found.get(version.id, version).nights)
                )
        return found

    async def _ask(
        self, holder: bytes, index: bytes, share: int, wanted: Mapping[bytes, Nights]
    ) -> tuple[dict[bytes, Custody] | Holdup, dict[bytes, Nights]]:
        """Its verdicts, and the midnights for which it has each version."""
        own = tuple(wanted)[:MAX_LISTED]
        request = MendKept(index, versions=own, nights=tuple(map(wanted.__getitem__, own)))
        reply = await self._peers.ask(holder, request, ANSWER_S)
        if isinstance(reply, KeptCustody) and reply.share == share:
            verdicts = dict(zip(own, reply.verdicts, strict=False))
            return verdicts, dict(zip(verdicts, reply.nights, strict=False))
        if isinstance(reply, Done):
            return dict.fromkeys(own, Custody.LACKING), {}
        return Holdup.COPYING if isinstance(reply, KeptLacking | KeptCustody) else Holdup.SILENT, {}

    async def _survey(self, index: bytes) -> tuple[VouchedLists, int]:
        """The lists of all who may have a file's versions, and how many of those are silent."""
        roster, group, lists = (
            self._membership.roster,
            self._membership.seat(index).group,
            VouchedLists(self._peers, index),
        )
        await lists.ask_all(key for key in roster.by_key if key not in roster.barred and roster.has_sat(key, group))
        return lists, len(self._may_have_shares(index) - {*lists.clocks_s, *lists.left, self._peers.key})

    async def _fates(self, index: bytes, view: View, verdicts: dict[bytes, Custody]) -> dict[bytes, Fate]:
        current = {copy.header.id for copy in (await self._store.peek(index)).copies}
        has_other_slot, spreads = self._has_other_slot(index), dict[bytes, Spread]()
        if {Custody.LACKING, Custody.NO_ROOM, *[Custody.SWAPPING] * has_other_slot}.intersection(verdicts.values()):
            lists, silent = await self._survey(index)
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
        seat, roster, former = self._membership.seat(index), self._membership.roster, self._membership.all_former(index)
        later = takewhile(lambda key: key != self._peers.key, former)
        staying = (key for key in former if key in roster.by_key and not roster.by_key[key].retired)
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
