"""The date by which a holder frees expired versions.

A clock that steps forward looks like time in which the server was off. So the *sure* date is the earliest that any of
the clock's readings implies, among those of the last days of running for which a version is kept. By that date, no
version expires before the server has run for all its days. A step or an outage puts freeing off by its own length, and
by those days at most.
"""

from typing import NamedTuple

from tenfold.protocol.file.keeping import DAY_S, DAYS

_DRIFT_S = 30
_MAX_OFFSETS = 64


class Offset(NamedTuple):
    ahead_s: float
    """Of the clock, over the running time."""
    until_s: float
    """The running time at its last reading."""


class Calendar(NamedTuple):
    running_s: float = 0
    """Over all of the server's runs."""
    offsets: tuple[Offset, ...] = ()
    """Each is later and greater than the one before."""

    def after(self, elapsed_s: float, clock_s: int) -> "Calendar":
        running_s = self.running_s + elapsed_s
        newest = Offset(clock_s - running_s, running_s)
        recent = [*(one for one in self.offsets if one.until_s > running_s - DAYS * DAY_S), newest]
        lower = [one for one in recent if one.ahead_s < newest.ahead_s - _DRIFT_S]
        offsets = [*lower, min(recent[len(lower) :])._replace(until_s=running_s)]
        if len(offsets) > _MAX_OFFSETS:
            at = min(range(_MAX_OFFSETS), key=lambda at: offsets[at + 1].until_s - offsets[at].until_s)
            offsets[at : at + 2] = [Offset(offsets[at].ahead_s, offsets[at + 1].until_s)]
        return Calendar(running_s, tuple(offsets))

    @property
    def sure_s(self) -> int:
        return max(0, round(self.running_s + self.offsets[0].ahead_s))
