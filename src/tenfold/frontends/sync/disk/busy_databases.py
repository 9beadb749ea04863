"""Copying an SQLite database between two commits, if those come too often for it to be sent from where it is.

It takes no lock, which would make the program's commits fail. SQLite writes to the file only while it has a write lock
or a live journal, and each commit changes the counter in the file's header. So a copy is whole if there was neither
just before and just after it, and that counter and the stamp are still the same.
"""

import os
import shutil
import time

from msgspec.structs import replace

from tenfold.frontends.sync.disk import databases
from tenfold.frontends.sync.disk.content import BLOCK_BYTES, ChangedError, digest_of, open_file, stamp_of
from tenfold.frontends.sync.trees import Local

TRIES, PAUSE_S = 20, 0.02
_HEADER_BYTES = 100


def copy_between_commits(place: str, copy: str, seen: Local) -> Local:
    """Returns the node as of that copy, which has the database's time."""
    for _ in range(TRIES):
        before = _state_of(place)
        if not databases.is_unfinished(place):
            with open_file(place) as source, open(copy, "wb") as out:
                found = os.fstat(source.fileno())
                shutil.copyfileobj(source, out, BLOCK_BYTES)
            if not databases.is_unfinished(place) and _state_of(place) == before:
                os.utime(copy, ns=(found.st_atime_ns, found.st_mtime_ns))
                content = digest_of(copy, found.st_size)
                return replace(seen, content=content, size=found.st_size, stamp=before[0], settled=False)
        time.sleep(PAUSE_S)
    raise ChangedError(databases.IN_USE)


def _state_of(place: str) -> tuple[str, bytes]:
    with open_file(place) as file:
        return stamp_of(os.lstat(place)), file.read(_HEADER_BYTES)
