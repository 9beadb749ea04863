"""Repair that fails at one thing must go on with the rest. Each script ends in the demand for ten shares."""

import asyncio

import pytest

from tenfold.errors import OutcomeUnknownError, UnavailableError
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.compare_messages import Changed
from tenfold.protocol.wire.group_messages import Invite, Poll
from tenfold.protocol.wire.messages import Done, Fetch, Look, Records, Refused, Write
from tenfold.protocol.wire.repair_messages import Mend, Supply
from tenfold.server.repair.jobs import REVIEW_S
from tests.repair.scripts import head, offers, restored
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


@simulated()
async def test_a_short_failure_while_saves_wait_does_not_put_repair_off_for_long(world):
    """A waiting save makes the server retry many times a second. Those tries must not count toward its back-off."""
    file = await world.device().create(b"_")
    full = world.holders(file)[0]
    await asyncio.sleep(5)
    full.drive.fill()
    for _ in range(10):
        await file.append(b"x" * 50_000)
        await asyncio.sleep(0.5)
    await asyncio.sleep(15)
    assert not any(holder is full for holder, _ in await offers(world, file))


@simulated()
async def test_rot_in_a_version_that_the_others_have_dropped_does_not_stop_catching_up(world):
    file = await world.device().create(b"old" * 4096)
    await asyncio.sleep(10)
    hand = Hand(world, file)
    server = hand.holders[0]
    old = (await hand.look(server)).head
    world.isolate(server, hand.device)
    await file.append(b"new")
    await asyncio.sleep(5)
    file.device.kill(power=True)
    await asyncio.sleep(15)
    fetch = Fetch(old.index, old.id, 0, 0, 1)
    server.rot((await hand.ask(server, fetch)).records[:64])
    assert isinstance(await hand.ask(server, fetch), Refused)
    world.network.heal()
    await asyncio.sleep(40)
    state = await server.state(old.index)
    assert state.head.size == old.size + 3 and await server.is_intact(state.copies[-1])


async def saved_file(world):
    file = await world.device().create(b"saved")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    return file, hand, (await hand.look(hand.holders[0])).head


async def unreadable_versions(world, hand, base, servers, count):
    """Unsaved versions on three servers, of which the first has rotted. Repair must be held back meanwhile."""
    drafts = [hand.sign(base, b"maybe", base.sequence + 1 + number) for number in range(count)]
    for draft in drafts:
        for server in servers:
            await hand.send(draft, server)
    await asyncio.sleep(10)
    for draft in drafts:
        servers[0].rot(draft.write(hand.holders.index(servers[0])).runs[0][1][:64])


@pytest.mark.parametrize("count", [1, 4])
@simulated()
async def test_unsaved_versions_with_rotten_shares_do_not_keep_the_saved_one_from_being_rebuilt(world, count):
    file, hand, saved = await saved_file(world)
    emptied, no_repair = hand.holders[9], world.hold(Supply)
    await unreadable_versions(world, hand, saved, hand.holders[:3], count)
    emptied.wipe()
    emptied.start()
    no_repair.release()
    await asyncio.sleep(40)
    assert await head(emptied, file) == saved


@simulated(seeds=range(3))
async def test_a_read_gets_past_several_versions_with_rotten_shares(world):
    file, hand, saved = await saved_file(world)
    no_repair = world.hold(Supply)
    await unreadable_versions(world, hand, saved, hand.holders[:3], 4)
    no_repair.release()
    for server in hand.holders[3:]:
        server.latency_s = 0.02
    assert await (await world.device().open(file.cap)).read() == b"saved"


@pytest.mark.parametrize("servers", [10, 13])
def test_a_holder_of_a_version_with_rotten_shares_has_a_spare_kept_of_the_one_below(servers):
    @simulated(servers=servers)
    async def script(world):
        file, hand, saved = await saved_file(world)
        no_repair = world.hold(Supply)
        below = hand.sign(saved, b"below")
        for server in hand.holders[3:]:
            await hand.send(below, server)
        await unreadable_versions(world, hand, below.header, hand.holders[:3], 1)
        no_repair.release()
        await asyncio.sleep(40)
        assert sorted(share for _, share in await offers(world, file, below.header.version)) == list(range(10))

    script()


@simulated(servers=11, group_bits=0)
async def test_a_stand_in_that_fetched_for_one_slot_and_got_another_fetches_again(world):
    """Digests do not tell share numbers apart, so the stand-in looks up to date to all others."""
    file, hand, saved = await saved_file(world)
    (stand_in,) = (server for server in world.servers if server not in hand.holders)
    inviter, lost = hand.holders[0], hand.holders[4]
    stuck = world.hold(Poll, sources=[stand_in])
    invite = Invite(inviter.server.membership.seat(saved.index).group, 3, True)
    await inviter.run(inviter.server.peers.ask(stand_in.key, invite, 1))
    assert isinstance(await hand.ask(stand_in, Mend(saved.index, 3)), Done)
    stand_in.kill()
    stuck.lift()
    stand_in.start()
    lost.bury()
    world.amend(revoked=(lost.key,))
    await (await world.device().open(file.cap)).read()
    await restored(world, file, limit_s=40)


@simulated()
async def test_repair_does_not_give_up_on_a_version_before_all_holders_have_answered(world):
    file, hand, saved = await saved_file(world)
    draft = hand.sign(saved, b"on three")
    unheard = world.hold(Look, targets=hand.holders[:1])
    for server in hand.holders[:3]:
        await hand.send(draft, server)
    await asyncio.sleep(100)
    unheard.lift()
    await restored(world, file, limit_s=40)


