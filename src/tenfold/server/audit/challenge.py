"""Asking one holder for a few chunks that it could not have foreseen. `model/audits.py` checks the rules.

An honest holder often lacks a share: it has missed a save, is being refilled, or has just dropped that version. So it
is first asked what it has, and fails at once only if it contradicts itself. Anything else that is no proof is a debt.
"""

import enum

from tenfold.format import tree, validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Claim, Header
from tenfold.format.tree import Span
from tenfold.peers.fetch import records_in
from tenfold.peers.peers import Peers
from tenfold.peers.possession import admitted_gaps
from tenfold.protocol.membership.view import NO_VIEW
from tenfold.protocol.wire.history_messages import GetKept, KeptVersions
from tenfold.protocol.wire.messages import AUDITOR, Fetch, Look, Pin, Records, Refused, Report

TIMEOUT_S = 25.0
_STATEMENTS = 4
"""The most headers of each kind in a report whose signatures are checked."""


class Outcome(enum.Enum):
    PROVED = enum.auto()
    FAILED = enum.auto()
    OWED = enum.auto()


async def challenge(peers: Peers, key: bytes, header: Header, share: int, span: Span) -> Outcome:
    async def claims() -> bool:
        gaps = admitted_gaps(await peers.ask(key, Pin(header.index, header.id, AUDITOR, 0), TIMEOUT_S), header, share)
        return gaps is not None and not tree.clip(gaps, *span)

    if not await claims():
        return Outcome.OWED
    match await peers.ask(key, Fetch(header.index, header.id, share, *span, audit=True), TIMEOUT_S):
        case Records() as reply:
            return Outcome.PROVED if _is_proof(reply, header, share, span) else Outcome.FAILED
        case Refused(reason=Reason.DAMAGED):
            return Outcome.FAILED
        case Refused(reason=Reason.NOT_HELD) if await claims():
            return Outcome.FAILED
    return Outcome.OWED


async def challenge_kept(peers: Peers, key: bytes, header: Header, span: Span) -> Outcome:
    """For an earlier version. Holders thin, move and rewrite those at any moment, so a refusal must be repeated."""
    for _ in range(2):
        listing = await peers.ask(key, GetKept(header.index, with_held=True), TIMEOUT_S)
        versions = listing.versions if isinstance(listing, KeptVersions) else []
        if not (claim := next((one for one in versions if one.id == header.id and one.is_whole), None)):
            return Outcome.OWED
        request = Fetch(header.index, header.id, claim.share, *span, kept=True, audit=True)
        reply = await peers.ask(key, request, TIMEOUT_S)
        if isinstance(reply, Records):
            return (
                Outcome.PROVED
                if _is_proof(reply, header, claim.share, span, closed=bool(header.history))
                else Outcome.FAILED
            )
        if not (isinstance(reply, Refused) and reply.reason in (Reason.DAMAGED, Reason.NOT_HELD)):
            return Outcome.OWED
    return Outcome.FAILED


def _is_proof(reply: Records, header: Header, share: int, span: Span, *, closed: bool = False) -> bool:
    try:
        leaves = validate.leaves_of(records_in(reply, span[1] * RECORD_BYTES).records, share, closed)
        validate.check_leaves(header, span[0], leaves, reply.proof)
    except Refusal:
        return False
    return True


async def shows_newer(peers: Peers, key: bytes, header: Header) -> bool:
    """Whether a holder has the writer's signature on a later version. It may then have to refuse this one."""
    report = await peers.ask(key, Look(NO_VIEW, header.index), TIMEOUT_S)
    if not isinstance(report, Report):
        return False
    raws = [*(raw for raw, _ in report.copies[-_STATEMENTS:]), *report.doubts[-_STATEMENTS:], report.notice]
    try:
        shown = [peers.verified(raw, header.index) for raw in raws if raw]
    except Refusal:
        return False
    versions = (one.version if isinstance(one, Header) else one.saved for one in shown if not isinstance(one, Claim))
    return any(version > header.version for version in versions)
