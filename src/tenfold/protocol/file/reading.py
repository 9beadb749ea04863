"""Why a reader, or a writer choosing its base, trusts one version.

Seven of a file's ten holders have acknowledged a saved version. The other three may never have heard of it, and three
of the seven may be liars. So up to six witnesses can *deny* a saved version, and seven denials prove that a version
was not saved. `choose` does three things with the answers.

1. It finds the newest version that fewer than seven witnesses deny. That one may have been saved, so nothing older
   will do. However long the other holders stay silent, fewer denials never pass a version over.
2. It checks that three distinct shares are offered. Unless the version is shown to be saved, they must be on three
   servers: one liar can offer any share of an edit that needs no data, even if every server refused it.
3. For a reader, it checks that the version *stays*: that every later one will descend from it. A writer needs no such
   check, because it saves its base along with its edit.

A version stays if its writer has signed that it is saved, or if seven witnesses acknowledge it. Its writer may die
before either, and a rival that has claimed a higher number may sleep for any time and then save without it. What
decides is whether each holder knew the version *in time*, before it granted a higher claim, or only *late*.

- If four knew it in time, no rival has had seven denials or will get them. If seven also know it and no twin before it,
  and four have a share, every stand-in will adopt it and no twin can win. But any of the four may lie, or be new in
  its slot and unsure. So where a rival has claimed, seven must have fenced it and then locked it (`fences.py`). Some
  holders may still take the rival's write, and `locks.py` says when that is passed over.
- A holder that got it late, or has only heard of it from its fellows, has never acknowledged it. So a reader counts
  that as a denial in step 1.
- A rival's write that is on four holders proves that its claim had the seven denials.

Of ten holders, either four knew it in time or seven did not, and repair tells the rest of one that four hold. Each
holder then records its `findings`, and four of those do for a reader. `grants.py` has the records of claims, and
`tests/protocol/test_staying_model.py` checks all this.

Most often a version fails 2 or 3 only because it is still on its way to the holders, and so they are asked again.
Later answers can show that a version stays or who has it. Only first answers can lack a version, since what matters is
what was saved when the read began. That is why a read ends even while the file changes all the time.

A version is also passed over if a lower one under the same claim may have been saved in its place: see `twins.py`.
Two things can still overrule the choice. A version from before the witnesses' era is never the one, because later ones
may have been lost without trace (`membership/eras.py`). And up to nine witnesses may be liars and replaced ones, so
their word holds only once a poll of the council shows that none was: `needs_poll`.

`witnesses.py` says whose answers count, and `format/validate.py` why the version's bytes can be trusted.
"""

import enum
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Mapping, Sequence
from functools import cache, partial

import msgspec

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.statements import NO_ID, NO_VERSION, Claim, Header, Statement, Version
from tenfold.protocol.file import accept, locks, twins
from tenfold.protocol.file.locks import Lock, leaves_out
from tenfold.protocol.file.quorums import LIARS as LIARS
from tenfold.protocol.file.quorums import READ_QUORUM as READ_QUORUM
from tenfold.protocol.file.quorums import WRITE_QUORUM as WRITE_QUORUM
from tenfold.protocol.file.state import Receipt
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.messages import Report

Source = tuple[bytes, int]
"""A server's key and a share number that it offers."""


