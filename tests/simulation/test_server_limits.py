"""What servers still get wrong. The README lists each."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tests.repair.test_leaving import replaced_while_away, stored
from tests.simulation.planted import swap
from tests.simulation.test_carried_shares import saved_meanwhile
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_returning_disks import put_back
from tests.simulation.world import simulated


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("only so much fits beside the keys; the rest stays in the substitute folders")
@simulated(converges=False)
async def test_any_amount_that_was_saved_meanwhile_outlasts_the_return_of_eight_disks(world):
    world.patches.enter_context(swap("server.membership.carrier.MAX_BYTES", 100_000)())
    _, new, content, disks = await saved_meanwhile(world, 8)
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") == content


@known("eight founders on their first disks cannot tell a new grid from one that they have forgotten")
@simulated(converges=False)
async def test_eight_founders_that_join_again_do_not_call_a_file_missing(world):
    file = await stored(world)
    for server in world.servers:
        server.kill()
    for server in world.servers[:8]:
        server.set_up_again()
    world.calm(dead=world.servers[8:])
    await asyncio.sleep(20)
    assert type(await unrecorded(world, file, "read")) is UnavailableError


@known("a former holder keeps every header, since it may be asked whether it ever had that version")
@simulated(servers=12, group_bits=0, converges=False)
async def test_a_stand_in_frees_the_memory_for_a_group_that_it_has_handed_back(world):
    file = await stored(world)
    holders = world.holders(file)
    await replaced_while_away(world, file)
    stand_in = world.holders(file)[0]
    world.calm()
    await world.until(lambda: world.holders(file) == holders)
    await asyncio.sleep(600)
    assert not stand_in.server.store.row_bytes


@known("no save waits for its share to be copied beside the keys")
@simulated(converges=False)
async def test_the_last_save_outlasts_a_crash_after_which_eight_disks_are_back(world):
    _, new, content, disks = await saved_meanwhile(world, 8)
    await new.append(b"?")
    await put_back(world, disks)
    assert await unrecorded(world, new, "read") == content + b"?"
