"""Two versions that were signed under one claim, by two copies of a device: a fork, a snapshot, a container's image.

Such versions are *twins*: they have the same number, or the higher follows a version that has the lower one's number.
Neither contains the other, so at most one may be confirmed, and then every later version should descend from that one,
even if it is the lower.

A holder acknowledges only the twin that it knew first. Any two sets of seven share an honest holder, so only one twin
is ever confirmed. It *denies* a twin that it does not know, and one that came second, which it records in its `Votes`.
What repair brings later changes no vote. A slot's next holder inherits them. One that has lost its disk has none.
Nor has the stand-in for one that is away: it *abstains*, and the holder takes its own votes up again when it returns.

`_beats` chooses between two twins, by the first of these that applies:

1. A notice decides.
2. Four holders have recorded the outcome of these rules, which repair does once it cannot change any more.
3. Seven denials rule a twin out. If they rule out both, the higher wins.
4. A writer gives up its own unconfirmed attempt for a twin that four had first, unless rule 6 would choose the attempt.
   It first waits for every holder that may still answer.
5. Until the notice is overdue, wait.
6. The higher wins if four had another before the lower. A saved one has those four even among three liars.
7. If all ten have answered without that, the lower wins if four deny the higher. Otherwise either may have been saved.
   Once no stand-in abstains, the missing votes are lost for good, and the higher wins.
8. Otherwise wait for more holders, or for those that are away.

A rival may choose before the holders judge, from fewer answers, and write much later. So a reader counts a verdict that
may have come after a claim only behind fences and locks: see `model/triplets.py`.

So one liar, or four lost disks, can have a confirmed twin displaced. No rule avoids that, since the very
same answers fit a save of either. So the next writer first copies the `displaced` twins to files of their own.
`model/twins.py` searches these rules.
"""

from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from typing import Protocol

import msgspec

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.statements import NO_ID, NO_VERSION, Header, Version
from tenfold.protocol.file.quorums import READ_QUORUM, WRITE_QUORUM

SPAN = 8
"""Unconfirmed versions under one claim are fewer numbers apart than this. Those under different claims are more."""


