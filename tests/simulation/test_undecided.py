"""One writer dies in mid-append and another sleeps in mid-save. What a read then returns, and that it stays."""

import asyncio

import pytest

from tenfold.client.api.health import repair
from tenfold.errors import ConflictError
from tenfold.peers.timing import LATE_S
from tenfold.protocol.wire.group_messages import AskHistory
from tenfold.protocol.wire.messages import Fetch, GetHashes, Look, Pin, Report, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.staying import FalseOverload, read_afresh, sleep_and_die
from tests.simulation.test_fences import empty
from tests.simulation.test_meddling_servers import always
from tests.simulation.test_staying import unfinished
from tests.simulation.test_twins import Punctual
from tests.simulation.world import simulated


async def left_undecided(world, reached):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.holders(file)
    wake = await sleep_and_die(world, file.cap, holders, holders[:reached])
    return file, holders, wake


async def timed_read(world, file):
    began_s = world.clock()
    return await read_afresh(world, file.cap), world.clock() - began_s


def is_in_time(took_s, reached):
    """If four to six had a version in time, a read waits for their fences and locks."""
    return took_s - (LATE_S if 4 <= reached < 7 else 0) < 1


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("reached", range(1, 8))
@simulated()
async def test_ten_honest_holders_decide_and_the_sleeper_drops_nothing_that_was_shown(world, reached, restart):
    file, holders, wake = await left_undecided(world, reached)
    for server in holders if restart else ():
        server.kill(power=True)
        server.start()
    await asyncio.sleep(10 * restart)
    shown, took_s = await timed_read(world, file)
    assert len(shown) == (9 if reached > 3 else 1)
    assert restart or is_in_time(took_s, reached)
    wake()
    await asyncio.sleep(20)
    after = await read_afresh(world, file.cap)
    assert after.startswith(shown) and len(after) > len(shown)


@simulated(converges=False)
async def test_a_holder_that_takes_its_word_back_does_not_make_reads_go_backwards_while_devices_race(world):
    file, holders, wake = await left_undecided(world, 4)
    asyncio.get_running_loop().call_later(1, wake)
    shown = await read_afresh(world, file.cap)
    standing = holders[0].server.membership.standing(file.cap.index, 0)
    always(holders[0], Look, Report(standing, [], [], b"", b"", 0))
    assert (await read_afresh(world, file.cap)).startswith(shown)


@simulated()
async def test_a_holder_that_lies_that_it_knew_it_in_time_does_not_let_the_sleeper_drop_what_was_shown(world):
    file, holders, wake = await left_undecided(world, 3)
    liar = Punctual(holders[3], world.random)
    await asyncio.sleep(1)
    assert len(shown := await read_afresh(world, file.cap)) == 9
    liar.stop()
    wake()
    await asyncio.sleep(20)
    assert (await read_afresh(world, file.cap)).startswith(shown)


