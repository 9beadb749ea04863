"""A version that was never saved stops blocking its file, whoever has inherited the doubt. A saved one never does."""

import asyncio

import msgspec
import pytest

from tenfold.protocol.membership import duty
from tenfold.protocol.wire.group_messages import AskHistory
from tenfold.protocol.wire.messages import Fetch, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.membership import doubts
from tests.simulation.liars import Liar
from tests.simulation.planted import nothing, swap, together
from tests.simulation.tangle import run_tangle
from tests.simulation.test_membership_schedules import read_from, replaced, stored_everywhere
from tests.simulation.world import simulated


async def written_to(world, count):
    """The writer dies when `count` holders have v2, and nobody hears that it was saved."""
    file, holders = await stored_everywhere(world, b"v1")
    lost = [world.hold(Write, targets=holders[count:]), world.lose_notices()]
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
    world.hold(AskHistory, sources=[holders[2]], targets=[holders[3]], where=questions.append)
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


async def two_pretend_three_miss_and_three_are_down(world):
    """Two holders have the save, and five deny it. To the rest of the grid the liars are disks that never got it."""
    file, holders = await stored_everywhere(world, b"v1")
    liars, missing, down = holders[:2], holders[2:5], holders[5:8]
    for liar in liars:
        Liar(liar, world.random, ("pretend",))
    world.hold(Write, targets=missing)
    world.lose_notices()
    world.hold(Supply, Fetch, sources=world.servers)
    await file.replace(b"v2")
    file.device.kill()
    for server in down:
        server.kill()
    return file, missing, down


async def five_denials_meet_new_holders(world):
    file, missing, down = await two_pretend_three_miss_and_three_are_down(world)
    await displace(world, file, down)
    missing[0].kill()
    missing[0].start()
    await asyncio.sleep(1000)
    for server in (missing[0], *world.holders(file)[5:8]):
        assert len(list((await server.state(file.cap.index)).headers())) == 2
    assert await read_from(world, file, world.servers) is None


def test_servers_that_join_do_not_turn_five_denials_into_seven():
    simulated(servers=16, group_bits=0, converges=False)(five_denials_meet_new_holders)()


ADOPTING_FIRST = swap("server.membership.joining._may_vote_early", lambda *_: False)
"""A stand-in that votes early opens its cases only later, and so has none to inherit. Which it does is chance."""


def test_servers_that_adopt_before_they_vote_do_not_turn_five_denials_into_seven():
    with ADOPTING_FIRST():
        test_servers_that_join_do_not_turn_five_denials_into_seven()


@pytest.mark.parametrize(
    "bug",
    [
        together(ADOPTING_FIRST, swap("server.membership.doubts.inherit", nothing)),
        swap("protocol.membership.refutation.WRITE_QUORUM", 5),
    ],
    ids=["not inherited", "five denials"],
)
def test_a_doubt_that_is_dropped_too_soon_is_caught(bug):
    with bug(), pytest.raises(AssertionError):
        test_servers_that_join_do_not_turn_five_denials_into_seven()


@pytest.mark.parametrize("ending", ["revoked", "silent"])
@pytest.mark.parametrize("gone", [3, 5])
@simulated(servers=16, group_bits=0, converges=False)
async def test_an_interrupted_write_heals_where_holders_are_gone_for_good(world, gone, ending, monkeypatch):
    monkeypatch.setattr(duty, "HOUR_S", 1.0)
    monkeypatch.setattr(doubts, "GONE_HOURS", 20)
    file, holders = await written_to(world, 1)
    await displace(world, file, holders[-gone:])
    assert await read_from(world, file, world.servers) is None
    if ending == "revoked":
        world.amend(revoked=tuple(server.key for server in holders[-gone:]))
        await world.add_servers(1)
    await asyncio.sleep(30 if ending == "revoked" else 1500)
    assert await read_from(world, file, world.servers) == b"v1"


@simulated()
async def test_a_doubt_as_the_first_release_stored_it_is_still_settled(world):
    file, holders = await written_to(world, 2)
    await cut_power(world, file, holders[7:])

    async def store_as_before(store):
        (key, raw), *_ = store.meta_items(b"doubt/")
        store.put_meta(key, msgspec.msgpack.encode(msgspec.msgpack.decode(raw)[:4]))

    for server in holders[2:7]:
        await server.run(store_as_before(server.server.store))
    world.calm()
    await asyncio.sleep(15)
    assert await read_from(world, file, holders) == b"v1"