class Answer(msgspec.Struct, gc=False):
    """One server's report, with every statement in it verified."""

    server: bytes
    counts: bool
    """Whether its denials count: it is a witness and, for a writer, granted the claim."""
    copies: list[tuple[Header, int]]
    known: dict[Version, Header]
    floor: Version
    claimed: int
    receipt: Receipt | None = None
    stamp: int = 0
    slot: int = NO_SLOT
    again: bool = False
    """The server had answered before. This answer may be from after later saves."""
    late: Collection[bytes] = ()
    """The ids of the versions that it heard of only after it had granted a higher claim."""
    votes: twins.Votes = twins.NO_VOTES
    unheld: Collection[bytes] = ()
    """The ids of those that it has only heard of from its fellows."""
    staying: Collection[bytes] = ()
    """The ids of those that it has found to stay."""
    unsaved: Collection[bytes] = ()
    """The ids of those that it has found seven to have got late."""
    unsure: Collection[bytes] = ()
    """The ids of those that it cannot say whether its slot knew in time."""
    fenced: bytes | None = None
    """The id of the one that it has fenced."""
    fenced_to: int = 0
    """The highest claim whose writes that fence keeps out. Release 0.7.0 does not say."""
    locks: Collection[Lock] = ()
    stands_in: bool = False
    """It is not one of the file's own ten servers. This is set only where the answer could have twins."""

    @classmethod
    def of(cls, server: bytes, counts: bool, report: Report, verified: Callable[[bytes], Statement]) -> "Answer":
        copies = [(Header.expect(verified(raw)), share) for raw, share in report.copies]
        known = {header.version: header for header, _ in copies}
        for raw in report.doubts:
            doubt = Header.expect(verified(raw))
            known[doubt.version] = doubt
        floors = [header.saved for header in known.values()]
        if report.notice:
            floors.append(getattr(verified(report.notice), "saved", NO_VERSION))
        claim = verified(report.claim) if report.claim else None
        claimed = claim.sequence if isinstance(claim, Claim) else 0
        floor = max(floors, default=NO_VERSION)
        stamp, slot, late = report.standing.stamp, report.standing.slot, report.late
        votes = report.votes or twins.votes_by_order([header for header, _ in copies])
        told = copies, known, floor, claimed, report.receipt
        return cls(
            server,
            counts,
            *told,
            stamp,
            slot,
            late=late,
            votes=votes,
            unheld=report.unheld,
            staying=report.staying,
            unsaved=report.unsaved,
            unsure=report.unsure,
            fenced=report.fenced,
            fenced_to=report.fenced_to,
            locks=report.locks,
        )

    def echoed(self, own: Report, server: bytes, report: Report) -> "Answer | None":
        """Another server's answer, if its report has the same statements as this one's `own`, with one copy."""
        match report.copies, own.copies:
            case [(raw, share)], [(own_raw, _)] if raw == own_raw and (report.notice, report.claim, report.doubts) == (
                own.notice,
                own.claim,
                own.doubts,
            ):
                standing, votes = report.standing, report.votes or twins.NO_VOTES
                told = [(self.copies[0][0], share)], self.known, self.floor, self.claimed, report.receipt
                stamp, slot = standing.stamp, standing.slot
                return Answer(
                    server,
                    self.counts,
                    *told,
                    stamp,
                    slot,
                    False,
                    report.late,
                    votes,
                    report.unheld,
                    report.staying,
                    report.unsaved,
                    report.unsure,
                    report.fenced,
                    report.fenced_to,
                    report.locks,
                )
        return None

    def own_copies(self) -> list[Header]:
        """Spare copies may repeat another holder's share, so they never count toward seven."""
        return [header for header, share in self.copies if share == self.slot]

    def is_fenced(self, version_id: bytes | None, claimed: int) -> bool:
        """Whether its fence is for that version, and holds against a claim with that number."""
        return self.fenced == version_id and (not self.fenced_to or self.fenced_to >= claimed)

    def highest(self) -> int:
        return max(self.claimed, self.floor.sequence, *(version.sequence for version in self.known))


class Verdict(enum.Enum):
    WAIT = enum.auto()
    """Too few witnesses have answered so far."""
    FOUND = enum.auto()
    ASK_AGAIN = enum.auto()
    """The version in the way may still be reaching its holders."""
    SHORT = enum.auto()
    """The holders offer fewer than three shares of the version in the way. Other servers may have more."""
    UNDECIDED = enum.auto()
    """The version in the way may have been saved, and may yet be dropped. The missing holders would show which."""
    ABSENT = enum.auto()
    BYGONE = enum.auto()
    """The version is of an earlier era, so newer ones may have been lost without trace. See `eras.py`."""
    UNAVAILABLE = enum.auto()


class Choice(msgspec.Struct, gc=False):
    verdict: Verdict
    header: Header | None = None
    """The version that was found, or the one in the way."""
    floor: Version = NO_VERSION
    """The newest version, up to that one, that is known to be saved."""


def sources(answers: Sequence[Answer], version: Version) -> list[Source]:
    """Each (server, share number) that offers a version."""
    return [(answer.server, share) for answer in answers for header, share in answer.copies if header.id == version.id]


