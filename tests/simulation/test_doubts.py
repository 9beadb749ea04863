"""A version that was never saved stops blocking its file, whoever has inherited the doubt. A saved one never does."""

import asyncio

import pytest

from tenfold.protocol.wire.group_messages import Question
from tenfold.protocol.wire.messages import Announce, Fetch, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.planted import edit
from tests.simulation.tangle import run_tangle
from tests.simulation.test_membership_schedules import read_from, replaced, stored_everywhere
from tests.simulation.world import simulated


async def written_to(world, count):
    """The writer dies when `count` holders have v2, and nobody hears that it was saved."""
    file, holders = await stored_everywhere(world, b"v1")
    lost = [world.hold(Write, targets=holders[count:]), world.hold(Announce)]
    file.replace(b"v2").add_done_callback(lambda done: done.exception())
    await asyncio.sleep(0.1)
    file.device.kill()
    await asyncio.sleep(0.1)
    for rule in lost:
        rule.lift()
    return file, holders


async def cut_power(world, file, away):
    for server in world.servers:
        server.kill(power=True)
    world.calm(dead=away)
    await asyncio.sleep(5)


async def displace(world, file, servers):
    for server in servers:
        server.kill(power=True)
    witness = next(server for server in world.holders(file) if server.up and server.standing(file).witness)
    await witness.run(witness.server.membership.hurry(file.cap.index))
    await replaced(world, file, servers)


@pytest.mark.parametrize("retired", [False, True])
@simulated(servers=16, group_bits=0)
async def test_replaced_holders_return_with_empty_disks(world, retired):
    file, holders = await written_to(world, 2)
    await cut_power(world, file, holders[7:])
    await displace(world, file, holders[7:])
    assert await read_from(world, file, world.servers) is None
    for server in holders[7:]:
        server.wipe()
    if retired:
        world.retire(*holders[7:])
    world.calm()
    await asyncio.sleep(30)
    assert await read_from(world, file, world.servers) == b"v1"


@simulated(servers=16, group_bits=0)
async def test_a_doubt_is_inherited_twice_and_the_first_doubters_forget(world):
    file, holders = await written_to(world, 2)
    await cut_power(world, file, holders[7:])
    await displace(world, file, holders[7:])
    await displace(world, file, world.holders(file)[7:])
    for server in holders[4:7]:
        server.wipe()
        server.start()
    await asyncio.sleep(5)
    assert await read_from(world, file, world.servers) is None
    world.calm()
    await asyncio.sleep(90)
    assert await read_from(world, file, world.servers) == b"v1"


@simulated(servers=16, group_bits=0)
async def test_many_doubts_are_not_all_asked_about_at_every_change_of_the_view(world):
    written = [await written_to(world, 2) for _ in range(16)]
    file, holders = written[0]
    await cut_power(world, file, holders[7:])
    await displace(world, file, holders[7:])
    questions = []
    world.hold(Question, sources=[holders[2]], targets=[holders[3]], where=questions.append)
    for _ in range(10):
        holders[6].kill()
        holders[6].start()
        await asyncio.sleep(0.5)
    assert 16 <= len(questions) <= 8 * 16
    world.calm()
    await asyncio.sleep(10)
    for file, _ in written:
        assert await read_from(world, file, world.servers) == b"v1"


async def heirs_of_a_save(world):
    """Three that acknowledged it are replaced, two more forget, and the heirs have never had a share."""
    disks = {server: server.snapshot() for server in world.servers}
    file, holders = await written_to(world, 7)
    world.hold(Supply, Fetch, sources=world.servers)
    await displace(world, file, holders[:3])
    for server in holders[3:5]:
        server.restore(disks[server])
        server.start()
    await asyncio.sleep(400)
    assert await read_from(world, file, world.servers) is None
    world.calm()
    await asyncio.sleep(30)
    assert await read_from(world, file, world.servers) == b"v2"


def test_heirs_do_not_deny_what_their_predecessors_saved():
    simulated(servers=16, group_bits=0)(heirs_of_a_save)()


def test_heirs_that_keep_no_jury_are_caught():
    bug = edit("server.membership.doubts:inherit", "_keep(seat, case)", "pass")
    with bug(), pytest.raises(AssertionError):
        simulated(servers=16, group_bits=0, converges=False)(heirs_of_a_save)()


@simulated(converges=False)
async def test_four_empty_disks_and_an_old_one_do_not_undo_a_save(world):
    disks = {server: server.snapshot() for server in world.servers}
    file, holders = await written_to(world, 7)
    for server in holders[:4]:
        server.wipe()
    holders[4].restore(disks[holders[4]])
    world.calm()
    await asyncio.sleep(400)
    assert await read_from(world, file, holders) is None


@pytest.mark.parametrize("seed", [*range(10), 112, 119])
def test_random_tangles_come_undone(seed):
    assert run_tangle(seed)[1] == []
