"""What the fields mean that only earlier releases set. Nothing outside this package reads them.

| Field | Set by | Says that | Finished by |
|---|---|---|---|
| `mover` | 0.5.0 and older | A move or link began or ended at this name, and may have left another | `moves.py` |
| `turning` | 0.5.0 and older | The name's pointers may not lead to its file yet | `renames.py` |
| `replaced_at` | 0.5.0 and older | Later versions of the row's `caps` than these have to be kept | `renames.py` |
| `borrowed_key` | 0.2.0 | Some of the file is sealed under this key of another | `mending.py` |

None changes what a row counts as.
"""

from tenfold.client.directory.entry import Entry


def is_stamped(row: Entry) -> bool:
    """Whether it may be one end of a move that was killed."""
    return bool(row.mover)


def unstamped(row: Entry) -> Entry:
    """This also calls the move off, if its release still runs."""
    return row.but(mover=0)


def is_half_renamed(row: Entry) -> bool:
    """Whether an heir has pointers that are yet to be turned, or a replaced file may have edits to keep."""
    return row.turning or (row.hidden and bool(row.replaced_at))


def second_key(row: Entry) -> bytes:
    """One that is needed, besides its cap, to read the row's file."""
    return row.borrowed_key


def row_of_copy(row: Entry) -> Entry:
    """For a row that is superseded. The copy's versions have numbers of their own, so all pass for edits to keep."""
    return row.superseded().but(replaced_at=(1,) if any(row.replaced_at[:1]) else ())
