"""Disks that are lost more than once, and servers that lose their key folders too."""

import asyncio

import pytest

from tenfold.errors import TenfoldError, UnavailableError
from tenfold.protocol.membership.view import Tenure, Term
from tenfold.protocol.wire.group_messages import Endorse
from tenfold.protocol.wire.messages import Write
from tests.repair.scripts import offers, restored
from tests.simulation.machines import outcome
from tests.simulation.test_eras import empty, lose_a_save, new_file, unrecorded
from tests.simulation.test_false_eras import GROUP, endorsed
from tests.simulation.test_membership_schedules import read_from, replaced, stored_everywhere
from tests.simulation.test_returning_disks import fail_to_mount, put_back, swap_folders, unmounted
from tests.simulation.test_usurpers import bid, tell
from tests.simulation.world import simulated


@simulated(seeds=range(2), converges=False)
async def test_a_revived_file_does_not_go_back_when_the_disks_of_an_earlier_era_return(world):
    await world.device().create(b"first")
    await empty(world, world.servers[:7])
    file = await new_file(world)
    for _ in range(10):
        await (await world.device().open(file.cap)).append(b".")
    await asyncio.sleep(10)
    for server in world.servers:
        server.kill()
    disks = {server: server.snapshot() for server in world.servers}
    await empty(world, world.servers)
    assert {view.era for view in world.views(await new_file(world))} == {2}
    assert await unrecorded(world, file, "revive", b"revived") is True
    await asyncio.sleep(5)
    substitutes = await swap_folders(world, disks)
    assert isinstance(await unrecorded(world, file, "read"), UnavailableError)
    await put_back(world, substitutes)
    assert await unrecorded(world, file, "read") == b"revived"


async def missing_again(world, servers):
    """Their folders are swapped for empty ones, one at a time. Returns the folders."""
    disks = {}
    for server in servers:
        server.kill()
        disks[server] = server.snapshot()
        await empty(world, [server])
        await asyncio.sleep(5)
    return disks


@simulated(converges=False)
async def test_old_files_return_with_the_real_disks_after_two_substitutes(world):
    old, holders = await stored_everywhere(world, b"old")
    real = await fail_to_mount(world, holders[:7])
    await missing_again(world, real)
    await put_back(world, real)
    assert await read_from(world, old, world.servers) == b"old"


@simulated(converges=False)
async def test_the_first_substitutes_may_return_instead(world):
    _, newer, real = await unmounted(world)
    substitutes = await fail_to_mount(world, real)
    assert await read_from(world, newer, world.servers) is None
    await put_back(world, substitutes)
    assert await read_from(world, newer, world.servers) == b"newer"


@simulated(converges=False)
async def test_seven_founders_that_join_again_do_not_found_the_grid_anew(world):
    file, holders = await stored_everywhere(world, b"thesis")
    await asyncio.sleep(5)
    for server in holders:
        server.kill()
    for server in holders[:7]:
        server.set_up_again()
    world.calm(dead=holders[7:])
    await asyncio.sleep(60)
    assert type(await unrecorded(world, file, "read")) is UnavailableError
    world.calm()
    await asyncio.sleep(20)
    assert await unrecorded(world, file, "revive") is True
    assert await unrecorded(world, file, "read") == b"thesis"


@simulated(group_bits=0, converges=False)
async def test_a_late_bid_for_a_second_era_costs_no_file_of_the_first(world):
    file, (late, *others) = await lose_a_save(world)
    joining = world.hold(Endorse, where=lambda request: request.holding)
    making = asyncio.ensure_future(new_file(world))
    await world.until(lambda: all(view.era == 1 for view in world.views(file)))
    seat = late.server.membership.seat_of(GROUP)
    tenure = Tenure(seat.view.bids[seat.slot].tenure.next_number(0, 2), late.key)
    tenure = await endorsed(late, others, seat.slot, tenure)
    joining.release()
    made = await making
    await asyncio.sleep(10)
    view = seat.view.with_bid(seat.slot, bid(late, GROUP, seat.slot, Term(tenure, 1, 1)))
    for server in others:
        await tell(late, server, GROUP, view)
    await asyncio.sleep(30)
    assert {view.era for view in world.views(file)} == {2}
    assert await read_from(world, made, world.servers) == b"newer"


@simulated(servers=14, group_bits=3, converges=False)
async def test_real_disks_return_after_two_substitutes_that_also_served_in_sound_groups(world):
    device, servers = world.device(), world.servers[:9]
    files = [await device.create(b"old") for _ in range(16)]
    await asyncio.sleep(10)
    for server in servers:
        server.kill()
    real = {server: server.snapshot() for server in servers}
    for _ in range(2):
        await empty(world, servers)
        await asyncio.sleep(10)
        made = [outcome(world.device().create(b"old")) for _ in range(8)]
        files += [file for file in await asyncio.gather(*made) if not isinstance(file, TenfoldError)]
        await asyncio.sleep(5)
    assert 16 < len(files) < 32
    await put_back(world, real)
    await asyncio.sleep(30)
    assert [await unrecorded(world, file, "read") for file in files] == [b"old"] * len(files)


@simulated(converges=False)
async def test_disks_that_replaced_dead_ones_long_ago_may_go_missing_and_return(world):
    file, holders = await stored_everywhere(world, b"old")
    await missing_again(world, holders[:7])
    for server in holders[:7]:
        server.kill()
    disks = {server: server.snapshot() for server in holders[:7]}
    await empty(world, disks)
    await put_back(world, disks)
    assert await read_from(world, file, world.servers) == b"old"


@pytest.mark.parametrize(("settled", "missed"), [(False, 0), (False, 2), (True, 0)])
@simulated(servers=14, seeds=range(4), group_bits=0, converges=False)
async def test_four_replaced_holders_and_six_emptied_ones_give_no_old_version(world, settled, missed):
    """A save that has only just returned may be on the six and a single stand-in, and is then beyond recovery.

    If two of the six have missed it, three stand-ins have confirmed it, so it must come back.
    """
    file, holders = await stored_everywhere(world, b"v1")
    for server in holders[:4]:
        server.kill()
    await replaced(world, file, holders[:4])
    lost = world.hold(Write, targets=holders[4 : 4 + missed]) if missed else None
    await file.replace(b"v2")
    if lost:
        lost.lift()
    if settled:
        await restored(world, file)
    stand_ins = [server for server in world.servers if server not in holders]
    shares_left = sum(server in stand_ins for server, _ in await offers(world, file))
    assert shares_left, "a save needs seven"
    for server in holders[4:]:
        server.wipe()
    for server in stand_ins:
        server.kill()
    world.calm(dead=stand_ins)
    await asyncio.sleep(60)
    assert await read_from(world, file, holders) is None
    world.calm()
    await asyncio.sleep(60)
    assert await read_from(world, file, world.servers) == (b"v2" if settled or missed or shares_left >= 3 else None)