@simulated(seeds=range(3))
async def test_holders_that_have_only_heard_of_it_do_not_make_a_read_show_it(world):
    """After a restart each adopts a doubt, and forgets it once that is refuted."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders, dying = world.holders(file), world.device(timeout_s=1)
    missed, unrepaired = world.hold(Write, targets=holders[3:]), world.hold(Look, sources=world.servers)
    await outcome((await dying.open(file.cap)).append(b"unfinished"))
    dying.kill()
    missed.lift()
    unrefuted = world.hold(AskHistory)
    for server in holders:
        server.kill(power=True)
    for returning in holders[:7], holders[7:]:
        for server in returning:
            server.start()
        await asyncio.sleep(5)
    assert sum(bool(state.doubts) for state in (await world.states(file.cap.index)).values()) > 3
    shown = await read_afresh(world, file.cap)
    unrefuted.release()
    await asyncio.sleep(20)
    assert shown == await read_afresh(world, file.cap) == b"_"
    unrepaired.release()


@pytest.mark.parametrize("reached", [2, 4, 6])
@simulated()
async def test_one_false_overload_does_not_make_it_unreadable(world, reached):
    file, holders, wake = await left_undecided(world, reached)
    FalseOverload(world, holders[9:])
    shown, took_s = await timed_read(world, file)
    assert len(shown) == (9 if reached > 3 else 1) and is_in_time(took_s, reached)
    wake()


@simulated()
async def test_nine_decide_by_fences_while_the_holder_that_would_rule_it_out_is_away(world):
    file, holders, wake = await left_undecided(world, 3)
    holders[9].kill()
    await asyncio.sleep(5)
    assert len(shown := await read_afresh(world, file.cap)) == 9
    holders[9].start()
    wake()
    await asyncio.sleep(20)
    assert (await read_afresh(world, file.cap)).startswith(shown)


@simulated()
async def test_without_fences_it_is_unavailable_while_the_holder_that_would_decide_is_away(world, monkeypatch):
    monkeypatch.setattr("tenfold.protocol.file.fences.needed_for", lambda *_: None)
    file, holders, wake = await left_undecided(world, 3)
    holders[9].kill()
    assert await read_afresh(world, file.cap) is None
    holders[9].start()
    await asyncio.sleep(5)
    assert await read_afresh(world, file.cap) == b"_"
    wake()


@simulated()
async def test_a_conditional_edit_gets_past_a_version_that_readers_pass_over_and_its_writer_does_not(world):
    file, holders, _ = await left_undecided(world, 3)
    for server in holders[3:6]:
        server.latency_s = 0.3
    other = await world.device().open(file.cap)
    assert isinstance(await outcome(other.append(b"!", await other.snapshot())), ConflictError)
    await other.append(b"!", await other.snapshot())


@simulated()
async def test_a_read_waits_for_holders_that_are_back_although_their_links_are_still_pausing(world):
    """The version is on three of the six that answer at once. The other four show that it was never saved."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand, reader = Hand(world, file), await world.device().open(file.cap)
    unfinished = hand.sign((await hand.look(hand.holders[0])).head, b"unfinished")
    world.hold(Look, sources=world.servers)
    for server in hand.holders[:3]:
        await hand.send(unfinished, server)
    world.network.partition([reader.device], hand.holders[6:])
    links = [reader.device.grid.peers.link(server.key) for server in hand.holders[6:]]

    async def fail_dials():
        for _ in range(7):
            await asyncio.sleep(1)
            for link in links:
                link.send(Look(0, file.cap.index), lambda reply: None)
                link.reset()

    await reader.device.run(fail_dials())
    world.network.heal()
    assert await reader.read() == b"_"


@simulated(converges=False, seeds=range(2))
async def test_a_twin_that_seven_only_doubt_is_not_judged_lost_and_can_still_be_saved(world):
    world.history.siblings = True
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    holders, base = hand.holders, (await hand.holders[0].state(file.cap.index)).head
    contents = {hand.sign(base, content, saved=base.version): content for content in (b"B" * 60000, b"C" * 60000)}
    lower, higher = sorted(contents, key=lambda draft: draft.header.id)
    unjudged = world.hold(Look, sources=holders)
    rules = [world.hold(AskHistory), world.hold(Fetch, Pin, GetHashes, sources=holders)]
    for draft, servers in (higher, holders[:3]), (lower, holders[7:]):
        for server in servers:
            await hand.send(draft, server)
    for server in holders:
        server.kill(power=True)
    for returning in holders[:7], holders[7:]:
        for server in returning:
            server.start()
        await asyncio.sleep(5)
    rules += [world.hold(Look, sources=holders, targets=holders[:3]), world.hold(Look, sources=holders[:3])]
    unjudged.lift()
    await asyncio.sleep(40)
    assert all([(await hand.send(higher, server)).acknowledged for server in holders[:7]])
    holders[0].kill()
    for rule in rules:
        rule.release()
    assert await read_afresh(world, file.cap) == contents[higher]
    await asyncio.sleep(5)
    await (await world.device().open(file.cap)).append(b"!")
    assert await read_afresh(world, file.cap) == contents[higher] + b"!"


async def passed_over_one(world, reached, repeats=1):
    """Readers show the saved version, or an unfinished one that has `reached` some holders in time."""
    file = await world.device().create(b"saved" * repeats)
    await asyncio.sleep(5)
    hand, unrepaired = Hand(world, file), world.hold(Look, sources=world.servers)
    shown = (await hand.look(hand.holders[0])).head
    if reached:
        unfinished = hand.sign(shown, b"unfinished" * repeats, saved=shown.version)
        for server in hand.holders[:reached]:
            await hand.send(unfinished, server)
        shown = unfinished.header
    passed_over = hand.sign(shown, b"passed over" * repeats)
    for server in hand.holders[:3]:
        await hand.send(passed_over, server)
    for server in hand.holders:
        assert await hand.claim(server, shown.sequence + 100, bytes(len(hand.session)))
    unrepaired.release()
    await asyncio.sleep(40)
    content = (b"unfinished" if reached else b"saved") * repeats
    assert await read_afresh(world, file.cap) == content
    return file, hand, shown, content


