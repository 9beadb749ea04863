"""How a removed name is written down: first as a hidden row of its directory, then as an entry of that one's trash.

A trash is a directory file whose key follows from its directory's secret. So a read cap does not lead to it, and
release 0.3.0 never meets it. To that release the hidden row is a file that is held open for 30 days.
"""

import re
from typing import NamedTuple, Self

from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.names import fold
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash

KEPT_S = 30 * 86_400
_LATE_US = 60 * 10**6
"""A name that is filed sooner after its label's time counts its days from that."""

EARLIER = "."
"""The name of an entry that leads to the trash which the directory had before it was unshared."""

PRECAUTION = 0xFFFF
"""The nonce of a copy that nobody has removed, and that is kept only in case. It gives way before the rest."""

_LABEL = re.compile(r"([0-9a-f]{14})([0-9a-f]{4})([rc])")


def trash_cap(directory: WriteCap) -> WriteCap:
    return WriteCap(tagged_hash("trash", directory.body), directory=True)


class Label(NamedTuple):
    """Follows the name in the hidden row's key, and precedes it in the trash."""

    removed_us: int
    nonce: int
    closed: bool = False
    """It was a directory that had been emptied. That is deleted, and the entry leads to its trash instead."""

    @property
    def is_precaution(self) -> bool:
        return self.nonce == PRECAUTION and not self.closed

    def __str__(self) -> str:
        return f"{self.removed_us:014x}{self.nonce:04x}{'c' if self.closed else 'r'}"

    @classmethod
    def split(cls, text: str) -> tuple[Self, str] | None:
        """The label that the text starts with, and the rest."""
        match = _LABEL.match(text)
        return (cls(int(match[1], 16), int(match[2], 16), match[3] == "c"), text[match.end() :]) if match else None


def is_bound_for_trash(row: Entry) -> bool:
    return row.state is State.HELD and bool(_LABEL.fullmatch(row.name.partition(HIDDEN)[2]))


def row_for(entry: Entry, label: Label, directory: WriteCap) -> Entry:
    """A symlink or a link has no file to free. Its row has the key of one that is never made, and carries the entry."""
    key = f"{entry.name}{HIDDEN}{label}"
    if not entry.counted:
        unused = WriteCap(tagged_hash("no-file", directory.body + key.encode()))
        entry = Entry.for_cap(key, unused).but(digest=entry.but(state=State.NAMED).pack(directory))
    return entry.but(name=key, state=State.HELD, until_s=label.removed_us // 10**6 + KEPT_S)


def closing(entry: Entry, now_us: int, *, final: bool) -> Entry:
    """An empty directory that is about to be deleted. `until_s` says that its trash is to outlive it."""
    return entry.but(state=State.CLOSING, ctime_ns=now_us * 1000, until_s=0 if final else now_us // 10**6 + KEPT_S)


def closed_row(entry: Entry, directory: WriteCap) -> Entry:
    """For a closing directory that is now deleted. Every session that finds it so makes the same row."""
    trash = Entry.for_cap(entry.name, trash_cap(entry.write_cap), entry.mode, owned=True)
    label = Label(entry.ctime_ns // 1000, int.from_bytes(entry.write_cap.index[:2]), closed=True)
    return row_for(trash, label, directory)


def earlier_row(old: WriteCap, new: WriteCap, now_us: int) -> Entry:
    return row_for(Entry.for_cap(EARLIER, trash_cap(old), owned=True), Label(now_us, 0, closed=True), new)


def entry_for(row: Entry, directory: WriteCap, filed_us: int = 0) -> Entry:
    """What the row becomes in the trash. Its remover's clock may have been slow, so `ctime_ns` gets a later filing."""
    name, _, label = row.name.partition(HIDDEN)
    entry = row if row.counted else Entry.parse(fold(name), row.digest, directory)
    ctime_ns = min(filed_us * 1000, 2**63 - 1) if filed_us > int(label[:14], 16) + _LATE_US else 0
    return entry.but(name=label + name, state=State.NAMED, until_s=0, mover=0, ctime_ns=ctime_ns)
