"""Names from the grid that become local files. Anyone who can write to a directory chooses them."""

import sys

from tenfold.base import system
from tenfold.client.directory.errors import PathError

_IGNORES_CASE = sys.platform in ("win32", "darwin")


class LocalNames:
    """Those that one copy gives under one local folder."""

    def __init__(self) -> None:
        self._taken: dict[tuple[str, ...], tuple[str, ...]] = {}

    def take(self, *names: str) -> None:
        """Refuses a path that would lead elsewhere, or to the same file as another."""
        for name in names:
            if fault := system.fault_in_name(name):
                raise PathError(f"{name!r} cannot be a name here: {fault}")
        if _IGNORES_CASE and self._taken.setdefault(tuple(name.upper() for name in names), names) != names:
            raise PathError(f"{names[-1]!r} differs only in case from another name of this copy")
