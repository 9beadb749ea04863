"""Files that are checked against a bytearray and not by the history, and a meter for their devices."""

import asyncio
import contextlib
import io
from types import SimpleNamespace

from tenfold.client.read.reuse import stream_like
from tenfold.format.chunks import CHUNK_BYTES
from tests.simulation.taps import kind_of


class Opened:
    """A `tenfold.File` whose calls run in its device's process."""

    def __init__(self, device, file):
        self.device, self.file, self.cap = device, file, file.cap

    def __getattr__(self, name):
        return lambda *arguments, **options: self.device.run(getattr(self.file, name)(*arguments, **options))

    @property
    def header(self):
        return self.file.latest.header

    @property
    def depth(self):
        return self.file.latest.layout.depth

    async def read_like(self, old):
        async def read():
            async with self.file.snapshot() as snapshot:
                like = old if isinstance(old, io.IOBase) else io.BytesIO(old)
                return b"".join([part async for part in stream_like(snapshot, like)])

        return await self.device.run(read())


async def created(world, content):
    device = world.device()
    file = Opened(device, await device.run(device.grid.create(bytes(content))))
    await asyncio.sleep(1)
    return file


async def opened(world, cap):
    """On a device that has never seen the file."""
    device = world.device()
    return Opened(device, await device.run(device.grid.open(cap)))


async def random_file(world, chunks, extra=0):
    content = bytearray(world.random.randbytes(chunks * CHUNK_BYTES + extra))
    return await created(world, content), content


def splice(content, offset, length, data):
    """What `File.splice` promises."""
    if data:
        content.extend(bytes(max(0, offset - len(content))))
    content[offset : offset + length] = data


async def scatter(world, file, content, count):
    """So many small insertions, saved as one version."""
    changes = [(world.random.randrange(len(content)), 0, world.random.randbytes(50)) for _ in range(count)]

    async def apply(draft):
        for change in changes:
            await draft.splice(*change)

    await file.edit(apply)
    for change in changes:
        splice(content, *change)


@contextlib.contextmanager
def metered(world, file):
    """Gives the bytes `sent` and `received`, and the `kinds` of request, in the order in which each was first sent."""
    meter = SimpleNamespace(sent=0, received=0, kinds=[])

    def tap(end, number, body):
        if end.local is file.device:
            meter.sent += len(body)
            if number and kind_of(body) not in meter.kinds:
                meter.kinds.append(kind_of(body))
        elif end.remote is file.device:
            meter.received += len(body)
        return body

    world.network.taps.append(tap)
    try:
        yield meter
    finally:
        world.network.taps.remove(tap)
