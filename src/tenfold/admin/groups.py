"""Which groups of files are out of reach and why, from what their holders say."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from tenfold.format.chunks import RECORD_BYTES, TOTAL_SHARES
from tenfold.protocol.file.reading import LIARS, READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.protocol.wire.status_messages import GroupStatus, Status

HUNG_MS = 10_000
NEARLY_FULL = 0.8
CATCH_UP_S = 20
"""A server that has just started is given this long."""
LOST_DISKS_ADVICE = (
    "The files there are unavailable. Put the disks back, and nothing is lost. If the disks are gone, each file's"
    " writer must run 'tenfold revive'."
)
OLD_FILES_ADVICE = (
    "They are read again once seven of their servers have the disks back. If the disks are gone, each file's writer"
    " must run 'tenfold revive'; 'tenfold cp -r --salvage' copies out what is left."
)
GONE_DISK_ADVICE = "stop the server, remove progress/substitute* from its own folder, and start it again"
BLANK_ADVICE = (
    "Put the disks back, and nothing is lost. If they are gone, each file's writer must run 'tenfold revive' with a"
    f" copy, and each of those disks' volunteers must {GONE_DISK_ADVICE}."
)
STRANDED_ADVICE = (
    "Too much has been saved since the disks were lost for the servers to carry over to them. If they are to be put"
    " back, keep the data folders that are in use now, and put back three disks at a time, waiting in between until the"
    " new files have ten shares."
)


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


class Losses(NamedTuple):
    groups: int
    """Those that have lost seven disks, and have not begun a new era."""
    files: int
    """Those from before a new era, which are unavailable."""
    stranded: bool = False
    """Putting the disks back would take more shares of new files away than they can spare."""
    blank: int = 0
    """Groups in a new era that have no trace of their older files, while the disks may yet return."""

    @classmethod
    def of(cls, statuses: Iterable[Status | None]) -> "Losses":
        heard = list(filter(None, statuses))
        groups = {prefix for status in heard for prefix in status.bereft_groups}
        files = sum(dict(sorted(pair for status in heard for pair in status.old_files)).values())  # Each one's most.
        blank = {prefix for status in heard for prefix in status.blank_groups}
        stranded = sum(bool(status.stranded_files) for status in heard)
        return cls(len(groups), files, stranded > min(LIARS, len(heard) // 2), len(blank))

    @property
    def headline(self) -> str:
        """Empty if nothing is wrong."""
        if self.groups:
            verb = "has" if self.groups == 1 else "have"
            return f"{counted(self.groups, 'group')} of files {verb} lost too many disks"
        if self.blank:
            return f"{counted(self.blank, 'group')} lost all ten disks, and no older file there can be read"
        if self.files:
            return f"{counted(self.files, 'file')} cannot be read, because too many disks were lost"
        return ""

    @property
    def advice(self) -> str:
        cases = (self.groups, LOST_DISKS_ADVICE), (self.blank, BLANK_ADVICE), (self.files, OLD_FILES_ADVICE)
        advice = next((advice for count, advice in cases if count), "")
        return f"{advice} {STRANDED_ADVICE}".lstrip() if self.stranded else advice

    @property
    def warning(self) -> str:
        return f"{self.headline}. {self.advice}" if self.headline else self.advice


def count_unrecoverable(statuses: Iterable[Status | None]) -> int:
    """The files of which repair finds fewer than three shares. Four must say so: one may only have a bad line."""
    counts: dict[int, list[int]] = defaultdict(list)
    for prefix, count in (pair for status in statuses if status for pair in dict(status.unrecoverable).items()):
        counts[prefix].append(count)
    return sum(sorted(told)[-LIARS - 1] for told in counts.values() if len(told) > LIARS)


def is_hung(status: Status) -> bool:
    """Such a server still reports its status, and answers nothing else."""
    return status.disk_stalled_ms > HUNG_MS


def what_is_full(status: Status) -> str:
    """Why a server refuses new files and growth: "disk", "memory", or nothing."""
    if status.used_bytes + MAX_RUN_CHUNKS * RECORD_BYTES >= NEARLY_FULL * status.disk_bytes:
        return "disk"
    return "memory" if status.list_bytes > status.list_limit_bytes else ""


class Blockage(NamedTuple):
    groups: int = 0
    servers: Sequence[bytes] = ()
    """The silent servers that those groups wait for, the most needed first."""
    unpolled: bool = False
    """Too few of some council are left for a poll. Revoking the others does not mend that."""
    unreadable: int = 0
    unsavable: int = 0
    full: int = 0
    """The groups that have fewer than four witnesses, fewer than seven, and fewer than seven with room."""
    thin: int = 0
    """As `unsavable`, without counting on servers that have just started."""


def find_blockage(roster: Roster, answers: Mapping[bytes, tuple[Status, list[GroupStatus]]]) -> Blockage:
    """`answers` has an item for each server that answered, unless it is hung."""
    reports: dict[Group, dict[bytes, GroupStatus]] = defaultdict(dict)
    for key, (_, statuses) in answers.items():
        for status in statuses:
            for group in status.group.at(roster.placement.bits):
                reports[group][key] = status
    needed, counts = Counter[bytes](), Counter(groups=0, unpolled=0, unreadable=0, unsavable=0, full=0)
    for group in Group(0, 0).at(roster.placement.bits):
        told = reports[group].values()
        awaited = [key for status in told for key in status.awaited]
        if sum(status.witness for status in told) < READ_QUORUM:
            holders = [key for status in told for key in status.holders]
            awaited += holders or roster.placement.councillors(group)[:TOTAL_SHARES]
        unpolled = not all(status.polled for status in told)
        gone = () if unpolled else roster.barred
        if silent := [key for key in dict.fromkeys(awaited) if key not in answers and key not in gone]:
            needed.update(silent)
            counts.update(groups=1, unpolled=unpolled)
        able = [answers[key][0] for key, one in reports[group].items() if one.witness or _is_starting(answers[key][0])]
        counts.update(thin=sum(status.witness for status in told) < WRITE_QUORUM)
        counts.update(unreadable=len(able) < READ_QUORUM, unsavable=len(able) < WRITE_QUORUM)
        counts.update(full=len(able) >= WRITE_QUORUM > sum(not what_is_full(status) for status in able))
    servers = [key for key, _ in needed.most_common()]
    shortages = (counts[kind] for kind in ("unreadable", "unsavable", "full", "thin"))
    return Blockage(counts["groups"], servers, bool(counts["unpolled"]), *shortages)


def _is_starting(status: Status) -> bool:
    return status.uptime_s < CATCH_UP_S
