"""Making an unfinished version stay, when a rival that has claimed a higher number may still drop it.

A rival drops a version if seven holders granted its claim before they knew that version. If four to six say that they
knew it in time, it may have been saved, or the rival may wake and save without it. So a reader can neither show it nor
pass it over. The same goes where holders are unsure, and for a twin whose verdicts came after a rival's claim.

1. Once seven know the version, every claim that is still to come will build on it. So each holder that sees this
   *fences* the version: under the claims so far, it acknowledges, backs and fences only what is built on it.
2. A holder that sees seven fences *locks* the version, and seven locks let a read show it: see `locks.py`.
3. A rival's write may win the race to four holders. Repair then tells the rest of it, and a holder that knows of a
   rival is never the first to lock. Once all ten know it and none has locked, they move their fences to the rival.

Readers may also have passed over a version that seven got late, only to meet one beneath it that they can neither show
nor pass over. Every new claim would build on the upper one, so the holders fence that. With a fence each stops calling
the version late, and calls itself unsure.

A fence only refuses writers, so it cannot lose a save. A slot's next holder inherits its fence and locks.
"""

from collections.abc import Collection, Sequence
from functools import partial

from msgspec.structs import replace

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.statements import NO_ID, Claim, Header
from tenfold.protocol.file import accept, grants, locks, reading, twins
from tenfold.protocol.file.locks import Lock
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM, Answer, Verdict
from tenfold.protocol.file.state import Fence, FileState
from tenfold.protocol.membership.view import Standing


def needed_for(answers: Sequence[Answer], least_sequence: int = 0) -> Header | None:
    """The version that these answers would let a holder show or lock if they had all fenced it.

    Once four have, the rest follow. Otherwise a rival's write could be left on just them, which may block the file.
    """
    choose = partial(reading.choose, more=False, overdue=True, least_sequence=least_sequence)
    choice = choose(answers)
    if not (header := choice.header):
        return None
    if choice.verdict is Verdict.FOUND:
        return header if READ_QUORUM <= sum(one.fenced == header.id for one in answers) < len(answers) else None
    for wanted in filter(None, (header, choose(answers, writing=True).header)):
        fenced = [_having_fenced(one, wanted) for one in answers]
        if (then := choose(fenced)).header == wanted and (then.verdict is Verdict.FOUND or _is_lockable(then, fenced)):
            return wanted
    return None


def _having_fenced(answer: Answer, header: Header) -> Answer:
    """A fence moves down only from a twin that has lost."""
    above = (one for one in answer.known if one > header.version and one not in answer.votes.lost)
    if any(one.id == answer.fenced for one in above):
        return answer
    version_id = header.id
    late, unsaved = ({*ids} - {version_id} for ids in (answer.late, answer.unsaved))
    unsure = {*answer.unsure, *({version_id} & {*answer.late})}
    return replace(answer, fenced=version_id, fenced_to=0, late=late, unsaved=unsaved, unsure=unsure)


def put_up(
    state: FileState, header: Header, claim: Claim, standing: Standing, answers: Sequence[Answer] = ()
) -> FileState:
    """Or raise it to a later claim, whose writer may have heard too few fences to build on the version.

    The holder keeps the claim as if it had granted it, so that it can tell a writer which number to beat.
    """
    is_up = state.fence and state.fence.version == header.id and state.fence.sequence >= claim.sequence
    if is_up or header not in state.headers() or claim.sequence <= state.floor().sequence:
        return state
    if state.fence and not _may_move(state, state.fence, header, answers):
        return state
    sequence = max(claim.sequence, state.fence.sequence if state.fence else 0)
    if claim.sequence > state.claimed:
        state = accept.with_grant(state, claim, standing)
    grant = state.grant and grants.without_late(state.grant, header)
    return accept.with_findings(replace(state, fence=Fence(sequence, header.id), grant=grant), {})


def _may_move(state: FileState, fence: Fence, header: Header, answers: Sequence[Answer]) -> bool:
    """A lock may rest on the fence, so it goes to a rival only once no holder can ever have one."""
    known = _known(answers).union(state.headers())
    is_in_line = fence.version != NO_ID and header.id in twins.line_from(fence.version, known)
    has_lost = any(one.id == fence.version for one in state.twin_votes().lost)
    if is_in_line or has_lost or header.sequence > fence.sequence + accept.PROMISED:
        return True
    if not reading.crosses_fence(header, fence.version, known):
        return fence.version == NO_ID
    witnesses = [one for one in answers if one.counts and header.version in one.known]
    has_lock = any(lock.is_sure for one in witnesses for lock in locks.against(header, one, known))
    return len(witnesses) == TOTAL_SHARES and not (has_lock or locks.may_be_locked_out(header, witnesses, known))


