"""Why a server keeps, drops or acknowledges a version, and when it grants a claim.

Every statement passed in has been verified, and every share proved by `format/validate.py`. Each function returns
the next state and leaves the old one alone. Whether the owner has room is for `server/limits/quota.py` to say.

1. A share is kept only if it is newer than any ever held, or is the same again.
2. An older version is dropped only once its writer has signed that a newer one is saved.
3. A claim is granted only above every number already promised. Holding version n promises the next few to its session.
4. A version is acknowledged only while nothing higher is known or promised.
"""

from msgspec.structs import replace

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Claim, Header, Notice, Statement
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.membership.view import Standing

PROMISED = 16
"""How many numbers above a saved version its session may use, each on the one before, without waiting for any."""
MAX_HEADERS_BYTES = 3 << 19
"""A state that outgrew a message could be neither read, nor saved to, nor listed for a server that joins its group."""


def check_newer(state: FileState, header: Header) -> None:
    if header.version < state.high:
        raise Refusal(Reason.STALE, "this server has held a newer version")


def check_room(state: FileState, header: Header) -> None:
    """Writers stop short of the limit, so that repair can still bring seven servers up to one version."""
    if len(state.copies) > 2 and not _fits(with_notice(state, header), 3 / 4):
        raise Refusal(Reason.TOO_LARGE, "too many of this file's versions are unconfirmed")


def with_copy(state: FileState, copy: Copy) -> FileState:
    """Keep a whole, validated share."""
    header = copy.header
    if state.find(header.id, copy.share):
        return state
    check_newer(state, header)
    doubts = state.doubts and tuple(doubt for doubt in state.doubts if doubt.id != header.id)
    kept = _pruned(FileState((*state.copies, copy), doubts, state.claim, state.notice, header.version, state.receipt))
    if len(kept.copies) > 2 and not _fits(kept):
        raise Refusal(Reason.TOO_LARGE, "this file's unconfirmed versions no longer fit in a message")
    return kept


def with_notice(state: FileState, notice: Notice | Header) -> FileState:
    """Learn that a version is saved."""
    return _pruned(replace(state, notice=notice)) if notice.saved > state.floor() else state


def with_doubt(state: FileState, header: Header) -> FileState:
    """Learn of a version without getting its share. From now on this server does not deny it."""
    if header.version < state.floor() or any(known.id == header.id for known in state.headers()):
        return state
    doubts = tuple(sorted((*state.doubts, header), key=lambda doubt: doubt.version))
    doubting = _pruned(replace(state, doubts=doubts))
    return doubting if _fits(doubting) else state


def without_doubt(state: FileState, header: Header) -> FileState:
    """Forget a version that has been shown never to have been saved, but not what it said of older ones."""
    return with_notice(replace(state, doubts=tuple(doubt for doubt in state.doubts if doubt.id != header.id)), header)


def without_share(state: FileState, share: int, version_id: bytes | None = None) -> FileState:
    """Give up or lose a share, of one version or of all. Having lost a version is not denying it."""
    gone = [copy for copy in state.copies if copy.share == share and version_id in (None, copy.header.id)]
    state = replace(state, copies=tuple(copy for copy in state.copies if copy not in gone))
    for copy in reversed(gone):
        state = with_doubt(state, copy.header)
    return state


def may_free(state: FileState, share: int, header: Header) -> bool:
    """Surplus copies go oldest first. Otherwise `check` would show this server going back to an older version."""
    left = without_share(state, share, header.id).copies
    return not left or any(copy.header.version >= header.version for copy in left)


def _fits(state: FileState, part: float = 1) -> bool:
    return sum(len(header.raw) for header in state.headers()) <= part * MAX_HEADERS_BYTES


def _pruned(state: FileState) -> FileState:
    floor = state.floor()
    # The newest copy of a share stays even below the floor: catching up from it moves only what changed.
    newest = {copy.share: copy for copy in state.copies}
    copies = tuple(copy for copy in state.copies if copy.header.version >= floor or newest[copy.share] is copy)
    doubts = state.doubts and tuple(doubt for doubt in state.doubts if doubt.version >= floor)
    notice = state.notice if state.notice and state.notice.saved == floor else None
    # A claim outlives an unsaved version above it: a joining server may pass over that version, but not the claim.
    claim = state.claim if state.claim and state.claim.sequence > floor.sequence else None
    return FileState(copies, doubts, claim, notice, state.high, state.receipt if claim else None)


def highest(state: FileState) -> Statement | None:
    """The signed statement with the highest number, which tells a rival what to beat."""
    known = [statement for statement in (state.claim, state.newest(), state.notice) if statement]
    return max(known, key=lambda statement: statement.sequence, default=None)


def may_grant(state: FileState, claim: Claim) -> bool:
    newest = state.newest()
    written = max(state.high.sequence, state.floor().sequence, newest.sequence if newest else 0)
    # The held claim may have come from a peer and never been granted here, so it is no exception to the promise.
    if written and claim.sequence <= written + PROMISED:
        return False
    return not state.claim or state.claim.id == claim.id or claim.sequence > state.claim.sequence


def with_claim(state: FileState, claim: Claim) -> FileState:
    """Hold the higher claim. Only `may_grant` says whether its sender may be told that it was granted."""
    held = max(state.floor().sequence, state.claim.sequence if state.claim else 0)
    return replace(state, claim=claim) if claim.sequence > held else state


def with_grant(state: FileState, claim: Claim, standing: Standing) -> FileState:
    """A claim ends this server's acknowledgement of its head, so keep a receipt: that version may have been saved."""
    head = state.head
    if head and standing.witness and acknowledges(state, head, standing.slot):
        state = replace(state, receipt=(head.id, standing.stamp))
    return with_claim(state, claim)


def acknowledges(state: FileState, header: Header, share: int) -> bool:
    newest = state.newest()
    return (
        newest is not None
        and newest.id == header.id
        and state.find(header.id, share) is not None
        and header.version >= max(state.high, state.floor())
        and not (state.claim and state.claim.sequence > header.sequence)
    )
