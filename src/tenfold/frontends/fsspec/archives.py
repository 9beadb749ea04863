"""Refusing the ways of writing an archive that would lose it.

fsspec finishes an archive, such as a `ZipFileSystem`, when it is collected. Nothing then tells a finished one from an
abandoned one, and a failure to save it reaches nobody. `zipfile` goes back to complete each member's header, which in
append mode lands at the end instead. Both are refused as they take their file, before anything has been written.
"""

import sys
import traceback
from zipfile import ZipFile

from fsspec.archive import AbstractArchiveFileSystem

from tenfold.errors import BadInputError

_ADVICE = "use `with fs.open(path, 'wb') as file, zipfile.ZipFile(file, 'w') as archive:`"


def check_not_for_archive() -> None:
    if _is_being_made(AbstractArchiveFileSystem):
        raise BadInputError(f"fsspec cannot write an archive on the grid safely; {_ADVICE}")


def check_not_for_zipfile() -> None:
    if _is_being_made(ZipFile):
        raise BadInputError(f"a file in append mode would spoil a ZIP archive; {_ADVICE}")


def _is_being_made(kind: type) -> bool:
    """Only the stack can tell: a program's first archive is already being made when fsspec imports this package."""
    return any(
        frame.f_code.co_name == "__init__" and isinstance(frame.f_locals.get("self"), kind)
        for frame, _ in traceback.walk_stack(sys._getframe(1))
    )
