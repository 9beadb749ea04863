"""The whole files that `filecache::` and `simplecache::` keep on the local disk.

Before a copy takes its place, a label is added beside it, which names the version and that very local file. So programs
that share a cache may replace each other's copies in any order, and no copy passes for another version.
"""

import io
import os
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

from tenfold.client.local.source import WINDOW_BYTES
from tenfold.errors import ConflictError
from tenfold.frontends.local import open_output
from tenfold.frontends.streams import Reader

_TRIES = 5


def open_copy(place: Path, version: Reader) -> io.FileIO:
    """The copy of this version, which is fetched unless it is there."""
    for _ in range(_TRIES):
        with suppress(FileNotFoundError), ExitStack() as stack:
            copy = stack.enter_context(io.FileIO(os.fspath(place)))
            if _label(version, copy.fileno()) in _place_of_label(place).read_bytes():
                stack.pop_all()
                return copy
        place.parent.mkdir(parents=True, exist_ok=True)
        version.seek(0)
        with open_output(os.fspath(place)) as new:
            shutil.copyfileobj(version, new, WINDOW_BYTES)
            new.flush()
            with _place_of_label(place).open("ab") as labels:
                labels.write(_label(version, new.fileno()))
    raise ConflictError("other programs keep replacing the cache's copy of this file")


def remove(place: Path) -> None:
    for file in place, _place_of_label(place):
        file.unlink(missing_ok=True)


def _label(version: Reader, descriptor: int) -> bytes:
    local = os.fstat(descriptor)
    return f"{version.stat.last_change} {local.st_ino} {local.st_size} {local.st_mtime_ns}\n".encode()


def _place_of_label(place: Path) -> Path:
    return place.with_name(f"{place.name}.tenfold-version")
