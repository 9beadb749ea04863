"""A sleeping rival cannot drop what a read has shown, although a holder has lost its record of the rival's claim."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Look, Report
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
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
async def test_all_ten_fence_although_eight_will_do(world):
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


@simulated()
async def test_a_write_that_is_fenced_out_but_for_two_is_passed_over_once_seven_deny_it(world):
    file, down, unfenced = await fenced_out_but_for_two(world)
    await asyncio.sleep(2)
    down[0].start()
    await asyncio.sleep(5)
    assert len(shown := await read_afresh(world, file.cap)) == 9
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


async def fenced_out_but_for_three(world):
    """The rival has left the version out although four knew it in time, as if one of those had lied to it."""
    file, hand, draft, starved = await unfinished(world, 4)
    base, unfenced = (await hand.look(hand.holders[9])).head, hand.holders[7:]
    sequence = base.sequence + 1000
    assert all([await hand.claim(server, sequence) for server in hand.holders])
    for server in hand.holders[4:]:
        await hand.send(draft, server)
    world.hold(Look, sources=unfenced)
    starved.lift()
    await asyncio.sleep(20)
    assert (await fenced(world, file), await read_afresh(world, file.cap)) == (7, b"shown")
    rival = hand.sign(base, b"rival", sequence, saved=base.version)
    for server in hand.holders:
        await hand.send(rival, server)
    return file, hand


@simulated()
async def test_what_seven_fences_have_shown_is_kept_although_the_other_three_take_a_rivals_write(world):
    file, hand = await fenced_out_but_for_three(world)
    await asyncio.sleep(60)
    assert await read_afresh(world, file.cap) == b"shown"

    writer = world.device(timeout_s=5)
    unheard = world.hold(Report, sources=hand.holders[:3], targets=[writer])
    assert isinstance(await outcome((await writer.open(file.cap)).append(b"?")), UnavailableError)
    unheard.lift()
    await (await writer.open(file.cap)).append(b"!")
    assert await read_afresh(world, file.cap) == b"shown!"
