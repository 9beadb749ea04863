"""One group has lost its disks, and a device that has asked only other groups does not know."""

import asyncio

import pytest

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import UnavailableError, UnvouchedError
from tests.simulation.machines import outcome
from tests.simulation.test_eras import declare_lost, empty
from tests.simulation.world import simulated


class LeakError(AssertionError):
    """A cap still works after a final removal that succeeded."""


@pytest.mark.parametrize("has_heard", [True, False])
@simulated(servers=40, converges=False)
async def test_a_final_removal_does_not_pass_over_a_lost_directory_in_an_inner_trash(world, has_heard):
    def is_lost(cap):
        return cap.index[0] >= 128  # There are two groups.

    async def create(*, lost=False, **options):
        while True:
            file = await device.run(device.grid.create(**options))
            if is_lost(file.cap) == lost and not is_lost(trash_cap(file.cap)):
                return file

    device = world.device()
    top, tree, inner = [await create(directory=True, lost=lost) for lost in (False, False, True)]
    file = await create()
    await device.run(file.append(b"secret"))
    for holder, name, held in (top, "tree", tree), (tree, "inner", inner), (inner, "file", file):
        await device.run(device.grid.directory(holder.cap).add(Entry.for_cap(name, held.cap, owned=True)))
    await device.run((device.grid.path(top.cap) / "tree/inner").remove(recursive=True))
    await asyncio.sleep(20)
    await empty(world, world.holders(inner))
    await declare_lost(world)
    with pytest.raises(UnvouchedError):
        await (witness := world.device()).run(witness.grid.file(inner.cap).read())

    remover = witness if has_heard else world.device()
    error = await outcome(remover.run((remover.grid.path(top.cap) / "tree").remove(recursive=True, final=True)))
    if not isinstance(error, Exception) and await outcome(witness.run(witness.grid.file(file.cap).read())) == b"secret":
        raise LeakError
    assert isinstance(error, UnavailableError)
