"""Which version repair restores, and how healthy it is. Data proves itself, so no rule here counts witnesses."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial

from tenfold.format import tree
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.history import WHOLE
from tenfold.format.statements import NO_VERSION, Header, Version
from tenfold.format.tree import Span
from tenfold.protocol.file import twins
from tenfold.protocol.file.accept import is_floor
from tenfold.protocol.file.reading import LIARS, WRITE_QUORUM, Answer, Source, distinct_shares, sources
from tenfold.protocol.membership.view import NO_SLOT


def floor_of(answers: Sequence[Answer]) -> Version:
    return max((answer.floor for answer in answers), default=NO_VERSION)


def candidates(answers: Sequence[Answer]) -> list[Header]:
    """The versions that a read could still return, newest first."""
    floor = floor_of(answers)
    known = {version: header for answer in answers for version, header in answer.known.items() if version >= floor}
    holders = [answer for answer in answers if answer.slot != NO_SLOT]
    stands = partial(twins.stands, witnesses=holders, saved=[floor], overdue=True)
    runs = [{header.version: header for header in run} for run in twins.by_claim(known.values())]
    return [run[version] for run in runs for version in run if stands(version, known=run) is not False][::-1]


def twinned(answers: Sequence[Answer], own: Iterable[Header] = ()) -> list[Header]:
    known = {header for answer in answers for header in answer.known.values()}.union(own)
    return twins.twinned(known, floor_of(answers))


def saved_header(answers: Sequence[Answer]) -> Header | None:
    floor = floor_of(answers)
    return next((answer.known[floor] for answer in answers if floor in answer.known), None)


def has_lost(witnesses: Sequence[Answer], header: Header) -> bool:
    """Whether a twin of this version is the one that counts, and this one cannot have been confirmed."""
    if (saved := saved_header(witnesses)) and header.version > saved.version and twins.are_twins(header, saved):
        return True
    witnesses = [witness for witness in witnesses if witness.floor < header.version]
    is_judged = sum(header.version in witness.votes.lost for witness in witnesses) > LIARS
    return is_judged and len(twins.deniers(header.version, witnesses)) >= WRITE_QUORUM


def is_current(answer: Answer, header: Header) -> bool:
    """Whether a server has what was saved before this version, or something newer."""
    return any(held.version >= header.saved for held, _ in answer.copies)


def is_recoverable(answers: Sequence[Answer], header: Header) -> bool:
    """An empty version is all in its header, but one that few hold may be a failed edit, and must not be spread."""
    if not header.chunks and header.version == floor_of(answers):
        return True
    return distinct_shares(sources(answers, header.version)) >= NEEDED_SHARES


def outlasts_liars(offers: Iterable[Source]) -> bool:
    """Whether three shares are left if three servers' are false or rotten."""
    return len(placed(offers)) >= NEEDED_SHARES + LIARS


def is_sound(answers: Sequence[Answer], header: Header) -> bool:
    """Whether repair may ignore all older versions."""
    return header.version == floor_of(answers) or outlasts_liars(sources(answers, header.version))


def fallbacks(answers: Sequence[Answer], header: Header) -> list[Header]:
    """The older versions whose shares a server gets before this one's, oldest first.

    Beneath a higher claim, each copy that repair makes is late. Unless four knew the version in time, readers will pass
    it over, however many shares it has. They then need an older one, which must not lose a share with each new holder.
    Nor should the saved version beneath one that has been found to stay, since no notice may ever come for that.
    """
    if header.version <= floor_of(answers) or all(answer.claimed <= header.sequence for answer in answers):
        return []
    holders = [one for one in answers if one.counts and header.version in one.known]
    if sum(header.id not in (*one.late, *one.unheld, *one.unsure) for one in holders) > LIARS or twinned(answers):
        is_found = any(header.id in answer.staying for answer in answers)
        return [saved] if is_found and (saved := saved_header(answers)) else []
    return [older for older in reversed(candidates(answers)) if older.version < header.version]


def kept_ancestors(answers: Sequence[Answer], header: Header) -> list[Header]:
    """The unconfirmed versions that history keeps once this one is saved, and that under seven have. Oldest first.

    Their writers are then told "saved" too, so a server gets its shares of them before this one's. A save cannot wait
    for a long line of failed edits in place, so of those only its parent counts.
    """
    kept, parent = [], header.parent
    for older in candidates(answers):
        if older.version > floor_of(answers) and header.history and older.id.startswith(header.history.kept):
            header = older
            if older.id == parent or (older.history and older.history.flags & WHOLE):
                kept.append(older)
    return [one for one in reversed(kept) if len(placed(sources(answers, one.version))) < WRITE_QUORUM]


def shown_instead(answers: Sequence[Answer], header: Header) -> list[Header]:
    """Once a holder has found that readers pass a version over, its fallbacks that are saved or found to stay.

    A liar's word only makes repair fetch more.
    """
    if not any(header.id in answer.unsaved for answer in answers):
        return []
    shown = {floor_of(answers).id}.union(*(answer.staying for answer in answers))
    return [older for older in fallbacks(answers, header) if older.id in shown]


def can_keep(answer: Answer | None, header: Header) -> bool:
    """A server that has a newer version must refuse this one, unless that is a twin which has lost."""
    return answer is not None and all(
        held.version <= header.version or twins.are_twins(held, header) for held, _ in answer.copies
    )


def placed(offers: Iterable[Source]) -> dict[int, bytes]:
    """The most distinct shares that can be counted with at most one for each server: share number to server."""
    shares_of: dict[bytes, list[int]] = {}
    for server, share in offers:
        shares_of.setdefault(server, []).append(share)
    owners: dict[int, bytes] = {}

    def seat(server: bytes, tried: set[int]) -> bool:
        for share in sorted(shares_of[server], key=lambda share: share in owners):
            if share not in tried:
                tried.add(share)
                if share not in owners or seat(owners[share], tried):
                    owners[share] = server
                    return True
        return False

    for server in shares_of:
        seat(server, set())
    return owners


def by_chunk(header: Header, gaps: Mapping[Source, Sequence[Span]]) -> set[frozenset[Source]]:
    """Which copies have a chunk, for every chunk of a version. It is only as healthy as the worst of these."""
    pieces = tree.cut((0, header.chunks), gaps.values()) or [(0, 0)]
    return {frozenset(copy for copy, missing in gaps.items() if not tree.clip(missing, *piece)) for piece in pieces}


def replacement(header: Header, share: int, holder: Answer, is_acknowledged: Callable[[Header], bool]) -> Header | None:
    """What a share's holder has that makes another server's copy needless: the same, or a later one that is saved.

    One that is only newer than a saved one will not do. It may yet fail, and lack chunks that the saved one has.
    """
    for held, number in reversed(holder.copies):
        saved = is_floor(held, holder.floor) or (not twins.are_twins(header, held) and is_acknowledged(held))
        if number == share and (held.id == header.id or (header.version < held.version and saved)):
            return held
    return None
