"""History that no key can erase. `model/holding.py` checks these rules.

1. A holder frees a copy only on the day (UTC) on which it came. Any other it *holds* for eight days, whatever the
   header that replaces it says. So what a file contained at each midnight can be restored for a week.
2. Days go by the holder's clock. Within an hour of midnight the day that the writer signed chooses between the two, so
   that all holders hold the same version of a busy file. A false day shifts midnight by that hour at most.
3. A device signs the day of its holders' median time, or a later one that it has just read. So a directory's version
   never names a file that counts as younger. It asks for that time before its first save, and signs an upload again
   if the day has changed before the commit. It asks again once its clock has been set.
4. A version from before history is held even on the day on which it came, since nothing else would keep it.
5. Holds never give way, and their owner pays for them. Files and all earlier versions stay under one *ceiling*.
   `server/history/ceiling.py` refuses the saves that would pass it.
6. What is only held is shown to nobody but servers and those who prove that they have the file's write cap.
7. A copy that comes beneath a higher claim may be of a save that is refused. It has no day, and so sees no midnight,
   until it is shown to stay. Four honest holders have acknowledged any saved version, so they have given it its day.
"""

from collections.abc import Collection
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.format.crypto import KEY_BYTES, Signer, is_signed, storage_index
from tenfold.format.deed import owner_of
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.file.quorums import WRITE_QUORUM
from tenfold.protocol.file.state import Copy, FileState

DAY_S = 86400
SLACK_S = 3600
HOLD_DAYS = 8
HOLD_S = HOLD_DAYS * DAY_S + 2 * SLACK_S
"""From a midnight. A thief can come 26 hours after it and leave no later one, and the member then has seven days."""
_DAY_BYTES = 2
NOT_YET = 1 << 30
"""Rule 7: in place of a copy's day."""


class Nights(NamedTuple):
    """The midnights at which a version was on a holder. Midnight N begins day N.

    A version is held if `last` is not 0. If `first` is above `last`, it is held although it saw no midnight.
    """

    first: int = 0
    last: int = 0

    @property
    def ends_s(self) -> int:
        return self.last and self.last * DAY_S + HOLD_S

    def covers(self, night: int) -> bool:
        return self.first <= night <= self.last

    def are_held(self, now_s: int) -> bool:
        """A hold that a clock far ahead has dated is not charged once that clock is right."""
        return (self.last - 2) * DAY_S <= now_s < self.ends_s

    def joined(self, other: "Nights") -> "Nights":
        """A span without midnights says nothing about them, and so widens none."""
        if not all(one.last and one.first <= one.last for one in (self, other)):
            return max(self, other, key=lambda one: (0 < one.first <= one.last, one.last))
        return Nights(min(self.first, other.first), max(self.last, other.last))


NO_NIGHTS = Nights()


def ceiling_bytes(quota_bytes: int) -> int:
    return quota_bytes * 3 // 2


