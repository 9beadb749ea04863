"""A sleeping rival cannot drop what a read has shown, although a holder has lost its record of the rival's claim."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from tenfold.protocol.wire.messages import Look, Report
from tests.simulation.by_hand import Hand
from tests.simulation.staying import read_afresh, sleep_and_die
from tests.simulation.test_staying import unfinished
from tests.simulation.world import simulated


async def empty(world, server):
    server.wipe()
    server.start()
    await world.until(lambda: server.server and server.server.membership.ready)


async def unsure(world):
    """Three holders know an append in time, and seven got it after a sleeper's claim. One of those loses its disk."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders, starved = world.holders(file), world.hold(Look, sources=world.servers)
    wake = await sleep_and_die(world, file.cap, holders, holders[:3])
    await empty(world, holders[9])
    starved.release()
    return file, holders, wake


@pytest.mark.parametrize("emptied_later", [0, 3])
@pytest.mark.parametrize("wait_s", [0, 30])
@simulated(seeds=range(2))
async def test_what_a_read_shows_is_kept_when_the_rival_wakes(world, wait_s, emptied_later):
    file, holders, wake = await unsure(world)
    await asyncio.sleep(wait_s)
    shown = await read_afresh(world, file.cap)
    assert shown or not wait_s
    starved = world.hold(Look, sources=holders[3 : 3 + emptied_later])
    for server in holders[3 : 3 + emptied_later]:
        await empty(world, server)
    wake()
    await asyncio.sleep(5)
    starved.release()
    await asyncio.sleep(30)
    assert (await read_afresh(world, file.cap)).startswith(shown or b"_")


@simulated()
async def test_once_it_is_fenced_four_holders_show_it_and_saves_go_on(world):
    file, holders, _ = await unsure(world)
    await asyncio.sleep(60)
    for server in holders[:6]:
        server.kill()
    shown = await read_afresh(world, file.cap)
    assert len(shown) == 9
    for server in holders[:3]:
        server.start()
    await asyncio.sleep(10)
    await file.append(b"!")
    assert await file.read() == shown + b"!"


@simulated()
async def test_a_restart_does_not_make_holders_unsure_of_a_claim_that_they_never_granted(world):
    file, hand, draft, starved = await unfinished(world, 4)
    assert all([await hand.claim(server, 1000) for server in hand.holders[4:]])
    for server in hand.holders[4:]:
        await hand.send(draft, server)
    for server in hand.holders:
        server.kill(power=True)
    for server in hand.holders[:7]:
        server.start()
    starved.lift()
    await asyncio.sleep(10)
    assert await read_afresh(world, file.cap) == b"shown"  # Seven fences do only with four that are sure.


async def fenced(world, file):
    return sum(bool(state.fence) for state in (await world.states(file.cap.index)).values())


@simulated(seeds=range(2))
async def test_all_ten_fence_although_seven_will_do(world):
    file, _, _ = await unsure(world)
    await asyncio.sleep(40)
    assert await fenced(world, file) == 10


async def fenced_out_but_for_two(world):
    """The sleeper wakes while two of the eight fences are down, and its write reaches the two holders without one."""
    file, holders, wake = await unsure(world)
    unfenced = world.hold(Look, sources=holders[:2])
    await asyncio.sleep(40)
    assert await fenced(world, file) == 8
    for server in holders[7:9]:
        server.kill()
    wake()
    return file, holders[7:9], unfenced


@simulated(converges=False)
async def test_a_rival_whose_write_only_two_have_taken_saves_while_two_others_are_down(world):
    file, down, unfenced = await fenced_out_but_for_two(world)
    await asyncio.sleep(2)
    assert len(shown := await read_afresh(world, file.cap)) == 17
    down[0].start()
    await asyncio.sleep(5)
    await file.append(b"!")
    assert await file.read() == shown + b"!"
    unfenced.release()


@simulated()
async def test_it_is_settled_although_three_holders_have_the_writes_of_two_dead_rivals(world):
    file, holders, _ = await unsure(world)
    hand = Hand(world, file)
    state = await holders[5].state(file.cap.index)
    for above, servers in (1, holders[3:5]), (2, holders[5:6]):
        draft = hand.sign(state.copies[0].header, b"rival", state.claim.sequence - 100 * above, saved=state.floor())
        for server in servers:
            await hand.send(draft, server)
    await asyncio.sleep(40)
    assert len(await read_afresh(world, file.cap) or b"") == 9


@pytest.mark.parametrize("cut_off", [3, 4])
@simulated()
async def test_it_is_fenced_soon_after_a_long_split_has_healed(world, cut_off):
    file, holders, _ = await unsure(world)
    world.isolate(*holders[-cut_off:])
    await asyncio.sleep(450)  # Waits that grew by half would next end after ten minutes.
    world.network.heal()
    await asyncio.sleep(30)
    assert len(await read_afresh(world, file.cap) or b"") == 9


