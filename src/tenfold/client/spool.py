"""Coded chunks of a large edit, kept in an unnamed local file until seven servers have them.

A header must be signed before any record is sent, so a large edit is sealed in full first. The spool outlives an
attempt: the next one reuses every run whose plaintext and position are the same, and so do the servers.
"""

import asyncio
import contextlib
import os
import tempfile
import threading
from array import array
from collections import deque
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import IO

from tenfold.client.scratch import write_all
from tenfold.client.waiting import abandon
from tenfold.format import chunks
from tenfold.format.chunks import CHUNK_BYTES, CODED_BYTES, HASH_BYTES, SALT_BYTES, SEALED_BYTES
from tenfold.net.host import Host

_PARALLEL = 6
_RECENT_RUNS = 16
_NONE = 0


class Spool:
    """Chunks lie in numbered slots, from 1. A *map* gives each chunk of the file its slot, or 0."""

    def __init__(self, host: Host, read_key: bytes, folder: Path | None) -> None:
        self.previous = array("I")
        """The last attempt's map."""
        self._host = host
        self._key = read_key
        self._folder = folder
        self._file: IO[bytes] | None = None
        self._lock = threading.Lock()
        self._leaves = bytearray(HASH_BYTES)
        self._recent: dict[tuple[int, int], asyncio.Task[bytes]] = {}
        self._sealing: deque[asyncio.Task[None]] = deque()

    async def add(self, first: int, plaintext: bytes) -> int:
        """Start sealing whole chunks. Returns the first of their consecutive slots."""
        count = len(plaintext) // CHUNK_BYTES
        slot = self.previous[first] if first < len(self.previous) else _NONE
        sealed_before = slot and self.previous[first : first + count] == array("I", range(slot, slot + count))
        if sealed_before and await self.plaintext(first, slot, count) == plaintext:
            return slot
        await self._drain(_PARALLEL - 1)
        if not self._file:
            bytes(3 << 20)  # Freeing a large block makes glibc keep the smaller ones, and not fault each in afresh.
            self._file = tempfile.TemporaryFile(dir=self._folder, buffering=0)  # noqa: SIM115
        slot = len(self._leaves) // HASH_BYTES
        self._leaves += bytes(count * HASH_BYTES)
        self._sealing.append(asyncio.create_task(self._seal(first, slot, plaintext)))
        return slot

    async def finish(self) -> None:
        await self._drain(0)

    def leaves(self, slot: int, count: int) -> bytes:
        return bytes(self._leaves[slot * HASH_BYTES : (slot + count) * HASH_BYTES])

    async def records(self, slot: int, count: int, share: int) -> bytes:
        """One share of a run. The ten servers mostly ask for a run at about the same time, and share one read."""
        reading = self._recent.get((slot, count))
        if not reading:
            if len(self._recent) >= _RECENT_RUNS:
                del self._recent[next(iter(self._recent))]
            reading = self._recent[slot, count] = asyncio.create_task(
                self._host.offload(partial(self._coded, slot, count))
            )
        return chunks.records(reading.result() if reading.done() else await asyncio.shield(reading), share)

    def _coded(self, slot: int, count: int) -> bytes:
        with self._using() as descriptor:
            return os.pread(descriptor, count * CODED_BYTES, slot * CODED_BYTES)

    async def plaintext(self, first: int, slot: int, count: int) -> bytes:
        def unseal() -> bytes:
            coded = self._coded(slot, count)
            sealed = b"".join(coded[at : at + SEALED_BYTES] for at in range(0, len(coded), CODED_BYTES))
            return chunks.unseal(self._key, first, sealed)

        await self.finish()
        return await self._host.offload(unseal)

    def close(self) -> None:
        abandon(self._sealing)
        abandon(self._recent.values())
        with self._lock:
            if self._file:
                self._file.close()

    @contextlib.contextmanager
    def _using(self) -> Iterator[int]:
        """A descriptor of its own for a thread, which may still be running when the spool is closed."""
        with self._lock:
            if not self._file:
                raise ValueError("the spool is empty")
            descriptor = os.dup(self._file.fileno())
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    async def _drain(self, keep: int) -> None:
        while len(self._sealing) > keep:
            await self._sealing[0]  # A failure stays at the front, so nothing that follows can overlook it.
            self._sealing.popleft()

    async def _seal(self, first: int, slot: int, plaintext: bytes) -> None:
        salts = self._host.random.randbytes(len(plaintext) // CHUNK_BYTES * SALT_BYTES)
        leaves = await self._host.offload(partial(self._write, first, slot, plaintext, salts))
        self._leaves[slot * HASH_BYTES : slot * HASH_BYTES + len(leaves)] = leaves

    def _write(self, first: int, slot: int, plaintext: bytes, salts: bytes) -> bytes:
        coded = chunks.encode(chunks.seal(self._key, first, plaintext, salts))
        with self._using() as descriptor:
            write_all(descriptor, slot * CODED_BYTES, coded)
        return chunks.coded_leaves(coded)


def runs_of(slots: "array[int]", limit: int) -> Iterator[tuple[int, int, int]]:
    """A map as (first chunk, first slot, count). No run crosses a multiple of `limit` chunks."""
    for start in range(0, len(slots), limit):
        window = slots[start : start + limit]
        if window[0] and window == array("I", range(window[0], window[0] + len(window))):
            yield start, window[0], len(window)
            continue
        at = 0 if any(window) else len(window)
        while at < len(window):
            count = 1
            if window[at]:
                while at + count < len(window) and window[at + count] == window[at] + count:
                    count += 1
                yield start + at, window[at], count
            at += count
