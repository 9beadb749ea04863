"""Claiming a sequence number, which is also how a writer finds its base."""

import asyncio
import math
from collections import deque

from msgspec.structs import replace

from tenfold.client.read.finder import Finder, absent_error, check_exists
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.edits import Edit
from tenfold.errors import BygoneError, OverloadedError, UnavailableError
from tenfold.format.crypto import Signer
from tenfold.format.statements import Claim
from tenfold.peers.round import LATE_S, TOO_MANY_SHED
from tenfold.peers.survey import Survey
from tenfold.protocol.file.accept import PROMISED
from tenfold.protocol.file.editors import STANDING_US
from tenfold.protocol.file.numbers import Numbers
from tenfold.protocol.file.reading import WRITE_QUORUM, Verdict, forced_floor
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import MAX_TURN_MS, Propose, Report, Withdraw

_LEAST_TURN_S = 0.1
_BURST_S = 0.012
"""Handing the turn over costs as much as a save, so a session that edits without pause keeps it this long."""
_PAUSE_S = 0.002
_LEAST_RISK = 1 / 32


class Contended(Exception):
    """Enough servers answered, but another session came first."""


class _Proposal(Survey):
    writing = True

    def expects_more(self) -> bool:
        return bool(self.pending)

    def disputed(self) -> bool:
        return any(isinstance(reply, Report) and not reply.granted for reply in self.replies.values())

    def overtaken(self, claim: Claim) -> bool:
        """Whether a refusal comes with a rival's signature. A bare one is no reason to stop waiting for the rest."""
        for key, answer in self.answers.items():
            report = self.replies[key]
            if isinstance(report, Report) and not report.granted:
                rivals = replace(answer, claimed=0) if report.claim == claim.raw else answer
                if rivals.highest() + PROMISED >= claim.sequence:
                    return True
        return False


