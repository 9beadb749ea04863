"""An upload that is made again sends only what had not arrived, whatever ended the first try."""

import asyncio

from tenfold.protocol.wire.messages import Commit
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, metered, opened
from tests.simulation.world import simulated


@simulated(converges=False)
async def test_after_it_was_cancelled_in_the_same_process(world):
    file, data = await created(world, b""), world.random.randbytes(8 << 20)

    async def give_up():
        async with asyncio.timeout(5):
            await file.file.replace(data)

    unsent = world.hold(Commit)
    assert isinstance(await outcome(file.device.run(give_up())), TimeoutError)
    unsent.lift()
    with metered(world, file) as meter:
        await file.replace(data)
    assert meter.sent < len(data)
    assert await file.read() == data


@simulated(converges=False, packets=True)
async def test_after_its_line_dropped_and_the_servers_never_heard_it_close(world):
    file, data = await created(world, b""), world.random.randbytes(4 << 20)
    unsent = world.hold(Commit)
    sending = file.replace(data)
    await world.until(lambda: len(unsent.caught) == 10)
    world.isolate(file.device)
    file.device.kill(power=True)
    await outcome(sending)
    await asyncio.sleep(8)
    unsent.lift()
    world.network.heal()
    file = await opened(world, file.cap)
    with metered(world, file) as meter:
        await file.replace(data)
    assert meter.sent < len(data)
