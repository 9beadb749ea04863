"""Random calls on a recorded file, sized so that edits straddle chunks, leave holes and change the tree's height."""

import asyncio
import contextlib

from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

LARGE_BYTES = MAX_RUN_CHUNKS * CHUNK_BYTES
"""More than this cannot go in one message."""
_WEIGHTS = {
    "append": 8,
    "write": 6,
    "truncate": 2,
    "replace": 2,
    "update": 2,
    "conditional": 3,
    "burst": 1,
    "volley": 2,
    "read": 5,
    "part": 2,
    "stat": 1,
    "snapshot": 2,
    "stream": 1,
}


class Workload:
    """`span_bytes` is about how far offsets reach. `large` and `cancel` are chances for each call."""

    def __init__(self, rng, *, span_bytes=5 * CHUNK_BYTES, large=0.0, cancel=0.0, patience_s=0.05):
        self.random = rng
        self.span_bytes = span_bytes
        self.large = large
        self.cancel = cancel
        self.patience_s = patience_s

    def offset(self):
        rng = self.random
        if rng.random() < 0.4:
            return max(0, rng.randrange(self.span_bytes // CHUNK_BYTES + 1) * CHUNK_BYTES + rng.choice((-1, 0, 0, 1)))
        return rng.randrange(self.span_bytes)

    def data(self):
        rng = self.random
        if rng.random() < self.large:
            return rng.randbytes(rng.randrange(LARGE_BYTES // 8, LARGE_BYTES * 5 // 4))
        length = rng.choice((rng.randint(8, 64), rng.randint(8, 64), CHUNK_BYTES, rng.randint(8, 3 * CHUNK_BYTES)))
        return bytes(length) if rng.random() < 0.03 else rng.randbytes(length)

    async def step(self, file, kind=None):
        """Make one call, and perhaps give up on it. The history has the outcome, whatever it is."""
        timeout_s = self.random.random() * self.patience_s if self.random.random() < self.cancel else None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._try(file, kind or self.random.choices(list(_WEIGHTS), _WEIGHTS.values())[0])

    async def _try(self, file, kind):
        with contextlib.suppress(TenfoldError):
            await self._call(file, kind)

    async def _soon(self, file, delay_s):
        """A small edit that may find earlier ones sent but not confirmed."""
        await asyncio.sleep(delay_s)
        await self.step(file, self.random.choice(("append", "write")))

    async def _call(self, file, kind, if_read=None):
        rng = self.random
        pause_s = rng.random() * self.patience_s
        match kind:
            case "append":
                await file.append(self.data(), if_read)
            case "write":
                await file.write(self.offset(), self.data(), if_read)
            case "truncate":
                await file.truncate(rng.choice((0, self.offset(), self.offset())), if_read)
            case "replace":
                old = if_read[1] if if_read else b""
                at = self.offset()
                await file.replace(old[:at] + self.data() + old[at + CHUNK_BYTES :], if_read)
            case "update":
                await file.update(self.data())
            case "conditional":
                read = await file.snapshot()
                await self._call(file, rng.choice(("append", "write", "truncate", "replace")), read)
            case "burst":
                kinds = rng.choices(("append", "write", "truncate", "update", "read"), k=3)
                await asyncio.gather(*(self._try(file, kind) for kind in kinds))
            case "volley":
                gap_s = rng.choice((0.0002, 0.002, 0.02))
                await asyncio.gather(*(self._soon(file, gap_s * rng.uniform(0, 5)) for _ in range(rng.randint(2, 5))))
            case "read":
                await file.read()
            case "part":
                await file.read(self.offset(), self.offset())
            case "stat":
                await file.stat()
            case "snapshot":
                await file.snapshot(pause_s)
            case "stream":
                await file.stream(pause_s)
