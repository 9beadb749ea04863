"""Waiting out an outage that is too wide to answer at once. No answer depends on it, only how soon saves go on.

To replace a holder takes hundreds of requests. When a third of the grid falls silent, most groups need several, which
is more than the rest can do beside their members' work. But so many servers seldom die together: their power or their
route has failed, and they will most likely be back before that work is done.

1. Before replacing holders, a server takes a *census* of its neighbours. The outage is *wide* if a quarter are silent.
2. Each group then waits for its turn, and goes on waiting while servers are coming back. The slower the grid, the
   shorter the wait, since it must leave time to replace the holders that stay away.
3. After that, only slots that block saves are filled, as when the server is late (`replacing.py`).
4. A server that has just restarted may have been part of such an outage. It waits as if that had begun a while ago.
5. Repair and history are put off meanwhile, and until the saves that have waited are done.
"""

import math

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.membership.placement import COUNCIL_SIZE
from tenfold.protocol.membership.silence import Silence
from tenfold.protocol.membership.view import View

LEAST_NEIGHBOURS = COUNCIL_SIZE
"""A server that knows no more than one council has too few groups for their changes to overload it."""
MOST_ASKED = 64
"""With so many, 3% of censuses take a loss of 15% for wide, and as many miss one of 36%."""
FRESH_S = (1.0, 5.0)
"""How long a census serves: the first, and one that closely follows another."""
TURNS_S = (12.0, 20.0)
"""From the outage's beginning, for the first group and the last."""
LONGEST_S = 21.0
"""However many servers are coming back."""
LONGEST_LATE_S = 16.0
"""For a server that has been late. The work of replacing will slow it far more than its round trips now show."""
RESUME_S = 28.0
"""Saves are promised to resume within 30 s, and an outage is not noticed at once."""
REPLACING_TRIPS = 28
"""From the end of the wait until a blocked save has returned, in round trips."""
RECHECK_S = 2.0
"""A wait is worked out anew so often, since the grid may have become slower."""
RETURN_S = 4.0
"""Servers are coming back if one has done so within this time."""
BACKLOG_S = 15.0
"""How long the saves that have waited go first, once many servers have come back within as long."""
_OVER_S = 30.0
_GOLDEN = 0.618034


def wide_from(asked: int) -> int:
    """So many silent servers make an outage wide. One group's bad luck never does."""
    return max(TOTAL_SHARES, math.ceil(asked / 4))


def may_be_wide(silence: Silence) -> bool:
    """Whether heartbeats alone give reason for a census."""
    silent = sum(not silence.is_lively(key) for key in silence.ticks if key not in silence.barred)
    return silent > len(silence.ticks) / 5


def restarted(before: View, after: View) -> list[bytes]:
    """The holders that have begun a new run, and not their first."""
    pairs = zip(before.bids, after.bids, strict=True)
    return [new.tenure.server for old, new in pairs if old.tenure == new.tenure and max(old.run, 1) < new.run]


class Outage:
    """One server's, for all its groups."""

    def __init__(self) -> None:
        self._began_at = self._wide_at = self._returned_at = self._backlog_until = -math.inf
        self._returns: dict[bytes, float] = {}
        self._longest_s = LONGEST_S

    def note_wide(self, now: float, lasted_s: float = 0.0) -> None:
        if not (self.is_wide(now) or now < self._began_at + LONGEST_S):
            self._began_at, self._longest_s = now - lasted_s, LONGEST_S
        self._wide_at = now

    def note_restart(self, now: float) -> None:
        self._began_at, self._returned_at = now - TURNS_S[0], now

    def note_return(self, key: bytes, now: float) -> None:
        self._returned_at = self._returns[key] = now
        self._returns = {one: at for one, at in self._returns.items() if now < at + BACKLOG_S}
        if len(self._returns) >= wide_from(0):
            self._backlog_until = now + BACKLOG_S

    def has_backlog(self, now: float) -> bool:
        return self.is_wide(now) or now < self._backlog_until

    def is_wide(self, now: float) -> bool:
        return now < self._wide_at + _OVER_S

    def note_pace(self, trip_s: float, *, is_late: bool) -> None:
        """The worst counts, since a grid that is only waiting looks quicker than it will be."""
        self._longest_s = min(
            self._longest_s, RESUME_S - REPLACING_TRIPS * trip_s, LONGEST_LATE_S if is_late else LONGEST_S
        )

    def is_waiting(self, now: float) -> bool:
        return now < self._began_at + self._longest_s

    def wait_s(self, prefix: int, now: float) -> float:
        """How much longer the group with this prefix replaces no holder."""
        first_s, last_s = (min(turn_s, self._longest_s) for turn_s in TURNS_S)
        turn_at = self._began_at + first_s + (last_s - first_s) * (prefix * _GOLDEN % 1)
        return max(0.0, min(max(turn_at, self._returned_at + RETURN_S), self._began_at + self._longest_s) - now)
