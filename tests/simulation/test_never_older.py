"""A device goes below a signed version only where three liars could not have caused that, and returns what stays."""

import asyncio

import pytest

from tenfold.errors import TenfoldError, UnavailableError
from tenfold.format.refusal import Reason
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file.accept import PROMISED
from tenfold.protocol.membership.eras import ERA_SEQUENCES
from tenfold.protocol.wire.compare_messages import GetStates
from tenfold.protocol.wire.messages import Announce, Look, Refused, Write
from tenfold.server.repair.overdue import OVERDUE_S
from tests.simulation.by_hand import Hand
from tests.simulation.liars import Liar
from tests.simulation.machines import outcome
from tests.simulation.planted import agree, edit, swap
from tests.simulation.test_meddling_servers import always
from tests.simulation.world import simulated

YEAR_S = 365 * 86400


async def unrepaired_file(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    world.network.partition(world.servers, world.servers)
    return file, world.holders(file)


@pytest.mark.parametrize(("liars", "away"), [(2, 3), (1, 4), (3, 3)])
@simulated()
async def test_denials_that_liars_could_have_caused_do_not_hide_a_save(world, liars, away):
    """Liars acknowledge without storing, three holders miss the save, and some that have it go away."""
    file, holders = await unrepaired_file(world)
    for server in holders[:liars]:
        Liar(server, world.random, ["pretend"])
    world.lose_notices()
    missed = world.hold(Write, targets=holders[7:])
    await file.append(b"A")
    missed.lift()
    other = await world.device().open(file.cap)
    world.network.partition([other.device], holders[liars : liars + away])
    assert isinstance(await outcome(other.read()), UnavailableError)
    assert isinstance(await outcome(other.append(b"B")), UnavailableError)
    world.network.heal()
    await asyncio.sleep(35)
    await other.append(b"C")
    assert await other.read() == b"_AC"


@simulated()
async def test_holders_have_the_notice_of_a_save_whose_writer_dies_as_it_returns(world):
    file, holders = await unrepaired_file(world)
    stat = await file.append(b"A")
    file.device.pause()
    await asyncio.sleep(0.5)
    hand = Hand(world, file)
    assert [(await hand.look(server)).floor().id.hex() for server in holders] == [stat.version] * 10


@simulated()
async def test_a_read_does_not_return_a_version_that_a_later_save_may_drop(world):
    file, holders = await unrepaired_file(world)
    hand = Hand(world, file)
    base = (await hand.look(holders[0])).head
    interrupted = hand.sign(base, b"dropped", saved=base.version)
    for server in holders[:3]:
        await hand.send(interrupted, server)
    assert await (await world.device().open(file.cap)).read() == b"_"
    reader, writer = await world.device().open(file.cap), await world.device().open(file.cap)
    world.network.partition([reader.device], holders[7:])
    assert isinstance(await outcome(reader.read()), UnavailableError)
    world.network.partition([writer.device], holders[:3])
    await writer.append(b"B")
    assert await reader.read() == b"_B"


async def seven_come_to_know_what_four_had_before_a_rivals_claim(world, sign):
    """Returns how long a reader then waits for it. Whatever that reader gets must stay."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders, no_repair = world.holders(file), world.hold(Look, sources=world.servers)
    writer, rival, reader = Hand(world, file), Hand(world, file), await world.device().open(file.cap.read_cap())
    base = (await writer.look(holders[0])).head
    unfinished = writer.sign(base, b"unfinished")
    for server in holders[:4]:
        await writer.send(unfinished, server)
    for server in holders:
        assert await rival.claim(server, base.sequence + PROMISED + 2)
    assert isinstance(await outcome(reader.read()), UnavailableError)
    for server in holders[4:7]:
        await writer.send(unfinished, server)
    if sign == "an overloaded holder":
        always(holders[9], Look, Refused(Reason.OVERLOADED))
    for server in holders if sign == "slow holders" else ():
        server.latency_s = 0.3
    no_repair.release()  # The rival may drop it until seven holders fence it, and for that they ask each other.
    began_s = world.clock()
    first = await outcome(reader.read())
    assert (await reader.read() if isinstance(first, UnavailableError) else first) == b"unfinished"
    took_s = world.clock() - began_s
    other = await world.device().open(file.cap)
    world.network.partition([other.device], holders[:1])
    await other.append(b"!")
    assert await reader.read() == b"unfinished!"
    return took_s


@pytest.mark.parametrize("sign", ["none", "slow holders", "an overloaded holder"])
@simulated()
async def test_a_version_that_four_had_before_a_rivals_claim_is_read_when_seven_know_it_and_stays(world, sign):
    assert await seven_come_to_know_what_four_had_before_a_rivals_claim(world, sign) < 2 * OVERDUE_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="holders that asked in vain ask again only every 10 s")
@pytest.mark.parametrize("sign", ["none", "an overloaded holder"])
@simulated()
async def test_a_reader_waits_under_four_seconds_for_a_version_that_seven_have_come_to_know(world, sign):
    assert await seven_come_to_know_what_four_had_before_a_rivals_claim(world, sign) < LATE_S + 1


@pytest.mark.parametrize("noticed", [False, True])
@pytest.mark.parametrize("may_save", [False, True])
@simulated()
async def test_one_failed_dial_does_not_make_a_read_settle_for_six(world, noticed, may_save):
    """The six are three liars and three that missed the save."""
    file, holders = await unrepaired_file(world)
    for server in holders[:3]:
        Liar(server, world.random, ["pretend"])
    world.lose_notices(where=lambda _: not noticed)
    world.hold(Write, Announce, targets=holders[3:6])
    await file.append(b"A")
    reader = await world.device().open(file.cap if may_save else file.cap.read_cap())
    first = world.hold(Look, targets=holders[6:])
    reading = reader.read()
    await asyncio.sleep(0.2)
    first.lift()

    async def fail_dials():
        for server in holders[6:]:
            reader.device.grid.peers.link(server.key).reset()

    await reader.device.run(fail_dials())
    if noticed or may_save:
        assert await reading == b"_A"
    else:
        with pytest.raises(UnavailableError):  # Only four admit to the save, so it is not known to stay.
            await reading
    world.calm()
    assert await reader.read() == b"_A"


@pytest.mark.parametrize("noticed", [False, True])
@pytest.mark.parametrize("sign", ["slow holders", "an overloaded holder"])
@simulated(converges=False)
async def test_slowness_does_not_hide_a_save_while_four_holders_are_down(world, sign, noticed):
    file, holders = await unrepaired_file(world)
    world.lose_notices(where=lambda _: not noticed)
    await file.append(b"saved")
    file.device.kill()
    await asyncio.sleep(1)
    for server in holders[6:]:
        server.kill()
    if sign == "an overloaded holder":
        always(holders[5], Look, Refused(Reason.OVERLOADED))
    for server in holders if sign == "slow holders" else ():
        server.latency_s = 0.3
    read = await outcome((await world.device().open(file.cap)).read())
    assert read == b"_saved" if noticed else isinstance(read, UnavailableError)  # Six cannot show that it stays.


@simulated(converges=False)
async def test_a_new_watch_outlasts_an_undecided_version_on_slow_holders(world):
    file, holders = await unrepaired_file(world)
    hand = Hand(world, file)
    undecided = hand.sign((await hand.look(holders[0])).head, b"undecided")
    for server in holders[:4]:
        await hand.send(undecided, server)
    for server in holders:
        server.latency_s = 0.3
    watching = asyncio.ensure_future((await world.device().open(file.cap)).watch([]))
    await asyncio.sleep(100)
    assert not watching.done()
    watching.cancel()


@simulated()
async def test_a_read_that_meets_a_save_on_its_way_waits_only_for_that(world):
    file, holders = await unrepaired_file(world)
    late = world.hold(Write, targets=holders[5:])
    saving = file.append(b"A")
    await asyncio.sleep(0.2)
    reading = (await world.device().open(file.cap)).read()
    await asyncio.sleep(0.3)
    assert not reading.done()
    late.release()
    await saving
    await asyncio.sleep(0.5)
    assert reading.result() == b"_A"


@simulated()
async def test_a_writer_is_not_blocked_by_its_own_failed_attempt_while_three_are_away(world):
    file, holders = await unrepaired_file(world)
    lost = world.hold(Write, targets=holders[2:])
    saving = file.append(b"A")
    await world.until(lambda: len(lost.caught) == 8)
    lost.lift()
    for server in holders[7:]:
        server.kill()
    await saving
    assert await (await world.device().open(file.cap)).read() == b"_A"


@simulated()
async def test_boots_in_1970_do_not_carry_the_sequence_number_away(world):
    cap = (await world.device().create()).cap
    for boot in range(8):
        file = await world.device().open(cap)
        file.device.skew_s = -100 * YEAR_S
        await file.append(b"a")
        await (await world.device().open(cap)).append(b"b")
        file.device.skew_s = 1000 * YEAR_S if boot == 5 else 0
        stat = await outcome(file.append(b"c"))
        assert not isinstance(stat, TenfoldError)
        assert stat.sequence < (world.device().host.wall_us() if boot < 5 else ERA_SEQUENCES // 2) + 10**9


@simulated(seeds=range(3))
async def test_an_open_file_does_not_show_an_unsaved_version_while_few_are_in_reach(world):
    """The three servers that have it answer among the first seven, so seven denials take late answers."""
    file = await world.device().create(b"saved")
    hand = Hand(world, file)
    unsaved = hand.sign((await hand.look(hand.holders[0])).head, b"unsaved")
    stopped = world.hold(Look, sources=world.servers)
    for server in hand.holders[:3]:
        await hand.send(unsaved, server)
    reader = await world.device().open(file.cap)
    world.network.partition([reader.device], hand.holders[6:])
    assert isinstance(await outcome(reader.read()), UnavailableError)
    world.network.heal()
    for server in hand.holders[7:]:
        server.latency_s = 0.05
    await asyncio.sleep(5)
    assert await reader.read() == b"saved"
    stopped.release()


def test_a_server_that_votes_without_catching_up_is_caught():
    @simulated(converges=False)
    async def script(world):
        """Three miss a save, four forget it, and repair hears nothing."""
        file = await world.device().create(b"_")
        await asyncio.sleep(5)
        holders = world.holders(file)
        world.hold(Look, sources=world.servers)
        world.lose_notices()
        world.hold(Write, targets=holders[:3])
        await file.append(b"A")
        for server in holders[3:7]:
            server.kill()
            server.restore({})
            server.start()
            await world.until(lambda server=server: server.server and server.server.membership.ready)
        reader = await world.device().open(file.cap)
        world.network.partition([reader.device], holders[7:])
        await outcome(reader.snapshot())

    script()
    with swap("server.membership.adopting.Adoption.run", agree)(), pytest.raises(AssertionError, match="stale read"):
        script()


def test_a_reader_that_counts_a_server_which_is_catching_up_is_caught():
    @simulated(converges=False)
    async def script(world):
        """Three miss a save, a fourth forgets it and cannot catch up, and a reader hears only from those."""
        file = await world.device().create(b"_")
        await asyncio.sleep(5)
        holders = world.holders(file)
        old_disk = holders[3].snapshot()
        world.hold(Look, sources=world.servers)
        world.lose_notices()
        world.hold(Write, targets=holders[:3])
        await file.append(b"A")
        world.hold(Look, targets=holders[4:])
        world.hold(GetStates, sources=[holders[3]])
        holders[3].kill()
        holders[3].restore(old_disk)
        holders[3].start()
        await asyncio.sleep(5)
        await outcome((await world.device().open(file.cap)).snapshot())

    script()
    bug = edit("protocol.file.witnesses.Witnesses.add", "standing.witness and ", "")
    with bug(), pytest.raises(AssertionError, match="stale read"):
        script()
