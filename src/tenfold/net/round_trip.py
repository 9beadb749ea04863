"""How long a server takes to reply, estimated as TCP does (RFC 6298). The time includes the server's work."""

import math

_UNKNOWN_S = 1.0
_LEAST_MARGIN_S = 0.005
_FIRST_PROBE_S = 0.15
_PROBE_MARGIN_S = 0.02


class RoundTrip:
    def __init__(self) -> None:
        self.mean_s = 0.0
        """0 before the first sample."""
        self.deviation_s = 0.0
        self.least_s = math.inf

    def add(self, sample_s: float) -> None:
        if self.least_s == math.inf:
            self.mean_s, self.deviation_s = sample_s, sample_s / 2
        else:
            deviation_s = self.deviation_s + (abs(sample_s - self.mean_s) - self.deviation_s) / 4
            # Samples are far rarer than TCP's. Without the caps, one stall would be remembered for minutes.
            self.mean_s = min(self.mean_s + (sample_s - self.mean_s) / 8, 2 * sample_s)
            self.deviation_s = min(deviation_s, self.mean_s)
        self.least_s = min(self.least_s, sample_s)

    def overdue_s(self) -> float:
        if self.least_s == math.inf:
            return _UNKNOWN_S
        return self.mean_s + max(4 * self.deviation_s, _LEAST_MARGIN_S)

    def probe_s(self) -> float:
        """When to ask after a reply. That costs a server little, so it comes sooner than asking another would."""
        if self.least_s == math.inf:
            return _FIRST_PROBE_S
        return self.mean_s + max(3 * self.deviation_s, _PROBE_MARGIN_S)
