"""Bugs of saving and reading that are known and open. docs/known-issues.md lists each."""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import TenfoldError
from tenfold.protocol.file import fences
from tenfold.protocol.file.reading import Verdict, choose
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership.adoption import adopt
from tenfold.protocol.wire.messages import Announce, Look, Propose, Write
from tests.history.convergence import CALM_S
from tests.protocol.test_reading import V2, answers
from tests.simulation.by_hand import Hand
from tests.simulation.liars import Liar
from tests.simulation.machines import outcome
from tests.simulation.staying import read_afresh
from tests.simulation.test_fences import empty, raced, unsure
from tests.simulation.test_heavy_load import spread_out
from tests.simulation.test_refused_edits import taken_by_two_and_refused_by_five
from tests.simulation.test_staying import unfinished
from tests.simulation.test_twins import pair, split
from tests.simulation.world import simulated


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def assert_saves(world, cap):
    result = await outcome((await world.device().open(cap)).append(b"!"))
    assert not isinstance(result, TenfoldError), result


@known("under seven denials cannot pass a version over, and two shares cannot restore it")
@pytest.mark.parametrize("away", [2, 3])
@simulated(converges=False)
async def test_a_write_that_reached_two_does_not_hide_its_file_while_others_are_away(world, away):
    file, hand, _, starved = await unfinished(world, 2)
    for server in hand.holders[-away:]:
        server.kill()
    starved.release()
    await asyncio.sleep(30)
    assert await read_afresh(world, file.cap) is not None


@pytest.mark.parametrize("away", [0, 3])
@simulated(converges=False)
async def test_a_write_that_five_got_after_a_rivals_claim_does_not_hide_its_file(world, away):
    file, hand, draft, starved = await unfinished(world, 2)
    for server in hand.holders[2:7]:
        await hand.claim(server, 1000)
    for server in hand.holders[2:]:
        await hand.send(draft, server)
    for server in hand.holders[10 - away :]:
        server.kill()
    starved.release()
    await asyncio.sleep(30)
    assert await read_afresh(world, file.cap) is not None


@known("the tenth may have a lock, so the fences cannot move to the rival's write")
@simulated(converges=False)
async def test_a_rivals_write_that_has_raced_the_fences_is_shown_while_one_holder_is_away(world):
    file, hand = await raced(world, 5)
    hand.holders[0].kill()
    await asyncio.sleep(30)
    assert await read_afresh(world, file.cap) is not None


@pytest.mark.parametrize("later", ["child", "grandchild", "rival"])
@simulated(converges=False)
async def test_two_failed_saves_and_an_emptied_holder_do_not_hide_a_file(world, later):
    """Three know the first in time and six late, so the emptied one would decide. Seven get the second late."""
    file, hand, first, starved = await unfinished(world, 3)
    base = (await hand.look(hand.holders[9])).head
    for server in hand.holders:
        await hand.claim(server, 1000)
        await hand.send(first, server)
    parent = base if later == "rival" else first.header
    if later == "grandchild":
        between = hand.sign(parent, b"between", 1000)
        await hand.send(between, hand.holders[0])
        parent = between.header
    second = hand.sign(parent, b"second", 1001, saved=base.version)
    for server in hand.holders:
        await hand.claim(server, 2000)
        await hand.send(second, server)
    await empty(world, hand.holders[9])
    starved.release()
    await asyncio.sleep(2 * CALM_S)
    assert await read_afresh(world, file.cap) is not None


@known("the holders that voted get their slots back one at a time, and each move waits for the undecided file")
@simulated(servers=21, group_bits=0, converges=False)
async def test_twins_are_decided_within_40_s_of_the_return_of_their_replaced_holders(world):
    cap, holders, _ = await split(world, 4, higher=False)
    spread_out(world)
    for wave in (0, 1, 2, 5, 6, 7), (3, 4, 8, 9):
        for slot in wave:
            holders[slot].pause()
        await asyncio.sleep(20)
    world.calm()
    await asyncio.sleep(CALM_S)
    reader = await world.device(timeout_s=1).open(cap)
    assert await outcome(reader.read()) in (b"__A", b"__B")


@known("two copies of one call look like two calls, unless the call has `once`")
@simulated(converges=False)
async def test_a_call_that_goes_on_in_both_copies_of_a_process_takes_effect_once(world):
    file, twin = await pair(world)
    await asyncio.gather(file.append(b"A"), twin.append(b"A"))
    assert await file.read() == b"__A"