class Votes(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a holder keeps on disk about twins, until a later version is saved."""

    against: tuple[Version, ...] = ()
    """It knew a twin of each of these first, so it has not acknowledged them and never will."""
    lost: tuple[Version, ...] = ()
    """It has found that these lose to a twin."""

    def since(self, floor: Version) -> "Votes":
        return Votes(tuple(v for v in self.against if v >= floor), tuple(v for v in self.lost if v > floor))


class Witness(Protocol):
    """One holder's answer."""

    server: bytes
    counts: bool
    again: bool
    copies: list[tuple[Header, int]]
    known: dict[Version, Header]
    floor: Version
    late: Collection[bytes]
    votes: Votes
    stands_in: bool


def tag_of(header: Header) -> bytes | None:
    """What a version's descendants list it by: see `editors.py`. One from before release 0.3.0 may have none."""
    editors = header.editors
    return max(editors, key=editors.__getitem__, default=None)


def are_twins(one: Header, other: Header) -> bool:
    lower, higher = (one, other) if one.sequence < other.sequence else (other, one)
    if lower.sequence == higher.sequence:
        return lower.id != higher.id
    if not higher.saved.sequence < lower.sequence > higher.sequence - SPAN or higher.parent == lower.id:
        return False
    tag = tag_of(lower)
    return tag is not None and tag not in higher.editors


def has_twin(header: Header, known: Iterable[Header], floor: Version) -> bool:
    """Among what one holder knows. Its floor may come from a notice alone."""
    if floor.sequence == header.sequence and floor.id not in (header.id, NO_ID):
        return True
    for other in known:  # noqa: SIM110 - a generator would cost every save more than the test does.
        if other is not header and other.version >= floor and are_twins(header, other):
            return True
    return False


def line_from(version_id: bytes, known: Iterable[Header]) -> set[bytes]:
    """The ids of a version and of the known ones that descend from it."""
    line = {version_id}
    for header in sorted(known, key=_version):
        if header.parent in line:
            line.add(header.id)
    return line


def by_claim(headers: Iterable[Header]) -> list[list[Header]]:
    """Lowest first, in runs outside of which none has a twin. Failed saves leave too many to compare every pair."""
    runs: list[list[Header]] = []
    for header in sorted(headers, key=_version):
        if not runs or header.sequence >= runs[-1][-1].sequence + SPAN:
            runs.append([])
        runs[-1].append(header)
    return runs


def twinned(known: Collection[Header], floor: Version) -> list[Header]:
    """Those that have a twin, where no notice has decided between the two. Highest first."""
    saved = [header for header in known if header.version == floor]
    open_ = [header for header in known if header.version > floor and not has_twin(header, saved, floor)]
    return [h for run in by_claim(open_) for h in run if any(are_twins(h, other) for other in run)][::-1]


def _version(header: Header) -> Version:
    return header.version


NO_VOTES = Votes()


def votes_by_order(held: Sequence[Header]) -> Votes:
    """For a holder that has recorded none. Release 0.3.0 did not, but it took versions only in ascending order."""
    if len(held) > SPAN:
        paired = {h.id for run in by_claim(held) if run[1:] for h in run if any(are_twins(h, other) for other in run)}
        held = [header for header in held if header.id in paired]
    against = [h.version for at, h in enumerate(held) if at and any(are_twins(h, first) for first in held[:at])]
    return Votes(tuple(against)) if against else NO_VOTES


def _denials(version: Version, witnesses: Sequence[Witness]) -> int:
    """A holder that has recorded a version as the winner `backs` it, so it must not also help another to win."""
    return sum(
        version not in w.known or (version in w.votes.against and not _is_winner_at(version, w)) for w in witnesses
    )


def _firm_denials(header: Header, witnesses: Sequence[Witness]) -> int:
    """One that knows no twin of a version does not count, since it may yet get that version first and back it."""
    met = [witness for witness in witnesses if any(are_twins(header, other) for other in witness.known.values())]
    return _denials(header.version, met)


def deniers(version: Version, witnesses: Sequence[Witness]) -> set[bytes]:
    """Those that have never acknowledged a version, for any reason."""
    return {w.server for w in witnesses if version not in w.known or version in w.votes.against or version.id in w.late}


def _is_passed_over(version: Version, witnesses: Sequence[Witness]) -> bool:
    """By a reader, which then goes on to the lower twin. So all others must too."""
    return sum(version not in witness.known or version.id in witness.late for witness in witnesses) >= WRITE_QUORUM


def _holders(version: Version, witnesses: Sequence[Witness]) -> int:
    return len({witness.server for witness in witnesses for header, _ in witness.copies if header.id == version.id})


def _verdicts(winner: Version, loser: Version, witnesses: Sequence[Witness]) -> int:
    return sum(loser in witness.votes.lost and winner not in witness.votes.lost for witness in witnesses)


def _beats(
    high: Header, low: Header, witnesses: Sequence[Witness], overdue: bool, own: Container[bytes]
) -> bool | None:
    """Rules 2 to 8. None means wait."""
    higher, lower = high.version, low.version
    against_higher, against_lower = _denials(higher, witnesses), _denials(lower, witnesses)
    if against_lower >= WRITE_QUORUM:
        return True
    if _verdicts(lower, higher, witnesses) >= READ_QUORUM:
        return False
    is_judged = _verdicts(higher, lower, witnesses) >= READ_QUORUM
    if _is_passed_over(higher, witnesses):
        return is_judged and _is_passed_over(lower, witnesses)
    if is_judged:
        return True
    if against_higher >= WRITE_QUORUM:
        return False
    is_outvoted = _firm_denials(low, witnesses) >= READ_QUORUM
    may_give_up = higher.id in own and not is_outvoted and (overdue or len(witnesses) == TOTAL_SHARES)
    if may_give_up and min(_holders(lower, witnesses), _firm_denials(high, witnesses)) >= READ_QUORUM:
        return False
    if not (overdue or lower.id in own):
        return None
    if is_outvoted:
        return True
    if len(witnesses) < TOTAL_SHARES:
        return None
    if against_higher >= READ_QUORUM:
        return False
    return None if any(w.stands_in and not (_denials(higher, [w]) or _denials(lower, [w])) for w in witnesses) else True


def stands(
    version: Version,
    *,
    known: Mapping[Version, Header],
    witnesses: Sequence[Witness],
    saved: Collection[Version],
    overdue: bool,
    own: Container[bytes] = (),
) -> bool | None:
    """False if a twin puts this version out of the running. None if the answers do not show that yet.

    `own` has the ids of a writer's attempts that it knows to be unconfirmed.
    """
    if any(has_twin(known[version], (), floor) for floor in saved):
        return False
    twins = [other for other, header in known.items() if are_twins(header, known[version])]
    if any(twin in saved for twin in twins):
        return False
    if not twins or version in saved:
        return True
    # Copies that race while holders are away may each reach one or two, and would block each other until those return.
    lacking = sum(version not in witness.known for witness in witnesses)
    is_own_race = any(one.id in own for one in (version, *twins))
    if lacking >= READ_QUORUM and _holders(version, witnesses) < NEEDED_SHARES and is_own_race:
        return False if overdue else None
    noticed = [known[floor] for floor in saved if floor in known]
    rivals = (twin for twin in twins if twin < version and not has_twin(known[twin], noticed, NO_VERSION))
    outcomes = {_beats(known[version], known[twin], witnesses, overdue, own) for twin in rivals}
    return False if False in outcomes else None if None in outcomes else True


def losers(twins: Sequence[Header], witnesses: Sequence[Witness]) -> tuple[Version, ...] | None:
    """What a holder records about the `twinned` versions once their notice is overdue. None if that may yet change.

    A holder that knows none of them could still acknowledge any, so its denials do not count here.
    """
    known = {header.version: header for header in twins}
    witnesses = [witness for witness in witnesses if not known.keys().isdisjoint(witness.known)]
    for header in twins if len(witnesses) >= WRITE_QUORUM else ():
        version = header.version
        standing = stands(version, known=known, witnesses=witnesses, saved=(), overdue=True)
        if standing and _holders(version, witnesses) >= NEEDED_SHARES:
            return tuple(other.version for other in twins if are_twins(header, other))
        if standing is not False and sum(version not in witness.known for witness in witnesses) < WRITE_QUORUM:
            break
    return None


def may_be_passed_over(twins: Sequence[Header], lost: Container[Version], witnesses: Sequence[Witness]) -> bool:
    """Whether four got a winner late. Three liars or lost disks then decide whether readers go on to a lower twin."""
    winners = (header for header in twins if header.version not in lost)
    return any(sum(header.id in witness.late for witness in witnesses) >= READ_QUORUM for header in winners)


def _is_winner_at(version: Version, witness: Witness) -> bool:
    """Whether a holder knows this version, and has recorded that its twins lose. A third may have come since."""
    lost, known = witness.votes.lost, witness.known
    if version not in known or version in lost or all(abs(loser.sequence - version.sequence) >= SPAN for loser in lost):
        return False
    return not any(
        are_twins(known[version], known[other]) for other in known if other > witness.floor and other not in lost
    )


def backs(witness: Witness, header: Header) -> bool:
    """Whether a holder knows a version and denies each twin of it. Its verdict for the version may do instead."""
    version, against = header.version, witness.votes.against
    rivals = (other for other, known in witness.known.items() if are_twins(known, header))
    is_first = version in witness.known and version not in against and all(other in against for other in rivals)
    return _is_winner_at(version, witness) or (is_first and version not in witness.votes.lost)


def has_won(header: Header, witnesses: Sequence[Witness]) -> bool:
    """Whether four holders have recorded that. Every later choice then agrees."""
    return sum(_is_winner_at(header.version, witness) for witness in witnesses) >= READ_QUORUM


def at_risk(base: Header, answers: Sequence[Witness], floor: Version, own: Container[bytes] = ()) -> list[Header]:
    """The twins that a save on `base` would drop although they may have been saved."""
    witnesses = [answer for answer in answers if answer.counts and not answer.again]
    known = {version: header for answer in answers for version, header in answer.known.items()}
    others = (known[version] for version in sorted(known) if floor < version and version.id not in own)
    return [h for h in others if are_twins(h, base) and len(deniers(h.version, witnesses)) < WRITE_QUORUM]


def out_of_reach(base: Header, answers: Sequence[Witness], floor: Version, own: Container[bytes] = ()) -> list[Header]:
    """Those at risk that cannot be kept now, although the holders that are away may have the shares of a saved one.

    Once the base has won, silent holders are not awaited: it takes two liars to leave a saved twin under three shares.
    Copies that race while holders are away would block each other. But a twin of a writer's `own` attempt comes from a
    copy of that writer, which was told "saved" only if the claim has shown its notice.
    """
    witnesses = [answer for answer in answers if answer.counts and not answer.again]
    attempts = [header for answer in answers for header in answer.known.values() if header.id in own]
    silent = 0 if has_won(base, witnesses) else TOTAL_SHARES - len(witnesses)

    def may_be_away(twin: Header) -> bool:
        held = _holders(twin.version, answers)
        replaced = sum(w.stands_in and twin.version in w.known and not _holders(twin.version, [w]) for w in witnesses)
        return held < NEEDED_SHARES and held + replaced + silent >= READ_QUORUM

    risked = at_risk(base, answers, floor, own)
    return [twin for twin in risked if may_be_away(twin) and not any(are_twins(twin, mine) for mine in attempts)]


def displaced(base: Header, answers: Sequence[Witness], floor: Version, own: Container[bytes] = ()) -> list[Header]:
    """Those to keep, once every holder has had time to answer. A saved one has shares on four that are honest.

    Where one follows another, it has that one's edits too.
    """
    kept = [h for h in at_risk(base, answers, floor, own) if _holders(h.version, answers) >= NEEDED_SHARES]
    return [one for at, one in enumerate(kept) if all(are_twins(one, later) for later in kept[at + 1 :])]
