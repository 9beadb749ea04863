"""Which groups of files are out of reach and why, from what their holders say."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from tenfold.format.chunks import RECORD_BYTES, TOTAL_SHARES
from tenfold.protocol.file.reading import LIARS, READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.view import View
from tenfold.protocol.wire.group_messages import Seen
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.protocol.wire.status_messages import GroupStatus, Status

HUNG_MS = 10_000
NEARLY_FULL = 0.8
CATCH_UP_S = 20
"""A server that has just started is given this long."""
LOST_DISKS_ADVICE = (
    "The files there are unavailable, and no new ones can be made. If disks are missing, put them back. If this began"
    " when data folders were swapped, go back to those that were used last. If other files are unavailable then, run"
    " half of those servers on each set of folders until all have caught up. If the disks are gone for good, a"
    " volunteer runs 'tenfold server declare-lost', and each file's writer runs 'tenfold revive'."
)
OLD_FILES_ADVICE = (
    "The disks have been declared lost, so each file's writer must run 'tenfold revive';"
    " 'tenfold cp -r --salvage' copies out what is left."
)


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


class Losses(NamedTuple):
    groups: int
    """Those that have lost seven disks, and have not begun a new era."""
    files: int
    """Those from before a new era, which are unavailable."""

    @classmethod
    def of(cls, statuses: Iterable[Status | None]) -> "Losses":
        heard = list(filter(None, statuses))
        groups = {prefix for status in heard for prefix in status.bereft_groups}
        files = sum(dict(sorted(pair for status in heard for pair in status.old_files)).values())  # Each one's most.
        return cls(len(groups), files)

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
        return LOST_DISKS_ADVICE if self.groups else OLD_FILES_ADVICE if self.files else ""

    @property
    def warning(self) -> str:
        return f"{self.headline}. {self.advice}" if self.headline else ""


def count_unrecoverable(statuses: Iterable[Status | None]) -> int:
    """The files of which repair finds fewer than three shares."""
    return _count_files(status.unrecoverable for status in statuses if status)


def count_undecided(statuses: Iterable[Status | None]) -> int:
    """The files that an unfinished save keeps from being read."""
    return _count_files(status.undecided for status in statuses if status)


def _count_files(reports: Iterable[Iterable[tuple[int, int]]]) -> int:
    """From each server's counts by group. Four must say so: one may only have a bad line."""
    counts: dict[int, list[int]] = defaultdict(list)
    for prefix, count in (pair for report in reports for pair in dict(report).items()):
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


def has_no_room(used_bytes: int, disk_bytes: int) -> bool:
    """Not even the part that growth leaves free, which members' files alone seldom bring about."""
    return 0 < disk_bytes <= used_bytes


def no_room_advice(names: str) -> str:
    return (
        f"No room at all is left for {names}, as when another program fills a disk or 'disk' is set too low."
        " Edits, deletions and restarts there can fail, and a file whose edit failed can be unavailable,"
        " until the volunteer makes room"
    )


class Blockage(NamedTuple):
    groups: int = 0
    servers: Sequence[bytes] = ()
    """The silent servers that those groups wait for, the most needed first."""
    unpolled: bool = False
    """Some group has no holder left, or too few councillors for a poll. Revoking the others does not mend that."""
    unreadable: int = 0
    unsavable: int = 0
    full: int = 0
    """The groups in which a read would fail, a save would, and a new file would for lack of room."""
    thin: int = 0
    """Those with fewer than seven witnesses, not counting on servers that have just started."""
    councillors: Sequence[bytes] = ()
    """The silent servers of the groups that have too few councillors up for a save, or for replacing holders."""
    doubtful: bool = False
    """The silent servers may be up, and their answers held up on the asker's line."""


Answers = Mapping[bytes, tuple[Status, list[GroupStatus]]]
"""An item for each server that answered, unless it is hung."""


def _reports(roster: Roster, answers: Answers) -> dict[Group, dict[bytes, GroupStatus]]:
    bits = roster.placement.bits
    reports: dict[Group, dict[bytes, GroupStatus]] = {group: {} for group in Group(0, 0).at(bits)}
    for key, (_, statuses) in answers.items():
        for status in statuses:
            for group in status.group.at(bits):
                reports[group][key] = status
    return reports


def _able(told: Mapping[bytes, GroupStatus], answers: Answers) -> list[bytes]:
    """The witnesses, and after them the holders that have only just started."""
    able = (key for key, one in told.items() if one.witness or answers[key][0].uptime_s < CATCH_UP_S)
    return sorted(able, key=lambda key: not told[key].witness)


