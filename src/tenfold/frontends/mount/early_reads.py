"""Refusing DuckDB its lock if the database has changed since it read the header.

DuckDB 2.0 reads the header through one descriptor, closes that, and locks another. It does not read the header again,
so it overwrites any checkpoint that was made in between. On a local disk that takes bad luck. Here the gap is several
round trips, and a device that waits for the lease gets it just after such a checkpoint.
"""

from collections import OrderedDict

from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.handles import Handle
from tenfold.frontends.mount.view import Stamp

_MAGIC, _MAGIC_AT = b"DUCK", 8
_REMEMBERED = 4096


class EarlyReads:
    def __init__(self) -> None:
        self._stamps: OrderedDict[tuple[int, bytes], Stamp] = OrderedDict()
        """By process and file, the content that its last open got, if that was for reading."""

    def note_open(self, handle: Handle) -> None:
        handle.read_before = self._stamps.pop(key := (handle.process, handle.shared.key), None)
        if handle.process and not handle.writes:
            self._stamps[key] = handle.view.stamp
            if len(self._stamps) > _REMEMBERED:
                self._stamps.popitem(last=False)


async def has_outdated_header(handle: Handle, files: Files) -> bool:
    """Whether DuckDB is about to get its lock, and has read another version than this one."""
    if handle.read_before in (None, handle.view.stamp):
        return False
    return await files.read(handle, _MAGIC_AT, len(_MAGIC)) == _MAGIC
