"""What a device does with the odd views that interrupted joins leave behind."""

from unittest import mock

import pytest

from tenfold.peers.groups import Holders
from tests.history.workload import LARGE_BYTES
from tests.simulation.world import simulated


@pytest.mark.parametrize("length", [1, LARGE_BYTES + 1])
@simulated()
async def test_a_server_that_is_named_for_two_slots_is_counted_in_its_own(world, length):
    cap = (await world.device().create(b"_")).cap
    file = await world.device().open(cap)
    groups = file.device.grid.peers.groups
    stamp, servers = groups.holders(cap.index)
    with mock.patch.object(groups, "holders", return_value=Holders(stamp, (servers[5], *servers[1:9], servers[5]))):
        await file.append(b"x" * length)
        assert await file.read() == b"_" + b"x" * length
