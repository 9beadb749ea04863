"""How a removed name is written down: first as a hidden row of its directory, then as an entry of that one's trash.

A trash is a directory file whose key follows from its directory's secret. So a read cap does not lead to it.

Two times are kept. The label's orders the removals, and is the best estimate of the true date. The 30 days count from
the latest date that anyone gave, be it the remover or the servers, so that no slow clock can shorten them.
"""

import enum
from typing import NamedTuple, Self

from tenfold.client.directory.entry import HIDDEN, NO_NOTES, Entry, State
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.names import TRASH_LABEL, fold
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash

KEPT_S = 30 * 86_400
LATE_US = 60 * 10**6
"""A name that is filed sooner after its label's time counts its days from that."""

EARLIER = "."
"""The name of an entry that leads to the trash which the directory had before it was unshared."""

PRECAUTION = 0xFFFF
"""The nonce of a copy that nobody has removed, and that is kept only in case. It gives way before the rest."""


def trash_cap(directory: WriteCap) -> WriteCap:
    return WriteCap(tagged_hash("trash", directory.body), directory=True)


class How(enum.StrEnum):
    """How a name was removed, which decides what restoring does with it."""

    REMOVED = "r"
    SPENT = "s"
    """A log or temporary file that its program seemed to have done with. It is restored only by name."""
    EMPTIED = "e"
    """A directory from which names may have been removed first, one by one. They come back with it."""
    CLOSED = "c"
    """The same, but the directory is deleted, and the entry leads to its trash. Up to 0.5.0, `rmdir` did that."""


class Label(NamedTuple):
    """Follows the name in the hidden row's key, and precedes it in the trash."""

    removed_us: int
    nonce: int
    how: How = How.REMOVED

    @property
    def closed(self) -> bool:
        return self.how is How.CLOSED

    @property
    def is_precaution(self) -> bool:
        return self.nonce == PRECAUTION and not self.closed

    @property
    def is_temporary(self) -> bool:
        """Its own maker removed it within moments. See `removal/births.py`."""
        return self.is_precaution and self.how is How.SPENT

    def __str__(self) -> str:
        return f"{self.removed_us:014x}{self.nonce:04x}{self.how}"

    @classmethod
    def split(cls, text: str) -> tuple[Self, str] | None:
        """The label that the text starts with, and the rest."""
        match = TRASH_LABEL.match(text)
        return (cls(int(match[1], 16), int(match[2], 16), How(match[3])), text[match.end() :]) if match else None


def is_bound_for_trash(row: Entry) -> bool:
    return row.state is State.HELD and bool(TRASH_LABEL.fullmatch(row.name.partition(HIDDEN)[2]))


def is_temporary(row: Entry) -> bool:
    """For a row that is bound for the trash."""
    return bool((found := Label.split(row.name.partition(HIDDEN)[2])) and found[0].is_temporary)


def row_for(entry: Entry, label: Label, directory: WriteCap, own_us: int = 0) -> Entry:
    """A symlink or a link has no file to free. Its row has the key of one that is never made, and carries the entry.

    `own_us` is the date by the remover's clock.
    """
    key = f"{entry.name}{HIDDEN}{label}"
    if not entry.counted:
        unused = WriteCap(tagged_hash("no-file", directory.body + key.encode()))
        entry = Entry.for_cap(key, unused).but(digest=entry.but(state=State.NAMED).pack(directory))
    return entry.but(name=key, state=State.HELD, is_reopening=False, until_s=_until_s(label.removed_us, own_us))


def closing(entry: Entry, now_us: int, own_us: int, *, final: bool) -> Entry:
    """An empty directory that is about to be removed. `until_s` says that it is bound for the trash."""
    return entry.but(state=State.CLOSING, ctime_ns=now_us * 1000, until_s=0 if final else _until_s(now_us, own_us))


def emptied_row(entry: Entry, directory: WriteCap) -> Entry:
    """For a closing directory that is now marked as emptied. Every session that finds it so makes the same row."""
    return row_for(entry, _label_of(entry, How.EMPTIED), directory, _since_us(entry))


def closed_row(entry: Entry, directory: WriteCap) -> Entry:
    """The same for one that is deleted."""
    trash = Entry.for_cap(entry.name, trash_cap(entry.write_cap), entry.mode, owned=True)
    return row_for(trash, _label_of(entry, How.CLOSED), directory)


def earlier_row(old: WriteCap, new: WriteCap, now_us: int) -> Entry:
    return row_for(Entry.for_cap(EARLIER, trash_cap(old), owned=True), Label(now_us, 0, How.CLOSED), new)


def entry_for(row: Entry, directory: WriteCap, filed_us: int = 0) -> Entry:
    """What the row becomes in the trash. If its 30 days begin later than its label says, `ctime_ns` has when."""
    name, _, label = row.name.partition(HIDDEN)
    entry = row if row.counted else Entry.parse(fold(name), row.digest, directory)
    since_us = max(filed_us, _since_us(row))
    ctime_ns = min(since_us * 1000, 2**63 - 1) if since_us > int(label[:14], 16) + LATE_US else 0
    return legacy_marks.unstamped(entry).but(name=label + name, state=State.NAMED, until_s=0, ctime_ns=ctime_ns)


def as_removed_link(entry: Entry) -> Entry:
    """A hard link that its register does not count."""
    return entry.without_caps().but(owned=False, register=0, token=0).noting(former_register=entry.register)


def without_trash_notes(entry: Entry) -> Entry:
    return entry.but(trash=NO_NOTES)


def _label_of(closed: Entry, how: How) -> Label:
    return Label(closed.ctime_ns // 1000, int.from_bytes(closed.write_cap.index[:2]), how)


def _until_s(*dates_us: int) -> int:
    return max(dates_us) // 10**6 + KEPT_S


def _since_us(row: Entry) -> int:
    return (row.until_s - KEPT_S) * 10**6
