"""What earlier releases have left: their records, and the moves in which they were killed.

A restore that gives its files new times is told from an edit only by the hashes of what each path has held before.
Release 0.4.0 kept none. So in a record that it has used, the past of each path is unknown, and the path's first save
keeps the version that it replaces (`undoing.py`). Such a record has the note `path`, which 0.4.0 wrote at every start,
and which 0.5.0 neither writes nor removes. Nothing says which of its paths came only later.
"""

import sqlite3

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.legacy.moves import mark_unfinished

_FIRST_WITH_MARKS = 2


def note_unknown_pasts(record: sqlite3.Connection, written_in: int) -> None:
    """Before the record gets today's tables and format. It may be cut off and repeated."""
    tables = {name for (name,) in record.execute("SELECT name FROM sqlite_master")}
    if not tables >= {"synced", "notes"}:
        return
    is_from_0_4_0 = record.execute("SELECT 1 FROM notes WHERE key = 'path'").fetchone()
    if "past" not in tables or (is_from_0_4_0 and written_in < _FIRST_WITH_MARKS):
        record.execute("CREATE TABLE IF NOT EXISTS unknown_past (path TEXT PRIMARY KEY) WITHOUT ROWID")
        record.execute("REPLACE INTO unknown_past SELECT path FROM synced")


async def resume_move(source: Directory, old: Entry, target: Directory, new: Entry) -> bool:
    """For one that has left both names. Returns whether it is finished now. If not, repeating it does that."""
    if source.cap == target.cap:
        await source.remove(old.name, seen=old, recursive=True)
        return True
    await mark_unfinished(target, new)
    return False
