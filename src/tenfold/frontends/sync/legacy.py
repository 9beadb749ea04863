"""Opening the records of earlier releases.

A restore that gives its files new times is told from an edit only by the hashes of what each path has held before.
Release 0.4.0 kept none, and a record of 0.5.0 does not say whether 0.4.0 began it. So the past of each path in such a
record is unknown, and its first save keeps the version that it replaces (`undoing.py`).
"""

import sqlite3

_FIRST_WITH_KNOWN_PAST = 2


def note_unknown_pasts(record: sqlite3.Connection, written_in: int) -> None:
    """Before the record gets today's tables and format. It may be cut off and repeated."""
    tables = {name for (name,) in record.execute("SELECT name FROM sqlite_master")}
    if "synced" in tables and (written_in < _FIRST_WITH_KNOWN_PAST or "past" not in tables):
        record.execute("CREATE TABLE IF NOT EXISTS unknown_past (path TEXT PRIMARY KEY) WITHOUT ROWID")
        record.execute("REPLACE INTO unknown_past SELECT path FROM synced")
