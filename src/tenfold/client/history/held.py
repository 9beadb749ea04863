"""The versions that holders hold, whatever a file's writers sign. `protocol/file/holding.py` has the rule.

A thief who has the write cap can sign any time, ancestor or deletion. So which version a file had at a midnight is
decided by its holders' word alone: it is the highest that four of them had then. One of those is honest.

A saved version is on four honest servers, and so is each of its chunks. So a higher version is passed over only if the
servers' answers rule that out. Silence rules nothing out, and leaves the answer in doubt.
"""

from collections.abc import Collection, Sequence
from dataclasses import replace

from tenfold.client.history.borrowing import Borrower
from tenfold.client.history.revision import Revision, UnlistedError
from tenfold.format.caps import WriteCap
from tenfold.format.statements import Header
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import FetchError
from tenfold.peers.kept import Lists, Offer
from tenfold.peers.peers import Peers
from tenfold.protocol.file import holding
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, SLACK_S, Nights
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM
from tenfold.protocol.file.testimony import Listing
from tenfold.protocol.file.twins import are_twins
from tenfold.protocol.wire.history_messages import Listed
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

DAY_US = DAY_S * 10**6
_UNSAFE_US = (SLACK_S + 20 * 60) * 10**6
"""For so long after a midnight, a false day and a holder's wrong clock can still put a save before it."""


def night_at(time_us: int) -> int:
    """The midnight that this time is, or 0."""
    return 0 if time_us % DAY_US else time_us // DAY_US


def safe_midnight_us(time_us: int) -> int:
    """The last one whose versions nobody can have changed after this time."""
    return (time_us - _UNSAFE_US) // DAY_US * DAY_US


def had_come_by(revision: Revision, time_us: int) -> bool:
    """By its holders' word. They know no day for a copy that an earlier release stored, and then give 1."""
    return revision.nights.first > 1 and revision.nights.first * DAY_US + SLACK_S * 10**6 <= time_us


