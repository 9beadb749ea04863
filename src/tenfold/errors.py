"""The errors that callers see, each with the command line's exit code."""

from collections.abc import Iterator
from contextlib import contextmanager


class TenfoldError(Exception):
    """Any failure that Tenfold reports."""

    exit_code = 1


class ClosedError(TenfoldError):
    def __init__(self) -> None:
        super().__init__("the connection was closed before the call had ended")


class BadInputError(TenfoldError, ValueError):
    """An argument, cap or settings file is wrong. Nothing was changed."""

    exit_code = 2


class DeviceFullError(TenfoldError, OSError):
    """This device's own disk has no room for what waits to be saved."""


class UnavailableError(TenfoldError):
    """Too few servers answered. An edit that fails this way was not applied."""

    exit_code = 3


class NotFoundError(UnavailableError):
    """The file was deleted, or its holders have never had it."""


class DeletedError(NotFoundError):
    """The file's key has signed that it is deleted."""

    deleted_us = 0
    """When, by the clock of the device that deleted it, if that is known."""
    last = 0, 0
    """If it was deleted by its cap, its last size, and its time of modification in microseconds."""


class UnvouchedError(NotFoundError):
    """No holder has the file, but seven of them have lost their disks. Only a new key is certain to have no file."""

    def __init__(self) -> None:
        super().__init__("no server that should hold this file has it; it may have been on disks that they have lost")


@contextmanager
def vouched() -> Iterator[None]:
    """For a caller that takes `NotFoundError` as proof. A file that may be on missing disks is only unavailable."""
    try:
        yield
    except UnvouchedError as error:
        raise UnavailableError(str(error)) from None


class BygoneError(UnavailableError):
    """The file is of an earlier era of its group. Only the lost disks can end that."""

    def __init__(self, what: str = "the file", command: str = "'tenfold revive'") -> None:
        super().__init__(
            f"{what} is unavailable: seven of its servers lost their disks, and what is left may be old;"
            f" {command} saves it anew"
        )


class OverloadedError(UnavailableError):
    """The file's servers have more work than they can do, and turned this away."""

    def __init__(self, message: str = "the file's servers are overloaded; try again later") -> None:
        super().__init__(message)


class RefusedError(TenfoldError):
    """The cap or the servers do not allow this. An edit that fails this way was not applied."""

    exit_code = 4
    reason = ""
    """The servers' word for it, such as "over-quota", if it was they who refused."""
    short_bytes = 0
    """If it is over quota, by how much."""
    fitting_bytes = 0
    """If it is over quota, the most that its owner may use besides."""
    owner = b""
    """The key of the member whom the refused version would have charged."""
    index = b""
    """Of the file whose version was refused."""


class ReadOnlyError(RefusedError):
    """This needs a write cap."""


class ConflictError(RefusedError):
    """The file is no longer at the version that a conditional edit named."""


class OutcomeUnknownError(TenfoldError):
    """The edit reached some servers but was not confirmed. It is applied once or not at all."""

    exit_code = 5
