"""Asking the nearest holders whether a standing claim still stands, in a way that costs nothing if it does not.

The question is itself a new claim, which a holder takes only if a rival has come first. Otherwise it answers as to a
look, with the chunks to edit and no sync. Safety does not rest on the answers, since any standing claim is safe to use.
"""

from msgspec.structs import replace

from tenfold.client.read.finder import Finder
from tenfold.client.write.claims import Proposal
from tenfold.peers import timing
from tenfold.peers.survey import Survey
from tenfold.protocol.file.reading import LIARS, WRITE_QUORUM
from tenfold.protocol.file.saving import StandingClaim
from tenfold.protocol.wire.messages import Message, Report


class Check(Survey):
    writing = True

    def __init__(self, finder: Finder, claim: StandingClaim, fallback: Proposal) -> None:
        super().__init__(finder.peers, finder.index)
        self._links = finder.links()
        self._claim, self._fallback = claim, fallback
        self._for = self._against = 0

    async def stands(self) -> bool:
        """Whether four show nothing above the claim's base, and seven are in touch to take a write."""
        fallback = self._fallback

        def is_shown() -> bool:
            return self._for > LIARS and sum(link.connected for link in self._links) >= WRITE_QUORUM

        def request(stamp: int, first: int | None, count: int) -> Message:
            return replace(fallback.request(stamp, first, count), unless=self._claim.sequence)

        self.ask(request, fallback.hint, patient=True)
        fallback.go_along(self._hints)
        await self.signal.until(lambda: self._against > LIARS or is_shown(), timing.claim_s(self._links))
        return is_shown() and self._claim.sequence >= self.least_sequence

    def receive(self, key: bytes, reply: Message | None) -> None:
        needless = reply if isinstance(reply, Report) and reply.needless else None
        if key in self._fallback.pending:
            self._fallback.receive(key, None if needless else reply)
        if needless and self._shows_only_base(needless):
            self._for += 1
        else:
            self._against += 1
        super().receive(key, needless)

    def _shows_only_base(self, report: Report) -> bool:
        base, standing = self._claim.base, report.standing
        is_head = bool(base and report.copies and report.copies[-1][0] == base.raw) and not report.doubts
        return is_head and standing.witness and standing.stamp == self.holders.stamp