def with_locks(
    state: FileState, answers: Sequence[Answer], least_sequence: int = 0, *, is_upgrading: bool = False
) -> FileState:
    """Lock what four have locked, and what seven have fenced unless this holder knows of a write that leaves it out."""
    due, known = (
        locks.held_by(READ_QUORUM, (one for one in answers if one.counts)),
        _known(answers).union(state.headers()),
    )
    choice = reading.choose(answers, more=False, overdue=True, least_sequence=least_sequence)
    header = choice.header if _is_lockable(choice, answers) else None
    if header and is_upgrading and not _binds_older_writers(header, answers, known):
        header = None
    if header and not any(locks.leaves_out(other, header.id, known) for other in state.headers()):
        due.append(Lock(header.id, max(one.claimed for one in answers if one.counts)))
    for lock in due:
        if lock.sequence >= state.claimed and lock not in state.locks:
            state = _with_lock(state, lock)
    return state


def _is_lockable(choice: reading.Choice, answers: Sequence[Answer]) -> bool:
    is_next = choice.verdict in (Verdict.UNDECIDED, Verdict.FOUND)
    return bool(is_next and choice.header and reading.is_fenced_in(choice.header, answers))


def _binds_older_writers(header: Header, answers: Sequence[Answer], known: Collection[Header]) -> bool:
    """Release 0.7.0 heeds no lock, and builds on any write that three have. So none may exist, or reach three."""
    fenced = [one for one in answers if one.counts and one.fenced == header.id]
    in_time = sum(header.id not in (*one.late, *one.unheld, *one.unsure) for one in fenced)
    has_no_rival = in_time >= READ_QUORUM and not any(twins.are_twins(header, other) for other in known)
    return has_no_rival or reading.fences_for(header, fenced) > TOTAL_SHARES - NEEDED_SHARES


def _with_lock(state: FileState, lock: Lock) -> FileState:
    """In place of a lower one for the same version."""
    others = [one for one in state.locks if one.version != lock.version or one.sequence > lock.sequence]
    if any(one.version == lock.version for one in others):
        return state
    kept = accept.needed_locks(state, (*others, lock))
    return state if kept == state.locks else replace(state, locks=kept)


def inherited(state: FileState, whole: Sequence[FileState], parts: Sequence[FileState] = ()) -> FileState:
    """After adopting the versions and claims. Fences and locks are not signed, so they go no higher than those.

    A lock that seven deny is not inherited. If it is the holder's own, a stand-in may have denied it too.
    """
    sources = [*whole, *parts]
    sequence = min(max((source.fence.sequence for source in sources if source.fence), default=0), state.claimed)
    if sequence > (state.fence.sequence if state.fence else 0):
        state = replace(state, fence=Fence(sequence))
    for lock in [*state.locks, *(lock for source in sources for lock in source.locks)]:
        own = next((one for one in state.locks if one.version == lock.version), None)
        sequence = min(lock.sequence, state.claimed)
        if sum(all(one.version != lock.version for one in source.locks) for source in whole) >= WRITE_QUORUM:
            state = _with_lock(state, replace(own, is_sure=False)) if own else state
        elif not own or own.sequence < sequence:
            state = _with_lock(state, Lock(lock.version, sequence, is_sure=False))
    return state


def keeps_out(state: FileState, header: Header) -> bool:
    if not state.fence or header.sequence > state.fence.sequence + accept.PROMISED or header.id == state.fence.version:
        return False
    if state.fence.version != NO_ID and header.parent in twins.line_from(state.fence.version, state.headers()):
        return False
    return all(copy.header != header for copy in state.copies) and header.saved.sequence < state.fence.sequence


def keeps_from_repair(state: FileState, header: Header, answers: Sequence[Answer]) -> bool:
    """A copy of a rival's write would count as an acknowledgement, except beneath a later claim, which may need it."""
    if not (state.fence and keeps_out(state, header)) or any(answer.floor >= header.version for answer in answers):
        return False
    known, witnesses = _known(answers).union(state.headers()), [one for one in answers if one.counts]
    is_late = state.claimed > header.sequence and not locks.is_locked_out(header, witnesses, known)
    return not is_late and reading.crosses_fence(header, state.fence.version, known)


def _known(answers: Sequence[Answer]) -> set[Header]:
    return {one for answer in answers for one in answer.known.values()}
