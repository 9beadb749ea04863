"""Seven disks fail to mount, a new era begins without them, and they are put back."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Report
from tenfold.server.membership import key_notes
from tests.simulation.planted import nothing, swap
from tests.simulation.test_doubts import written_to
from tests.simulation.test_eras import empty, new_file, unrecorded
from tests.simulation.test_membership_schedules import read_from
from tests.simulation.world import simulated


async def unmounted(world):
    """Only the seven that have lost their disks ever heard of v2."""
    file, holders = await written_to(world, 7)
    for server in holders[:7]:
        server.kill()
    disks = {server: server.snapshot() for server in holders[:7]}
    await empty(world, holders[:7])
    newer = await new_file(world)
    await asyncio.sleep(10)
    assert await read_from(world, file, world.servers) is None
    return file, newer, disks


async def put_back(world, disks, gap_s=0.0):
    for server, disk in disks.items():
        server.restore(disk)
        server.start()
        await asyncio.sleep(gap_s)
    await asyncio.sleep(10)


@pytest.mark.parametrize("gap_s", [0, 5])
@pytest.mark.parametrize("servers", [10, 24])
def test_old_and_new_files_are_read_and_saved_again(servers, gap_s):
    async def script(world):
        file, newer, disks = await unmounted(world)
        await put_back(world, disks, gap_s)
        assert await read_from(world, file, world.servers) == b"v2"
        assert await read_from(world, newer, world.servers) == b"newer"

    simulated(servers, range(2), group_bits=0)(script)()


@simulated()
async def test_seven_disks_in_all_are_enough_and_the_other_holders_catch_up(world):
    file, _, disks = await unmounted(world)
    servers = list(disks)
    await put_back(world, {server: disks[server] for server in servers[:3]})
    assert await read_from(world, file, world.servers) is None
    await put_back(world, {servers[3]: disks[servers[3]]})
    assert await read_from(world, file, [*servers[4:], world.holders(file)[9]]) == b"v2"


@simulated(converges=False)
async def test_liars_cannot_pass_for_disks_that_have_returned(world):
    file, _, disks = await unmounted(world)
    for liar in list(disks)[:3]:
        seat = liar.server.membership.seat(file.cap.index)
        seat.since = 0
        seat.restate()
    world.hold(Report, sources=list(disks)[4:])
    await asyncio.sleep(400)
    assert await read_from(world, file, world.servers) is None


async def revived_meanwhile(world, *, logged=True):
    """Only the substitute disks ever hear of it, and its shares stay on them."""
    world.patches.enter_context(swap("server.membership.carrier.DISK_PART", 1 << 60)())
    world.patches.enter_context(swap("server.membership.carrier.Carrier.admit", nothing)())
    world.patches.enter_context(swap("server.membership.carrier.Carrier._check_carried", nothing)())
    file, _, disks = await unmounted(world)
    survivors = [server for server in world.servers if server not in disks]
    for server in survivors:
        server.kill()
    assert await unrecorded(world, file, "revive", b"v3") is True
    await asyncio.sleep(0.1)
    for server in disks:
        server.kill()
    substitutes = {server: server.snapshot() for server in disks}
    for server, disk in disks.items():
        server.restore(disk)
        if not logged:
            del server.key_drive.files["substitute"]
    world.calm()
    await asyncio.sleep(400)
    assert isinstance(await unrecorded(world, file, "read"), UnavailableError)
    return file, substitutes


@simulated(converges=False)
async def test_a_file_that_was_saved_anew_meanwhile_does_not_go_back(world):
    file, _ = await revived_meanwhile(world)
    assert await unrecorded(world, file, "revive") is True
    assert await unrecorded(world, file, "read") == b"v2"


@simulated(converges=False)
async def test_nor_does_it_when_the_logs_of_the_substitutes_have_been_removed(world):
    await revived_meanwhile(world, logged=False)


@simulated(converges=False)
async def test_nor_does_it_when_those_logs_have_been_condensed(world, monkeypatch):
    monkeypatch.setattr(key_notes, "SLACK_BYTES", 0)
    await revived_meanwhile(world)


@simulated(converges=False)
async def test_the_substitutes_may_lose_power_before_the_disks_return(world):
    file, newer, disks = await unmounted(world)
    await newer.append(b"!")
    await asyncio.sleep(0.1)
    for server in world.servers:
        server.kill(power=True)
    world.calm()
    await asyncio.sleep(10)
    await put_back(world, disks)
    assert await read_from(world, file, world.servers) == b"v2"
    assert await read_from(world, newer, world.servers) == b"newer!"


@simulated(converges=False)
async def test_a_disk_whose_substitute_served_in_the_same_era_is_old(world):
    file, holders = await written_to(world, 10)
    for server in holders[:4]:
        server.kill()
    disks = {server: server.snapshot() for server in holders[:4]}
    await empty(world, holders[:4])
    for server in holders[7:]:
        server.kill()
    await (await world.device().open(file.cap)).replace(b"v3")
    for server in holders[:7]:
        server.kill()
    for server, disk in disks.items():
        server.restore(disk)
    world.calm(dead=holders[4:7])
    await asyncio.sleep(30)
    assert await read_from(world, file, holders) is None


@simulated()
async def test_one_holder_that_denies_having_its_disk_back_hides_no_file(world):
    file, _, disks = await unmounted(world)
    await put_back(world, disks)
    liar = world.holders(file)[0]
    seat = liar.server.membership.seat(file.cap.index)
    seat.standing = seat.standing_with_view = replace(seat.standing_with_view, since=1)
    for server in world.holders(file)[7:]:
        server.latency_s = 0.1
    assert await read_from(world, file, world.servers) == b"v2"
