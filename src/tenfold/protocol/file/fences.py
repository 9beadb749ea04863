"""Making an unfinished version stay, when a rival that has claimed a higher number may still drop it.

A rival drops a version if seven holders granted its claim before they knew that version. Say that three knew it in
time, six got it late, and the tenth is new in its slot. If its predecessor was in time, a read may have shown the
version. If not, the rival may wake and save without it. So a reader can neither show it nor pass it over. The same goes
if the tenth says that it was in time, since it may lie, and for a twin whose verdicts came after a rival's claim.

Once seven know the version, every claim that is still to come will build on it, and those seven hold all the claims
that need not. So each holder that sees this *fences* the version: under those claims it takes only writes that are
built on it. Behind eight fences no other can reach the three servers that a base needs, so its writer claims again.

Readers may also have passed over a version that seven got late, only to meet one beneath it that they can neither show
nor pass over. Every new claim would build on the upper one, so the holders fence that. With a fence each stops calling
the version late, and calls itself unsure. Behind eight, too few deny it for any reader to pass it over again.

A fence only refuses writers, so it cannot lose a save. Repair too keeps out a rival's version, until four holders have
it. A slot's next holder inherits the fence.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from tenfold.format.statements import NO_ID, Claim, Header
from tenfold.protocol.file import accept, grants, reading, twins
from tenfold.protocol.file.reading import READ_QUORUM, Answer, Verdict
from tenfold.protocol.file.state import Fence, FileState
from tenfold.protocol.membership.view import Standing


def needed_for(answers: Sequence[Answer], least_sequence: int = 0) -> Header | None:
    """The version that these answers would show to stay if they had all fenced it.

    Once four have, the rest follow. Otherwise a rival's write could be left on just them, which may block the file.
    """
    choose = partial(reading.choose, more=False, overdue=True, least_sequence=least_sequence)
    choice = choose(answers)
    if not (header := choice.header):
        return None
    if choice.verdict is Verdict.FOUND:
        return header if READ_QUORUM <= sum(one.fenced == header.id for one in answers) < len(answers) else None
    for wanted in filter(None, (header, choose(answers, writing=True).header)):
        then = choose([_having_fenced(one, wanted.id) for one in answers])
        if then.verdict is Verdict.FOUND and then.header == wanted:
            return wanted
    return None


def _having_fenced(answer: Answer, version_id: bytes) -> Answer:
    late, unsaved = ({*ids} - {version_id} for ids in (answer.late, answer.unsaved))
    unsure = {*answer.unsure, *({version_id} & {*answer.late})}
    return replace(answer, fenced=version_id, fenced_to=0, late=late, unsaved=unsaved, unsure=unsure)


def put_up(state: FileState, header: Header, claim: Claim, standing: Standing) -> FileState:
    """Or raise it to a later claim, whose writer may have heard too few fences to build on the version.

    The holder keeps the claim as if it had granted it, so that it can tell a writer which number to beat.
    """
    is_up = state.fence and state.fence.version == header.id and state.fence.sequence >= claim.sequence
    if is_up or header not in state.headers() or claim.sequence <= state.floor().sequence:
        return state
    sequence = max(claim.sequence, state.fence.sequence if state.fence else 0)
    if claim.sequence > state.claimed:
        state = accept.with_grant(state, claim, standing)
    grant = state.grant and grants.without_late(state.grant, header)
    return accept.with_findings(replace(state, fence=Fence(sequence, header.id), grant=grant), {})


def inherited(state: FileState, source: FileState) -> FileState:
    """After adopting the claims. A fence is not signed, so it goes no higher than they do."""
    sequence = min(source.fence.sequence, state.claimed) if source.fence else 0
    return replace(state, fence=Fence(sequence)) if sequence > (state.fence.sequence if state.fence else 0) else state


def keeps_out(state: FileState, header: Header) -> bool:
    if not state.fence or header.sequence > state.fence.sequence + accept.PROMISED:
        return False
    if state.fence.version != NO_ID and header.parent in twins.line_from(state.fence.version, state.headers()):
        return False
    return all(copy.header != header for copy in state.copies) and header.saved.sequence < state.fence.sequence


def keeps_from_repair(state: FileState, header: Header, answers: Sequence[Answer]) -> bool:
    """Three holders may take a rival's write behind seven fences, and their three shares must not spread it."""
    if not (state.fence and keeps_out(state, header)) or any(answer.floor >= header.version for answer in answers):
        return False
    known = {one for answer in answers for one in answer.known.values()}.union(state.headers())
    holders = sum(header in answer.own_copies() for answer in answers)
    return holders < READ_QUORUM and reading.leaves_out(header, state.fence.version, known)
