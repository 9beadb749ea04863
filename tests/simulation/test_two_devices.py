"""Promise 5: a confirmed edit is applied exactly once, and no other device's save drops it."""

import asyncio

import pytest

from tenfold.errors import ConflictError, NotFoundError, OutcomeUnknownError, UnavailableError
from tenfold.format.statements import MAX_EDITORS, Header
from tenfold.protocol.file.editors import ALWAYS_KEPT
from tenfold.protocol.wire.compare_messages import Changed
from tenfold.protocol.wire.messages import Done, Fetch, GetHashes, Propose, Refused, Stored, Write
from tenfold.protocol.wire.repair_messages import Mend, Supply
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


def headers(rule):
    return {Header.parse(write.header) for _, _, write in rule.caught}


@pytest.mark.parametrize("reached", range(11))
@simulated(seeds=range(2))
async def test_two_devices_edit_one_version_and_neither_edit_is_lost(world, reached):
    """Tahoe-LAFS ticket 347. The laptop's write reaches some servers, and the rest only after the phone has saved."""
    laptop = await world.device().create(b"5")
    phone = await world.device().open(laptop.cap)
    assert await phone.read() == b"5"
    delayed = world.hold(Write, sources=[laptop.device], targets=world.holders(laptop)[reached:])
    saving = laptop.append(b"L")
    await asyncio.sleep(0.1)
    await phone.append(b"P")
    delayed.release()
    await saving
    assert await phone.read() in (b"5LP", b"5PL")


@pytest.mark.parametrize("rival", [False, True])
@pytest.mark.parametrize("lost", [4, 10])
@simulated(seeds=range(2))
async def test_an_append_whose_acknowledgements_are_lost_is_applied_once(world, lost, rival):
    """magic-folder issue 713."""
    file = await world.device().create(b"_")
    await asyncio.sleep(1)  # The creation's last three acknowledgements are not the ones to lose.
    acknowledgements = world.hold(Stored, sources=world.holders(file)[:lost], targets=[file.device])
    saving = file.append(b"A")
    await world.until(lambda: len(acknowledgements.caught) == lost)
    acknowledgements.lift()
    if rival:
        await (await world.device().open(file.cap)).append(b"B")
    await saving
    assert await file.read() == (b"_AB" if rival else b"_A")


@simulated()
async def test_acknowledgements_of_different_attempts_do_not_add_up(world):
    """Six servers acknowledge each attempt, and each later base already contains the edit. It is never confirmed."""
    file = await world.device().create(b"_")
    holders = world.holders(file)
    world.network.partition(holders, holders)
    first = world.hold(Write, targets=holders[:4])
    saving = file.append(b"A")
    await world.until(lambda: first.caught)
    first.lift()
    later = world.hold(Write, targets=holders[6:])
    assert isinstance(await outcome(saving), OutcomeUnknownError)
    attempts = headers(first) | headers(later)
    assert len({header.sequence for header in attempts}) == len(attempts) > 1
    world.calm()
    assert await file.read() == b"_A"


@simulated()
async def test_an_edit_that_is_sent_nowhere_is_reported_as_not_applied(world):
    file = await (device := world.device()).open((await world.device().create(b"_")).cap)
    world.network.partition([device], world.holders(file)[:4])
    assert isinstance(await outcome(file.append(b"A")), UnavailableError)
    world.network.heal()
    await file.append(b"B")
    assert await file.read() == b"_B"


@simulated()
async def test_a_cancelled_write_does_not_free_its_number(world):
    file = await world.device().create(b"_")
    sent = world.hold(Write, targets=world.holders(file)[2:])
    saving = file.append(b"A")
    await world.until(lambda: sent.caught)
    saving.cancel()
    sent.lift()
    stat = await file.append(b"B")
    assert stat.sequence > max(header.sequence for header in headers(sent))
    sent.release()
    assert await file.read() in (b"_B", b"_AB")