def distinct_shares(offers: Iterable[Source]) -> int:
    return len({share for _, share in offers})


def is_spread(offers: Sequence[Source]) -> bool:
    return min(len({server for server, _ in offers}), distinct_shares(offers)) >= NEEDED_SHARES


def choose(
    answers: Sequence[Answer],
    *,
    more: bool,
    overdue: bool = False,
    floor: Version = NO_VERSION,
    writing: bool = False,
    unconfirmed: Container[bytes] = (),
    returned: Version = NO_VERSION,
    least_sequence: int = 0,
) -> Choice:
    """Pick the version to read or build on. `more` says that answers may still come, and `floor` is known to be saved.

    `unconfirmed` has the ids of a writer's own attempts, for which it knows that nobody was told "saved". `returned` is
    what this reader's last read gave: it does not wait again for better evidence of that. The witnesses' era begins at
    `least_sequence`.
    """
    if end := final_deletion(answers):
        return Choice(Verdict.FOUND, end, end.version)
    choice = _choose(answers, more, overdue, floor, writing, unconfirmed, returned)
    if choice.header and choice.header.sequence < least_sequence:
        # Late answers may yet make seven that vouch for its era.
        return Choice(Verdict.WAIT) if more else Choice(Verdict.BYGONE, choice.header)
    return choice


def final_deletion(answers: Collection[Answer]) -> Header | None:
    """One answer's proof of it outranks any number, and needs no quorum: see `deletion.py`."""
    deletions = [header for answer in answers for header in answer.known.values() if header.deleted]
    if not deletions:
        return None
    saved = (header for header in deletions if any(answer.floor == header.version for answer in answers))
    return max(saved, key=lambda header: header.version, default=None)


def needs_poll(witnesses: int) -> bool:
    return READ_QUORUM <= witnesses < TOTAL_SHARES


def _choose(
    answers: Sequence[Answer],
    more: bool,
    overdue: bool,
    floor: Version,
    writing: bool,
    unconfirmed: Container[bytes],
    returned: Version,
) -> Choice:
    first = [answer for answer in answers if not answer.again]
    witnesses = [answer for answer in first if answer.counts]
    if len(witnesses) < (WRITE_QUORUM if more else READ_QUORUM):
        return Choice(Verdict.WAIT if more else Verdict.UNAVAILABLE)
    floor = max(floor, *[answer.floor for answer in first])
    known = {version: header for answer in answers for version, header in answer.known.items() if version >= floor}
    if len(known) == 1 and floor in known and floor != NO_VERSION and _has_shares(answers, floor):
        return Choice(Verdict.FOUND, known[floor], floor)  # As usual, nobody knows of a later one than the last saved.
    saved = {floor, *[answer.floor for answer in answers]}
    stands = partial(twins.stands, known=known, witnesses=witnesses, saved=saved, overdue=overdue, own=unconfirmed)

    skipped = cache(partial(_skipped, known, witnesses, floor))
    latest = list(_latest(answers, None).values())
    has_locks = any(one.locks for one in latest)

    def may_be_locked(version: Version) -> bool:
        return has_locks and locks.may_be_locked(known[version], latest)

    def late(version: Version) -> set[bytes]:
        """Nothing is left below a floor that was forced, so the version with its number has to do."""
        if version.sequence == floor.sequence or may_be_locked(version):
            return set()
        if writing:
            return {
                one.server
                for one in witnesses
                if version.id in one.unheld and _is_fenced_against(known[version], one, known.values())
            }
        return {answer.server for answer in answers if answer.counts and version.id in (*answer.late, *answer.unheld)}

    def denying(version: Version) -> set[bytes]:
        """Repair restores only the twin that wins, so a reader must not go on to one that cannot have been saved."""
        if writing or version.sequence == floor.sequence or not any(version in one.votes.lost for one in witnesses):
            return late(version)
        if twins.has_won(known[version], witnesses):  # Readers that hear fewer show it, whatever the odd holder says.
            return late(version)
        return late(version) | twins.deniers(version, witnesses)

    def is_open(version: Version) -> bool | None:
        if has_locks and version not in saved and locks.is_locked_out(known[version], latest, known.values()):
            return False
        is_ruled_out = sum(version.id in witness.unsaved for witness in witnesses) >= READ_QUORUM
        if (is_ruled_out and late(version)) or (not writing and version in skipped() and not may_be_locked(version)):
            return False
        return stands(version)

    least = _least_acceptable(first, witnesses, floor, denying, is_open)
    if least == NO_VERSION:
        return Choice(Verdict.ABSENT)
    for version in sorted(known, reverse=True):
        settled = version >= least and (version in saved or is_acknowledged(answers, known[version]))
        if settled and _has_shares(answers, version):
            return Choice(Verdict.FOUND, known[version], version)
    header = known.get(least)
    if least > floor and stands(least) is None:
        return Choice(Verdict.UNAVAILABLE if overdue else Verdict.ASK_AGAIN, header, floor)
    if header and is_spread(sources(answers, least)):
        if least > floor and has_locks and locks.may_be_locked_out(header, latest, known.values()):
            return Choice(Verdict.UNAVAILABLE if overdue else Verdict.ASK_AGAIN, header, floor)
        waited = overdue or least == returned or twins.has_won(header, witnesses)
        if writing or _stays(answers, header, late(least), waited):
            return Choice(Verdict.FOUND, header, floor)
        return Choice(Verdict.UNDECIDED if overdue else Verdict.ASK_AGAIN, header, floor)
    if more or not (overdue or len(first) < len(answers)):
        return Choice(Verdict.ASK_AGAIN, header, floor)
    return Choice(Verdict.SHORT if header else Verdict.UNAVAILABLE, header, floor)


