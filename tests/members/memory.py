"""Files in memory, for testing directories apart from the network."""

import asyncio
import random
from types import SimpleNamespace

from tenfold.client.directory.path import GridPath
from tenfold.client.read.snapshot import Stat
from tenfold.errors import ConflictError, NotFoundError
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES


class Content:
    """Stands for a snapshot or a draft, and counts the chunks that pass through it."""

    def __init__(self, data=b""):
        self.data = bytearray(data)
        self.chunks_read = self.chunks_written = 0

    @property
    def size(self):
        return len(self.data)

    async def read(self, offset, length):
        part = bytes(self.data[offset : offset + length])
        self.chunks_read += len(part) // CHUNK_BYTES
        return part

    async def write(self, offset, data):
        self.chunks_written += len(data) // CHUNK_BYTES
        self.data += bytes(max(0, offset - self.size))
        self.data[offset : offset + len(data)] = data

    async def truncate(self, size):
        del self.data[size:]


class MemoryFile:
    """Every operation is atomic, and first waits for the grid's `turn`."""

    def __init__(self, grid, cap):
        self.grid, self.cap = grid, cap

    async def _state(self):
        await self.grid.turn()
        if self.cap.index not in self.grid.files:
            raise NotFoundError("the file has been deleted")
        return self.grid.files[self.cap.index]

    async def stat(self):
        data, sequence = await self._state()
        return Stat(len(data), sequence, str(sequence))

    async def look(self, function):
        return await function(Content((await self._state())[0]))

    async def edit(self, function):
        data, sequence = await self._state()
        result = await function(draft := Content(data))
        self.grid.files[self.cap.index] = bytes(draft.data), sequence + 1
        return result

    async def delete(self, *, if_version=None):
        if if_version not in (None, str((await self._state())[1])):
            raise ConflictError("the file has changed")
        del self.grid.files[self.cap.index]


class MemoryGrid:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.peers = SimpleNamespace(host=SimpleNamespace(random=self.random, wall_us=lambda: 1))
        self.files = {}

    async def turn(self):
        for _ in range(self.random.choice([0, 1, 2, 8])):
            await asyncio.sleep(0)

    def file(self, cap):
        return MemoryFile(self, cap)

    def path(self, cap):
        return GridPath(self, cap)

    async def create(self, data=b"", *, progress=None, directory=False):
        cap = WriteCap(self.random.randbytes(32), directory=directory)
        self.files[cap.index] = data, 1
        return self.file(cap)
