"""Refusing new work while requests queue, so that what is let in is still done promptly.

An operation needs several of a file's holders, so servers that refused at random would each do work that the others
make useless. Instead every file has a place on a dial that turns with the time of day, and a server admits an arc of
the dial. Holders therefore refuse the same files without talking, and every file's turn comes round. A wrong clock
only wastes some work.

There are two queues, and an arc for each. The disk's limits only reads of chunks: saying which version is newest and
granting a claim need no read, and saves share their syncs. The processor's limits every new operation.

Writes are never refused: a holder that missed one would have to be repaired, which costs more than the write.
"""

import logging

from msgspec.structs import replace

from tenfold.format.chunks import RECORD_BYTES, SEGMENT_CHUNKS
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import parse_statement
from tenfold.net.host import Host
from tenfold.protocol.wire.messages import Fetch, GetHashes, Look, Message, Propose, Write
from tenfold.store.store import Store, Urgency

log = logging.getLogger(__name__)

QUEUED_READS = 6
QUEUED_S = 0.1
"""The disk's arc narrows once its queue is that long and that old, and is shut at three times as much."""
PROMPT_S = 0.1
"""The processor's arc narrows while most requests wait longer than this to be begun."""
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


def is_reading(request: Message) -> bool:
    return isinstance(request, (Look, Fetch, GetHashes))


def urgency_of(request: Message, role: int) -> Urgency:
    if role == Role.SERVER:
        return Urgency.REPAIR
    return Urgency.BULK if isinstance(request, Fetch) and not is_small(request) else Urgency.MEMBER


class Overload:
    def __init__(self, host: Host, store: Store) -> None:
        self.arc = 1.0
        """The share of new operations that the processor has time for."""
        self._host = host
        self._store = store
        self._since = host.now()
        self._prompt = 0
        self._late = 0
        self._late_s = 0.0
        self._crowd: set[object] = set()
        """Who has been kept waiting in this period, or has asked while some were being refused."""

    @property
    def disk_arc(self) -> float:
        """The share of reads that the disk has time for."""
        reads, waited_s = self._store.backlog
        return min(1.0, max(0.0, (3 - min(reads / QUEUED_READS, waited_s / QUEUED_S)) / 2))

    def admit(self, request: Message, peer: object, arrived_at: float) -> Message:
        """A member's request, as far as it is let in. Raises a refusal for new work outside an arc."""
        self._note(peer, self._host.now() - arrived_at)
        if not isinstance(request, (Look, Propose, GetHashes)) and not (
            isinstance(request, Fetch) and is_small(request)
        ):
            return request
        arc, disk_arc = self.arc, self.disk_arc
        if arc == disk_arc == 1.0:
            return request
        index = parse_statement(request.claim).index if isinstance(request, Propose) else request.index
        place = (int.from_bytes(index[-4:]) + self._host.wall_us()) % TURN_US / TURN_US
        if place >= arc or (place >= disk_arc and isinstance(request, (Fetch, GetHashes))):
            raise Refusal(Reason.OVERLOADED)
        return replace(request, count=0) if place >= disk_arc else request

    def _note(self, peer: object, waited_s: float) -> None:
        if waited_s < PROMPT_S:
            self._prompt += 1
        else:
            self._late += 1
            self._late_s += waited_s
        if waited_s >= PROMPT_S or self.arc < 1.0:
            self._crowd.add(peer)
        self._steer(self._host.now())

    def _steer(self, now: float) -> None:
        periods = (now - self._since) / PERIOD_S
        if periods < 1:
            return
        before = self.arc
        if self._late > self._prompt and len(self._crowd) >= CROWD:
            self.arc = max(LEAST_ARC, before * min(0.85, max(0.5, PROMPT_S * self._late / self._late_s)))
        else:
            # Late requests fell in the first period. Any further ones had no requests at all.
            self.arc = min(1.0, before + (0.02 if self._late else 0.06) + (periods - 1) * 0.06)
        if (before == 1.0) != (self.arc == 1.0):
            log.warning("overloaded; refusing some new work" if before == 1.0 else "no longer overloaded")
        self._since, self._prompt, self._late, self._late_s = now, 0, 0, 0.0
        self._crowd.clear()
