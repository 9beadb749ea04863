"""Finding out within one round trip that the line is thinner than the sender thought. Pure.

A device's first rate is a guess, and `pace.py` corrects it over many round trips. A document's shares have all left
long before that, and on a line a quarter as fast most of them overflow the router's queue. So a burst begins with a
*stamp* to each of the nearest servers, and another follows each *span* of some kilobytes. A server answers a stamp with
the time at which it arrived. The gap between two is how long the line took for the span. That needs no common clock,
and no lag of either process or of the way back shows in it.

A server's own line can only widen a gap, and so can a neighbour's save, so the narrowest counts. A liar can make that
too narrow, which leaves the rate as it was.
"""

import math
from collections.abc import Callable, Sequence
from typing import Protocol

from tenfold.net.pieces import SLIGHT_BYTES

PEERS = 5
_LEAST_PEERS = 4
"""More than can lie about one file."""
_LEAST_GROWTH_S = 0.025
"""Less may be a small save of another device on the line."""
_STAMPS = 3
_SPAN_BYTES = 14 << 10
"""TCP lets this much out at once."""
_FIRST_BURST_BYTES = 4 << 10
_REST_S = 0.5
"""A burst begins after so long without one. Within it, the echoes steer."""
_TRIES = 4
"""A sender that pauses in the first span, as for a dial, learns nothing and starts again."""
_PAUSE_S = 0.008
_PATIENCE_S = 0.5
_NOISE_S = 0.003
_DEEPEST_CUT = 8
"""A hiccup of the home's router widens every gap. The next burst can cut again."""
_THINNER = 0.9
"""A smaller difference is left to the steering."""


class Peer(Protocol):
    least_s: float

    def stamp(self, number: int) -> None: ...


class Gauge:
    def __init__(self) -> None:
        self.nearest: Callable[[], Sequence[Peer]] = tuple
        self.peers: Sequence[Peer] = ()
        """While it has any, it must be told of all that is sent. Otherwise only of bursts."""
        self.burst_bytes = _FIRST_BURST_BYTES
        """A longer message is taken for the first of a burst."""
        self.began_at = self._burst_at = -math.inf
        self.carried_bytes_s = 0.0
        """The most that the line has been seen to carry, since it was last found thinner."""
        self.sent_bytes = 0.0
        """Since it began."""
        self._tries = self._number = 0
        self._sent: dict[int, tuple[float, float]] = {}
        """When each stamp left, and after how many bytes."""
        self._arrivals: dict[tuple[Peer, int], float] = {}
        self._late: dict[Peer, bool] = {}
        self.guess_bytes_s = self._best_bytes_s = 0.0
        self._was_full = False
        """Some span took the line longer than it took the sender."""

    def is_awaited(self, now: float) -> bool:
        return len(self._sent) > 1 and not self._best_bytes_s and now < self.began_at + _PATIENCE_S

    def before_sending(self, length: float, now: float, guess_bytes_s: float, *, is_burst: bool) -> None:
        if is_burst:
            self._tries, self._burst_at = _TRIES if now > self._burst_at + _REST_S else self._tries, now
        has_span = len(self._sent) > 1
        if now > self.began_at + (2 * _PATIENCE_S if has_span else self.sent_bytes / guess_bytes_s + _PAUSE_S):
            self.peers = ()
        if not self.peers:
            if is_burst and self._tries:
                self._begin(now, guess_bytes_s)
        elif len(self._sent) < _STAMPS and self.sent_bytes >= self._sent[self._number][1] + _SPAN_BYTES:
            self._tries = 0
            self._stamp(now)
        self.sent_bytes += length

    def stamped(self, peer: Peer, number: int, arrived_at: float) -> float | None:
        """The line's rate by all answers so far, if this one has changed it."""
        if peer not in self.peers or number not in self._sent:
            return None
        self._arrivals[peer, number] = arrived_at
        if (earlier_at := self._arrivals.get((peer, number - 1))) is None:
            return None
        (began_at, start), (ended_at, stop), before = self._sent[number - 1], self._sent[number], self._bytes_s()
        gap_s = min(max(arrived_at - earlier_at, 1e-6), _PATIENCE_S)
        self._best_bytes_s = max(self._best_bytes_s, (stop - start) / gap_s)
        self._was_full |= _THINNER * (gap_s - _NOISE_S) > max(ended_at - began_at, (stop - start) / self.guess_bytes_s)
        self.burst_bytes = SLIGHT_BYTES
        self.carried_bytes_s = max(self._best_bytes_s, 0.0 if self._was_full else self.carried_bytes_s)
        return None if (after := self._bytes_s()) == before else after

    def shows_new_route(self, peer: Peer, number: int, now: float) -> bool:
        """Whether this makes four that have returned the first stamp late, which waited behind none of the burst."""
        if peer in self._late or number != next(iter(self._sent), None):
            return False
        self._late[peer] = now - self.began_at > peer.least_s + _LEAST_GROWTH_S
        return self._late[peer] and sum(self._late.values()) == _LEAST_PEERS

    def _bytes_s(self) -> float:
        guess = self.guess_bytes_s
        return min(max(self._best_bytes_s, guess / _DEEPEST_CUT), guess) if self._was_full else guess

    def _begin(self, now: float, guess_bytes_s: float) -> None:
        self._tries -= 1
        if len(peers := self.nearest()) >= _LEAST_PEERS:
            self.peers, self.began_at, self.sent_bytes, self._sent, self._arrivals = peers, now, 0.0, {}, {}
            self.guess_bytes_s, self._best_bytes_s, self._was_full, self._late = guess_bytes_s, 0.0, False, {}
            self._stamp(now)

    def _stamp(self, now: float) -> None:
        self._number += 1
        self._sent[self._number] = now, self.sent_bytes
        for peer in self.peers:
            peer.stamp(self._number)