def _has_shares(answers: Sequence[Answer], version: Version) -> bool:
    return distinct_shares(sources(answers, version)) >= NEEDED_SHARES


def crosses_fence(rival: Header, fenced: bytes, known: Collection[Header]) -> bool:
    """An inherited fence may be for any version."""
    return any(leaves_out(rival, one, known) for one in ([one.id for one in known] if fenced == NO_ID else [fenced]))


def _is_fenced_against(rival: Header, answer: Answer, known: Collection[Header]) -> bool:
    fenced = answer.fenced
    return bool(
        fenced and answer.is_fenced(fenced, rival.sequence - accept.PROMISED) and crosses_fence(rival, fenced, known)
    )


def _skipped(known: Mapping[Version, Header], witnesses: Sequence[Answer], floor: Version) -> set[Version]:
    """The versions between one that four hold and its parent. Its claim had seven denials of each."""
    by_id, twinned = {header.id: header for header in known.values()}, twins.twinned(known.values(), floor)
    held = Counter(header for witness in witnesses for header in set(witness.own_copies()))
    gaps = [
        range(by_id[rival.parent].sequence + 1, rival.sequence - twins.SPAN + 1)
        for rival, count in held.items()
        if count >= READ_QUORUM and rival.parent in by_id
    ]
    return {one for one, header in known.items() if header not in twinned and any(one.sequence in gap for gap in gaps)}


def _least_acceptable(
    answers: Sequence[Answer],
    witnesses: Sequence[Answer],
    floor: Version,
    denying: Callable[[Version], set[bytes]],
    stands: Callable[[Version], bool | None],
) -> Version:
    """The newest version that may have been saved."""
    for version in sorted({version for answer in answers for version in answer.known}, reverse=True):
        if version <= floor:
            break
        denials = len(denying(version).union(witness.server for witness in witnesses if version not in witness.known))
        if denials < WRITE_QUORUM and stands(version) is not False:
            return version
    return floor


def _latest(answers: Sequence[Answer], version: Version | None) -> dict[bytes, Answer]:
    """Each witness's last word, on a version if one is given."""
    return {one.server: one for one in answers if one.counts and (version is None or one.floor < version)}


def _stays(answers: Sequence[Answer], header: Header, late: set[bytes], waited: bool) -> bool:
    """For a version that seven do not acknowledge.

    With neither locks nor findings, a reader goes by this only once it has `waited` for the writer to finish.
    """
    latest = _latest(answers, header.version).values()
    if sum(header.id in answer.staying for answer in latest) >= READ_QUORUM or locks.is_locked(header, latest):
        return True
    return waited and all(one.claimed <= header.sequence for one in latest) and _is_backed(answers, header, late)