@simulated(servers=11, group_bits=0)
async def test_a_spare_copy_that_is_lost_unnoticed_is_placed_again(world):
    file, hand, saved = await saved_file(world)
    (stand_in,) = (server for server in world.servers if server not in hand.holders)
    held_back = world.hold(Changed)
    below, lost = hand.sign(saved, b"below"), hand.sign(saved, b"lost", saved.sequence + 5)
    for server in hand.holders:
        await hand.send(lost if server is hand.holders[0] else below, server)
    held_back.release()
    await asyncio.sleep(100)
    assert (stand_in, 0) in await offers(world, file, below.header.version)
    stand_in.wipe()
    stand_in.start()
    await asyncio.sleep(REVIEW_S + 40)
    assert (stand_in, 0) in await offers(world, file, below.header.version)


@simulated(seeds=range(2))
async def test_a_pull_that_ends_below_the_floor_is_followed_by_another(world):
    file = await world.device().create(b"old")
    await asyncio.sleep(5)
    server = world.holders(file)[0]
    slow = world.hold(Records, targets=[server])
    server.wipe()
    server.start()
    await world.until(lambda: slow.caught)
    world.hold(Write, targets=[server], sources=[file.device])
    await file.append(b"new")
    await asyncio.sleep(12)
    slow.release()
    await asyncio.sleep(20)
    assert (await server.state(file.cap.index)).head.size == 6


@simulated()
async def test_the_calm_phase_excuses_only_the_chunk_that_has_rotted(world):
    file = await world.device().create(bytes(range(256)) * 48)
    await asyncio.sleep(10)
    hand = Hand(world, file)
    server = hand.holders[0]
    (copy,) = (await server.state(file.cap.index)).copies
    assert await server.rotten_chunks(copy) == set()
    server.rot((await hand.ask(server, Fetch(file.cap.index, copy.header.id, 0, 1, 1))).records[:64])
    assert await server.rotten_chunks(copy) == {1}


@simulated()
async def test_an_unsaved_version_that_found_no_room_is_completed_when_there_is_room(world):
    file, hand, saved = await saved_file(world)
    for server in hand.holders[3:]:
        server.drive.fill(1000)
    draft = hand.sign(saved, b"x" * 9000)
    for server in hand.holders[:3]:
        await hand.send(draft, server)
    await asyncio.sleep(60)
    assert len(await offers(world, file, draft.header.version)) == 3
    world.calm()
    await restored(world, file, limit_s=40)


@pytest.mark.parametrize(("holders", "rotten"), [(3, 1), (5, 3)])
@simulated(seeds=range(2))
async def test_a_writer_stops_building_on_a_version_that_the_other_servers_cannot_get(world, holders, rotten):
    """The append does not touch the rotten chunk, so only the servers that lack the version notice it."""
    file, hand, saved = await saved_file(world)
    no_repair = world.hold(Supply)
    draft = hand.sign(saved, b"x" * 9000)
    for server in hand.holders[:holders]:
        await hand.send(draft, server)
    await asyncio.sleep(10)
    for share, server in enumerate(hand.holders[:rotten]):
        server.rot(draft.write(share).runs[0][1][:64])
    no_repair.release()
    for server in hand.holders[holders:]:
        server.latency_s = 0.02
    writer = await world.device().open(file.cap)
    if holders > LIARS:  # With two liars among the five that deny it, this would be a save.
        assert isinstance(await outcome(writer.append(b" and more")), UnavailableError | OutcomeUnknownError)
        assert isinstance(await outcome(writer.read()), UnavailableError)
        await writer.replace(b"saved")
    await writer.append(b" and more")
    assert await writer.read() == b"saved and more"


@simulated(seeds=range(2))
async def test_a_pull_of_a_version_that_was_here_as_a_spare_is_followed_by_another(world):
    """A second share of one version changes no digest, so nobody would tell this server again of the newer one."""
    file, hand, saved = await saved_file(world)
    server, held_back = hand.holders[0], world.hold(Changed)
    first = hand.sign(saved, b"first")
    for holder in hand.holders[2:]:
        await hand.send(first, holder)
    assert isinstance(await hand.ask(server, Mend(saved.index, 1)), Done)
    slow = world.hold(Records, targets=[server])
    await world.until(lambda: slow.caught)
    second = hand.sign(first.header, b"second")
    for holder in hand.holders[1:]:
        await hand.send(second, holder)
    held_back.release()
    await asyncio.sleep(15)
    slow.release()
    await restored(world, file)


@simulated(seeds=range(3))
async def test_a_save_hurries_a_repair_whose_sources_had_already_fallen_silent(world):
    file = await world.device().create(bytes(10_000))
    await asyncio.sleep(5)
    behind, *others = world.holders(file)
    missed, asked = world.hold(Write, targets=[behind]), {one: world.hold(Supply, targets=[one]) for one in others}
    await file.write(5000, b"missed")
    await world.until(lambda: sum(bool(hold.caught) for hold in asked.values()) == LIARS)
    for source, hold in asked.items():
        if hold.caught:
            source.pause()
        hold.release()
    # Its first attempt is lost too, so the second builds on a version that has to be fetched.
    asyncio.get_running_loop().call_later(1, missed.lift)
    await file.write(5000, b"needs all seven")
