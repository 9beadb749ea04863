"""What a joining server takes over from the holders that `quorum.may_adopt_from` accepts.

It must not deny any save or claim that its slot may have acknowledged. So it adopts every version that fewer than
seven of them deny: fewer could be three liars and three that missed the save. A version that was never saved would
then block its file, so the server asks about it again later, and `refutation.py` weighs the answers.
"""

from collections.abc import Iterator, Sequence

from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header, Statement
from tenfold.protocol.file import accept, deletion, fences
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership.quorum import ROLLBACKS

_UNKNOWN = FileState()


def adopt(
    own: FileState,
    index: bytes,
    whole: Sequence[FileState],
    parts: Sequence[FileState] = (),
    *,
    all_verified: bool = False,
) -> FileState:
    """`whole` is what the holders say that they know of the file. Unless `all_verified`, some of it may be forged.

    `parts` are from servers that have only a part of their slot's past, and so can deny nothing.
    """
    sources = [*whole, *parts]
    # Nothing was ever saved or claimed of a file that seven have never heard of. A liar could invent any number.
    if whole.count(_UNKNOWN) >= WRITE_QUORUM:
        return own
    verified: set[bytes] = set()

    def genuine(statement: Statement) -> bool:
        if not all_verified and statement.raw not in verified:
            try:
                statement.verify(index)
            except Refusal:
                return False
            verified.add(statement.raw)
        return True

    headers = sorted({h.raw: h for source in sources for h in source.headers()}.values(), key=lambda h: h.version)
    notices = [source.notice for source in sources if source.notice]
    state = own
    for notice in sorted([*notices, *headers], key=lambda statement: statement.saved, reverse=True):
        if notice.saved > state.floor() and genuine(notice):
            state = accept.with_notice(state, notice)
    for header in headers:
        doubting = accept.with_doubt(state, header)
        if doubting is not state and (header.version == state.floor() or _may_be_saved(header, whole)):
            state = doubting if genuine(header) else state
    for claim in (source.claim for source in sources if source.claim):
        if (claiming := accept.with_claim(state, claim)) is not state and genuine(claim):
            state = claiming
    state = fences.inherited(state, whole, parts)
    for source in sources:
        if (end := source.final_deletion()) and (proof := source.floor_proof()) and genuine(end) and genuine(proof):
            state = deletion.with_final(state, end, proof)
    return own if state is own else accept.with_votes(own, state)


def _may_be_saved(header: Header, sources: Sequence[FileState]) -> bool:
    return sum(all(known.id != header.id for known in source.headers()) for source in sources) < WRITE_QUORUM


def unsettled(before: FileState, after: FileState, sources: Sequence[FileState]) -> Iterator[Header]:
    """The newly adopted versions that may yet turn out never to have been saved.

    One with shares to spare needs no verdict: it can be repaired even if three disks are lost first.
    """
    for doubt in after.doubts:
        scarce = len(_shares(doubt, sources)) < NEEDED_SHARES + ROLLBACKS
        if doubt not in before.doubts and doubt.version > after.floor() and scarce:
            yield doubt


def _shares(header: Header, sources: Sequence[FileState]) -> set[int]:
    return {copy.share for source in sources for copy in source.copies if copy.header.id == header.id}
