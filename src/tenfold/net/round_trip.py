"""How long a server takes to reply, estimated as TCP does (RFC 6298). The time includes the server's work."""

import math

_UNKNOWN_S = 1.0
_LEAST_MARGIN_S = 0.005
_FIRST_PROBE_S = 0.15
_PROBE_MARGIN_S = 0.02
MOST_PROBE_S = 1.5
"""Only a reply corrects a sample that waited through a stall, and it may take a probe or a stream to get one."""
_STUCK_S = 0.4


class RoundTrip:
    __slots__ = ("deviation_s", "least_s", "mean_s", "most_probe_s", "probe_s")

    def __init__(self) -> None:
        self.mean_s = 0.0
        """0 before the first sample."""
        self.deviation_s = 0.0
        self.least_s = math.inf
        self.probe_s = _FIRST_PROBE_S
        """When to ask after a reply. That costs a server little, so it comes sooner than asking another would."""
        self.most_probe_s = MOST_PROBE_S

    def add(self, sample_s: float) -> None:
        """This runs for every reply, and `min` and `max` would double its cost."""
        mean_s, deviation_s = self.mean_s, self.deviation_s
        if self.least_s == math.inf:
            mean_s, deviation_s = sample_s, sample_s / 2
        else:
            error_s = sample_s - mean_s
            deviation_s += ((error_s if error_s > 0.0 else -error_s) - deviation_s) * 0.25
            mean_s += error_s * 0.125
            # Samples are far rarer than TCP's. Without the caps, one stall would be remembered for minutes.
            if mean_s > 2.0 * sample_s:
                mean_s = 2.0 * sample_s
            if deviation_s > mean_s:
                deviation_s = mean_s
        if sample_s < self.least_s:
            self.least_s = sample_s
        self.mean_s, self.deviation_s, margin_s = mean_s, deviation_s, 3.0 * deviation_s
        probe_s = mean_s + (margin_s if margin_s > _PROBE_MARGIN_S else _PROBE_MARGIN_S)
        self.probe_s = probe_s if probe_s < self.most_probe_s else self.most_probe_s

    def back_off(self, took_s: float) -> None:
        """A reply came after a probe, so either a packet was lost or the server has slowed down.

        That is no sample. Probing later until there is one shows which it was (Karn's algorithm).
        """
        self.probe_s = max(self.probe_s, min(2 * self.probe_s, 1.25 * took_s, self.most_probe_s))

    def allow_for(self, lag_s: float) -> None:
        """This machine's own line takes so long."""
        self.most_probe_s, self.probe_s = MOST_PROBE_S + lag_s, max(self.probe_s, 1.25 * lag_s)

    def expect(self, trip_s: float) -> None:
        """The next replies come by a longer way."""
        self.probe_s = max(self.probe_s, min(trip_s + _PROBE_MARGIN_S, MOST_PROBE_S))

    def stuck_s(self) -> float:
        """How long datagrams may go unanswered before a stream is tried."""
        return max(_STUCK_S, min(4 * self.mean_s, 2 * MOST_PROBE_S), 2 * self.probe_s)

    def overdue_s(self) -> float:
        if self.least_s == math.inf:
            return _UNKNOWN_S
        return self.mean_s + max(4 * self.deviation_s, _LEAST_MARGIN_S)
