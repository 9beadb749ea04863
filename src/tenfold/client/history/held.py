"""The versions that holders hold, whatever a file's writers sign. `protocol/file/holding.py` has the rule.

A thief who has the write cap can sign any time, ancestor or deletion. So which version a file had at a midnight is
decided by its holders' word alone: it is the highest that four of them had then. One of those is honest.
"""

from collections.abc import Sequence
from dataclasses import replace

from tenfold.client.history.revision import Revision
from tenfold.format.caps import WriteCap
from tenfold.format.statements import Header
from tenfold.peers.gathering import FetchError
from tenfold.peers.kept import Lists, Offer
from tenfold.peers.peers import Peers
from tenfold.protocol.file import holding
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, SLACK_S, Nights
from tenfold.protocol.file.quorums import LIARS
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
        self._proof = holding.proof_for(cap.signer, peers.key)
        super().__init__(peers, cap.index, with_expired=with_expired, with_held=True, proof=self._proof)

    async def gather_with_copies(self, current: Header | None) -> None:
        await (self.gather(current) if current else self.ask(self.holders.servers))
        spans = [self._spans(version) for version in {*self.offers, *self.current}]
        if any(its and (len(its) < len(self.clocks_s) or len({*its}) > 1) for its in spans):
            await self.ask_all(self.holders.servers)  # The first seven may have only one honest witness among them.
        if self._former:  # Stand-ins hand their slots back first, and their holds afterwards.
            await self.ask_all(self.holders.servers)
            await self.ask_all([key for key, count in self._former.items() if count > LIARS])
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
        return Nights(sorted(one.first for one in spans)[LIARS], sorted(one.last for one in spans)[-LIARS - 1])

    def is_only_held(self, version: bytes) -> bool:
        listers = self.offers[version].by_server.values()
        return 2 * sum(listed.is_only_held for listed in listers) > len(listers)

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
    """A file's versions, oldest first, dated so that this midnight surely gives the one that its holders had."""
    night_us = night * DAY_US
    had = [one for one in own if one.nights.covers(night) and (one.nights.first > 1 or one.time_us <= night_us)]
    if not (chosen := await _highest_readable([one for one in had if not one.header.deleted])):
        return own
    at = own.index(chosen)
    own = [*own[:at], replace(chosen, gap_us=None, unsure_us=None, disputed_us=None, is_gone=False), *own[at + 1 :]]
    return [
        replace(one, time_us=(min if place <= at else max)(one.time_us, night_us + place - at))
        for place, one in enumerate(own)
    ]


async def _highest_readable(versions: Sequence[Revision]) -> Revision | None:
    """A failed save that one honest holder had can be vouched for by three liars, who then withhold it."""
    for one in reversed(versions[1:]):
        try:
            for first in range(0, count := one.header.chunks, MAX_RUN_CHUNKS):
                await one.snapshot.fetcher.records(first, min(MAX_RUN_CHUNKS, count - first))
        except FetchError:
            continue
        return one
    return next(iter(versions), None)
