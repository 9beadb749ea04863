"""What can go wrong with a store."""

from tenfold.errors import RefusedError, TenfoldError


class StoreError(TenfoldError):
    """The store cannot be opened, or has stopped."""


class ForgottenError(StoreError):
    """The store no longer knows all that it held. Open it again: it comes up fresh, with what is left."""


class DamagedError(TenfoldError):
    """Not even the hashes of some chunks are to be had here."""

    def __init__(self, message: str, span: tuple[int, int] = (0, 0)) -> None:
        super().__init__(message)
        self.span = span
        """The chunks that this costs, as (first, count)."""


class UnreadableError(Exception):
    """Background work could not read what it would replace. That may pass, so it leaves the bytes where they are."""


class DiskFullError(RefusedError):
    """The disk, or the part of it that the volunteer gave, is full. Nothing was changed."""


class CrampedError(DiskFullError):
    """There is no room for this much now. `Store.make_room` may find some."""

    def __init__(self, size: int) -> None:
        super().__init__("the server's disk is full")
        self.size = size


class NoDescriptorsError(DiskFullError):
    """The process may open no more files. It passes as a full disk does, but has another cure."""
