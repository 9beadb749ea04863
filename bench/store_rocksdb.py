"""The store's interface on RocksDB, for comparison. Needs `pip install rocksdict`.

It is given an easier job than the real store: each file has one line of versions and only the newest can be read,
a staged chunk cannot be abandoned, and there are no digests, usage totals or meta values. So its costs are a lower
bound. A segment is one large value, kept out of the LSM tree as a blob; smaller edits are values of single chunks
that override it. Hashes at every fifth level are cached, and deleted when something under them changes.
"""

import asyncio
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rocksdict import BlockBasedOptions, DBCompressionType, Options, Rdict, ReadOptions, WriteBatch, WriteOptions

from tenfold.format.chunks import RECORD_BYTES, parents
from tenfold.format.tree import EMPTY, Node
from tenfold.protocol.state import FileState
from tenfold.store.store import Delta, Run

KEY = struct.Struct(">c8sBI")
LEAVES_BYTES = 32 * 32


class RocksStore:
    def __init__(self, folder: Path) -> None:
        options, table = Options(raw_mode=True), BlockBasedOptions()
        table.set_bloom_filter(10, False)
        options.set_block_based_table_factory(table)
        options.set_compression_type(DBCompressionType.none())
        options.set_write_buffer_size(32 << 20)
        options.set_enable_blob_files(True)
        options.set_min_blob_size(16 << 10)
        options.set_enable_blob_gc(True)
        options.set_recycle_log_file_num(2)
        self._db = Rdict(str(folder), options)
        self._threads = ThreadPoolExecutor(4)
        self._states: dict[bytes, FileState] = {}
        self._pending: list[tuple[bytes, bytes | None]] = []
        self._group: asyncio.Future[None] | None = None
        self._writer: asyncio.Task[None] | None = None
        self._homes: dict[bytes, bytes] = {}

    async def load(self, index: bytes) -> FileState:
        if index not in self._states:
            row = self._db.get(b"f" + index)
            self._states[index] = FileState.decode(row[8:]) if row else FileState()
            self._homes[index] = row[:8] if row else index[:8]
            if len(self._states) > 4096:
                del self._homes[oldest := next(iter(self._states))], self._states[oldest]
        return self._states[index]

    def _put(self, home: bytes, run: Run, changes: list[tuple[bytes, bytes | None]], *, new: bool = False) -> None:
        at, stop = run.first, run.first + len(run.leaves) // 32
        while at < stop:
            count, skip = 32 if at % 32 == 0 and stop - at >= 32 else 1, at - run.first
            value = run.leaves[skip * 32 : (skip + count) * 32]
            value += run.records[skip * RECORD_BYTES : (skip + count) * RECORD_BYTES]
            changes.append((KEY.pack(b"s" if count == 32 else b"c", home, 0, at), value))
            if count == 32 and not new:
                changes += [(key, None) for key, _ in self._overrides(home, at)]
            changes += [(KEY.pack(b"h", home, level, at >> level), None) for level in (5, 10, 15) if not new]
            at += count

    def _overrides(self, home: bytes, first: int) -> list[tuple[bytes, bytes]]:
        start, stop = KEY.pack(b"c", home, 0, first), KEY.pack(b"c", home, 0, first + 32)
        options = ReadOptions()
        options.set_iterate_upper_bound(stop)
        found = []
        for key, value in self._db.items(from_key=start, read_opt=options):
            if key >= stop:
                break
            found.append((key, value))
        return found

    def _write(self, changes: list[tuple[bytes, bytes | None]], *, sync: bool) -> None:
        batch, options = WriteBatch(raw_mode=True), WriteOptions()
        options.sync = sync
        for key, value in changes:
            batch.delete(key) if value is None else batch.put(key, value)
        self._db.write(batch, options)

    async def stage(self, first: int, records: bytes, leaves: bytes) -> bytes:
        task = asyncio.current_task()
        home = (id(task) ^ int.from_bytes(task.get_name().encode()[-8:])).to_bytes(8)
        changes: list[tuple[bytes, bytes | None]] = []
        self._put(home, Run(first, records, leaves), changes, new=True)
        await asyncio.get_running_loop().run_in_executor(self._threads, lambda: self._write(changes, sync=False))
        return home

    def save(self, index: bytes, state: FileState, delta: Delta) -> None:
        home = self._homes[index] = delta.extents[0] if delta.extents else self._homes[index]
        self._states[index] = state
        self._pending.append((b"f" + index, home + state.encode()))
        for run in delta.runs:
            self._put(home, run, self._pending)

    async def durable(self, index: bytes) -> None:
        self._group = group = self._group or asyncio.get_running_loop().create_future()
        self._writer = self._writer or asyncio.create_task(self._commit())
        await group

    async def _commit(self) -> None:
        while self._group:
            group, changes, self._group, self._pending = self._group, self._pending, None, []
            await asyncio.get_running_loop().run_in_executor(self._threads, lambda c=changes: self._write(c, sync=True))
            group.set_result(None)
        self._writer = None

    def _segment(self, home: bytes, first: int) -> bytearray:
        value = bytearray(self._db.get(KEY.pack(b"s", home, 0, first)) or 32 * (32 + RECORD_BYTES))
        for key, chunk in self._overrides(home, first):
            at = KEY.unpack(key)[3] % 32
            value[at * 32 : at * 32 + 32] = chunk[:32]
            value[LEAVES_BYTES + at * RECORD_BYTES : LEAVES_BYTES + (at + 1) * RECORD_BYTES] = chunk[32:]
        return value

    async def read(self, index: bytes, version: bytes, share: int, first: int, count: int) -> bytes:
        await self.load(index)
        starts = range(first - first % 32, first + count, 32)
        records = b"".join(memoryview(self._segment(self._homes[index], at))[LEAVES_BYTES:] for at in starts)
        return records[first % 32 * RECORD_BYTES :][: count * RECORD_BYTES]

    def _slots(self, home: bytes, level: int, number: int, chunks: int) -> bytes:
        """The 32 hashes five levels under a node."""
        if level == 5:
            return bytes(self._segment(home, number * 32)[:LEAVES_BYTES])
        below = range(number * 32, min(number * 32 + 32, ((chunks - 1) >> level - 5) + 1))
        keys = [KEY.pack(b"h", home, level - 5, child) for child in below]
        hashes = self._db.get(keys) if keys else []
        for at, child in enumerate(below):
            if hashes[at] is None:
                hashes[at] = self._slots(home, level - 5, child, chunks)
                for _ in range(5):
                    hashes[at] = parents(hashes[at])
                self._db[keys[at]] = hashes[at]
        return b"".join(hashes).ljust(LEAVES_BYTES, b"\0")

    async def nodes(self, index: bytes, version: bytes, share: int, nodes: list[Node]) -> list[bytes]:
        chunks, pages, found = (await self.load(index)).copies[-1].header.chunks, {}, []
        for level, number in nodes:
            top = level - level % 5 + 5
            page = top, number >> top - level
            if page not in pages:
                pages[page] = self._slots(self._homes[index], *page, chunks)
            hashes = pages[page][(number << level % 5) % 32 * 32 :][: 32 << level % 5]
            while len(hashes) > 32:
                hashes = parents(hashes)
            found.append(hashes or EMPTY)
        return found

    async def close(self) -> None:
        if self._states:
            self._states.clear()
            self._threads.shutdown()
            self._db.close()
