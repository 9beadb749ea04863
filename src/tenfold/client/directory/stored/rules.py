"""What a directory's row counts as, and what is left to do about it. All such rules are here, and none does any I/O.

A name is in one file and what it leads to in another, and no save spans two. So a change that concerns both takes
three steps. An edit of the directory first writes the change into the row. One save of some other file then decides
it. A last edit rewrites the row as what it has become. A device can die between any two.

Until the last step the row is in doubt, and whoever meets it asks the deciding file (`asking.py`). Every device gets
the same answer, so the change takes effect at that one save. Anyone who may write the directory may do the last step.
`intents` decodes a row's marks, each into an `Intent`: the deciding file, and what the name leads to either way.

| Change | The row has | It is done once | Until then the row counts as | Afterwards as |
|---|---|---|---|---|
| `MOVING` | a ticket, and is leaving | the verdict says so | itself | nothing |
| | and is leaving, but for its copy | | itself | an entry of the trash |
| | and is arriving | | nothing | itself |
| | and is replaced | | itself | its heir |
| `UNSHARING` | `next_cap` | its file is closed in favour of the copy | itself | the copy |
| `CLOSING` | that state | its directory is marked as emptied, or deleted | itself | nothing |
| `MAKING` | the state `NEW` | its file exists; it is off if that is deleted | an empty file | itself; nothing if off |

A rename over a file marks two rows, which are read together and before any of these. Its rules are in
`renames/renaming.py`. The marks that only earlier releases set change nothing here: see `legacy/marks.py`.

A hidden row counts as no name. It keeps the key of a file that has none, so that the file can always be freed.

| Hidden row | What another session does |
|---|---|
| `HELD`, with a label | Files it in the trash, and then drops the row |
| `EXPECTED`, or `HELD` | Waits while its own session renews it, and then discards it |
| `DISCARDED` | Frees its file, and then drops the row |

Clocks only decide when another session steps in. It discards a row by an edit, and a file gets its name by an edit
that finds the row still expected, so one of the two fails. A wrong clock can cost an upload, never a file with a name.
"""

import enum
from typing import NamedTuple

from tenfold.client.directory.entry import Entry, Role, State
from tenfold.client.directory.names import conflict_name
from tenfold.client.directory.trash.trashed import is_bound_for_trash
from tenfold.format.caps import Cap
from tenfold.format.verdict import Verdict


class Pending(enum.Enum):
    MOVING = enum.auto()
    UNSHARING = enum.auto()
    CLOSING = enum.auto()
    MAKING = enum.auto()


Outcome = Verdict
"""What the deciding file says of a change."""


class Step(enum.Enum):
    NONE = enum.auto()
    REWRITE = enum.auto()
    """Put what the row counts as in its place."""
    MAKE_FILE = enum.auto()
    FILE_IN_TRASH = enum.auto()
    DISCARD_WHEN_DUE = enum.auto()
    FREE = enum.auto()


class Intent(NamedTuple):
    """A change that leaves a named row in doubt. Each side is what the name leads to, or None if there is no name."""

    change: Pending
    row: Entry
    """As it is stored."""
    decider: Cap | None
    """The file whose save decides it."""
    before: Entry | None
    after: Entry | None
    called_off: Entry | None

    def counts_as(self, outcome: Outcome) -> Entry | None:
        return {Outcome.OPEN: self.before, Outcome.DONE: self.after, Outcome.OFF: self.called_off}[outcome]

    def next_step(self, outcome: Outcome) -> Step:
        """For a session that has only read the row, and may write it."""
        if outcome is not Outcome.OPEN:
            return Step.REWRITE
        return Step.MAKE_FILE if self.change is Pending.MAKING else Step.NONE


def intents(row: Entry) -> list[Intent]:
    """Decodes the row's marks, in the order in which they are asked about."""
    marks = (
        (moving, row.move),
        (unsharing, row.next_cap),
        (closing, row.state is State.CLOSING),
        (making, row.state is State.NEW),
    )
    return [decode(row) for decode, mark in marks if mark]


def is_in_doubt(row: Entry) -> bool:
    return bool(row.renaming or intents(row))


def moving(row: Entry) -> Intent:
    assert row.move
    bare = row.but(move=None).noting(fingerprint=0) if leaves_a_copy(row) else row.but(move=None)
    before, after = (None, bare) if row.move.role is Role.ARRIVING else (bare, row.move.heir)
    return Intent(Pending.MOVING, row, row.move.ticket.cap, before, after, called_off=before)


def unsharing(row: Entry) -> Intent:
    return Intent(Pending.UNSHARING, row, row.cap, row, row.superseded(), called_off=row)


def closing(row: Entry) -> Intent:
    return Intent(Pending.CLOSING, row, row.cap, row, None, called_off=row)


def making(row: Entry) -> Intent:
    return Intent(Pending.MAKING, row, row.cap, row, row.but(state=State.NAMED, until_s=0), called_off=None)


def leaves_a_copy(row: Entry) -> bool:
    """Whether it is a copy that arrives elsewhere, while this very file goes to the trash."""
    return bool(row.move and row.move.role is Role.LEAVING and row.serial and row.copied_serial == row.serial)


def without_verdict(row: Entry) -> list[Entry]:
    """The entries for a row whose verdict may be on lost disks. The first has the row's name.

    The other row may have been rewritten either way. So the moved file is kept as a link, which can never free it.
    """
    intent = moving(row)
    before, after = intent.before, intent.after
    moved = after or before
    assert moved
    link = moved.without_caps().but(owned=False, register=0)
    if not (before and after):
        return [moved if leaves_a_copy(row) else link]
    assert row.move
    return [before, link.but(name=conflict_name(row.name, row.move.ticket.cap.index))]


def hidden_step(row: Entry) -> Step:
    """For a session that has read another's hidden row."""
    if is_bound_for_trash(row):
        return Step.FILE_IN_TRASH
    return Step.FREE if row.state is State.DISCARDED else Step.DISCARD_WHEN_DUE
