"""Whether a reply is late only because the line is busy with others. To ask another server would then add to that.

The line counts as full while it brings at least half of what it has lately shown it can. That excuses a reply only
until twice as many bytes have come as were expected when it was asked for, so no server can hide behind it for long.
"""

import math
from collections import deque

from tenfold.net.channel import Request
from tenfold.protocol.file.reading import LIARS

_SPAN_S = 1.0
_SAMPLE_S = 0.1
_LEAST_BYTES_S = 50_000
"""Anything slower may be servers that trickle on purpose, unless more are slow than could be lying."""
_THINNEST_BYTES_S = 4000
_HALF_LIFE_S = 30.0


class Inflow:
    def __init__(self) -> None:
        self._due: dict[Request, int] = {}
        """Each unanswered request, with the total by which its reply should have come."""
        self._servers: dict[Request, object] = {}
        self._sending_at: dict[object, float] = {}
        """When each server was last partway through a reply while little came."""
        self._owed_bytes = self._finished_bytes = 0
        self._samples: deque[tuple[float, int]] = deque([(-math.inf, 0)])
        self._bytes_s = self._best_bytes_s = 0.0

    def expect(self, request: Request, server: object, now: float) -> None:
        if not self._due:
            self._samples, self._bytes_s = deque([(now, self._finished_bytes)]), 0.0
        self._owed_bytes += request.reply_bytes
        self._servers[request] = server
        self._due[request] = self._sample(now) + 2 * self._owed_bytes

    def finish(self, request: Request, *, answered: bool) -> None:
        if self._due.pop(request, None) is not None:
            del self._servers[request]
            self._owed_bytes -= request.reply_bytes
            self._finished_bytes += request.reply_bytes if answered else _arrived_bytes(request)

    def excuses(self, request: Request, now: float) -> bool:
        if request not in self._due or self._sample(now) > self._due[request]:
            return False
        is_thin = sum(at > now - _HALF_LIFE_S for at in self._sending_at.values()) > LIARS
        return self._bytes_s > max(_THINNEST_BYTES_S if is_thin else _LEAST_BYTES_S, self._best_bytes_s / 2)

    def _sample(self, now: float) -> int:
        """All the bytes that have come."""
        samples = self._samples
        if (passed_s := now - samples[-1][0]) >= _SAMPLE_S:
            samples.append((now, total := self._finished_bytes + sum(map(_arrived_bytes, self._due))))
            while samples[1][0] < now - _SPAN_S:
                samples.popleft()
            self._bytes_s = (total - samples[0][1]) / (now - samples[0][0])
            self._best_bytes_s = max(self._bytes_s, self._best_bytes_s * 0.5 ** (passed_s / _HALF_LIFE_S))
            if self._bytes_s < 2 * _LEAST_BYTES_S:
                self._sending_at |= {self._servers[asked]: now for asked in self._due if asked.heard_at > now - _SPAN_S}
        return samples[-1][1]


def _arrived_bytes(request: Request) -> int:
    return min(request.reply.held_bytes, request.reply_bytes) if request.reply else 0