@pytest.mark.parametrize("is_asked", [False, True])
@pytest.mark.parametrize("reached", [0, 4])
@simulated()
async def test_repair_keeps_up_the_version_that_readers_show_beneath_one_that_they_pass_over(world, reached, is_asked):
    file, hand, shown, content = await passed_over_one(world, reached)
    for server in (emptied := hand.holders[2:4]):
        server.wipe()
        server.start()
        if is_asked:
            await (device := world.device()).run(repair(device.grid.peers, file.cap.index))
        await asyncio.sleep(40)
    assert await read_afresh(world, file.cap) == content
    assert all([shown in (copy.header for copy in (await hand.look(server)).copies) for server in emptied])


async def unsent_write(world, hand, server, edit):
    dying = world.device(timeout_s=3)
    writes = world.hold(Write, sources=[dying])
    await outcome(getattr(await dying.open(hand.cap), edit)(b"!"))
    dying.kill()
    writes.lift()
    return [write for _, target, write in writes.caught if target is server][-1]


async def swap_disk_under_failing_save(world, hand, server, edit):
    """The save reaches only the new disk, and does so before repair."""
    write = await unsent_write(world, hand, server, edit)
    unrepaired = world.hold(Look, sources=[server])
    await empty(world, server)
    asyncio.get_running_loop().call_later(0.5, unrepaired.release)
    await hand.ask(server, write)
    await asyncio.sleep(40)


@pytest.mark.parametrize(("reached", "edit"), [(0, "append"), (4, "append"), (0, "replace"), (4, "replace")])
@simulated(converges=False)
async def test_so_it_does_although_a_failing_save_gets_to_each_new_disk_first(world, reached, edit):
    file, hand, shown, content = await passed_over_one(world, reached, repeats=2000)
    for server in hand.holders[:8]:
        await swap_disk_under_failing_save(world, hand, server, edit)
    assert await read_afresh(world, file.cap) == content
    for state in (await world.states(file.cap.index)).values():
        assert any(copy.header == shown and not copy.missing for copy in state.copies)


@simulated()
async def test_a_save_outlasts_ten_new_disks_that_each_got_a_failing_replacement_first(world):
    file = await world.device().create(content := b"saved" * 2000)
    await asyncio.sleep(5)
    hand = Hand(world, file)
    for server in hand.holders:
        await swap_disk_under_failing_save(world, hand, server, "replace")
    assert await read_afresh(world, file.cap) == content


@simulated()
async def test_it_does_although_each_is_cut_off_and_has_never_heard_of_the_file(world):
    file = await world.device().create(content := b"saved" * 2000)
    await asyncio.sleep(5)
    hand = Hand(world, file)
    for server in hand.holders:
        write = await unsent_write(world, hand, server, "replace")
        write.base_header = b""
        server.wipe()
        world.network.partition([server], [other for other in world.servers if other is not server])
        server.start()
        await asyncio.sleep(1)
        await hand.ask(server, write)
        world.network.heal()
        await asyncio.sleep(40)
    assert await read_afresh(world, file.cap) == content


@simulated()
async def test_repair_keeps_a_place_for_a_saved_version_that_it_cannot_fetch_for_now(world):
    file, hand, saved, _ = await passed_over_one(world, 0, repeats=60_000)
    server = hand.holders[0]
    unsupplied = world.hold(
        Fetch, GetHashes, Supply, sources=[server], where=lambda request: request.version == saved.id
    )
    await empty(world, server)
    await asyncio.sleep(600)
    assert (await hand.look(server)).head.version > saved.version
    unsupplied.lift()
    await asyncio.sleep(600)
    assert any(copy.header == saved and not copy.missing for copy in (await server.state(file.cap.index)).copies)


@simulated()
async def test_a_witness_that_has_only_missed_a_version_takes_a_whole_save_without_its_fellows(world):
    file, hand, _, _ = await unfinished(world, 6)
    for server in hand.holders[7:]:
        server.kill()
    await (await world.device().open(file.cap)).replace(b"whole")
