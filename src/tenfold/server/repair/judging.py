"""Finding out which of a file's twins has won, when their writers have not said. `protocol/file/twins.py` has the rule.

The outcome lets this server take the winner beneath a higher twin, and spares readers the wait for a notice.
"""

from functools import partial

from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file import accept, recovery, twins
from tenfold.protocol.file.state import FileState
from tenfold.server.repair.jobs import Job
from tenfold.server.serving.shares import Shares


def is_early(job: Job, inquiry: Inquiry, state: FileState) -> bool:
    """Whether a notice may yet decide between twins that this server has not judged."""
    return not state.twin_votes().lost and inquiry.started_at < job.twins_since + LATE_S


async def judge(shares: Shares, job: Job, inquiry: Inquiry) -> bool:
    """Whether this server has come to a new outcome. Raises a refusal while it has none, or that may yet change."""
    rivals = recovery.twinned(inquiry.heard)
    state = await shares.store.load(job.index)
    if job.spare or not (rivals and (state.copies or state.doubts)):
        return False
    job.twins_since = min(job.twins_since, inquiry.started_at)
    recorded = state.twin_votes().lost
    if is_early(job, inquiry, state):
        raise Refusal(Reason.BUSY, "two copies of a device have saved, and a notice may yet say which was confirmed")
    witnesses = [inquiry.answers[key] for key in inquiry.counted]
    if lost := twins.losers(rivals, witnesses):
        state = await shares.learn(job.index, partial(accept.with_losers, lost=lost))
    elif not recorded:
        raise Refusal(Reason.NOT_HELD, "two copies of a device have saved, and it takes more holders to choose")
    if state.twin_votes().lost != recorded:
        return True
    # No file would change, so nothing else would start another job. Whoever waits for this one has all that there is.
    if not job.outcome and twins.may_be_passed_over(rivals, recorded, witnesses):
        raise Refusal(Reason.NOT_HELD, "two copies of a device have saved, and readers may yet take the other version")
    return False
