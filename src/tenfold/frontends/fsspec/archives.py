"""Refusing to be written by one of fsspec's archives, such as `ZipFileSystem`.

fsspec finishes an archive when it is collected. Nothing then tells a finished one from an abandoned one, and a failure
to save it reaches nobody. So it is refused as it takes its file, before the program has written anything.
"""

import sys
import traceback

from fsspec.archive import AbstractArchiveFileSystem

from tenfold.errors import BadInputError


def check_not_for_archive() -> None:
    """Only the stack can tell: a program's first archive is already being made when fsspec imports this package."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == "__init__" and isinstance(frame.f_locals.get("self"), AbstractArchiveFileSystem):
            raise BadInputError(
                "fsspec cannot write an archive on the grid safely; "
                "use `with fs.open(path, 'wb') as file, zipfile.ZipFile(file, 'w') as archive:`"
            )