async def before_the_rivals_write(world, fences):
    """The rival has left the version out although four knew it in time, as if one of those had lied to it."""
    file, hand, draft, starved = await unfinished(world, 4)
    base = (await hand.look(hand.holders[9])).head
    sequence = base.sequence + 1000
    assert all([await hand.claim(server, sequence) for server in hand.holders])
    for server in hand.holders[4:]:
        await hand.send(draft, server)
    unfenced = world.hold(Look, sources=hand.holders[fences:])
    starved.lift()
    await asyncio.sleep(20)
    assert await fenced(world, file) == fences
    return file, hand, hand.sign(base, b"rival", sequence, saved=base.version), unfenced


async def fenced_out_but_for_three(world, liars=0):
    """Liars forget their fences and all that they have found, once the version has been shown."""
    file, hand, rival, _ = await before_the_rivals_write(world, 7)
    assert await read_afresh(world, file.cap) == b"shown"
    world.hold(Look, sources=hand.holders[:liars])
    for server in hand.holders[:liars]:
        await server.server.shares.learn(file.cap.index, partial(replace, fence=None, locks=(), findings=()))
    for server in hand.holders:
        await hand.send(rival, server)
    return file, hand


@simulated()
async def test_what_seven_fences_have_shown_is_kept_although_the_other_three_take_a_rivals_write(world):
    file, hand = await fenced_out_but_for_three(world)
    await asyncio.sleep(60)
    assert await read_afresh(world, file.cap) == b"shown"

    writer = world.device(timeout_s=5)
    world.hold(Report, sources=hand.holders[:3], targets=[writer])
    await (await writer.open(file.cap)).append(b"!")
    assert await read_afresh(world, file.cap) == b"shown!"


@simulated(converges=False)
async def test_a_write_that_is_fenced_out_but_for_three_blocks_no_save_while_one_holder_is_away(world):
    file, hand = await fenced_out_but_for_three(world)
    hand.holders[0].kill()
    await asyncio.sleep(30)
    await (await world.device().open(file.cap)).append(b"!")
    assert await read_afresh(world, file.cap) == b"shown!"


@pytest.mark.parametrize("emptied", [1, 3, 5])
@simulated(converges=False)
async def test_what_seven_fences_have_shown_is_kept_although_they_lose_their_disks(world, emptied):
    file, hand = await fenced_out_but_for_three(world)
    for server in hand.holders[:emptied]:
        await empty(world, server)
        await asyncio.sleep(20)
    await asyncio.sleep(40)
    assert await read_afresh(world, file.cap) == b"shown"
    await (await world.device().open(file.cap)).append(b"!")
    assert await read_afresh(world, file.cap) == b"shown!"


@pytest.mark.parametrize("liars", [1, 3])
@simulated(converges=False)
async def test_what_seven_fences_have_shown_is_kept_although_some_of_them_take_the_rivals_write(world, liars):
    file, _ = await fenced_out_but_for_three(world, liars)
    for _ in range(6):
        assert await read_afresh(world, file.cap) in (b"shown", None)
        await asyncio.sleep(10)
    await (await world.device().open(file.cap)).append(b"!")
    assert await read_afresh(world, file.cap) == b"shown!"


async def raced(world, fences):
    """The rival's write reaches every holder but the few that have fenced the version, and the rival dies."""
    file, hand, rival, unfenced = await before_the_rivals_write(world, fences)
    for server in hand.holders:
        await hand.send(rival, server)
    unfenced.lift()
    return file, hand


@pytest.mark.parametrize("fences", [4, 5, 6])
@simulated()
async def test_ten_holders_show_a_rivals_write_that_has_won_the_race_with_their_fences(world, fences):
    file, _ = await raced(world, fences)
    await asyncio.sleep(30)
    assert await read_afresh(world, file.cap) == b"rival"


@pytest.mark.parametrize("away", [slice(0, 3), slice(8, 10), slice(4, 7)], ids=str)
@simulated(converges=False)
async def test_a_save_ends_that_race_while_holders_are_away(world, away):
    file, hand = await raced(world, 5)
    for server in hand.holders[away]:
        server.kill()
    await asyncio.sleep(30)
    await (await world.device().open(file.cap)).append(b"!")
    assert await read_afresh(world, file.cap) == b"rival!"


@pytest.mark.parametrize("ending", ["an eighth fence", "the feature"])
@simulated(protocol_6=False)
async def test_seven_unsure_fences_show_nothing_while_devices_that_heed_no_lock_may_save(world, ending):
    """Such a device would build on the sleeper's write, if that reached the other three."""
    file, holders, _ = await unsure(world)
    unfenced = [world.hold(Look, sources=[server]) for server in holders[6:9]]
    await asyncio.sleep(40)
    assert (await fenced(world, file), await read_afresh(world, file.cap)) == (7, None)
    unfenced[0].lift() if ending == "an eighth fence" else await world.enable_protocol_6()
    await asyncio.sleep(40)
    assert len(await read_afresh(world, file.cap) or b"") == 9


@simulated(protocol_6=False)
async def test_seven_fences_do_during_an_upgrade_if_four_knew_the_version_in_time(world):
    file, *_ = await before_the_rivals_write(world, 7)
    assert await read_afresh(world, file.cap) == b"shown"
