"""Which groups of files are out of reach and why, from what their holders say."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import READ_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.status_messages import GroupStatus, Status

LOST_DISKS_ADVICE = (
    "The files there are unavailable. Put the disks back, and nothing is lost. If the disks are gone, each file's"
    " writer must run 'tenfold revive'."
)
OLD_FILES_ADVICE = (
    "They are read again once seven of their servers have the disks back. If the disks are gone, each file's writer"
    " must run 'tenfold revive'; 'tenfold cp -r --salvage' copies out what is left."
)
STRANDED_ADVICE = (
    " Too much has been saved meanwhile for the servers to carry over to those disks, so keep the data folders that"
    " are in use now, and put back three disks at a time, waiting in between until the new files have ten shares."
)


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


class Losses(NamedTuple):
    groups: int
    """Those that have lost seven disks, and have not begun a new era."""
    files: int
    """Those from before a new era, which are unavailable."""
    stranded: bool = False
    """Putting the disks back would take shares of new files away."""

    @classmethod
    def of(cls, statuses: Iterable[Status | None]) -> "Losses":
        groups: set[int] = set()
        files: dict[int, int] = {}
        stranded = False
        for status in filter(None, statuses):
            stranded |= bool(status.stranded_files)
            groups.update(status.bereft_groups)
            for prefix, count in status.old_files:
                files[prefix] = max(count, files.get(prefix, 0))
        return cls(len(groups), sum(files.values()), stranded)

    @property
    def headline(self) -> str:
        """Empty if nothing is wrong."""
        if self.groups:
            verb = "has" if self.groups == 1 else "have"
            return f"{counted(self.groups, 'group')} of files {verb} lost too many disks"
        if self.files:
            return f"{counted(self.files, 'file')} cannot be read, because too many disks were lost"
        return ""

    @property
    def advice(self) -> str:
        advice = LOST_DISKS_ADVICE if self.groups else OLD_FILES_ADVICE if self.files else ""
        return advice and advice + STRANDED_ADVICE * self.stranded

    @property
    def warning(self) -> str:
        return self.headline and f"{self.headline}. {self.advice}"


class Blockage(NamedTuple):
    groups: int
    servers: list[bytes]
    """The silent servers that those groups wait for, the most needed first."""


def find_blockage(roster: Roster, answers: Mapping[bytes, list[GroupStatus]]) -> Blockage:
    """`answers` has an item for each server that answered."""
    reports: dict[Group, list[GroupStatus]] = defaultdict(list)
    for statuses in answers.values():
        for status in statuses:
            reports[status.group].append(status)
    needed, groups = Counter[bytes](), 0
    for group in Group(0, 0).at(roster.placement.bits):
        awaited = [key for status in reports[group] for key in status.awaited]
        if sum(status.witness for status in reports[group]) < READ_QUORUM:
            holders = [key for status in reports[group] for key in status.holders]
            awaited += holders or roster.placement.councillors(group)[:TOTAL_SHARES]
        if silent := [key for key in dict.fromkeys(awaited) if key not in answers and key not in roster.barred]:
            needed.update(silent)
            groups += 1
    return Blockage(groups, [key for key, _ in needed.most_common()])
