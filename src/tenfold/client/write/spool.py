"""Coded chunks of a large edit, kept in unnamed local files until seven servers have them.

A header must be signed before any record is sent, so a large edit is sealed in full first. The spool outlives an
attempt: the next one reuses every run whose plaintext and position are the same, and so do the servers.
Salts are derived from the plaintext, so a later process that repeats the edit makes the same records too.
"""

import asyncio
import hashlib
from array import array
from collections import deque
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from tenfold.base.waiting import abandon, ignore_failure
from tenfold.client.local.scratch import DiskFile
from tenfold.format import chunks
from tenfold.format.chunks import CHUNK_BYTES, CODED_BYTES, HASH_BYTES, SALT_BYTES, SEALED_BYTES
from tenfold.format.crypto import tagged_hash
from tenfold.net.host import Host

_PARALLEL = 6
_RECENT_RUNS = 6
_FILES = 4
"""The kernel lets one thread at a time write to a file."""
_STRIPE_SLOTS = 256
_UNSTRIPED = 32
"""This many stripes lie together, so that only a large spool takes several descriptors."""
_NONE = 0


def _stripes(slot: int, count: int) -> Iterator[tuple[int, int, int]]:
    """Where consecutive slots lie, as (file, offset, length)."""
    while count:
        stripe, within = divmod(slot - 1, _STRIPE_SLOTS)
        taken = min(count, _STRIPE_SLOTS - within)
        row, number = divmod(stripe - _UNSTRIPED, _FILES) if stripe >= _UNSTRIPED else (stripe - _UNSTRIPED, 0)
        yield number, ((_UNSTRIPED + row) * _STRIPE_SLOTS + within) * CODED_BYTES, taken * CODED_BYTES
        slot, count = slot + taken, count - taken


