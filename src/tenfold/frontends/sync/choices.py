"""What the member has chosen for this folder on this device. A running folder takes up what commands write."""

import os
import re
import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.client.directory.names import fold
from tenfold.errors import BadInputError, TenfoldError
from tenfold.frontends.sync.disk.system import write_durably
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.memory.record import DamagedError
from tenfold.frontends.sync.trees import above, is_within

_FILE = "choices.json"
_SURROGATE = re.compile(r"[\ud800-\udfff]")
"""It stands for a byte of a name that is not UTF-8."""


class Choices(msgspec.Struct):
    vouched: dict[str, str] = {}
    """By path, the identity of a local directory that the member has said is the grid's shared one."""
    skipped: dict[str, str] = {}
    """By path, the directories to leave off. Each has its identity on the grid, once known, to follow it by."""
    saved_first: list[str] = []
    """Those of them whose files on this disk are to be merged first, though they have never been synced."""
    unskipped: list[str] = []
    """Until a pass has taken them up. What they lack may have been deleted while they were skipped."""
    deleted: list[str] = []
    """In skipped directories, the deletions that the member wants sent first."""
    outdated: dict[str, int] = {}
    """When directories were put back to an earlier time, until a pass has taken that up. See `engine.py`."""
    codes: list[str] = []
    """The files that the member wants synced though they hold a recovery code."""
    merges: bool = False
    """The folder has been added or stopped since its last pass, so the next one follows no deletion."""
    added_to: str = ""
    """Until that pass, the identity of the directory that the member has chosen, even if the record is another's."""
    retries: int = 0
    """Each rise has all that has failed tried again at once."""
    is_paused: bool = False
    limit_bytes_s: int = 0

    def skip(self, paths: list[str]) -> None:
        self.skipped = dict.fromkeys(paths, "") | self.skipped

    def unskip(self, paths: list[str]) -> None:
        self.unskipped = sorted({*self.unskipped, *(at for at in self.skipped if is_within(at, paths))})
        self.skipped = {at: one for at, one in self.skipped.items() if not is_within(at, paths)}
        for path in paths:
            if outer := next((at for at in above(path) if at in self.skipped), None):
                raise BadInputError(f"{path!r} is inside {outer!r}, which is skipped; unskip that")


class PausedError(TenfoldError):
    def __init__(self, top: Path) -> None:
        super().__init__(f"nothing is synced until you run: tenfold sync --resume {shlex.quote(str(top))}")


def directory_in(top: Path, text: str) -> str:
    """It is given from the folder's top, or in full."""
    place = Path(os.path.normpath(top / text))
    place = place.parent.resolve() / place.name
    if top not in place.parents or OWN_FOLDER in place.parts or _SURROGATE.search(text):
        raise BadInputError(f"{text!r} is not a directory inside {top}")
    if place.is_symlink() or place.is_file():
        raise BadInputError(f"{text!r} is not a directory; a line in .tenfoldignore leaves a file out")
    return fold(place.relative_to(top).as_posix())


def choices_file(top: Path) -> Path:
    return top / OWN_FOLDER / _FILE


def read_choices(top: Path) -> Choices:
    try:
        return msgspec.json.decode((file := choices_file(top)).read_bytes(), type=Choices)
    except (FileNotFoundError, NotADirectoryError):
        return Choices()
    except msgspec.DecodeError:
        raise DamagedError(file) from None


@contextmanager
def changing_choices(top: Path) -> Iterator[Choices]:
    """Two commands take turns."""
    with system.locked(top / OWN_FOLDER):
        yield (choices := read_choices(top))
        write_durably(choices_file(top), msgspec.json.encode(choices))
