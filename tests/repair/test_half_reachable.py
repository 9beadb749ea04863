"""Some servers cannot call a holder that can call them, as when they lack IPv6 or its router filters them."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.simulation.network import Machine
from tests.simulation.world import simulated


def lose_calls(caller, target, nowhere):
    dial = caller.host.dial
    caller.host.dial = lambda entry, link: dial(
        replace(entry, address=nowhere.address) if entry.key == target.key else entry, link
    )


@pytest.mark.parametrize("cut_off", [3, 4, 5, 6])
@simulated(servers=13, group_bits=0, converges=False, packets=True, seeds=range(2))
async def test_its_slot_comes_to_rest(world, cut_off):
    file = await world.device().create(b"text")
    *fellows, holder = world.holders(file)
    nowhere = Machine(world.network, "nowhere")
    nowhere.powered = False
    for fellow in fellows[-cut_off:]:  # The first, which leads, still gets through.
        lose_calls(fellow, holder, nowhere)
        fellow.host.loop.call_soon(fellow.server.peers.link(holder.key).reset)
        fellow.server.peers.link(holder.key).known.endpoint = None
    moves, holds = 0, True
    for _ in range(300):
        await asyncio.sleep(1)
        held, holds = holds, holder in world.holders(file)
        moves += held != holds
    assert moves <= 2
    assert fellows[-1].server.membership.unreached() == [holder.key]
