"""Asking who has which shares of a file. Unlike a survey it needs no quorum, and says nothing about freshness."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from tenfold.errors import OverloadedError, UnavailableError
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.deed import Role
from tenfold.format.statements import NO_VERSION, Claim, Header, Notice
from tenfold.peers.fetch import Fetcher
from tenfold.peers.patience import Patience
from tenfold.peers.peers import Peers
from tenfold.peers.round import TOO_MANY_SHED, is_shed
from tenfold.peers.survey import Survey
from tenfold.protocol.file import accept, deletion, fences, reading, recovery
from tenfold.protocol.file.reading import Answer
from tenfold.protocol.file.state import FILE_OVERHEAD_BYTES, FileState
from tenfold.protocol.membership.keepers import term_of
from tenfold.protocol.membership.view import Standing
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.features import PROTOCOL_6
from tenfold.protocol.wire.messages import Look, Refused, Report

_NEW_SESSIONS_S = 0.0, 0.2
"""Pauses before asking again after a succession. A session that ends just then is not dialled again at once."""


class Inquiry(Survey):
    @property
    def heard(self) -> list[Answer]:
        """Without whatever a final deletion overrules."""
        answers, end = list(self.answers.values()), reading.final_deletion(self.answers.values())
        return [_ended_by(end, answer) for answer in answers] if end else answers

    async def take(self, servers: Iterable[bytes], enough: Callable[[], object] = bool) -> None:
        """Ask those not asked yet. Once the answers are `enough`, wait only a little for the rest."""
        term = self.peers.groups.roster.term
        await self._take(servers, enough)
        if self.peers.identity.admission.role != Role.MEMBER:
            return  # No honest server turns another away for overload.
        patience = Patience(self.peers.host, self.peers.timeout_s)
        await self._follow_new_keeper(term, enough, patience)
        while shed := [key for key, reply in self.replies.items() if is_shed(reply)]:
            if patience.spent():
                if len(shed) < TOO_MANY_SHED:
                    return
                raise OverloadedError
            await patience.pause()
            for key in shed:
                del self.replies[key]
            await self._take(shed, enough)

    async def _follow_new_keeper(self, term: int, enough: Callable[[], object], patience: Patience) -> None:
        """Servers turn away a device that has missed a succession. That says nothing of their shares."""
        groups = self.peers.groups
        ahead = [key for key, one in self.replies.items() if isinstance(one, Refused) and term_of(one.roster) > term]
        while len(ahead) > reading.LIARS and groups.roster.term == term:
            if patience.spent():
                raise UnavailableError("the cooperative's keeper has changed, and no server has sent the new roster")
            await patience.pause()
        for pause_s in _NEW_SESSIONS_S if groups.roster.term != term else ():
            await asyncio.sleep(pause_s)
            asked = [key for key in self.replies if key not in self.answers]
            for key in asked:
                del self.replies[key]
            await self._take([*asked, *self.holders.servers], enough)

    async def _take(self, servers: Iterable[bytes], enough: Callable[[], object]) -> None:
        started_at = self.peers.host.now()
        request = messages.encode(Look(self.holders.stamp, self.index))
        for key in dict.fromkeys(servers):
            if key not in self.pending and key not in self.replies:
                self.send(key, request)
        await self.signal.until(lambda: not self.expects_more() or enough(), self.peers.late_s)
        await self.signal.until(lambda: not self.expects_more(), min(self.peers.host.now() - started_at + 0.005, 0.5))

    def newest_recoverable(self) -> Header | None:
        heard = self.heard
        return next((header for header in recovery.candidates(heard) if recovery.is_recoverable(heard, header)), None)

    async def is_denied(self, header: Header, needed: int, own_denial: bool) -> bool:
        """Whether so many witnesses never had a version. Seven show that it was not saved. Waits until it can tell."""

        def denials() -> int:
            own = self.peers.key
            others = (self.answers[key] for key in self.counted if key != own)
            return own_denial + sum(a.floor < header.version and header.version not in a.known for a in others)

        await self.signal.until(
            lambda: not denials() < needed <= denials() + len(self.pending) or not self.expects_more(),
            self.peers.late_s,
        )
        return denials() >= needed and header.sequence >= self.least_sequence

    def is_acknowledged(self, header: Header) -> bool:
        """Whether seven witnesses show that a version is saved."""
        current = self.complete and header.sequence >= self.least_sequence
        return current and reading.is_acknowledged(self._heard(), header)

    def findings(self) -> dict[bytes, bool]:
        return reading.findings(self._heard(), self.least_sequence) if self.complete else {}

    def is_undecided(self) -> bool:
        """Whether seven witnesses show that an unfinished save keeps readers from a file that has been saved."""
        choice = reading.choose(self._heard(), more=False, overdue=True, least_sequence=self.least_sequence)
        is_unfinished = bool(choice.header and 0 < choice.floor.sequence < choice.header.sequence)
        return self.complete and is_unfinished and choice.verdict is not reading.Verdict.FOUND

    def to_fence(self) -> tuple[Header, Claim] | None:
        """A version that readers cannot show until it is fenced, and the highest claim."""
        if not (self.complete and (header := fences.needed_for(self._heard(), self.least_sequence))):
            return None
        highest = self.replies[max(self.answers.values(), key=lambda answer: answer.claimed).server]
        claim = self.peers.verified(highest.claim) if isinstance(highest, Report) and highest.claim else None
        return (header, claim) if isinstance(claim, Claim) else None

    def fenced(self, state: FileState, standing: Standing) -> FileState:
        """A holder's state, with the fence and the locks that the answers call for."""
        if wanted := self.to_fence():
            state = fences.put_up(state, *wanted, standing, self._heard())
        if not self.complete:
            return state
        is_upgrading = PROTOCOL_6 not in self.peers.groups.roster.features
        return fences.with_locks(state, self._heard(), self.least_sequence, is_upgrading=is_upgrading)

    def widely_held(self, *, only_needed: bool) -> list[Header]:
        """The versions of which four witnesses have their shares, the likeliest winner of any twins first.

        With `only_needed`, none that readers can be shown without one more holder's knowing it.
        """
        held = Counter(header for key in self.counted for header in set(self.answers[key].own_copies()))
        widely = [one for one in held if held[one] >= reading.READ_QUORUM]
        if only_needed:
            saved = max((answer.floor for answer in self.answers.values()), default=NO_VERSION)
            widely = [one for one in widely if held[one] < reading.WRITE_QUORUM and one.version > saved]
        candidates = recovery.candidates(self.heard) if widely[1:] else []
        return sorted(widely, key=lambda one: (one in candidates, one.version), reverse=True)

    def taught(self, state: FileState) -> FileState:
        """A server's state, with the answers' best signed proof of a save."""
        statements: list[Header | Claim | Notice] = []
        for key, answer in self.answers.items():
            report = self.replies[key]
            statements += answer.known.values()
            if isinstance(report, Report) and report.notice:
                statements.append(self.peers.verified(report.notice))
        proofs = {statement.saved: statement for statement in statements if not isinstance(statement, Claim)}
        if not (proofs and (state.copies or state.doubts)):
            return state
        if (end := reading.final_deletion(self.answers.values())) and end.version in proofs:
            return deletion.with_final(state, end, proofs[end.version])
        return accept.with_notice(state, proofs[max(proofs)])

    def fetcher(self, header: Header) -> Fetcher:
        """A writer that kept trying may have left hundreds of versions on a few servers. If the newest cannot be had,
        repair tries each of the others, and must not ask everyone again about every one."""
        fetcher, heard = Fetcher(self.peers, header, self.sources(header)), self.heard
        is_newest = all(header.version >= version for answer in heard for version in answer.known)
        if not (is_newest or recovery.is_sound(heard, header)):
            fetcher.listed = fetcher.sources.copy()
        return fetcher


async def unsaved_charges(peers: Peers, index: bytes) -> dict[bytes, int]:
    """By holder, what it charges for a new file that is not saved yet. Others may have refused that."""
    inquiry = Inquiry(peers, index)
    await inquiry.take(inquiry.holders.servers, lambda: len(inquiry.answers) >= reading.WRITE_QUORUM)
    return {
        key: max(header.chunks for header, _ in answer.copies) * RECORD_BYTES + FILE_OVERHEAD_BYTES
        for key, answer in inquiry.answers.items()
        if answer.copies and answer.floor == NO_VERSION
    }


def _ended_by(end: Header, answer: Answer) -> Answer:
    copies = [(header, share) for header, share in answer.copies if deletion.may_follow(end, header)]
    known = {version: header for version, header in answer.known.items() if deletion.may_follow(end, header)}
    return replace(answer, copies=copies, known=known, floor=min(answer.floor, end.version))
