"""A removal leaves a home about once, also if the files are too short for one save to gain by stripes."""

import pytest

from tenfold.protocol.wire.stripe_messages import TakeShare
from tests.sharing.office import Member
from tests.simulation.test_stripes import at_home
from tests.simulation.world import simulated

FILES, FILE_BYTES = 12, 750_000


@pytest.mark.parametrize(("silent_coders", "most"), [(0, 1.7), (3, 5)])
@simulated(packets=True, converges=False)
async def test_a_removal_sends_each_byte_about_once_and_outlasts_silent_coders(world, silent_coders, most):
    olga, contents = await Member(world, "olga").set_up("team/ledger"), {}
    for name in map(str, range(FILES)):
        contents[name] = world.random.randbytes(FILE_BYTES // 2).hex()
        await olga(lambda grid, name=name: grid.path(f"home:team/{name}").create(contents[name].encode()))
    await olga.share("home:team", bob := Member(world, "bob"))
    (laptop := olga.another_device()).device = at_home(world, name="olga")
    if silent_coders:
        world.hold(TakeShare, targets=world.servers[:silent_coders])
    await laptop.remove("home:team", bob)
    assert laptop.device.host.uplink.sent_bytes < most * FILES * FILE_BYTES
    assert {name: await olga.read(f"home:team/{name}") for name in contents} == contents
