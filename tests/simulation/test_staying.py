"""A read shows only what will stay, and holders settle what a dead writer has left."""

import asyncio

import pytest

from tenfold.client.api.health import check
from tenfold.errors import UnavailableError
from tenfold.protocol.file.summary import is_current, summarize
from tenfold.protocol.wire.messages import Announce, Fetch, Look, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.staying import read_afresh
from tests.simulation.test_twins import split
from tests.simulation.world import simulated


async def unfinished(world, reached):
    """A version that has reached so many holders, which cannot repair. Returns the rule that keeps them from it."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    base, starved = (await hand.look(hand.holders[0])).head, world.hold(Look, sources=world.servers)
    draft = hand.sign(base, b"shown", saved=base.version)
    for server in hand.holders[:reached]:
        await hand.send(draft, server)
    return file, hand, draft, starved


@pytest.mark.parametrize("reached", [4, 6])
@simulated()
async def test_it_is_not_shown_until_seven_know_it(world, reached):
    """Otherwise stand-ins for its holders could adopt from four that have never heard of it, or a twin could win."""
    file, _, _, starved = await unfinished(world, reached)
    assert await read_afresh(world, file.cap) is None
    starved.release()
    await asyncio.sleep(20)
    assert await read_afresh(world, file.cap) == b"shown"


@simulated()
async def test_it_is_not_shown_from_three_of_six(world):
    file, hand, _, _ = await unfinished(world, 3)
    for server in hand.holders[6:]:
        server.pause()
    assert await read_afresh(world, file.cap) is None


@simulated()
async def test_holders_that_cannot_fetch_it_do_not_keep_it_from_being_read(world):
    file, _, _, starved = await unfinished(world, 4)
    world.hold(Fetch, Supply, sources=world.servers)
    starved.release()
    await asyncio.sleep(20)
    assert await read_afresh(world, file.cap) == b"shown"


@pytest.mark.parametrize(
    ("in_time", "stopped", "content"),
    [(4, [0], b"shown"), (4, range(6), b"shown"), (3, [9], b"_"), (3, range(4, 10), b"_")],
)
@simulated()
async def test_what_ten_holders_have_decided_needs_fewer_from_then_on(world, in_time, stopped, content):
    file, hand, _, starved = await unfinished(world, in_time)
    assert all([await hand.claim(server, 1000) for server in hand.holders])
    starved.release()
    await asyncio.sleep(45)
    for server in hand.holders:
        server.kill(power=True)
        server.start()
    await asyncio.sleep(5)
    for at in stopped:
        hand.holders[at].kill()
    assert await read_afresh(world, file.cap) == content


async def copies(world, file):
    return [len(state.copies) for state in (await world.states(file.cap.index)).values()]


@simulated()
async def test_a_replaced_version_is_freed_after_a_claim_on_five_and_a_restart(world):
    file, hand, _, starved = await unfinished(world, 10)
    assert all([await hand.claim(server, 1000) for server in hand.holders[:5]])
    hand.holders[9].kill()
    hand.holders[9].start()
    await asyncio.sleep(3)
    starved.release()
    await asyncio.sleep(60)
    assert await copies(world, file) == [1] * 10


@simulated()
async def test_two_that_got_a_save_long_before_the_rest_free_what_it_replaced(world):
    file, hand, draft, starved = await unfinished(world, 2)
    starved.release()
    await asyncio.sleep(60)
    for server in hand.holders[2:]:
        await hand.send(draft, server)
    await asyncio.sleep(60)
    assert await copies(world, file) == [1] * 10


@simulated()
async def test_two_that_have_only_a_lost_later_version_do_not_count_as_having_the_file(world):
    """They must refuse the saved one, so their shares of it are spare copies on other holders."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand, starved = Hand(world, file), world.hold(Look, sources=world.servers)
    missed = world.hold(Write, Announce, targets=hand.holders[:2])
    await file.append(b"saved")
    missed.lift()
    saved = (await hand.look(hand.holders[9])).head
    lost = hand.sign(saved, b"", saved=saved.version)
    for server in hand.holders[:2]:
        await hand.send(lost, server)
    starved.release()
    await asyncio.sleep(60)
    states = (await world.states(file.cap.index)).values()
    assert {copy.share for state in states for copy in state.copies if copy.header == saved} == set(range(10))
    health = await hand.device.run(check(hand.device.grid.peers, file.cap.index))
    assert health.shares == sum(is_current(summarize(state)) for state in states) == 8


@pytest.mark.parametrize("left", [4, 6])
@simulated()
async def test_what_was_being_saved_when_servers_failed_is_shown_within_seconds_of_a_seventh_holder(world, left):
    file, hand, _, starved = await unfinished(world, left)
    for server in hand.holders[left:]:
        server.kill()
    starved.release()
    assert await read_afresh(world, file.cap) is None
    for server in hand.holders[left:7]:
        server.start()
    await asyncio.sleep(5)
    assert await read_afresh(world, file.cap) == b"shown"