@known("four answers have only one of a save's seven among them")
@simulated(converges=False)
async def test_a_read_of_one_liar_and_three_that_missed_a_save_is_not_old(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.holders(file)
    world.hold(Look, sources=holders)
    world.hold(Write, Announce, targets=holders[:3])
    await file.append(b"A")
    Liar(holders[3], world.random, ("deny",))
    for server in holders[4:]:
        server.kill()
    assert await read_afresh(world, file.cap) != b"_"


@known("one liar could offer any number of shares, so a version without a notice must be on three servers")
def test_three_shares_on_two_servers_are_enough_to_build_on():
    told = answers("1d 1d 1d 1d 1d 12 12")
    told[-1].copies.append((V2, 9))
    assert choose(told, more=False, overdue=True, writing=True).verdict is Verdict.FOUND


@known("six denials cannot pass over an edit that one holder shows")
@simulated(converges=False)
async def test_one_holder_with_an_edit_of_unknown_outcome_does_not_block_saves_while_three_are_away(world):
    file, hand, _, starved = await unfinished(world, 1)
    for server in hand.holders[7:]:
        server.kill()
    starved.release()
    await assert_saves(world, file.cap)


@known("only silence toward their fellows gets holders replaced")
@simulated(servers=14, group_bits=0, converges=False)
async def test_four_holders_that_answer_heartbeats_and_ignore_writers_are_replaced(world):
    file = await world.device().create(b"_")
    world.hold(Propose, Write, targets=world.holders(file)[:4])
    await outcome(file.append(b"A"))
    await asyncio.sleep(300)
    await assert_saves(world, file.cap)


@known("under seven denials cannot show that a file never existed")
def test_a_joiner_with_six_honest_sources_keeps_no_file_that_a_seventh_has_invented():
    sources = [FileState()] * 6 + [FileState(doubts=(V2,))]
    assert adopt(FileState(), V2.index, sources) == FileState()


@pytest.mark.parametrize(
    "power_cut", [True, pytest.param(False, marks=known("nothing shows a save that both folders have lost"))]
)
@simulated(servers=13, group_bits=0, converges=False)
async def test_a_holder_that_has_lost_a_save_unawares_gives_no_old_read_beside_three_that_missed_it(world, power_cut):
    file = await world.device().create(b"_")
    await asyncio.sleep(10)
    holders = world.holders(file)
    before = holders[3].clone()
    world.isolate(*holders[:3])
    await file.append(b"A")
    for server in holders[3:]:
        server.kill(power=power_cut)
    file.device.kill()
    if power_cut:
        holders[3].restore(before[0])
    else:
        holders[3].revert(before)
    for server in holders[:3]:
        server.kill()
    world.calm(dead=holders[4:])
    await asyncio.sleep(30)
    assert await read_afresh(world, file.cap) != b"_"


@known("the same seven answers could come from three liars, a replaced holder and three that missed a save")
@simulated(servers=11, group_bits=0, converges=False)
async def test_seven_holders_save_although_the_rest_of_a_larger_grid_is_down(world):
    file = await world.device().create(b"_")
    seven = world.holders(file)[:7]
    for server in [server for server in world.servers if server not in seven]:
        server.kill()
    await assert_saves(world, file.cap)


@known("two liars among the five and the three that are away could have shown it to a reader")
@simulated(converges=False)
async def test_an_edit_that_two_took_and_five_refused_does_not_hide_its_file_while_three_are_away(world):
    file, _ = await taken_by_two_and_refused_by_five(world)
    assert await read_afresh(world, file.cap) == b"_"


@known("holders of release 0.7.0 fence but do not lock, and three findings are one too few")
@simulated(converges=False, protocol_6=False)
async def test_an_unfinished_save_is_read_while_three_holders_are_yet_to_upgrade_and_one_is_down(world):
    def with_locks(state, *arguments, original=fences.with_locks, **options):
        return state if asyncio.get_running_loop().name in older else original(state, *arguments, **options)

    file, hand, _, starved = await unfinished(world, 6)
    older = {server.name for server in hand.holders[:3]}
    world.patches.enter_context(mock.patch.object(fences, "with_locks", with_locks))
    assert all([await hand.claim(server, 1000) for server in hand.holders])
    hand.holders[9].kill()
    starved.release()
    await asyncio.sleep(60)
    assert await read_afresh(world, file.cap) == b"shown"


@pytest.mark.parametrize(
    "is_enabled", [True, pytest.param(False, marks=known("a device of release 0.7.0 could build on those three"))]
)
@simulated(converges=False, protocol_6=False)
async def test_ten_unsure_holders_decide_although_three_have_a_rivals_write(world, is_enabled):
    file, holders, _ = await unsure(world)
    unfenced, hand = world.hold(Look, sources=holders[6:9]), Hand(world, file)
    await asyncio.sleep(40)
    state = await holders[5].state(file.cap.index)
    rival = hand.sign(state.copies[0].header, b"rival", state.claim.sequence, saved=state.floor())
    for server in holders[6:9]:
        await hand.send(rival, server)
    unfenced.lift()
    if is_enabled:
        await world.enable_protocol_6()
    await asyncio.sleep(90)
    assert await read_afresh(world, file.cap) is not None
