"""How fast a server passes stripes on without making its line queue at all. Pure: the caller gives every time.

`pace.py` fills a line, and overshoots whenever it starts again. That is harmless on a few of a file's holders, but
stripes would do it on all ten at once, and small saves would wait on each. So they have a rate of their own. It falls
well below the line's when a queue lasts for a round trip, and from then on grows only slowly.
"""

import math

from tenfold.net.cap import Cap

FIRST_BYTES_S = 1.25e6
LEAST_BYTES_S = 1e5
MOST_BYTES_S = 6e6
_QUEUE_S = 0.012
_PEERS = 4
"""A peer may be late for reasons of its own, so this many must be."""
_LASTING_S = 0.02
_RECENT_S = 0.5
_REST_S = 2.0
_MOST_PEERS = 256
_CUT = 0.6
_DOUBLING_S = (2.0, 40.0)
"""Of sending at the full rate, before the first cut and after it."""
_RESTING_S = 300.0
"""Back to the first rate, it also doubles in this long without use."""
_BURST_S = 0.005


class Headroom(Cap):
    burst_s = _BURST_S

    def __init__(self) -> None:
        super().__init__(FIRST_BYTES_S)
        self._least_s: dict[object, float] = {}
        """Each peer's quickest echo since the last rest. Servers' sessions last long enough for routes to change."""
        self._late: dict[object, float] = {}
        """When each peer was first late, since any was last prompt."""
        self._heard_at = self._cut_at = self._rested_at = -math.inf

    def offer_bytes_s(self, now: float) -> float:
        regained = self.bytes_s * math.exp2(min((now - self._rested_at) / _RESTING_S, 8))
        self.bytes_s, self._rested_at = max(self.bytes_s, min(regained, FIRST_BYTES_S)), now
        return self.bytes_s

    def charge(self, length: int, now: float) -> None:
        if now > self.free_at + _REST_S or len(self._least_s) > _MOST_PEERS:
            self._least_s = {}
        super().charge(length, now)
        growth = math.exp2(length / self.bytes_s / _DOUBLING_S[self._cut_at > -math.inf])
        self.bytes_s = min(self.bytes_s * growth, MOST_BYTES_S)

    def echoed(self, peer: object, sent_at: float, now: float) -> None:
        if sent_at > self.free_at + _BURST_S:
            return
        least_s = self._least_s[peer] = min(self._least_s.get(peer, math.inf), now - sent_at)
        queue_s = now - sent_at - least_s
        if queue_s < _QUEUE_S or now > self._heard_at + _RECENT_S:
            self._late = {}
        elif sent_at > self._cut_at:
            self._late.setdefault(peer, now)
            # A pause of this process delays every echo that is on its way, but none of what is sent afterwards.
            if len(self._late) >= _PEERS and sent_at > min(self._late.values()) + _LASTING_S:
                self.bytes_s = max(self.bytes_s * _CUT, LEAST_BYTES_S)
                self.free_at = max(self.free_at, now + min(queue_s, _RECENT_S))  # So that the queue drains.
                self._late, self._cut_at, self._rested_at = {}, self.free_at, now
        self._heard_at = now