def salts_for(secret: bytes, first: int, plaintext: bytes) -> bytes:
    """A salt must never seal two plaintexts, so each depends on every byte of the run, and on where that lies."""
    run = secret + first.to_bytes(8) + hashlib.sha256(plaintext).digest()
    return hashlib.shake_256(run).digest(len(plaintext) // CHUNK_BYTES * SALT_BYTES)


class Spool:
    """Chunks lie in numbered slots, from 1. A *map* gives each chunk of the file its slot, or 0."""

    def __init__(self, host: Host, read_key: bytes, folder: Path | None, history_key: bytes = b"") -> None:
        self.previous = array("I")
        """The last attempt's map."""
        self._host = host
        self.key = read_key
        self.history_key = history_key
        self._sealed_with = b"", 1
        """The history key, if any, of all the slots from this one on."""
        self._secret = b""
        self._folder = folder
        self._files: dict[int, DiskFile] = {}
        self._leaves = bytearray(HASH_BYTES)
        self._recent: dict[tuple[int, int], asyncio.Task[dict[int, bytes]]] = {}
        self._read_before: set[tuple[int, int]] = set()
        self._sealing: deque[asyncio.Task[None]] = deque()
        self._drawn: dict[int, tuple[tuple[bytes, bytes, int], bytes]] = {}

    def build_on(self, seed: bytes, base: bytes) -> None:
        """Call this before adding. With the base's id in the salts, servers cannot see old content come back."""
        self._secret = tagged_hash("salts", seed + base)

    def random_salts(self, first: int, plaintext: bytes, history_key: bytes, padding: int) -> bytes:
        """For a run that is sealed in memory. Another attempt gets the same records, which servers store only once."""
        run, drawn = (plaintext, history_key, padding), self._drawn.get(first)
        if not drawn or drawn[0] != run:
            drawn = self._drawn[first] = run, self._host.random.randbytes(len(plaintext) // CHUNK_BYTES * SALT_BYTES)
        return drawn[1]

    async def add(self, first: int, plaintext: bytes, history_key: bytes = b"") -> int:
        """Start sealing whole chunks. Returns the first of their consecutive slots."""
        assert self._secret
        count = len(plaintext) // CHUNK_BYTES
        slot = self.previous[first] if first < len(self.previous) else _NONE
        sealed_before = slot and self.previous[first : first + count] == array("I", range(slot, slot + count))
        if history_key != self._sealed_with[0]:
            self._sealed_with = history_key, len(self._leaves) // HASH_BYTES
        if sealed_before and slot >= self._sealed_with[1] and await self.plaintext(first, slot, count) == plaintext:
            return slot
        await self._drain(_PARALLEL - 1)
        slot = len(self._leaves) // HASH_BYTES
        self._leaves += bytes(count * HASH_BYTES)
        for number, _, _ in _stripes(slot, count):
            if number not in self._files:
                self._files[number] = DiskFile(self._folder)
        self._sealing.append(asyncio.create_task(self._seal(first, slot, plaintext, history_key)))
        return slot

    async def finish(self) -> None:
        await self._drain(0)

    def leaves(self, slot: int, count: int) -> bytes:
        return bytes(self._leaves[slot * HASH_BYTES : (slot + count) * HASH_BYTES])

    async def records(self, slot: int, count: int, share: int) -> bytes:
        """One share of a run. The first server to ask has all ten made, and one that comes much later only its own."""
        run = slot, count
        if run not in self._read_before:
            self._read_before.add(run)
            if len(self._recent) >= _RECENT_RUNS:
                del self._recent[next(iter(self._recent))]
            self._recent[run] = asyncio.create_task(
                self._host.offload(lambda: dict(enumerate(chunks.all_records(self._coded(*run)))))
            )
            ignore_failure(self._recent[run])  # It fails if the spool is closed, and then nobody may be left to hear.
        if making := self._recent.get(run):
            made = making.result() if making.done() else await asyncio.shield(making)
            if share in made:
                return made.pop(share)
        return await self._host.offload(lambda: chunks.records(self._coded(*run), share))

    def _coded(self, slot: int, count: int) -> bytes:
        files = self._files
        return b"".join([files[number].read(offset, length) for number, offset, length in _stripes(slot, count)])

    def _sealed(self, slot: int, count: int) -> bytes:
        coded = self._coded(slot, count)
        return b"".join(coded[at : at + SEALED_BYTES] for at in range(0, len(coded), CODED_BYTES))

    async def sealed(self, slot: int, count: int) -> bytes:
        return await self._host.offload(partial(self._sealed, slot, count))

    async def plaintext(self, first: int, slot: int, count: int) -> bytes:
        await self.finish()
        return await self._host.offload(lambda: chunks.unseal(self.key, first, self._sealed(slot, count)))

    def close(self) -> None:
        if any(task.done() and not task.cancelled() and task.exception() for task in self._sealing):
            for file in self._files.values():  # The failure refers to them, and would keep a full disk full.
                file.discard()
        abandon(self._sealing)
        abandon(self._recent.values())
        self._files = {}

    async def _drain(self, keep: int) -> None:
        while len(self._sealing) > keep:
            # Several may wait for one task. A failure stays at the front, so nothing that follows can overlook it.
            if (first := self._sealing[0]).done():
                first.result()
                self._sealing.popleft()
            else:
                await asyncio.wait([first])

    async def _seal(self, first: int, slot: int, plaintext: bytes, history_key: bytes) -> None:
        leaves = await self._host.offload(partial(self._write, first, slot, plaintext, history_key))
        self._leaves[slot * HASH_BYTES : slot * HASH_BYTES + len(leaves)] = leaves

    def _write(self, first: int, slot: int, plaintext: bytes, history_key: bytes) -> bytes:
        salts = salts_for(self._secret, first, plaintext)
        coded, leaves = chunks.code_new(self.key, first, plaintext, salts, chunks.openers(history_key, salts))
        left = memoryview(coded)
        for number, offset, length in _stripes(slot, len(coded) // CODED_BYTES):
            self._files[number].write(offset, left[:length])
            left = left[length:]
        return leaves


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