class HeldLists(Lists):
    """With what is only held, and with the copies of other versions than the current that holders still have."""

    def __init__(self, peers: Peers, cap: WriteCap, *, with_expired: bool) -> None:
        self._cap = cap
        self._current: Header | None = None
        self._proof = holding.proof_for(cap.signer, peers.key)
        super().__init__(peers, cap.index, with_expired=with_expired, with_held=True, proof=self._proof)

    async def gather_with_copies(self, current: Header | None) -> None:
        self._current = current
        await (self.gather(current) if current else self.ask(self.holders.servers))
        spans = [self._spans(version) for version in {*self.offers, *self.current}]
        if any(its and (len(its) < len(self.clocks_s) or len({*its}) > 1) for its in spans):
            await self.ask_all(self.holders.servers)  # The first seven may have only one honest witness among them.
        if self._former:  # Stand-ins hand their slots back first, and their holds afterwards.
            await self.ask_all(self.holders.servers)
            await self.ask_all(self.witnesses)
        for version, copies in self.current.items():
            for key, copy in copies.items():
                is_below = not current or current.deleted or (copy.sequence, version) < current.version
                if is_below and (nights := self._since(key, copy.day)).first <= nights.last:
                    listed = Listed(copy.sequence, version, copy.share, 0, 0, False, 0, False, 0, nights, True)
                    offer = self.offers.setdefault(version, Offer(version, {}, self.asked_s, self._proof))
                    offer.by_server.setdefault(key, listed)

    def nights(self, version: bytes) -> Nights:
        """Those on which four agree."""
        if len(spans := self._spans(version)) <= LIARS:
            return NO_NIGHTS
        nights = Nights(sorted(one.first for one in spans)[LIARS], sorted(one.last for one in spans)[-LIARS - 1])
        return self.testimony.until_outlived(self.testimony.numbered(version), nights)

    def _counted_listings(self) -> list[Listing]:
        return [self.listings[key] for key in self.witnesses if key in self.listings]

    def is_only_held(self, version: bytes) -> bool:
        listers = self.offers[version].by_server.values()
        return 2 * sum(listed.is_only_held for listed in listers) > len(listers)

    def was_built_on(self, header: Header) -> bool:
        """Whether four saw a child of it replace it. That shows even after the child has been erased."""
        listers = self.offers[header.id].by_server.values() if header.id in self.offers else ()
        return sum(listed.is_seen for listed in listers) > LIARS

    def hiders(self, chosen: Header | None, night: int) -> set[bytes]:
        """The silent servers, if with them four may have had a higher version than this one at that midnight.

        Some server must list it. Groups remember former holders for years, so four of those are often away.
        """
        top = self._current if self._current and not self._current.deleted else None
        if not (silent := self._silent()) or (top and chosen and top.id == chosen.id):
            return set()
        listers = [0]
        for version, offer in self.copies().items():
            numbered = [(one.sequence, version) for one in offer.by_server.values()]
            if any((not chosen or chosen.version < one) and (not top or one <= top.version) for one in numbered):
                is_other = not (self.nights(version).covers(night) or (chosen and chosen.id == version))
                listers.append(is_other * sum(one.covers(night) for one in self._spans(version)))
        return silent if max(listers) > max(0, LIARS - len(silent)) else set()

    async def doubt_about(self, unread: Fetcher) -> str:
        """Why a version that could not be fetched may have been saved all the same."""
        if not isinstance(unread, Borrower):
            return "it is the current one"
        if silent := unread.unanswered | self._unanswered | self._silent():
            return f"{self.names(silent)} did not answer"
        again = HeldLists(self.peers, self._cap, with_expired=self._question.with_expired)
        await again.ask_all(self.witnesses)
        await again.ask_all(again.witnesses)
        is_still = not again._silent() and again._places(unread.header) == self._places(unread.header)
        return "" if is_still else "its copies are being moved"

    def names(self, servers: Collection[bytes]) -> str:
        return ", ".join(sorted(self.peers.link(key).server.name for key in servers))

    def _silent(self) -> set[bytes]:
        return set(self.witnesses) - self.clocks_s.keys()

    def _places(self, last: Header) -> set[tuple[bytes, bytes]]:
        listed = ((key, one) for offer in self.copies().values() for key, one in offer.by_server.items())
        return {(key, one.id) for key, one in listed if one.sequence <= last.sequence}

    def _spans(self, version: bytes) -> list[Nights]:
        """Only holders and former holders count, so that liars cannot bring in a stand-in."""
        spans = {key: self._since(key, copy.day) for key, copy in self.current.get(version, {}).items()}
        if offer := self.offers.get(version):
            spans |= {key: listed.nights.joined(spans.get(key, NO_NIGHTS)) for key, listed in offer.by_server.items()}
        return [
            nights
            for key, nights in spans.items()
            if nights.last and (key in self.holders.servers or self._former[key] > LIARS)
        ]

    def _since(self, key: bytes, day: int) -> Nights:
        return Nights(day + 1, self.clocks_s[key] // DAY_S)


async def as_of(own: list[Revision], night: int) -> list[Revision]:
    """A file's versions, oldest first, dated so that this midnight gives the one that its holders had, or a doubt."""
    if not isinstance(lists := own[-1].lists, HeldLists):
        return own
    night_us = night * DAY_US
    had = [one for one in own if one.nights.covers(night) and (one.nights.first > 1 or one.time_us <= night_us)]
    chosen, why = await _highest_readable([one for one in had if not one.header.deleted], lists)
    if not why and (hiders := lists.hiders(chosen.header if chosen else None, night)):
        why = f"another version may be the one from that midnight: {lists.names(hiders)} did not answer"
        if any(lists.peers.link(key).server.retired for key in hiders):
            why += " (for servers that have left, the keeper ends this with 'tenfold coop retire --gone')"
    if not chosen:
        if why and all(one.header.deleted or one.time_us > night_us for one in own):
            raise UnlistedError(why)
        return [replace(one, contested=why) for one in own]
    at, own = own.index(chosen), own.copy()
    if not why and _may_have_failed(own, at, had, lists, night):
        why = "a save that was under way at that midnight may have failed"
    own[at] = replace(chosen, gap_us=None, unsure_us=None, disputed_us=None, is_gone=False, contested=why)
    return [
        replace(one, time_us=(min if place <= at else max)(one.time_us, night_us + place - at))
        for place, one in enumerate(own)
    ]


def _may_have_failed(own: list[Revision], at: int, had: list[Revision], lists: HeldLists, night: int) -> bool:
    """Whether the version at that place may have been passed over, for a lower one that holders `had` as well.

    Holders drop the lower one when they hear that it is saved, so this concerns only saves that were still under way.
    One that came to seven before any rival's claim cannot be passed over, unless it has a twin. But repair
    also brings it to seven, so what came next counts first.
    """
    chosen, later, testimony = own[at], own[at + 1 :], lists.testimony
    lower = [one.header for one in had if one.header.version < chosen.header.version and not one.header.deleted]
    if not (later and (lower := [one for one in lower if testimony.denials(one.version, night) <= LIARS])):
        return False
    after = later[0].header
    if after.parent == chosen.header.id or not chosen.is_only_held:
        return False
    if any(one.id == after.parent or (after.history and one.id.startswith(after.history.kept)) for one in lower):
        return True
    if not lists.was_built_on(chosen.header) and any(map(lists.was_built_on, lower)):
        return True
    has_twin = any(are_twins(one, chosen.header) for one in lower)
    return has_twin or testimony.had(chosen.header.version, night) < WRITE_QUORUM


async def _highest_readable(versions: Sequence[Revision], lists: HeldLists) -> tuple[Revision | None, str]:
    """With why a higher one may have been saved.

    A failed save that one honest holder had can be vouched for by three liars, who then withhold it.
    """
    why = ""
    for one in reversed(versions[1:]):
        fetcher = one.snapshot.fetcher
        try:
            for first in range(0, count := one.header.chunks, MAX_RUN_CHUNKS):
                await fetcher.records(first, min(MAX_RUN_CHUNKS, count - first))
        except FetchError:
            if not why and (doubt := await lists.doubt_about(fetcher)):
                why = f"a later version from that midnight cannot be read now: {doubt}"
        else:
            return one, why
    return next(iter(versions), None), why
