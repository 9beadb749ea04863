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
    from tenfold.client.blocking import connect_blocking
    from tenfold.client.directory.entry import Entry, Kind
    from tenfold.client.directory.path import GridPath
    from tenfold.client.draft import Draft
    from tenfold.client.file import File
    from tenfold.client.grid import Grid, connect
    from tenfold.client.snapshot import Stat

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
    "Stat",
    "TenfoldError",
    "UnavailableError",
    "connect",
    "connect_blocking",
]

# Every command imports this package, and most need only a part of it.
_LAZY = {
    "Draft": "draft",
    "Entry": "directory.entry",
    "File": "file",
    "Grid": "grid",
    "GridPath": "directory.path",
    "Kind": "directory.entry",
    "Stat": "snapshot",
    "connect": "grid",
    "connect_blocking": "blocking",
}


def __getattr__(name: str) -> object:
    if name not in _LAZY:
        raise AttributeError(f"module 'tenfold' has no attribute {name!r}")
    return getattr(importlib.import_module(f"tenfold.client.{_LAZY[name]}"), name)
