"""Which repairs may fetch while the disk is short of room.

An outdated copy is freed only once the new one is whole. If every job began at once, the disk would fill with halves,
and none could end. So a job begins only if all that it lacks fits beside what the running ones still need.
"""

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.wire.repair_messages import MAX_SUPPLY_CHUNKS
from tenfold.server.limits.reserve import reserved_bytes
from tenfold.server.repair.jobs import Job
from tenfold.store.store import Store


class Room:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._promised: dict[Job, int] = {}

    def take(self, job: Job, chunks: int, lacking_chunks: int) -> None:
        """Before a job fetches so many. What it lacks may be holes, so one that does not fit still gets a part."""
        if chunks <= MAX_SUPPLY_CHUNKS and job not in self._promised:
            return
        others = {other: size for other, size in self._promised.items() if other.running and other is not job}
        free_bytes, needed_bytes = self._store.free_bytes - sum(others.values()), lacking_chunks * RECORD_BYTES
        if needed_bytes > free_bytes and self._store.ask_for_room(needed_bytes + sum(others.values()), True):
            raise Refusal(Reason.BUSY, "earlier versions must give way first")
        if job in self._promised or needed_bytes <= free_bytes:
            self._promised = others | {job: needed_bytes}
        elif others:
            raise Refusal(Reason.BUSY, "other repairs must end first, and free their room")
        elif free_bytes - chunks * RECORD_BYTES < reserved_bytes(self._store) // 2:
            raise Refusal(Reason.DISK_FULL, "the rest of this disk is kept for repairs that can end")
