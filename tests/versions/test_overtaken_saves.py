"""A save that another device builds on is confirmed along with that one. It then has seven shares too."""

import asyncio
from itertools import product

import pytest

from tenfold.errors import OutcomeUnknownError
from tenfold.format.refusal import Reason
from tenfold.protocol.wire.messages import Commit, Fetch, Look, Refused, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.machines import outcome
from tests.simulation.test_meddling_servers import always
from tests.simulation.world import simulated
from tests.versions.helpers import contents


async def cut_off(world, content, reached):
    """Returns the file, its holders, the paused device, and a function that lets its save go on."""
    device = world.device()
    file = await device.run(device.grid.create(b"old"))
    await asyncio.sleep(5)
    holders = world.holders(file)
    cut = world.hold(Write, Commit, sources=[device], targets=holders[reached:])
    saving = asyncio.ensure_future(device.run(file.replace(content)))
    await world.until(lambda: len(cut.caught) >= 10 - reached)
    await asyncio.sleep(0.05)
    device.pause()

    async def resume():
        cut.lift()
        device.resume()
        await saving

    return file, holders, device, resume


async def overwrite(world, cap, content):
    async def save(grid):
        await (await grid.open(cap)).replace(content)

    return await outcome((device := world.device()).run(save(device.grid)))


@pytest.mark.parametrize("size", [5, 1_500_000])
@pytest.mark.parametrize("reached", [4, 5])
@simulated(converges=False)
async def test_an_overtaken_save_outlasts_three_of_its_first_disks(world, reached, size):
    first, second = world.random.randbytes(size), world.random.randbytes(size)
    file, holders, device, resume = await cut_off(world, first, reached)
    assert await overwrite(world, file.cap, second) is None
    await resume()
    for server in holders[:3]:
        server.wipe()
        server.start()
    await asyncio.sleep(120)
    assert await device.run(contents(file)) == [b"old", first, second]


@simulated(converges=False)
async def test_no_save_is_confirmed_above_it_until_holders_can_ask_each_other(world):
    starved = world.hold(Look, sources=world.servers)
    file, _, device, resume = await cut_off(world, b"first", 4)
    assert isinstance(await overwrite(world, file.cap, b"second"), OutcomeUnknownError)
    starved.release()
    await outcome(resume())
    assert await overwrite(world, file.cap, b"third") is None
    assert (await device.run(contents(file)))[:2] == [b"old", b"first"]


@simulated(converges=False)
async def test_an_unconfirmed_save_that_has_rotted_is_replaced_all_the_same(world):
    file, holders, _, _ = await cut_off(world, b"first", 4)
    for server, request in product(holders, (Fetch, Supply)):
        always(server, request, Refused(Reason.DAMAGED))
    assert await overwrite(world, file.cap, b"second") is None
