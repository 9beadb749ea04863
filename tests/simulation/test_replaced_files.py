"""What a program was promised of a file still holds when another file is renamed onto it."""

import asyncio

from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Write
from tests.simulation.splicing import opened
from tests.simulation.world import simulated


class Log:
    """A name that one device rotates, by renaming an empty file onto it."""

    async def make(self, world):
        self.device = device = world.device()
        self.folder = device.grid.path((await device.run(device.grid.create(directory=True))).cap)
        await device.run((self.folder / "log").create(b""))
        self.cap = await device.run((self.folder / "log").cap())
        return self

    async def rotate(self):
        await self.device.run((self.folder / "new").create(b""))
        await self.device.run((self.folder / "new").rename(self.folder / "log"))


@simulated(converges=False)
async def test_a_later_edit_does_not_pass_one_that_waits_at_the_replaced_file(world):
    log = await Log().make(world)
    await log.rotate()
    file = await opened(world, log.cap)
    await file.append(b"")
    replaced = file.file.content_cap.index
    slow = world.hold(Write, sources=[file.device], where=lambda write: Header.parse(write.header).index == replaced)
    first = file.append(b"A")
    await world.until(lambda: slow.caught)
    await log.rotate()
    second = file.append(b"B")
    await asyncio.sleep(1)
    slow.release()
    await asyncio.gather(first, second)
    assert await file.read() == b"AB"
