"""Which machines have a wrong date. No save depends on one, but the trash's 30 days and the files' times do.

The asker's own date is taken to be right if three servers share it, since a power cut can reset most of those that
answer. Otherwise the middle one of the servers' dates is.
"""

from collections.abc import Mapping
from statistics import median_low
from typing import NamedTuple

from tenfold.config.units import show_duration
from tenfold.protocol.membership.roster import ServerEntry

FAR_S = 600
_WITNESSES = 3


class WrongClocks(NamedTuple):
    own_s: int
    """How far this machine's date is ahead, or 0 if it is about right."""
    servers_s: dict[ServerEntry, int]
    """The same for each server whose date is wrong."""

    @classmethod
    def of(cls, ahead_s: Mapping[ServerEntry, int]) -> "WrongClocks":
        """`ahead_s` says how far each server's date is ahead of this machine's."""
        agreeing = sum(abs(seconds) <= FAR_S for seconds in ahead_s.values())
        right_s = median_low(ahead_s.values()) if agreeing < _WITNESSES <= len(ahead_s) else 0
        wrong_s = {server: seconds - right_s for server, seconds in ahead_s.items() if abs(seconds - right_s) > FAR_S}
        return cls(-right_s if abs(right_s) > FAR_S else 0, wrong_s)


def show_offset(ahead_s: int) -> str:
    """Such as "90 days behind"."""
    return f"{show_duration(abs(ahead_s))} {'ahead' if ahead_s > 0 else 'behind'}"
