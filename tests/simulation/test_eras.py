"""After too many disks are lost, nothing old is read. Once a person says so, new files and `revive` work.

A revival gives up saves on purpose, so the calls that follow one are kept out of the history.
"""

import asyncio
import contextlib

import pytest

from tenfold.client.api.health import repair
from tenfold.errors import NotFoundError, OutcomeUnknownError, UnavailableError, UnvouchedError
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.group_messages import Endorse, Endorsed, Reopen
from tenfold.protocol.wire.messages import Fetch, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.machines import outcome
from tests.simulation.planted import swap
from tests.simulation.test_doubts import written_to
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


async def unrecorded(world, file, method, *arguments):
    device = world.device(timeout_s=20)
    return await outcome(device.run(getattr(device.grid.file(file.cap), method)(*arguments)))


async def empty(world, servers):
    for server in servers:
        server.wipe()
    world.calm()
    await asyncio.sleep(5)


async def save_without(world, file, servers, data):
    """They get neither the write nor, until the next calm, any share of it."""
    world.hold(Supply, Fetch, sources=servers)
    missed = world.hold(Write, targets=servers)
    await file.append(data)
    await asyncio.sleep(5)
    missed.lift()


async def lose_a_save(world):
    """The three that are left never heard of v2."""
    file, holders = await written_to(world, 7)
    await empty(world, holders[:7])
    return file, holders


@contextlib.contextmanager
def declaring_lost(world):
    """Meanwhile `tenfold server declare-lost` is running, for every group."""

    async def declare():
        while True:
            for link in [person.grid.peers.link(server.key) for server in world.servers]:
                for group in Group(0, 0).at(world.roster.placement.bits):
                    link.send(Reopen.of(group), lambda _: None)
            await asyncio.sleep(0.25)

    person = world.device()
    declaring = person.run(declare())
    try:
        yield
    finally:
        declaring.cancel()


async def declare_lost(world):
    with declaring_lost(world):
        await asyncio.sleep(10)


async def new_file(world):
    with declaring_lost(world):
        file = await world.device(timeout_s=30).create(b"new")
    await file.append(b"er")
    assert await read_from(world, file, world.servers) == b"newer"
    return file


async def a_declaration_reopens_the_group(world):
    file, _ = await lose_a_save(world)
    await new_file(world)
    assert await read_from(world, file, world.servers) is None
    assert isinstance(await unrecorded(world, file, "append", b"!"), UnavailableError)
    assert await unrecorded(world, file, "revive") is True
    await unrecorded(world, file, "append", b"!")
    assert await unrecorded(world, file, "read") == b"v1!"
    assert await unrecorded(world, file, "revive", b"other") is False
    assert await unrecorded(world, file, "read") == b"v1!"


@pytest.mark.parametrize("servers", [10, 14, 24])
def test_new_files_work_and_old_ones_wait_for_their_writer(servers):
    simulated(servers, range(3), converges=False, group_bits=0)(a_declaration_reopens_the_group)()


@simulated(seeds=range(3))
async def test_a_new_file_is_not_held_up_by_its_own_attempt_in_the_era_before(world):
    """With four servers down at first, the creation goes on by a claim, which finds that attempt."""
    await asyncio.sleep(20)
    await empty(world, world.servers[:7])
    for server in world.servers[:4]:
        server.kill()
    world.loop.call_later(2, world.calm)
    await new_file(world)


def test_a_reader_that_ignores_eras_is_caught():
    async def script(world):
        file, _ = await lose_a_save(world)
        await new_file(world)
        with swap("protocol.membership.eras.ERA_SEQUENCES", 0)():
            assert await read_from(world, file, world.servers) is None

    with pytest.raises(AssertionError, match="v1"):
        simulated(converges=False)(script)()


@simulated(converges=False, group_bits=0)
async def test_every_call_says_that_a_file_may_have_been_on_the_lost_disks(world):
    file, holders = await stored_everywhere(world, b"v1")
    await empty(world, holders)
    await new_file(world)
    device = world.device()
    assert isinstance(await unrecorded(world, file, "read"), UnvouchedError)
    assert isinstance(await unrecorded(world, file, "append", b"!"), UnvouchedError)
    assert isinstance(await outcome(device.run(repair(device.grid.peers, file.cap.index))), UnvouchedError)


@simulated(converges=False)
async def test_a_device_that_saw_the_lost_save_reads_the_revived_file(world):
    file, holders = await stored_everywhere(world, b"v1")
    file.device.skew_s = 1e8
    await (await world.device().open(file.cap)).append(b"+")
    await save_without(world, file, holders[7:], b"lost")
    await empty(world, holders[:7])
    assert await unrecorded(world, file, "revive", b"mine") is True
    assert await file.device.run(file.recorded.file.read()) == b"mine"


@simulated(converges=False)
async def test_a_writer_with_a_standing_claim_cannot_save_over_a_lost_save(world):
    file, holders = await stored_everywhere(world, b"v1")
    await file.append(b"+")
    other = await world.device().open(file.cap)
    world.isolate(*holders[7:])
    await other.append(b"lost")
    other.device.kill()
    await empty(world, holders[:7])
    with declaring_lost(world):
        await file.device.create(b"new")
    await asyncio.sleep(20)
    assert isinstance(await outcome(file.append(b"!")), OutcomeUnknownError)