def last_copy_goes_s(now_s: int) -> int:
    """When the hold ends on what is replaced or deleted now."""
    return Nights(0, now_s // DAY_S).ends_s


def nights_held(now_s: int) -> range:
    """The past midnights whose versions are still held."""
    return range((now_s - HOLD_S) // DAY_S + 1, now_s // DAY_S + 1)


# ---- The writer ----


def grid_time_s(own_s: int, leads_s: Collection[int]) -> int:
    """Rule 3, given how far each holder's clock leads the device's. Among seven, three liars cannot move the median."""
    return own_s + median_low(leads_s if len(leads_s) >= WRITE_QUORUM else [0, *leads_s])


def day_to_sign(time_s: int, read_day: int) -> int:
    """Rule 3."""
    return min(max(time_s // DAY_S, read_day), (time_s + SLACK_S) // DAY_S)


def day_section(day: int) -> bytes:
    return min(max(0, day), 256**_DAY_BYTES - 1).to_bytes(_DAY_BYTES)


def signed_day(header: Header) -> int:
    """0 if it has none."""
    return int.from_bytes(header.section(Tag.DAY)[:_DAY_BYTES])


# ---- A holder ----


def day_of(header: Header, now_s: int) -> int:
    """Rule 2: the day on which this version comes, or replaces another."""
    earliest, latest = (now_s - SLACK_S) // DAY_S, (now_s + SLACK_S) // DAY_S
    return earliest if earliest == latest else max(earliest, min(signed_day(header) or now_s // DAY_S, latest))


def dated(old: FileState, new: FileState, now_s: int) -> FileState:
    """With a day on each copy that has just come. Another share of the same version passes its day on."""
    copies, days = new.copies, {copy.header.id: copy.day for copy in old.copies}
    for at, copy in enumerate(copies):
        if 0 < copy.day < NOT_YET:
            continue
        header, day = copy.header, copy.day or days.get(copy.header.id)
        if day is None or day == NOT_YET:
            is_outbid = day == NOT_YET or new.claimed > header.sequence
            is_waiting = is_outbid and header.version != new.floor() and (header.id, True) not in new.findings
            day = NOT_YET if is_waiting else day_of(header, now_s)
        if day != copy.day:
            copies = *copies[:at], replace(copy, day=day), *copies[at + 1 :]
    return new if copies is new.copies else replace(new, copies=copies)


def is_late(copy: Copy, now_s: int) -> bool:
    """Whether other holders may have had it since an earlier day. One without a day counts as come just now."""
    return (day_of(copy.header, now_s) if copy.day == NOT_YET else copy.day) != signed_day(copy.header)


def with_day(state: FileState, version_id: bytes, day: int) -> FileState:
    """For a copy that repair or a hand-over has brought, and that other holders have had for longer."""
    copies = tuple(replace(c, day=min(c.day, day)) if c.header.id == version_id else c for c in state.copies)
    return state if copies == state.copies else replace(state, copies=copies)


def replacement(state: FileState) -> Header | None:
    """The version for whose sake copies have just left this state."""
    floor = state.floor()
    return next((header for header in state.headers() if header.version == floor), None) or state.newest()


def leaving_day(after: FileState, now_s: int) -> int:
    """Rule 2, for the copies that a change drops."""
    is_near_midnight = (now_s + SLACK_S) % DAY_S < 2 * SLACK_S
    return day_of(newer, now_s) if is_near_midnight and (newer := replacement(after)) else now_s // DAY_S


def is_held(copy: Copy, newer: Header, day: int) -> bool:
    """Rules 1 and 4, if that version replaces the copy on that day. A day far ahead came from a wrong clock."""
    header = copy.header
    is_from_before = not (header.history or Tag.DAY in header.tags) and Tag.DAY in newer.tags
    return not (header.deleted or copy.day == NOT_YET) and (is_from_before or not day <= copy.day <= day + 1)


def nights_of(copy: Copy, after: FileState, day: int) -> Nights:
    """For a copy that has left its file's state on that day. One that was handed over stays there as a doubt."""
    if (newer := replacement(after)) and is_held(copy, newer, day) and copy.header not in after.headers():
        return Nights(min(copy.day, day) + 1, day)
    return NO_NIGHTS


# ---- Signatures ----


def proof_for(file_key: Signer, asker: bytes) -> bytes:
    """Rule 6. It is of no use to another member."""
    return file_key.key + file_key.sign("held", asker)


def is_proof(proof: bytes, index: bytes, asker: bytes) -> bool:
    key = proof[:KEY_BYTES]
    return bool(proof) and storage_index(key) == index and is_signed([key], "held", asker, proof[KEY_BYTES:])


def taking_back_section(owner: Signer, index: bytes, sequence: int) -> bytes:
    """The owner's word that a save takes caps back. A colleague, who could otherwise use up its room, cannot sign."""
    return owner.sign("taking-back", index + sequence.to_bytes(8))


def takes_back(header: Header) -> bool:
    section, signed = header.section(Tag.TAKING_BACK), header.index + header.sequence.to_bytes(8)
    return bool(section) and is_signed([owner_of(header.deed).key], "taking-back", signed, section)
