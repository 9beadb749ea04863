"""Making an unfinished version stay, when its holders cannot tell whether a rival may still drop it.

A rival drops a version if seven holders granted its claim before they knew that version. Say that three knew it in
time, six got it late, and the tenth is new in its slot. If its predecessor was in time, a read may have shown the
version. If not, the rival may wake and save without it. So a reader can neither show it nor pass it over. The same goes
for a twin that has won by verdicts which came after a rival's claim.

Once seven know the version, every claim that is still to come will build on it, and those seven hold all the claims
that need not. So each holder that sees this *fences* the version: it takes no new write under those claims. Behind
eight fences a rival's version cannot reach the three servers that a base needs, and its writer has to claim again.

Readers may also have passed over a version that seven got late, only to meet one beneath it that they can neither show
nor pass over. Every new claim would build on the upper one, so the holders fence that. With a fence each stops calling
the version late, and calls itself unsure. Behind eight, too few deny it for any reader to pass it over again.
Holders of release 0.6.0 take nothing back, and its readers count their fences all the same. So until a grid is known to
have upgraded, this is done only if all ten have answered. Otherwise an absent one may yet decide the version beneath.

A fence only refuses writers, so it cannot lose a save. Repair ignores it, and a slot's next holder inherits it.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from tenfold.format.statements import Claim, Header
from tenfold.protocol.file import accept, grants, reading
from tenfold.protocol.file.reading import READ_QUORUM, Answer, Verdict
from tenfold.protocol.file.state import Fence, FileState


def needed_for(answers: Sequence[Answer], least_sequence: int = 0, quorum_for_late: int = 0) -> Header | None:
    """The version that these answers would show to stay if they had all fenced it.

    Once four have, the rest follow. Otherwise a rival's write could be left on just them, which may block the file.
    A version that readers have passed over is fenced only if `quorum_for_late` witnesses have answered.
    """
    choose = partial(reading.choose, more=False, overdue=True, least_sequence=least_sequence)
    choice = choose(answers)
    if not (header := choice.header):
        return None
    if choice.verdict is Verdict.FOUND:
        return header if READ_QUORUM <= sum(one.fenced == header.id for one in answers) < len(answers) else None
    upper = choose(answers, writing=True).header if sum(one.counts for one in answers) >= quorum_for_late else None
    for wanted in filter(None, (header, upper)):
        then = choose([_having_fenced(one, wanted.id) for one in answers])
        if then.verdict is Verdict.FOUND and then.header == wanted:
            return wanted
    return None


def _having_fenced(answer: Answer, version_id: bytes) -> Answer:
    late, unsaved = ({*ids} - {version_id} for ids in (answer.late, answer.unsaved))
    return replace(answer, fenced=version_id, late=late, unsaved=unsaved, unsure={*answer.unsure, version_id})


def put_up(state: FileState, header: Header, claim: Claim) -> FileState:
    """Only once for a version, or a slow writer might never get through.

    The holder keeps the claim too, so that it can tell a writer which number to beat.
    """
    is_up = state.fence and state.fence.version == header.id
    if is_up or header not in state.headers() or claim.sequence <= state.floor().sequence:
        return state
    sequence = max(claim.sequence, state.fence.sequence if state.fence else 0)
    grant = state.grant and grants.without_late(state.grant, header)
    fenced = replace(accept.with_claim(state, claim), fence=Fence(sequence, header.id), grant=grant)
    return accept.with_findings(fenced, {})


def inherited(state: FileState, source: FileState) -> FileState:
    """After adopting the claims. A fence is not signed, so it goes no higher than they do."""
    sequence = min(source.fence.sequence, state.claimed) if source.fence else 0
    if sequence <= (state.fence.sequence if state.fence else 0):
        return state
    return replace(state, fence=replace(state.fence, sequence=sequence) if state.fence else Fence(sequence))


def keeps_out(state: FileState, header: Header) -> bool:
    if not state.fence or header.sequence > state.fence.sequence + accept.PROMISED:
        return False
    return all(copy.header != header for copy in state.copies) and header.saved.sequence < state.fence.sequence
