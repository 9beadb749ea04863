"""What the member has chosen for this folder on this device. A running folder takes up what commands write."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.errors import TenfoldError
from tenfold.frontends.sync.ignoring import OWN_FOLDER
from tenfold.frontends.sync.record import DamagedError
from tenfold.frontends.sync.system import write_durably

_FILE = "choices.json"


class Choices(msgspec.Struct):
    vouched: dict[str, str] = {}
    """By path, the identity of a local directory that the member has said is the grid's shared one."""
    skipped: dict[str, str] = {}
    """By path, the directories to leave off. Each has its identity on the grid, once known, to follow it by."""
    is_paused: bool = False
    limit_bytes_s: int = 0


class PausedError(TenfoldError):
    def __init__(self, top: Path) -> None:
        super().__init__(f"nothing is synced until you run: tenfold sync --resume {shlex.quote(str(top))}")


def read_choices(top: Path) -> Choices:
    try:
        return msgspec.json.decode((file := top / OWN_FOLDER / _FILE).read_bytes(), type=Choices)
    except (FileNotFoundError, NotADirectoryError):
        return Choices()
    except msgspec.DecodeError:
        raise DamagedError(file) from None


@contextmanager
def changing_choices(top: Path) -> Iterator[Choices]:
    """Two commands take turns."""
    with system.locked(top / OWN_FOLDER):
        yield (choices := read_choices(top))
        write_durably(top / OWN_FOLDER / _FILE, msgspec.json.encode(choices))
