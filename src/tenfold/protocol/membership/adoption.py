"""What a joining server takes over from the holders that `quorum.may_adopt_from` accepts.

It must not deny any save or claim that its slot may have acknowledged. It must also not doubt a version that was
never saved, or readers could not pass over it. So it adopts what a reader could not pass over, and where that is for
want of answers, it asks again later; `refutation.py` weighs the answers.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header, Statement
from tenfold.protocol.file import accept
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership.quorum import ROLLBACKS


class Source(NamedTuple):
    """What one holder says that it knows of a file. No signature in it has been checked."""

    state: FileState
    witness: bool


def adopt(own: FileState, index: bytes, sources: Sequence[Source]) -> FileState:
    # Nothing was ever saved or claimed of a file that seven have never heard of. A liar could invent any number.
    if [source.state for source in sources].count(FileState()) >= WRITE_QUORUM:
        return own
    verified: set[bytes] = set()

    def genuine(statement: Statement) -> bool:
        if statement.raw not in verified:
            try:
                statement.verify(index)
            except Refusal:
                return False
            verified.add(statement.raw)
        return True

    headers = sorted({h.raw: h for source in sources for h in source.state.headers()}.values(), key=lambda h: h.version)
    notices = [source.state.notice for source in sources if source.state.notice]
    state = own
    for notice in sorted([*notices, *headers], key=lambda statement: statement.saved, reverse=True):
        if notice.saved > state.floor() and genuine(notice):
            state = accept.with_notice(state, notice)
    for header in headers:
        doubting = accept.with_doubt(state, header)
        if doubting is not state and (header.version == state.floor() or _may_be_saved(header, sources)):
            state = doubting if genuine(header) else state
    for claim in (source.state.claim for source in sources if source.state.claim):
        if (claiming := accept.with_claim(state, claim)) is not state and genuine(claim):
            state = claiming
    return state


def _may_be_saved(header: Header, sources: Sequence[Source]) -> bool:
    deniers = [source for source in sources if all(known.id != header.id for known in source.state.headers())]
    if sum(source.witness for source in deniers) >= READ_QUORUM:
        return len(deniers) < WRITE_QUORUM and len(_shares(header, sources)) >= NEEDED_SHARES
    # More of the others may be on old disks than the rules allow for, so what can still be repaired is kept.
    return len(deniers) < WRITE_QUORUM or len(_shares(header, sources)) >= NEEDED_SHARES


def unsettled(before: FileState, after: FileState, sources: Sequence[Source]) -> Iterator[Header]:
    """The newly adopted versions that may yet turn out never to have been saved.

    One with shares to spare needs no verdict: it can be repaired even if three disks are lost first.
    """
    for doubt in after.doubts:
        scarce = len(_shares(doubt, sources)) < NEEDED_SHARES + ROLLBACKS
        if doubt not in before.doubts and doubt.version > after.floor() and scarce:
            yield doubt


def _shares(header: Header, sources: Sequence[Source]) -> set[int]:
    return {copy.share for source in sources for copy in source.state.copies if copy.header.id == header.id}
