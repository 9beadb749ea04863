"""A holder that restarts fetches lists in proportion to what it has missed, whatever its fellows lack."""

import asyncio

import pytest

from tenfold.protocol.wire.compare_messages import HEAD_BYTES, GetDigests, Heads
from tests.simulation.world import simulated

FILES = 200


async def restart_beside_stand_ins(world):
    """Returns how many heads the holder is sent until it votes, and whether it asks for any without shares."""
    device = world.device()
    files = [await device.create(b"x") for _ in range(FILES)]
    holders = world.holders(files[0])
    for server in holders[:2]:
        server.kill(power=True)
    await world.until(lambda: all(one.up and one.standing(files[0]).witness for one in world.holders(files[0])))
    await asyncio.sleep(10)
    (returner := holders[2]).kill()
    await files[0].append(b"!")
    listed, flags = [], []
    world.hold(Heads, targets=[returner], where=lambda reply: listed.extend(map(len, reply.cells)))
    world.hold(GetDigests, sources=[returner], where=lambda request: flags.append(request.without_shares))
    returner.start()
    await world.until(lambda: returner.server and returner.server.membership.ready)
    assert (await returner.state(files[0].cap.index)).floor() == (await holders[9].state(files[0].cap.index)).floor()
    return sum(listed) // HEAD_BYTES, any(flags)


@pytest.mark.parametrize("protocol_6", [False, True])
def test_stand_ins_without_shares_cost_a_restart_no_list_of_every_file_once_all_can_leave_shares_out(protocol_6):
    @simulated(servers=13, group_bits=0, converges=False, protocol_6=protocol_6)
    async def scenario(world):
        heads, leaves_shares_out = await restart_beside_stand_ins(world)
        assert leaves_shares_out == protocol_6
        assert heads < FILES / 5 if protocol_6 else heads >= FILES

    scenario()
