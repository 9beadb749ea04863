"""Making an unfinished version stay, when its holders cannot tell whether a rival may still drop it.

A rival drops a version if seven holders granted its claim before they knew that version. Say that three knew it in
time, six got it late, and the tenth is new in its slot. If its predecessor was in time, a read may have shown the
version. If not, the rival may wake and save without it. So a reader can neither show it nor pass it over. The same goes
for a twin that has won by verdicts which came after a rival's claim.

Once seven know the version, every claim that is still to come will build on it, and those seven hold all the claims
that need not. So each holder that sees this *fences* the version: it takes no new write under those claims. Behind
eight fences a rival's version cannot reach the three servers that a base needs, and its writer has to claim again.

A fence only refuses writers, so it cannot lose a save. Repair ignores it, and a slot's next holder inherits it.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from tenfold.format.statements import Claim, Header
from tenfold.protocol.file import accept, reading
from tenfold.protocol.file.reading import READ_QUORUM, Answer, Verdict
from tenfold.protocol.file.state import Fence, FileState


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
    return header if choose([replace(one, fenced=header.id) for one in answers]).verdict is Verdict.FOUND else None


def put_up(state: FileState, header: Header, claim: Claim) -> FileState:
    """Only once for a version, or a slow writer might never get through.

    The holder keeps the claim too, so that it can tell a writer which number to beat.
    """
    is_up = state.fence and state.fence.version == header.id
    if is_up or header not in state.headers() or claim.sequence <= state.floor().sequence:
        return state
    sequence = max(claim.sequence, state.fence.sequence if state.fence else 0)
    return replace(accept.with_claim(state, claim), fence=Fence(sequence, header.id))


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
