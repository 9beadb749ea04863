"""Tenfold: encrypted, erasure-coded storage for files that keep changing."""

import importlib
from typing import TYPE_CHECKING

from tenfold.errors import (
    BadInputError,
    ConflictError,
    NotFoundError,
    OutcomeUnknownError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)

if TYPE_CHECKING:
    from tenfold.client.api.blocking import connect_blocking
    from tenfold.client.api.file import File
    from tenfold.client.api.grid import Grid, connect
    from tenfold.client.directory.entry import Entry, Kind
    from tenfold.client.directory.path import GridPath
    from tenfold.client.history.revision import Revision
    from tenfold.client.read.snapshot import Stat
    from tenfold.client.write.draft import Draft

__all__ = [
    "BadInputError",
    "ConflictError",
    "Draft",
    "Entry",
    "File",
    "Grid",
    "GridPath",
    "Kind",
    "NotFoundError",
    "OutcomeUnknownError",
    "RefusedError",
    "Revision",
    "Stat",
    "TenfoldError",
    "UnavailableError",
    "connect",
    "connect_blocking",
]

# Every command imports this package, and most need only a part of it.
_LAZY = {
    "Draft": "write.draft",
    "Entry": "directory.entry",
    "File": "api.file",
    "Grid": "api.grid",
    "GridPath": "directory.path",
    "Kind": "directory.entry",
    "Revision": "history.revision",
    "Stat": "read.snapshot",
    "connect": "api.grid",
    "connect_blocking": "api.blocking",
}


def __getattr__(name: str) -> object:
    if name not in _LAZY:
        raise AttributeError(f"module 'tenfold' has no attribute {name!r}")
    return getattr(importlib.import_module(f"tenfold.client.{_LAZY[name]}"), name)
