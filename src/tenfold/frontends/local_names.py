"""Names from the grid that become local files. Anyone who can write to a directory chooses them."""

import os
import unicodedata
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

from tenfold.base import system
from tenfold.client.directory.errors import PathError


class LocalNames:
    """Those that one copy gives."""

    def __init__(self) -> None:
        self._alike: defaultdict[tuple[str, str], list[str]] = defaultdict(list)

    def take(self, folder: str, name: str) -> None:
        """Refuses a name that would lead out of the folder, or to the same file as another name."""
        if fault := system.fault_in_name(name):
            raise PathError(f"{name!r} cannot be a name here: {fault}")
        alike = self._alike[folder, _blurred(name)]
        if name not in alike:
            if alike and (other := _confused_with(Path(folder).absolute(), name, alike)):
                raise PathError(f"this disk takes {name!r} for {other!r}, which is another name of this copy")
            alike.append(name)


def _blurred(name: str) -> str:
    """Without what some disk ignores: case, the Unicode form, invisible characters, and dots or spaces at the end."""
    letters = unicodedata.normalize("NFKD", name).upper().casefold()
    return "".join(letter for letter in letters if unicodedata.category(letter) not in ("Cf", "Mn")).rstrip(". ")


def _confused_with(folder: Path, name: str, others: list[str]) -> str | None:
    """Only the disk knows its rules, which may differ from folder to folder. So the name is tried out there."""
    existing = next(above for above in (folder, *folder.parents) if above.is_dir())
    with TemporaryDirectory(prefix=".tenfold-", dir=existing) as trial:
        Path(trial, name).mkdir()  # A file might still count as open when it is removed, as on FUSE.
        return next((other for other in others if os.path.lexists(Path(trial, other))), None)
