"""Which version repair restores, and what it does when a holder cannot take it."""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import UnavailableError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.peers.possession import gaps
from tenfold.protocol.wire.compare_messages import Changed
from tenfold.protocol.wire.messages import Write
from tests.format import reference
from tests.history.convergence import eventually
from tests.repair.scripts import Traffic, check, head, offers, repair, restored
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated


async def start(world, content=b"old"):
    file = await world.device().create(content)
    await file.device.close()
    await restored(world, file)
    hand = Hand(world, file)
    return file, hand, await head(hand.holders[0], file)


@simulated()
async def test_an_interrupted_write_that_reached_three_is_completed(world):
    file, hand, base = await start(world)
    draft = hand.sign(base, b"new")
    for server in hand.holders[3:6]:
        await hand.send(draft, server)
    await restored(world, file)
    assert await head(hand.holders[0], file) == draft.header


@pytest.mark.parametrize("content", [b"new", b""])
@simulated()
async def test_a_write_that_reached_two_is_not_spread_nor_asked_about_for_ever(world, content):
    file, hand, base = await start(world)
    draft = hand.sign(base, content)
    for server in hand.holders[:2]:
        await hand.send(draft, server)
    await asyncio.sleep(40)
    traffic = Traffic(world)
    await asyncio.sleep(700)
    assert len(await offers(world, file, draft.header.version)) == 2
    assert not traffic.messages["Look"] + traffic.messages["GetDigests"]
    assert (await check(world, file)).shares == 10


@simulated()
async def test_siblings_converge_on_the_winner(world):
    file, hand, base = await start(world)
    world.history.siblings = True
    drafts = [hand.sign(base, content) for content in (b"one", b"other")]
    for at, server in enumerate(hand.holders[:8]):
        await hand.send(drafts[at % 2], server)
    await restored(world, file)
    assert (await head(hand.holders[9], file)).version == max(draft.header.version for draft in drafts)


@pytest.mark.parametrize(("count", "servers_with_it"), [(10, 8), (13, 10)])
def test_a_holder_with_a_newer_unrecoverable_head_has_a_spare_kept_until_the_next_save(count, servers_with_it):
    @simulated(servers=count)
    async def script(world):
        file, hand, base = await start(world)
        held_back = world.hold(Changed)
        recoverable = hand.sign(base, b"recoverable")
        lost = hand.sign(base, b"lost", base.sequence + 5)
        for at, server in enumerate(hand.holders):
            await hand.send(lost if at < 2 else recoverable, server)
        held_back.release()

        async def missing():
            return 10 - len({share for _, share in await offers(world, file, recoverable.header.version)})

        assert not await eventually(missing)
        await asyncio.sleep(120)
        assert len(await offers(world, file, recoverable.header.version)) == 10
        assert (await repair(world, file)).shares == servers_with_it
        assert [await head(server, file) for server in hand.holders[:2]] == [lost.header] * 2

        writer = await world.device().open(file.cap)
        await writer.append(b" and more")

        async def surplus():
            return sum(len(state.copies) for state in (await world.states(file.cap.index)).values()) - 10

        assert not await eventually(surplus, 120)
        await restored(world, file)

    script()


@simulated(converges=False)
async def test_a_version_that_does_not_re_encode_is_tried_once(world):
    file, hand, base = await start(world)
    with mock.patch.object(reference, "piece", lambda sealed, share: world.random.randbytes(reference.PIECE)):
        leaf, records = reference.code(b"")
    header = hand.sign(base, b"x" * CHUNK_BYTES, root=leaf).header
    for share, server in enumerate(hand.holders[:9]):
        assert (await hand.ask(server, Write(0, header.raw, None, share, [(0, records[share])], [], b""))).acknowledged
    victim = hand.holders[9]
    traffic = Traffic(world)
    await asyncio.sleep(60)
    victim.kill()
    victim.start()
    await asyncio.sleep(700)
    assert traffic.messages["Supply"] == 3
    assert await head(victim, file) == base


@simulated(converges=False)
async def test_a_file_with_two_shares_is_reported_and_recovers_when_a_holder_returns(world):
    file, hand, base = await start(world, b"x" * 20_000)
    returning, *emptied = hand.holders[:8]
    returning.kill()
    for server in emptied:
        server.wipe()
        server.start()
    await asyncio.sleep(100)
    health = await check(world, file)
    assert (health.shares, len(health.servers), health.version) == (2, 2, base.id.hex())
    with pytest.raises(UnavailableError, match="2 of 10 shares"):
        await repair(world, file)
    returning.start()
    await restored(world, file)
    assert (await check(world, file)).shares == 10


@pytest.mark.parametrize("left_behind", [False, True])
@simulated()
async def test_check_shows_no_older_copy_when_the_proof_of_the_newest_is_lost(world, left_behind):
    file, hand, base = await start(world)
    world.hold(Changed)
    server, own, later = hand.holders[0], hand.sign(base, b"own"), hand.sign(base, b"later", base.sequence + 5)
    await hand.send(own, server)
    for other in hand.holders[1:] if left_behind else ():
        await hand.send(later, other)

    async def shown():
        health = await check(world, file)
        assert health.shares == (9 if left_behind else 10)
        return [holding.sequence for holding in health.servers if holding.id == server.key.hex()]

    async def loses_one(peers, key, header, share, **options):
        return None if header == own.header else await gaps(peers, key, header, share, **options)

    assert await shown() == [own.header.sequence]
    with mock.patch("tenfold.client.api.health.gaps", loses_one):
        assert await shown() == ([] if left_behind else [own.header.sequence])
