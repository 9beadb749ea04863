"""What can be wrong with a path. Each error is also the `OSError` that a local file system raises, with its errno."""

import errno as codes
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tenfold.errors import (
    BadInputError,
    ConflictError,
    OutcomeUnknownError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)

_OVERTAKEN = "the file was deleted, unshared or changed by someone else meanwhile"
"""Why a save is in doubt although nothing failed."""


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


class IntoItselfError(PathError):
    def __init__(self, name: str) -> None:
        super().__init__(f"{name!r} cannot be moved into itself")


class NameTooLongError(PathError):
    errno = codes.ENAMETOOLONG


_IF_INTERRUPTED = "if that was interrupted, finish what 'tenfold share list' names, or run 'tenfold unshare' again"


class BeingUnsharedError(ConflictError):
    def __init__(self, name: str) -> None:
        super().__init__(f"{name!r} is being unshared; {_IF_INTERRUPTED}")


class SealedError(ConflictError, OSError):
    errno = codes.EBUSY

    def __init__(self, name: str) -> None:
        super().__init__(
            f"{name!r} cannot change directories in a tree that is being unshared, nor enter or leave it;"
            f" {_IF_INTERRUPTED}"
        )


class NotKeptError(ConflictError):
    def __init__(self, name: str) -> None:
        super().__init__(f"someone else keeps changing {name!r}")


class ReplacedError(ConflictError):
    def __init__(self, name: str) -> None:
        super().__init__(f"{name!r} has been moved, removed or replaced since you looked, so nothing was done")


class InTrashError(RefusedError):
    def __init__(self) -> None:
        super().__init__(
            "nothing was saved, since it is in a trash: it was removed, or moved out of a share;"
            " its owner's 'tenfold trash restore' can bring it back"
        )


class HasCountsError(RefusedError):
    def __init__(self, name: str) -> None:
        super().__init__(
            f"{name!r} counts edits made with 'once', which another file could not tell from repeats;"
            " edit it in place, or remove it first"
        )


class MalformedDirectoryError(TenfoldError):
    """Someone with the write cap saved bytes that are not a directory."""

    def __init__(self, detail: str) -> None:
        super().__init__(f"this is not a well-formed directory: {detail}")


@contextmanager
def preparing() -> Iterator[None]:
    """For steps that change nothing that a user sees. If one fails, the operation was certainly not applied."""
    try:
        yield
    except OutcomeUnknownError as error:
        cause = error.__cause__
        raise (cause if isinstance(cause, TenfoldError) else UnavailableError(_OVERTAKEN)) from None


@contextmanager
def finishing(done: str, begun: Callable[[], bool] = lambda: True) -> Iterator[None]:
    """For steps after one that a user sees. Their errors must not claim that the operation was not applied."""
    try:
        yield
    except TenfoldError as error:
        if not begun():
            raise
        raise OutcomeUnknownError(f"{done}: {error}") from error
