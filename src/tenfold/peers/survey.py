"""Asking a file's holders which version is current. `protocol/file/reading.py` makes the decision."""

from collections.abc import Callable, Container

from tenfold.errors import RefusedError
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import NO_VERSION, Header, Statement, Version
from tenfold.peers.fetch import Fetcher
from tenfold.peers.gathering import spares
from tenfold.peers.peers import Peers
from tenfold.peers.round import LATE_S, TOO_MANY_SHED, Round
from tenfold.peers.suppliers import cost
from tenfold.protocol.file import reading
from tenfold.protocol.file.reading import READ_QUORUM, Answer, Choice, Source, Verdict
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Look, Message, Report

Hint = tuple[int | None, int]
"""Chunks to send along with the answers, as (first, count). A first of None is the file's last chunk."""
NO_HINT: Hint = (0, 0)
MAX_HINT_CHUNKS = 33


class Survey(Round):
    """`let_down` holds the (server, version id) pairs that were offered earlier and then not delivered."""

    writing = False

    def __init__(self, peers: Peers, index: bytes, let_down: Container[tuple[bytes, bytes]] = ()) -> None:
        super().__init__(peers, index)
        self.answers: dict[bytes, Answer] = {}
        self.choice = Choice(Verdict.WAIT)
        self.unconfirmed = False
        self.passed_over: list[Header] = []
        """The versions of which some copy was offered and left out, because of `let_down`."""
        self._let_down = let_down
        self._floor = NO_VERSION
        self._too_new: set[bytes] = set()
        self._found: Fetcher | None = None

    def look(self, hint: Hint = NO_HINT) -> None:
        self.ask(lambda first, count: Look(self.holders.stamp, self.index, first, count), hint)

    def ask(self, request: Callable[[int | None, int], Message], hint: Hint, *, patient: bool = False) -> None:
        """Ask every holder, and the likeliest few for the hinted chunks as well."""
        plain = with_data = messages.encode(request(*NO_HINT))
        servers = list(dict.fromkeys(self.holders.servers))
        senders = 0
        if hint[1]:
            with_data = messages.encode(request(*hint))
            servers.sort(key=lambda key: cost(self.peers.link(key)))
            senders = NEEDED_SHARES + max(1, spares(self.peers.link(servers[0]), hint[1]))
        for rank, key in enumerate(servers):
            self.send(key, with_data if rank < senders else plain, patient=patient)

    def agrees(self, key: bytes, reply: Message) -> bool:
        if not isinstance(reply, Report):
            return False
        try:
            answer = self.answers[key] = Answer.of(key, False, reply, self._verified)
        except Refusal as refusal:
            if refusal.reason == Reason.UNKNOWN_FORMAT:
                self._too_new.add(key)
            return False
        if self._let_down:
            self.passed_over += [header for header, _ in answer.copies if (key, header.id) in self._let_down]
            answer.copies = [copy for copy in answer.copies if (key, copy[0].id) not in self._let_down]
        return reply.granted or not self.writing

    async def decide(self, floor: Version) -> Header | None:
        """The version to use, or None; `choice` then says why."""
        self._floor = floor
        header = await self._decide()
        self.choice = reading.within_era(self.choice, self.least_sequence)
        return None if self.choice.verdict is Verdict.BYGONE else header

    async def _decide(self) -> Header | None:
        if not await self.signal.until(self._ripe, LATE_S - self.elapsed_s()):
            self._choose(more=False)
        if self.misaddressed and self.choice.verdict is Verdict.WAIT:
            await self.linger()
            if not self._decided() and not self.complete:
                self.choice = Choice(Verdict.UNAVAILABLE)
                return None
        if self.shed >= TOO_MANY_SHED:
            self.choice = Choice(Verdict.UNAVAILABLE)
            return None
        blocking = self.choice.header if self.choice.verdict is Verdict.WAIT else None
        # The usual obstacle is a version that is on its way to the holders. Asking again beats waiting for late ones.
        if blocking and not await self.signal.until(self._decided, self.elapsed_s()):
            if await self._seek(blocking, hurry=True):
                return blocking
            if not await self.signal.until(self._decided, LATE_S - self.elapsed_s()):
                self._choose(more=False)
        header = self.choice.header
        if not self.complete and (
            len(self.counted) < READ_QUORUM or not await self.peers.groups.confirm(self.index, dict(self.counted))
        ):
            self.choice, self.unconfirmed = Choice(Verdict.UNAVAILABLE), True
            return None
        if self.choice.verdict is Verdict.SHORT and header and not await self._seek(header, hurry=False):
            return None
        return header

    def lasting_refusal(self) -> RefusedError | None:
        if len(self._too_new) > reading.LIARS:
            return RefusedError("this file was saved in a format that needs a newer release of Tenfold")
        return super().lasting_refusal()

    def sources(self, header: Header) -> list[Source]:
        if self._found and self._found.header.id == header.id:
            return self._found.sources
        return reading.sources(list(self.answers.values()), header.version)

    async def offers(self, header: Header) -> list[tuple[int, messages.Records]]:
        """The hinted records that came with the answers, unchecked, each with its share number."""
        offers = self._offers(header)
        if 0 < len(offers) < NEEDED_SHARES and self.pending:
            await self.signal.until(
                lambda: not self.pending or len(self._offers(header)) >= NEEDED_SHARES, self.elapsed_s()
            )
            offers = self._offers(header)
        return offers

    def is_settled(self, header: Header) -> bool:
        self._mark_counted()
        return reading.is_settled(list(self.answers.values()), header, self.choice.floor)

    def highest(self) -> int:
        return max((answer.highest() for answer in self.answers.values()), default=0)

    def _offers(self, header: Header) -> list[tuple[int, messages.Records]]:
        return [
            (report.copies[-1][1], report.data)
            for report in self.replies.values()
            if isinstance(report, Report) and report.data and report.copies and report.copies[-1][0] == header.raw
        ]

    def _verified(self, raw: bytes) -> Statement:
        return self.peers.verified(raw, self.index)

    def _mark_counted(self) -> None:
        for key, answer in self.answers.items():
            answer.counts = key in self.counted

    def _choose(self, *, more: bool) -> None:
        self._mark_counted()
        self.choice = reading.choose(list(self.answers.values()), more=more, floor=self._floor, writing=self.writing)

    def _decided(self) -> bool:
        more = self.expects_more()
        if self.complete or not more:
            self._choose(more=more)
        return self.choice.verdict is not Verdict.WAIT

    def _ripe(self) -> bool:
        return self.shed >= TOO_MANY_SHED or self._decided() or self.choice.header is not None or self.misaddressed

    async def _seek(self, header: Header, *, hurry: bool) -> bool:
        """Look beyond the answers for three shares: versions just stored or just superseded, and spare copies."""
        fetcher = Fetcher(self.peers, header, self.sources(header))
        await fetcher.find_sources(hurry=hurry)
        fetcher.sources = [source for source in fetcher.sources if (source[0], header.id) not in self._let_down]
        if not (reading.is_spread(fetcher.sources) if hurry else fetcher.recoverable):
            return False
        self._found = fetcher
        self.choice = Choice(Verdict.FOUND, header, self.choice.floor)
        return True
