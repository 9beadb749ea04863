"""How a server tells that its data folder has gone back in time, as when it is restored from a backup.

The folder counts its changes. The server copies that count to its key folder, which is elsewhere, and tells its
neighbours in its heartbeats. It copies only what is already on disk, so a copy may lag but is never ahead. A folder
that is behind a copy has therefore lost something, and counts as an empty one until it has caught up.

A folder that is level with the key folder's copy is *current*. It still catches up at every start, because the copy
may have gone back too. But after a power cut, when nobody has caught up yet, current folders can vouch for each other.
"""

import enum
from typing import Self

import msgspec

from tenfold.format.crypto import Signer, verify
from tenfold.protocol.membership.view import Number, Record, Signature


class Point(Record, frozen=True, order=True):
    """A moment in a server's life. Each start has a higher `run`, whichever folder it is on."""

    run: Number = 0
    changes: Number = 0


class Progress(Record, frozen=True):
    """The last change to any file's state, and the last to any view."""

    files: Point
    views: Point


class Missing(Record, frozen=True):
    """A folder that was not there at some start, and may yet be put back."""

    files: Point
    since_run: Number
    """The first run without it."""


class Age(enum.Enum):
    CURRENT = enum.auto()
    UNPROVEN = enum.auto()
    """It is not known to have lost any file's state, but it cannot be shown to be current."""
    RETURNED = enum.auto()
    """It is the missing folder, as it was last used."""
    OLD = enum.auto()
    """It has lost something, or everything."""


class Memory(enum.IntEnum):
    """What a server's folder has of one group, if the folder has been current at every start since it got it."""

    NOTHING = -1
    """The folder was found old or empty, and has not learned the view since."""
    UNPROVEN = 0
    VIEW = 1
    """Every view that the server has recorded."""
    FILES = 2
    """That, and everything that its slot has acknowledged."""


def age_of(folder: Progress, noted: Progress | None, missing: Missing | None) -> Age:
    """`noted` and `missing` are from the key folder."""
    if missing and missing.files <= folder.files < Point(missing.since_run):
        return Age.RETURNED
    if noted and folder.files < noted.files:
        return Age.OLD
    return Age.CURRENT if noted and folder.views >= noted.views else Age.UNPROVEN


class SignedPoint(Record, frozen=True):
    """A server's last change to a file, for its neighbours to remember. They cannot invent one to make it forget."""

    point: Point
    boot: Number
    signature: Signature

    @classmethod
    def sign(cls, signer: Signer, point: Point, boot: int) -> Self:
        return cls(point, boot, signer.sign("progress", msgspec.msgpack.encode((point, boot))))

    def verify(self, key: bytes) -> None:
        verify(key, "progress", msgspec.msgpack.encode((self.point, self.boot)), self.signature)