@simulated()
async def test_disks_that_are_put_back_before_any_new_file_bring_everything_back(world):
    file, holders = await stored_everywhere(world, b"v1")
    disks = [server.snapshot() for server in holders[:7]]
    await empty(world, holders[:7])
    assert await read_from(world, file, holders) is None
    await asyncio.sleep(3600)
    for server, disk in zip(holders, disks, strict=False):
        server.restore(disk)
    world.calm()
    assert await read_from(world, file, holders) == b"v1"


@pytest.mark.parametrize("lost", [7, 10])
@simulated(seeds=range(3), converges=False)
async def test_each_loss_begins_an_era_that_outlasts_restarts(world, lost):
    files = [await world.device().create(b"first")]
    for _ in range(2):
        await empty(world, world.random.sample(world.servers, lost))
        files.append(await new_file(world))
        await asyncio.sleep(20)
        for server in world.servers:
            server.kill(power=True)
        world.calm()
        assert await read_from(world, files[-1], world.servers) == b"newer"
        assert isinstance(await unrecorded(world, files[-2], "read"), UnavailableError)


@pytest.mark.parametrize("power_cut", [False, True])
@simulated(servers=24, converges=False, group_bits=0)
async def test_seven_revoked_holders_are_replaced_when_the_group_is_needed(world, power_cut):
    file, holders = await written_to(world, 7)
    for server in holders[:7]:
        server.bury()
    for server in world.servers if power_cut else ():
        server.kill(power=True)
    world.amend(revoked=tuple(server.key for server in holders[:7]))
    world.calm()
    assert await read_from(world, file, world.servers) is None
    await new_file(world)
    assert await read_from(world, file, world.servers) is None
    assert await unrecorded(world, file, "revive") is True
    assert await unrecorded(world, file, "read") == b"v1"


async def four_revoked_holders_miss_a_power_cut(world):
    file, holders = await stored_everywhere(world, b"v1")
    for server in world.servers:
        server.kill(power=True)
        server.key_drive.restore({})  # So no disk is known to be current.
    for server in holders[:4]:
        server.bury()
    world.calm()
    assert await read_from(world, file, world.servers) is None
    world.amend(revoked=tuple(server.key for server in holders[:4]))
    assert await (await world.device(timeout_s=30).open(file.cap)).read() == b"v1"


@pytest.mark.parametrize("servers", [14, 24])
def test_four_revoked_holders_are_not_waited_for_after_a_power_cut(servers):
    simulated(servers, group_bits=0)(four_revoked_holders_miss_a_power_cut)()


@pytest.mark.parametrize("announced", [False, True])
@simulated(converges=False)
async def test_a_save_with_two_shares_left_is_given_up_only_on_purpose(world, announced):
    file, holders = await stored_everywhere(world, b"v1")
    silence = world.lose_notices(where=lambda _: not announced)
    await save_without(world, file, holders[7:], b"lost")
    file.device.kill()
    silence.lift()
    await empty(world, holders[:5])
    await asyncio.sleep(400)
    assert await read_from(world, file, holders) is None
    assert await unrecorded(world, file, "revive") is True
    assert await unrecorded(world, file, "read") == b"v1"


@simulated(converges=False)
async def test_a_deleted_file_is_not_revived(world):
    file, holders = await stored_everywhere(world, b"v1")
    await file.delete()
    await asyncio.sleep(20)
    await empty(world, holders[:7])
    assert isinstance(await unrecorded(world, file, "revive", b"back"), NotFoundError)


@simulated()
async def test_a_sound_group_endorses_no_new_era(world):
    file, (liar, *others) = await stored_everywhere(world, b"v1")
    seat = liar.server.membership.seat(file.cap.index)

    async def endorsements(era):
        request = Endorse(seat.group, 0, seat.view.holders[0].next_number(0, era))
        return len(await liar.run(seat.local.ask_all([server.key for server in others], request, Endorsed, 10)))

    assert (await endorsements(0), await endorsements(1)) == (9, 0)


async def reopening_amid_faults(world):
    """Far and slow servers race to begin the era. No file that was confirmed in it may be left behind by another."""
    rng = world.random
    file, holders = await written_to(world, 7)
    for server in world.servers:
        server.latency_s = rng.choice((0.001, 0.001, 0.02, 0.2))
    lost = rng.choice((7, 7, 8, 10))
    for server in holders[:lost]:
        server.wipe()
        world.loop.call_later(rng.choice((0, 0, 3)) * rng.random(), server.start)
    world.patches.enter_context(declaring_lost(world))
    creations = [asyncio.ensure_future(outcome(world.device(timeout_s=20).create(b"new"))) for _ in range(2)]
    for server in rng.choices(holders, k=rng.randint(0, 6)):
        await asyncio.sleep(rng.choice((0.01, 0.3, 3)) * rng.random())
        stop, go = rng.choice(((server.pause, server.resume), (server.kill, server.start)))
        if server.up:
            stop()
            world.loop.call_later(rng.choice((0.1, 3, 8)), go)
    await asyncio.gather(*creations)
    world.calm()
    await new_file(world)
    await asyncio.sleep(15)
    error = await unrecorded(world, file, "read")
    assert isinstance(error, UnavailableError) and isinstance(error, NotFoundError) == (lost == 10)
    world.caps.remove(file.cap)


def test_a_group_reopens_amid_faults():
    simulated(seeds=[*range(8), 127], group_bits=0)(reopening_amid_faults)()
