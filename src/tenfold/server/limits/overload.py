"""Refusing new work while requests queue, so that what is let in is still done promptly.

An operation needs seven of a file's holders, so servers that refused at random would each do work that the others
make useless. Instead every file has a place on a dial that turns with the time of day, and a server admits an arc of
the dial. Holders therefore refuse the same files without talking, and every file's turn comes round. A wrong clock
only wastes some work.

Writes are never refused: a holder that missed one would have to be repaired, which costs more than the write.
"""

import logging

from tenfold.format.chunks import RECORD_BYTES, SEGMENT_CHUNKS
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import parse_statement
from tenfold.net.host import Host
from tenfold.protocol.wire.messages import Fetch, GetHashes, Look, Message, Propose, Write

log = logging.getLogger(__name__)

PROMPT_S = 0.1
PERIOD_S = 0.25
CROWD = 24
"""Fewer devices than this slow down as their answers do, and refusing them would gain nothing."""
TURN_US = 4_000_000
LEAST_ARC = 0.02
_SMALL_CHUNKS = 2 * SEGMENT_CHUNKS


def is_small(request: Message) -> bool:
    if isinstance(request, Write):
        return bool(request.runs) and len(request.runs[0][1]) <= _SMALL_CHUNKS * RECORD_BYTES
    if isinstance(request, Fetch):
        return request.count <= _SMALL_CHUNKS
    return isinstance(request, (Look, GetHashes))


class Overload:
    def __init__(self, host: Host) -> None:
        self.arc = 1.0
        """The share of new operations that is let in."""
        self._host = host
        self._since = host.now()
        self._prompt = 0
        self._late = 0
        self._late_s = 0.0
        self._crowd: set[object] = set()
        """Who has been kept waiting in this period, or has asked while some were being refused."""

    def admit(self, request: Message, peer: object) -> None:
        """Raises a refusal for a member's request that would start new work outside the arc."""
        if self.arc == 1.0:
            return
        self._crowd.add(peer)
        self._steer(self._host.now())
        match request:
            case Look() | GetHashes():
                index = request.index
            case Fetch() if request.count <= _SMALL_CHUNKS:
                index = request.index
            case Propose():
                index = parse_statement(request.claim).index
            case _:
                return
        if (int.from_bytes(index[-4:]) + self._host.wall_us()) % TURN_US >= self.arc * TURN_US:
            raise Refusal(Reason.OVERLOADED)

    def answered(self, request: Message, peer: object, arrived_at: float) -> None:
        """Only small requests that never wait their turn show how long the queue is."""
        if not is_small(request):
            return
        now = self._host.now()
        if now - arrived_at < PROMPT_S:
            self._prompt += 1
        else:
            self._late += 1
            self._late_s += now - arrived_at
            self._crowd.add(peer)
        self._steer(now)

    def _steer(self, now: float) -> None:
        periods = (now - self._since) / PERIOD_S
        if periods < 1:
            return
        before = self.arc
        if self._late > self._prompt and len(self._crowd) >= CROWD:
            self.arc = max(LEAST_ARC, before * min(0.85, max(0.5, PROMPT_S * self._late / self._late_s)))
        else:
            # Late answers fell in the first period. Any further ones had no requests at all.
            self.arc = min(1.0, before + (0.02 if self._late else 0.06) + (periods - 1) * 0.06)
        if (before == 1.0) != (self.arc == 1.0):
            log.warning("overloaded; refusing some new work" if before == 1.0 else "no longer overloaded")
        self._since, self._prompt, self._late, self._late_s = now, 0, 0, 0.0
        self._crowd.clear()