@simulated()
async def test_an_edit_is_unknown_once_the_header_has_forgotten_its_session(world):
    file = await world.device().create()
    await asyncio.sleep(1)  # The creation's last three acknowledgements are not the ones to lose.
    acknowledgements = world.hold(Stored, targets=[file.device])
    saving = file.append(b"A")
    await world.until(lambda: len(acknowledgements.caught) == 10)
    file.device.pause(suspend=True)
    acknowledgements.lift()
    for _ in range(MAX_EDITORS + 2):
        other = world.device()
        await (await other.open(file.cap)).append(b".")
        other.kill()
    file.device.resume()
    assert isinstance(await outcome(saving), OutcomeUnknownError)
    assert (await file.read()).count(b"A") == 1


@pytest.mark.parametrize("silent", [0, 3])
@simulated(seeds=range(2))
async def test_a_writer_does_not_stay_on_a_base_whose_shares_cannot_be_fetched(world, silent):
    """An unsaved version is on three servers, and one of them sends no data."""
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    world.hold(Fetch, GetHashes, targets=hand.holders[:1])
    unsaved = hand.sign((await hand.look(hand.holders[0])).head, b"maybe")
    for server in hand.holders[:3]:
        await hand.send(unsaved, server)
    for server in hand.holders[10 - silent :]:
        server.kill()
    phone = await world.device(timeout_s=30).open(file.cap)
    await phone.append(b"!")
    assert await phone.read() in (b"saved!", b"maybe!")


@simulated(seeds=range(3))
async def test_busy_devices_do_not_starve_one_with_ten_times_their_round_trip(world):
    file = await world.device().create()
    slow = await world.device().open(file.cap)
    slow.device.latency_s = 19 * file.device.latency_s

    async def keep_busy():
        own = await world.device().open(file.cap)
        while not done:
            await own.append(b".")

    done = False
    busy = asyncio.gather(keep_busy(), keep_busy())
    for _ in range(5):
        await asyncio.wait_for(slow.append(b"S"), 25 * 2 * slow.device.latency_s)
    done = True
    await busy
    content = await file.read()
    assert content.count(b"S") == 5 and content.count(b".") >= 5


@simulated()
async def test_a_device_that_edits_alone_needs_no_claims_and_batches_what_queues(world):
    file = await world.device().create()
    claims = world.hold(Propose)
    await file.append(b"1")
    stats = await asyncio.gather(*(file.append(letter) for letter in (b"a", b"b", b"c", b"d")))
    assert not claims.caught and len({stat.version for stat in stats}) <= 2
    assert await file.read() == b"1abcd"


@pytest.mark.parametrize("reached", [0, 2, 3, 6])
@simulated(seeds=range(2))
async def test_a_conditional_write_that_reports_a_conflict_never_takes_effect(world, reached):
    laptop = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.holders(laptop)
    world.network.partition(holders, holders)
    read = await laptop.snapshot()
    delayed = world.hold(Write, sources=[laptop.device], targets=holders[reached:])
    saving = laptop.append(b"L", read)
    await asyncio.sleep(0.1)
    phone = await world.device().open(laptop.cap)
    world.network.partition([phone.device], holders[:3])
    if reached > 3:
        world.network.heal()
    await phone.append(b"P")
    world.network.heal()
    delayed.release()
    conflict = isinstance(await outcome(saving), ConflictError)
    assert conflict == (reached <= 3)
    assert await phone.read() == (b"_P" if conflict else b"_LP")


@simulated()
async def test_a_watch_learns_of_a_deletion_whose_notice_was_lost_behind_a_later_claim(world):
    file = await world.device().create(b"_")
    watcher = await world.device().open(file.cap)
    watching = watcher.watch(seen := [])
    await world.until(lambda: seen)
    watcher.device.pause()
    notices = world.lose_notices()
    deleting = file.delete()
    await world.until(lambda: len(notices.caught) == 10)
    file.device.kill()
    await outcome(deleting)
    notices.lift()
    assert isinstance(await outcome((await world.device().open(file.cap)).append(b"A")), NotFoundError)
    watcher.device.resume()
    assert isinstance(await asyncio.wait_for(outcome(watching), 10), NotFoundError)


