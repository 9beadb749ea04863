"""Why a reader, or a writer choosing its base, trusts one version.

Once a version is saved, at most three witnesses are ignorant of it. So among four or more witnesses, take the
versions that they name, newest first:

- three servers offer three distinct shares: that is the one;
- seven witnesses deny it: it was not saved, try the next;
- more answers may still come: wait;
- four witnesses deny it, and nothing shows it saved: try the next;
- otherwise the file is unavailable, unless more shares of that version turn up.

Seven denials outvote three liars and four outvote none, so four are settled for only when no more will come.
A version from before the witnesses' era is never the one, however many offer it: see `eras.py`.

`quorum.py` says who counts as a witness, and `format/validate.py` why the version's bytes can be trusted.
"""

import enum
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

import msgspec

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.statements import NO_ID, NO_VERSION, Claim, Header, Statement, Version
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import Receipt
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.messages import Report

WRITE_QUORUM = 7
LIARS = TOTAL_SHARES - WRITE_QUORUM
"""How many of a file's holders may lie, refuse or be away without harm. One more can block a save."""
READ_QUORUM = LIARS + 1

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
        return cls(
            server, counts, copies, known, floor, claimed, report.receipt, report.standing.stamp, report.standing.slot
        )

    def own_copies(self) -> list[Header]:
        """Spare copies may repeat another holder's share, so they never count toward seven."""
        return [header for header, share in self.copies if share == self.slot]

    def highest(self) -> int:
        return max(self.claimed, self.floor.sequence, *(version.sequence for version in self.known))


class Verdict(enum.Enum):
    WAIT = enum.auto()
    FOUND = enum.auto()
    SHORT = enum.auto()
    """The version cannot be passed over, but these answers do not show three shares of it on three servers."""
    ABSENT = enum.auto()
    BYGONE = enum.auto()
    """The version is of an earlier era, so newer ones may have been lost without trace. See `eras.py`."""
    UNAVAILABLE = enum.auto()


class Choice(msgspec.Struct, gc=False):
    verdict: Verdict
    header: Header | None = None
    """With WAIT or SHORT, the version in the way. It may be used if three shares of it turn up."""
    floor: Version = NO_VERSION


def sources(answers: Sequence[Answer], version: Version) -> list[Source]:
    """Each (server, share number) that offers a version."""
    return [(answer.server, share) for answer in answers for header, share in answer.copies if header.id == version.id]


def distinct_shares(offers: Iterable[Source]) -> int:
    return len({share for _, share in offers})


def is_spread(offers: Sequence[Source]) -> bool:
    """One liar can offer three shares of an edit that needs no data, even if every server refused it."""
    return min(len({server for server, _ in offers}), distinct_shares(offers)) >= NEEDED_SHARES


def choose(answers: Sequence[Answer], *, more: bool, floor: Version = NO_VERSION, writing: bool = False) -> Choice:
    """Pick the version to read or build on. `more` says that answers may still come; `floor` is known to be saved.

    A writer passes over a version that seven deny even if three offer it, since those three may be liars.
    """
    witnesses = [answer for answer in answers if answer.counts]
    if len(witnesses) < (WRITE_QUORUM if more else READ_QUORUM):
        return Choice(Verdict.WAIT if more else Verdict.UNAVAILABLE)
    known: dict[Version, Header] = {}
    for answer in answers:
        known |= answer.known
        floor = max(floor, answer.floor)
    for version in sorted(known, reverse=True):
        if version < floor:
            break
        denials = 0 if version == floor else sum(version not in witness.known for witness in witnesses)
        if writing and denials >= WRITE_QUORUM:
            continue
        if is_spread(sources(answers, version)):
            return Choice(Verdict.FOUND, known[version], floor)
        if denials >= WRITE_QUORUM:
            continue
        if more:
            return Choice(Verdict.WAIT, known[version], floor)
        if denials < READ_QUORUM:
            return Choice(Verdict.SHORT, known[version], floor)
    if more:
        return Choice(Verdict.WAIT)
    return Choice(Verdict.ABSENT if floor == NO_VERSION else Verdict.UNAVAILABLE)


def within_era(choice: Choice, least_sequence: int) -> Choice:
    """The last word on a choice, once the witnesses have shown where their era begins."""
    if choice.header and choice.header.sequence < least_sequence:
        return Choice(Verdict.BYGONE, choice.header)
    return choice


def is_settled(answers: Sequence[Answer], header: Header, floor: Version) -> bool:
    """Whether every later version will descend from this one.

    That holds if it is known to be saved, or if seven witnesses would acknowledge it now. A claim ends that, but
    its receipt is as good as a late acknowledgement, and like one it counts only with others of the same stamp.
    """
    now, by_stamp = 0, Counter[int]()
    for answer in filter(lambda answer: answer.counts, answers):
        if answer.highest() == header.sequence and answer.own_copies()[-1:] == [header]:
            now += 1
            by_stamp[answer.stamp] += 1
        elif answer.receipt and answer.receipt[0] == header.id:
            by_stamp[answer.receipt[1]] += 1
    return header.version == floor or max((now, *by_stamp.values())) >= WRITE_QUORUM


def forced_floor(answers: Sequence[Answer], base: Header) -> Version:
    """A floor that makes room, once versions have piled up so far that servers would refuse every save.

    No reader can pass over a version that seven hold, so nothing needs the older ones. But a delayed rival may still
    replace it, so the floor has only its number, and names no version as saved.
    """
    piled = max(sum(len(header.raw) for header in answer.known.values()) for answer in answers)
    if 2 * piled <= accept.MAX_HEADERS_BYTES:
        return NO_VERSION
    holdings = ({header.version for header in answer.own_copies()} for answer in answers if answer.counts)
    held = Counter(version for versions in holdings for version in versions if version <= base.version)
    return Version(
        max((version.sequence for version, count in held.items() if count >= WRITE_QUORUM), default=0), NO_ID
    )
