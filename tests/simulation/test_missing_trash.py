"""A trash that may be on missing disks is not taken for one that was never made."""

import asyncio

import pytest

from tenfold.cli import reviving
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import BygoneError, UnavailableError
from tests.simulation.machines import outcome
from tests.simulation.test_eras import declare_lost, empty
from tests.simulation.test_returning_disks import put_back
from tests.simulation.world import simulated


class Tree:
    """A directory with two names, whose trash has other holders."""

    def __init__(self, world):
        self.world = world

    async def make(self):
        maker = self.world.device()
        while True:
            self.top = await maker.run(maker.grid.create(directory=True))
            self.away = self.world.holders(maker.grid.file(trash_cap(self.top.cap)))
            if len(set(self.away) & set(self.world.holders(self.top))) <= 3:
                break
        await self.use(lambda path: (path / "earlier").create(b"text"))
        await self.use(lambda path: (path / "later").symlink("elsewhere"))
        return self

    async def use(self, call):
        device = self.world.device(timeout_s=30)
        result = await device.run(call(device.grid.path(self.top.cap)))
        await device.run(device.grid.chores.finished())
        return result

    async def remove(self, name):
        await self.use(lambda path: (path / name).remove())
        await asyncio.sleep(10)

    async def trashed(self):
        return [one.path for one in await self.use(lambda path: path.trash())]

    async def take_the_disks_away(self, *, for_good=True):
        for server in self.away:
            server.kill()
        disks = {server: server.snapshot() for server in self.away}
        await empty(self.world, disks)
        if for_good:
            await declare_lost(self.world)
        return disks


async def revive(path):
    await reviving._tree(path.grid, await path.entry())


@pytest.mark.parametrize("fate", ["return", "are gone"])
@simulated(servers=40, group_bits=2, converges=False)
async def test_a_removal_waits_for_the_disks_or_for_a_revival(world, fate):
    tree = await Tree(world).make()
    await tree.remove("earlier")
    disks = await tree.take_the_disks_away(for_good=fate == "are gone")
    await tree.remove("later")
    assert isinstance(await outcome(tree.trashed()), UnavailableError if fate == "return" else BygoneError)
    if fate == "return":
        await put_back(world, disks)
        await asyncio.sleep(30)
        assert await tree.trashed() == ["earlier", "later"]
    else:
        await tree.use(revive)
        assert await tree.trashed() == ["later"]


@simulated(servers=40, group_bits=2, converges=False)
async def test_a_directory_that_had_no_trash_begins_one(world):
    tree = await Tree(world).make()
    await asyncio.sleep(10)
    await tree.take_the_disks_away()
    await tree.use(lambda path: (path / "new").create(b"text"))
    await tree.remove("new")
    assert await tree.trashed() == ["new"]