def is_fenced_in(header: Header, answers: Sequence[Answer]) -> bool:
    """Whether a holder may lock a version."""
    latest = list(_latest(answers, header.version).values())
    if sum(one.fenced == header.id for one in latest) < WRITE_QUORUM:
        return False
    late = {one.server for one in latest if header.id in (*one.late, *one.unheld)}
    return fences_for(header, latest) >= WRITE_QUORUM and _is_backed(answers, header, late)


def _is_backed(answers: Sequence[Answer], header: Header, late: set[bytes]) -> bool:
    """Whether every claim that is still to come will build on it."""
    counted = [answer for answer in answers if answer.counts and answer.floor < header.version]
    # A doubt is no promise to go on knowing. It may yet be refuted, unless four have a share.
    if len({server for server, _ in sources(counted, header.version)}) < READ_QUORUM:
        return False
    known = {other for answer in answers for other in answer.known.values()}
    backers = {
        key
        for key, one in _latest(answers, header.version).items()
        if twins.backs(one, header) and not _is_fenced_against(header, one, known)
    }
    return len(backers) >= WRITE_QUORUM and len(backers - late) >= READ_QUORUM


def fences_for(header: Header, answers: Sequence[Answer]) -> int:
    """How many holders keep every rival out. A fence does not count against a version that was there before it."""
    claimed = max(answer.claimed for answer in answers)
    fenced = [answer for answer in answers if answer.is_fenced(header.id, claimed)]
    held = (other for answer in fenced for other in {other for other, _ in answer.copies})
    line = twins.line_from(header.id, {other for answer in answers for other in answer.known.values()})
    rivals = Counter(
        other for other in held if other.sequence >= header.sequence + twins.SPAN and other.parent not in line
    )
    return len(fenced) - max(rivals.values(), default=0)


def findings(answers: Sequence[Answer], least_sequence: int = 0) -> dict[bytes, bool]:
    """What a holder can record, by id: True for a version that stays, and False for one that seven got late.

    Neither can change, so readers then need fewer holders to learn it.
    """
    late = Counter(version for answer in answers if answer.counts for version in set(answer.late))
    found = {version: False for version, count in late.items() if count >= WRITE_QUORUM}
    choice = choose(answers, more=False, overdue=True, least_sequence=least_sequence)
    if choice.verdict is Verdict.FOUND and choice.header and sum(answer.counts for answer in answers) >= WRITE_QUORUM:
        found[choice.header.id] = True
    return found


def is_acknowledged(answers: Sequence[Answer], header: Header) -> bool:
    """Whether seven witnesses would have acknowledged this version when they answered, which is as good as a save.

    A claim ends a server's acknowledgement, but its receipt is as good as a late one, and like one it counts only with
    others of the same stamp.
    """
    now, by_stamp = set(), defaultdict[int, set[bytes]](set)
    for answer in filter(lambda answer: answer.counts, answers):
        if (
            answer.highest() == header.sequence
            and answer.own_copies()[-1:] == [header]
            and not twins.has_twin(header, answer.known.values(), answer.floor)
        ):
            now.add(answer.server)
            by_stamp[answer.stamp].add(answer.server)
        elif answer.receipt and answer.receipt[0] == header.id:
            by_stamp[answer.receipt[1]].add(answer.server)
    return max(map(len, (now, *by_stamp.values()))) >= WRITE_QUORUM


def forced_floor(answers: Sequence[Answer], base: Header) -> Version:
    """A floor that makes room, once versions have piled up so far that servers would refuse every save.

    No reader passes over a version that seven hold and that has the floor's number, so nothing needs the older ones.
    But a delayed rival may still replace it, so the floor has only its number, and names no version as saved.
    """
    piled = max(sum(len(header.raw) for header in answer.known.values()) for answer in answers)
    if 2 * piled <= accept.MAX_HEADERS_BYTES:
        return NO_VERSION
    holdings = ({header.version for header in answer.own_copies()} for answer in answers if answer.counts)
    held = Counter(version for versions in holdings for version in versions if version <= base.version)
    return Version(
        max((version.sequence for version, count in held.items() if count >= WRITE_QUORUM), default=0), NO_ID
    )
