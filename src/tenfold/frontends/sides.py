"""An SQLite database belongs either to synced folders or to mounts, by a mark in its header.

A program on a mount keeps its commits in a log beside the database, and finds that log by the database's name. A synced
folder replaces, renames and deletes whole files, and no lock can stop one that is suspended halfway. So only one side
may change a database. Mounts open a folder's database read-only, and folders only fetch a mount's.

A database has no mark until one side first changes it. That side *claims* it beforehand, by a save of its own. Saves of
one file are ordered, so exactly one claim wins. The mark is never changed: a database changes sides by being copied.
"""

import enum

from tenfold.base.database_files import SQLITE_MAGIC, is_wal_database
from tenfold.client.api.file import File
from tenfold.client.write.draft import Draft
from tenfold.errors import RefusedError
from tenfold.format.sections import Tag
from tenfold.format.statements import Header


class Side(enum.Enum):
    FOLDERS = b"\1"
    MOUNTS = b"\2"


class _Claimed(Exception):
    def __init__(self, side: Side) -> None:
        self.side = side


def side_of(header: Header) -> Side | None:
    """Release 0.5.0 left no marks, but its mounts named their lease in whatever they saved under a lock."""
    if header.section(Tag.SIDE) == Side.FOLDERS.value:
        return Side.FOLDERS
    return Side.MOUNTS if header.section(Tag.SIDE) or header.section(Tag.LEASE) else None


async def claim(file: File, side: Side) -> Side:
    """Returns the side that has the file. Its content, its time and its `last_change` stay as they are."""

    async def mark(draft: Draft) -> None:
        if draft.snapshot and (owner := side_of(draft.snapshot.header)):
            raise _Claimed(owner)
        draft.stand_for_base()
        draft.sections[Tag.SIDE] = side.value

    if owner := side_of(Header.parse((await file.stat()).header)):
        return owner
    try:
        await file.commit(mark)
    except _Claimed as claimed:
        return claimed.side
    return side


def check_not_folders(draft: Draft) -> None:
    """For a mount's save, whose file may have been opened before it was claimed."""
    if draft.sections.get(Tag.SIDE) == Side.FOLDERS.value:
        raise RefusedError("this SQLite database belongs to synced folders; copy it to change it on a mount")


def needs_claim(start: bytes, *, exclusive: bool) -> bool:
    """Whether a program that gets such a lock may begin a log. In WAL mode it commits under a shared one."""
    return is_wal_database(start) or (exclusive and start.startswith(SQLITE_MAGIC))