def short_groups(roster: Roster, answers: Answers) -> dict[Group, bytes]:
    """The groups in which a read, a save or a change depends on the council, each with a holder to ask for the view."""
    reports = _reports(roster, answers).items()
    return {
        group: [*able, *told][0] for group, told in reports if told and len(able := _able(told, answers)) < TOTAL_SHARES
    }


def holders_to_name(roster: Roster, answers: Answers) -> set[bytes]:
    """The servers whose lists of holders `find_blockage` needs. All the lists of a large grid take megabytes."""
    reports = _reports(roster, answers).values()
    return {key for told in reports if sum(one.witness for one in told.values()) < READ_QUORUM for key in told}


def unpolled_groups(roster: Roster, answers: Answers) -> list[Group]:
    """Those in which a holder's last poll failed. That may be long ago, or a lie, so the council is asked again."""
    return [group for group, told in _reports(roster, answers).items() if not all(one.polled for one in told.values())]


def find_blockage(
    roster: Roster, answers: Answers, views: Mapping[Group, View], polls: Mapping[Group, Mapping[bytes, Seen]]
) -> Blockage:
    """`views` are those of the `short_groups`, and `polls` those of the `unpolled_groups`.

    The rules are the servers' own, in `protocol/membership/quorum.py`. To replace a holder they must poll the council,
    and enough of it must record the change. A revoked key counts toward those, and never toward a poll.
    """
    needed, councillors, counts = Counter[bytes](), Counter[bytes](), Counter[str]()
    up = dict.fromkeys(answers, True)
    for group, reports in _reports(roster, answers).items():
        told = reports.values()
        needs_no_poll = sum(one.witness and not (one.has_doubts and one.awaited) for one in told) >= TOTAL_SHARES
        awaited = [] if needs_no_poll else [key for status in told for key in status.awaited]
        if sum(status.witness for status in told) < READ_QUORUM:
            holders = [key for status in told for key in status.holders]
            awaited += holders or roster.placement.councillors(group)[:TOTAL_SHARES]
        able = [answers[key][0] for key in _able(reports, answers)]
        unpolled = not reports  # Only a holder begins a change.
        if view := views.get(group):
            unpolled = not quorum.is_polled(view, up)
            if group in polls:  # This also shows who has lost a disk, and so counts for less.
                unpolled = not quorum.is_answered(view, polls[group], roster.barred, current=True)
            if len(able) < WRITE_QUORUM and (unpolled or not quorum.is_recorded(view, up, roster.barred)):
                awaited += view.everyone
        gone = () if unpolled else roster.barred
        if silent := [key for key in dict.fromkeys(awaited) if key not in answers and key not in gone]:
            needed.update(silent)
            counts.update(groups=1, unpolled=unpolled)
        readable, savable = len(able) >= READ_QUORUM, len(able) >= WRITE_QUORUM
        if readable and view:
            view = quorum.to_poll(view, group, roster)
            readable = len(able) > WRITE_QUORUM or quorum.is_polled(view, up)
            # A save that needs all ten has a lone absent holder replaced. Others would have been by now.
            can_fill = all(sum(key in up for key in one.members) >= quorum.majority(one) for one in view.councils)
            gets_ten = len(able) == TOTAL_SHARES - 1 and can_fill and len(up.keys() & view.everyone) >= TOTAL_SHARES
            if savable and not (savable := gets_ten or quorum.is_polled(view, up, spare=LIARS)):
                councillors.update(key for key in view.everyone if key not in up and key not in roster.barred)
        if view and len(able) < WRITE_QUORUM and not quorum.is_recorded(view, up, roster.barred, takeover=True):
            councillors.update(key for key in view.everyone if key not in up and key not in roster.barred)
        counts.update(thin=sum(status.witness for status in told) < WRITE_QUORUM)
        counts.update(unreadable=not readable, unsavable=not savable)
        counts.update(full=savable and sum(not what_is_full(status) for status in able) < WRITE_QUORUM)
    servers, missed = ([key for key, _ in keys.most_common()] for keys in (needed, councillors))
    unreadable, unsavable, full, thin = (counts[kind] for kind in ("unreadable", "unsavable", "full", "thin"))
    return Blockage(counts["groups"], servers, bool(counts["unpolled"]), unreadable, unsavable, full, thin, missed)
