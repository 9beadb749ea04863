"""One holder's part when its group has lost seven disks. `protocol/membership/eras.py` has the rules."""

import enum
from typing import NamedTuple

from tenfold.net.host import Host
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.view import Tenure, View
from tenfold.server.membership.local import Setback

WANTED_S = 30.0
OPENING_S = 5.0


class Phase(enum.Enum):
    SOUND = enum.auto()
    """The group is not known to have lost its disks."""
    WAITING = enum.auto()
    """It has, and nothing can be done until they return or a person declares them lost."""
    REOPENING = enum.auto()
    """It has, and a new era has begun that this holder has yet to join."""


class _Found(NamedTuple):
    """How things stood when a join first found the disks lost."""

    holder: Tenure
    era: int
    at: float


class DiskLoss:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._polled_in: int | None = None
        """The era in which a poll found the disks lost, unless one has since found four."""
        self._found: _Found | None = None
        self._wanted_until = 0.0

    def phase(self, view: View) -> Phase:
        """It decides only what the server says of itself, and how long it rests."""
        if self._found and self._found.era < view.era:
            return Phase.REOPENING
        return Phase.WAITING if self._polled_in == view.era else Phase.SOUND

    def note_lost(self, view: View) -> None:
        self._polled_in = view.era

    def note_sound(self) -> None:
        self._polled_in = None

    def end(self) -> None:
        """This holder has joined."""
        self._polled_in = self._found = None

    def want(self) -> None:
        """A person has declared the disks lost. Until then the group waits, since a new era gives them up."""
        self._wanted_until = self._host.now() + WANTED_S

    @property
    def is_wanted(self) -> bool:
        return self._host.now() < self._wanted_until

    def next_era(self, view: View, slot: int) -> int:
        """The first era in which the slot has surely acknowledged nothing. All that wait together agree on it."""
        now = self._host.now()
        if not self._found or self._found.holder != view.holders[slot]:
            self._found = _Found(view.holders[slot], view.era, now)
        if self._found.era < view.era:
            return view.era
        if not self.is_wanted:
            raise Setback("too few holders have their disks")
        # A bid for yet another era could arrive late, and take the first new files with it.
        if sum(holder.era == view.era for holder in view.holders) < WRITE_QUORUM and now < self._found.at + OPENING_S:
            raise Setback("others are beginning an era")
        return view.era + 1
