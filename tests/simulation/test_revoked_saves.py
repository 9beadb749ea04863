"""A save that has left the device is never reported as refused while it may take effect."""

import asyncio

import pytest

from tenfold.errors import OutcomeUnknownError
from tenfold.protocol.wire.messages import Stored
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@pytest.mark.parametrize("restarted", [False, True])
@simulated(seeds=range(3))
async def test_a_member_is_revoked_while_the_acknowledgements_are_on_their_way(world, restarted):
    writer, reader = world.device(name="departing"), world.device()
    file = await writer.create(b"_")
    await file.append(b"A")
    lost = world.hold(Stored, targets=[writer])
    saving = asyncio.ensure_future(outcome(file.append(b"B")))
    await world.until(lambda: len(lost.caught) == 10)
    world.amend(revoked=(writer.identity.signer.key,))
    await world.device().create(b"brings the roster")
    await asyncio.sleep(1)
    for server in world.servers if restarted else ():
        server.kill()
        server.start()
    if not restarted:
        lost.release()
    result = await saving
    lost.lift()
    assert isinstance(result, OutcomeUnknownError) and "revoked" in str(result)
    assert await (await reader.open(file.cap)).read() == b"_AB"


@simulated(seeds=range(3))
async def test_a_colleague_with_an_old_roster_takes_over_the_file_of_a_revoked_member(world):
    owner, colleague = world.device(name="departing"), world.device()
    file = await colleague.open((await owner.create(b"_")).cap)
    await file.append(b"A")
    await asyncio.sleep(5)
    world.amend(revoked=(owner.identity.signer.key,))
    await world.device().create(b"brings the roster")
    await asyncio.sleep(5)
    await file.append(b"B")
    assert await file.read() == b"_AB"
