"""What a device does with the odd views that interrupted joins leave behind."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.peers.groups import Holders
from tenfold.protocol.wire.messages import Part, Write
from tests.history.workload import LARGE_BYTES
from tests.simulation.world import simulated


@pytest.mark.parametrize("length", [1, LARGE_BYTES + 1])
@simulated()
async def test_a_server_that_is_named_for_two_slots_is_counted_in_its_own(world, length):
    cap = (await world.device().create(b"_")).cap
    file = await world.device().open(cap)
    groups, named_twice, shares = file.device.grid.peers.groups, world.holders(file)[5], set()
    true_view = groups.view

    def view(index):
        odd = replace(true_view(index))
        servers = odd.bidders
        vars(odd)["bidders"] = servers[5], *servers[1:9], servers[5]
        return odd

    world.hold(Write, Part, targets=[named_twice], where=lambda request: shares.add(request.share))
    with mock.patch.multiple(groups, view=view, holders=lambda index: Holders(view(index).stamp, view(index).bidders)):
        await file.append(b"x" * length)
        assert await file.read() == b"_" + b"x" * length
    assert shares == {0, 5, 9}
