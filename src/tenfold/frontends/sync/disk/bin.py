"""The bin: files that the folder has removed or replaced for the grid's sake, and that the grid cannot give back.

It is an ordinary directory in the folder's own. Each hour has a directory there, in which files have their old paths.
If a path is taken, the file goes to a further directory for the same hour. Those names are the bin's only state.
"""

import itertools
import math
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.frontends.sync.disk.system import rename_new
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER

DAYS = 8
MOST_VERSIONS, MOST_VERSIONS_BYTES = 60, 100_000_000
"""The limits for one path in one hour. Without them, a colleague's busy database would fill the disk within hours."""
NAMED = 20
_HOUR, _HOUR_LETTERS, _HOUR_S = "%Y-%m-%d %Hh", 14, 3600
_RECOUNT_S = 60.0


class Binned(msgspec.Struct, frozen=True):
    """What a status says of the bin."""

    files: int = 0
    size_bytes: int = 0
    latest: list[str] = []
    """The paths in the bin of the last few."""


def bin_of(top: Path) -> Path:
    return top / OWN_FOLDER / "bin"


def count_binned(top: Path) -> Binned:
    found = list(_files_in(bin_of(top)))
    latest = sorted((path for path, _ in found), reverse=True)[:NAMED]
    return Binned(len(found), sum(size for _, size in found), latest)


class Bin:
    def __init__(self, top: Path) -> None:
        self._top, self.place = top, bin_of(top)
        self.contents = Binned()
        self._hours: set[str] = set()
        self._counted_at = -math.inf

    def take(self, file: Path, path: str, *, was_replaced: bool) -> Path:
        """Gives its new place. Beyond the limits, a version that `was_replaced` takes that of the one before it."""
        hour, size = time.strftime(_HOUR), file.lstat().st_size
        last = max(2, min(MOST_VERSIONS, MOST_VERSIONS_BYTES // max(1, size))) if was_replaced else 0
        files, size_bytes = self.contents.files + 1, self.contents.size_bytes + size
        for number in itertools.count(1):
            name = hour + (" (latest)" if number == last else f" ({number})" * (number > 1))
            target = self.place / name / path
            with suppress(FileExistsError, NotADirectoryError):
                target.parent.mkdir(parents=True, exist_ok=True)
                if number == last and target.is_file():
                    files, size_bytes = files - 1, size_bytes - target.lstat().st_size
                    system.replace(file, target)
                else:
                    rename_new(str(file), str(target))
                break
        self._hours.add(name)
        latest = dict.fromkeys([_shown(target, self.place), *self.contents.latest])
        self.contents = Binned(files, size_bytes, list(latest)[:NAMED])
        return target

    def erase(self, file: Path) -> None:
        file.unlink()
        with suppress(OSError):
            os.removedirs(file.parent)
        self._counted_at = -math.inf

    def tidy(self) -> None:
        """Erases what is old enough, and notices what the member has taken out."""
        hours = set(os.listdir(self.place)) if self.place.is_dir() else set()
        if hours != self._hours or (hours and system.now() > self._counted_at + _RECOUNT_S):
            for name in filter(_has_expired, hours):
                shutil.rmtree(self.place / name, ignore_errors=True)
            self._hours, self._counted_at = hours, system.now()
            self.contents = count_binned(self._top)


def _has_expired(name: str) -> bool:
    """The second hour allows for the clocks being put forward in spring."""
    with suppress(ValueError, OverflowError):
        return time.time() > time.mktime(time.strptime(name[:_HOUR_LETTERS], _HOUR)) + (24 * DAYS + 2) * _HOUR_S
    return False


def _files_in(place: Path) -> Iterator[tuple[str, int]]:
    for directory, _, names in os.walk(place):
        for file in (Path(directory, name) for name in names):
            with suppress(FileNotFoundError):
                yield _shown(file, place), file.lstat().st_size


def _shown(file: Path, place: Path) -> str:
    return file.relative_to(place).as_posix().encode(errors="backslashreplace").decode()
