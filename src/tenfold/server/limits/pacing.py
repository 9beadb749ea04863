"""Uploads give way to other devices' small requests, for as long as there are any.

A save needs seven of ten holders, so it hardly notices an upload that keeps each of them busy only now and then.
"""

import math
from collections.abc import Callable

from tenfold.format.chunks import RECORD_BYTES
from tenfold.protocol.wire.messages import Message, Part
from tenfold.server.limits.overload import is_small

CHUNKS_PER_S = 16_384
"""For all uploads together: 64 MiB of members' files, and a fifth of what a hard disk can write."""
QUIET_S = 0.5
MAX_DELAY_S = 0.5


class Pacer:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._asker: object = None
        self._asked_at = -math.inf
        self._other_asked_at = -math.inf
        """The last small request that did not come from `_asker`."""
        self._free_at = -math.inf

    def delay_s(self, request: Message, peer: object) -> float:
        """How long a member's request should wait before it is served."""
        if isinstance(request, Part):
            now = self._now()
            if now - (self._other_asked_at if peer is self._asker else self._asked_at) > QUIET_S:
                return 0.0
            start = min(max(now, self._free_at), now + MAX_DELAY_S)
            chunks = len(request.records) / RECORD_BYTES
            self._free_at = start + chunks / CHUNKS_PER_S
            return start - now
        if is_small(request):
            if peer is not self._asker:
                self._asker, self._other_asked_at = peer, self._asked_at
            self._asked_at = self._now()
        return 0.0
