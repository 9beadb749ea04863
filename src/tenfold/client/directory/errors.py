"""What can be wrong with a path. Each error is also the `OSError` that a local file system raises, with its errno."""

import errno as codes

from tenfold.errors import BadInputError, TenfoldError


class PathError(BadInputError, OSError):
    errno = codes.EINVAL


class NoSuchEntryError(PathError, FileNotFoundError):
    errno = codes.ENOENT


class EntryExistsError(PathError, FileExistsError):
    errno = codes.EEXIST


class NotDirectoryError(PathError, NotADirectoryError):
    errno = codes.ENOTDIR


class IsDirectoryError(PathError, IsADirectoryError):
    errno = codes.EISDIR


class NotEmptyError(PathError):
    errno = codes.ENOTEMPTY


class NameTooLongError(PathError):
    errno = codes.ENAMETOOLONG


class MalformedDirectoryError(TenfoldError):
    """Someone with the write cap saved bytes that are not a directory."""

    def __init__(self, detail: str) -> None:
        super().__init__(f"this is not a well-formed directory: {detail}")