class Claims:
    def __init__(self, finder: Finder, signer: Signer, session: bytes) -> None:
        self._finder = finder
        self._peers = finder.peers
        self._signer = signer
        self._session = session
        self.standing: tuple[Snapshot | None, int] | None = None
        """A base, and the number above it that an earlier save claimed."""
        self.unconfirmed: deque[bytes] = deque(maxlen=64)
        """The ids of this session's attempts that failed."""
        self.numbers = Numbers()
        self._waiting_with = 0
        self._round_trip_s = 0.0
        self._refused_in_s = 0.0
        """Stands in for the round trip until the links have measured one, which claims alone never do."""
        self._holding: tuple[bytes, ...] = ()
        self._granted_at = self._saved_at = -math.inf
        self._rival_at = -math.inf
        """When this session last found that another had saved since it did."""
        self.contended = False
        """Another session was waiting when the last save was confirmed."""
        self._pause: asyncio.TimerHandle | None = None

    def note(self, sequence: int) -> None:
        """A number that another session has used or promised."""
        self.numbers.seen(sequence, self._peers.host.now())

    def expects_rival(self) -> bool:
        """Whether another session may well get in before a fetch and a write, going by how long ago one last did."""
        now = self._peers.host.now()
        exposed_s = now - self._saved_at + 2 * self._round_trip_s
        return not self._holding and exposed_s > _LEAST_RISK * (now - self._rival_at)

    def take_standing(self) -> tuple[Snapshot | None, int] | None:
        """The standing claim, once, unless a write under it is already known to be futile."""
        claimed, self.standing = self.standing, None
        latest = self._finder.latest
        if not claimed or (latest and not (claimed[0] and claimed[0].header.version >= latest.header.version)):
            return None
        if claimed[0] and abs(self._peers.host.wall_us() - self._finder.latest_at_us) > STANDING_US:
            return None
        return claimed if [link.down for link in self._finder.links()].count(False) >= WRITE_QUORUM else None

    async def claim(self, edit: Edit, losses: int, work_s: float) -> tuple[Snapshot | None, int]:
        """One try for a base and the number to write above it. `work_s` is how long the last attempt took."""
        finder = self._finder
        floor = finder.floor
        self.note(floor.sequence)
        proposal = _Proposal(self._peers, finder.index, finder.take_let_down())
        self.note(proposal.least_sequence)
        round_trips = sorted(self._peers.link(key).round_trip_s for key in proposal.holders.servers)
        round_trip_s = self._round_trip_s = round_trips[WRITE_QUORUM - 1] or self._refused_in_s
        patience = 1 << min(losses, 4)
        claim = Claim.sign(self._signer, self._next_number(round_trip_s * patience), self._session)
        self._peers.trust(claim)
        turn_ms = min(int(1000 * ((_LEAST_TURN_S + 4 * round_trip_s) * patience + 2 * work_s)), MAX_TURN_MS)
        self._holding = proposal.holders.servers
        proposal.ask(lambda *hint: Propose(proposal.holders.stamp, claim.raw, turn_ms, *hint), edit.hint, patient=True)
        await proposal.signal.until(lambda: proposal.complete or proposal.hopeless or proposal.overtaken(claim), LATE_S)
        if not proposal.complete and proposal.pending and proposal.elapsed_s() < LATE_S:
            await proposal.linger()
        self.note(proposal.highest())
        if not proposal.complete:
            if refusal := proposal.lasting_refusal():
                raise refusal
            if proposal.shed >= (TOO_MANY_SHED if proposal.disputed() else 1):
                self._holding = tuple(proposal.answers)
                raise OverloadedError
            if proposal.disputed():
                # Unless something higher has been granted, this claim is only queued, and keeps its place.
                self._waiting_with = claim.sequence
                if self.numbers.highest + PROMISED >= claim.sequence:
                    self._refused_in_s = min(proposal.elapsed_s(), self._refused_in_s or LATE_S)
                raise Contended
            raise UnavailableError(f"only {len(proposal.counted)} of the {WRITE_QUORUM} servers needed could answer")
        self._granted_at = self._peers.host.now()
        proposal.started_at = self._granted_at - round_trip_s
        header = await proposal.decide(floor, unconfirmed=self.unconfirmed)
        if (passed := max(header.sequence if header else 0, proposal.least_sequence)) >= claim.sequence:
            self.note(passed)
            raise Contended
        if header:
            if header.session != self._session and self._saved_at > -math.inf:
                self._rival_at = self._granted_at
            settled = proposal.is_settled(header)
            finder.note_saved(header.version if settled else forced_floor(list(proposal.answers.values()), header))
            return await finder.snapshot_of(proposal, header), claim.sequence
        # That a read could not fetch a version is no reason to give it up. Only this session's own attempts may go.
        hidden = any(other.session != self._session for other in proposal.passed_over)
        if edit.anew and not hidden and proposal.shed < TOO_MANY_SHED:
            if proposal.choice.header:
                check_exists(proposal.choice.header)
            return None, claim.sequence
        if proposal.choice.verdict is Verdict.BYGONE:
            raise BygoneError
        if proposal.choice.verdict is not Verdict.ABSENT:
            raise UnavailableError("the servers that answered hold too few shares of the file's current version")
        if not edit.creates:
            raise absent_error()
        return None, claim.sequence

    def begin(self) -> None:
        """A save begins. If the turn has been given up to a rival, so has the standing claim."""
        pause, self._pause = self._pause, None
        if pause:
            pause.cancel()
        if self.contended and not self._holding:
            self.standing = None

    def keeps_turn(self, queued_at: float) -> bool:
        """Whether to expect another edit straight after this one, and to make rivals wait for it."""
        eager = self.contended and bool(self._holding) and queued_at < self._saved_at + _PAUSE_S
        return eager and self._peers.host.now() + self._round_trip_s < self._granted_at + _BURST_S

    def saved(self, *, kept_turn: bool, contended: bool) -> None:
        self._saved_at, self.contended = self._peers.host.now(), contended
        if kept_turn:
            self._pause = asyncio.get_running_loop().call_later(_PAUSE_S, self._withdraw)
        else:
            self._holding = ()

    def end(self) -> None:
        """A save has ended, in any way."""
        if not self._pause:
            self._withdraw()

    def _withdraw(self) -> None:
        holding, self._holding = self._holding, ()
        if not holding:
            return
        request = messages.encode(Withdraw(self._finder.index, self._session))
        for key in holding:
            self._peers.link(key).send(request, lambda reply: None)

    def _next_number(self, lead_s: float) -> int:
        waiting_with, self._waiting_with = self._waiting_with, 0
        if waiting_with > self.numbers.highest + PROMISED:
            return waiting_with
        host = self._peers.host
        return self.numbers.next(host.now(), host.wall_us(), int(lead_s * 1e6) + host.random.randint(1, 64))