@simulated(converges=False)
async def test_what_six_holders_show_does_not_lose_to_a_twin_on_the_other_four(world):
    cap, holders, _ = await split(world, 6, higher=False)
    for server in holders[6:]:
        server.pause()
    shown = await read_afresh(world, cap)
    world.calm()
    await asyncio.sleep(30)
    assert shown in (None, await read_afresh(world, cap))


@simulated(converges=False)
async def test_six_holders_do_not_show_less_than_the_other_four_have_shown(world):
    file, hand, _, _ = await unfinished(world, 4)
    for server in hand.holders[4:]:
        server.pause()
    shown = await read_afresh(world, file.cap)
    for server in hand.holders[:4]:
        server.pause()
    for server in hand.holders[4:]:
        server.resume()
    later = await read_afresh(world, file.cap)
    assert shown is None or later in (None, shown)


@simulated(converges=False)
async def test_what_four_holders_show_stays_although_one_of_them_loses_its_disk(world):
    file, hand, _, starved = await unfinished(world, 4)
    for server in hand.holders[4:]:
        server.kill()
    shown = await read_afresh(world, file.cap)
    for server in hand.holders[:4]:
        server.kill()
    starved.lift()
    hand.holders[0].wipe()
    for server in hand.holders[0], *hand.holders[4:]:
        server.start()
    await asyncio.sleep(30)
    assert shown in (None, await read_afresh(world, file.cap))


@simulated(servers=14, group_bits=0)
async def test_six_that_could_all_be_replaced_do_not_show_it(world):
    file, hand, _, _ = await unfinished(world, 6)
    device = world.device(timeout_s=4)
    world.network.partition([device], hand.holders[6:])
    assert isinstance(await outcome((await device.open(file.cap)).read()), UnavailableError)


@simulated()
async def test_one_that_four_held_does_not_block_its_file_once_two_of_them_have_lost_their_disks(world):
    file, hand, _, starved = await unfinished(world, 4)
    slow = world.hold(Fetch, Supply, sources=world.servers)
    starved.release()
    await asyncio.sleep(8)
    for server in hand.holders[:2]:
        server.wipe()
        server.start()
    slow.lift()
    await asyncio.sleep(40)
    await (await world.device().open(file.cap)).append(b"!")
    assert await file.read() == b"_!"


@simulated()
async def test_five_that_return_need_not_fetch_it_before_it_is_read(world):
    file, hand, _, starved = await unfinished(world, 5)
    world.hold(Fetch, Supply, sources=world.servers)
    for server in hand.holders[5:]:
        server.kill()
    starved.lift()
    for server in hand.holders[5:]:
        server.start()
    await asyncio.sleep(20)
    assert await read_afresh(world, file.cap) == b"shown"


@simulated(servers=14, group_bits=0)
async def test_the_doubts_of_stand_ins_do_not_make_up_for_a_fourth_share(world):
    """They are refuted when the holders that they stand in for return."""
    file, hand, _, starved = await unfinished(world, 3)
    slow = world.hold(Fetch, Supply, sources=world.servers)
    for server in hand.holders[6:]:
        server.kill()
    await asyncio.sleep(30)
    shown = await read_afresh(world, file.cap)
    for server in hand.holders[6:]:
        server.start()
    await asyncio.sleep(60)
    assert shown in (None, await read_afresh(world, file.cap))
    for rule in starved, slow:
        rule.release()


@pytest.mark.parametrize("fault", ["kill", "pause"])
@simulated(servers=14, group_bits=0)
async def test_a_read_waits_for_the_stand_ins_of_four_holders_that_cut_a_save_off(world, fault):
    file, hand, _, starved = await unfinished(world, 6)
    for server in hand.holders[6:]:
        getattr(server, fault)()
    starved.release()
    assert await (await world.device(timeout_s=4).open(file.cap)).read() == b"shown"


@pytest.mark.parametrize("down", [0, 3])
@simulated()
async def test_a_save_waits_for_repair_where_failed_ones_have_piled_up_on_four_holders(world, monkeypatch, down):
    monkeypatch.setattr("tenfold.protocol.file.accept.MAX_HEADERS_BYTES", 4000)
    file, hand, draft, starved = await unfinished(world, 4)
    for _ in range(12):
        draft = hand.sign(draft.header, b"more")
        for server in hand.holders[:4]:
            await hand.send(draft, server)
    for server in hand.holders[10 - down :]:
        server.kill()
    starved.release()
    await (await world.device().open(file.cap)).append(b"!")
    assert await file.read() == b"more!"
