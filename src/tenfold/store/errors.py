"""What can go wrong with a store."""

from tenfold.errors import RefusedError, TenfoldError


class StoreError(TenfoldError):
    """The store cannot be opened, or has stopped."""


class ForgottenError(StoreError):
    """The store no longer knows all that it held. Open it again: it comes up fresh, with what is left."""


class DamagedError(TenfoldError):
    """Stored bytes are missing or fail their checksum."""


class DiskFullError(RefusedError):
    """The disk, or the part of it that the volunteer gave, is full. Nothing was changed."""