@pytest.mark.parametrize(("claimed", "written", "restarted"), [(10, 0, 0), (5, 0, 0), (10, 2, 0), (10, 0, 10)])
@simulated()
async def test_a_watch_learns_of_a_save_whose_writer_and_next_claimant_both_died(world, claimed, written, restarted):
    file = await world.device().create(b"_")
    watcher = await world.device().open(file.cap)
    watching = watcher.watch(seen := [])
    await world.until(lambda: seen)
    watcher.device.pause()
    world.lose_notices()
    saved = await file.append(b"A")
    file.device.kill()
    await asyncio.sleep(1)
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    for server in hand.holders[:claimed]:
        assert await hand.claim(server, base.sequence + 20)
    unfinished = hand.sign(base, b"unfinished", base.sequence + 20)
    for server in hand.holders[:written]:
        await hand.send(unfinished, server)
    for server in hand.holders[:restarted]:
        server.kill(power=True)
        server.start()
    watcher.device.resume()
    await asyncio.sleep(20)
    assert seen[-1] == saved
    watching.cancel()


@simulated()
async def test_a_watch_skips_a_version_that_arrived_after_a_higher_claim(world):
    """All ten have it, but the claimant never saw it, and may yet write over it."""
    file = await world.device().create(b"_")
    watching = (await world.device().open(file.cap)).watch(seen := [])
    await world.until(lambda: seen)
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    late = hand.sign(base, b"late")
    for at, server in enumerate(hand.holders):
        if at < 4:
            assert await hand.claim(server, base.sequence + 20)
        await hand.send(late, server)
    for server in hand.holders:
        assert await hand.claim(server, base.sequence + 40)
    await asyncio.sleep(40)
    assert [stat.size for stat in seen] == [1]
    watching.cancel()


@simulated()
async def test_a_writer_that_was_long_idle_learns_its_outcome_with_three_servers_silent(world):
    """An attempt under its old number might be on those three, and the headers no longer go back so far."""
    file = await world.device().create(b"_")
    await file.append(b"A")
    for _ in range(ALWAYS_KEPT + 2):
        await (await world.device().open(file.cap)).append(b"x")
        await asyncio.sleep(20)
    world.hold(Stored, Refused, sources=world.holders(file)[:3])
    await file.append(b"B")
    assert await file.read() == b"_A" + b"x" * (ALWAYS_KEPT + 2) + b"B"


@simulated()
async def test_a_spare_copy_does_not_count_toward_calling_a_version_saved(world):
    """Seven servers have it, but only six shares."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    world.hold(Changed)
    keeper, base = hand.holders[0], (await hand.look(hand.holders[0])).head
    draft = hand.sign(base, b"unsaved")
    for server in hand.holders[1:6]:
        await hand.send(draft, server)
    assert isinstance(await hand.ask(keeper, Mend(base.index, 6)), Done)
    world.hold(Supply)
    await hand.send(draft, hand.holders[6])
    writes = world.hold(Write)
    world.hold(Propose, targets=hand.holders[7:])
    saving = (await world.device().open(file.cap)).append(b"A")
    await world.until(lambda: writes.caught)
    assert {(header.parent, header.saved) for header in headers(writes)} == {(draft.header.id, base.version)}
    world.calm()
    await saving


@simulated()
async def test_deleting_again_is_an_error_unless_the_file_may_be_missing(world):
    device = world.device()
    file = await device.run(device.grid.create(b"_"))
    deletion = await device.run(file.delete())
    assert isinstance(await outcome(device.run(file.delete())), NotFoundError)
    assert await device.run(file.delete(missing_ok=True)) == deletion
