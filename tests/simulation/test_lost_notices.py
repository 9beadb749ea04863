"""A save's notice may never come. What the save replaced is then freed on the evidence, and no sooner."""

import asyncio

import pytest

from tenfold.errors import DeletedError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Announce, Fetch, Look, Refused, Write
from tenfold.protocol.wire.repair_messages import Mend, Supply
from tests.simulation.by_hand import Hand
from tests.simulation.commuting import NOTICED_S
from tests.simulation.endings import black_out
from tests.simulation.machines import outcome
from tests.simulation.splicing import created
from tests.simulation.world import simulated

TEXT = b"public " * 1000 + b"SECRET" + b" public" * 1000


async def versions(world, file):
    states = await world.states(file.cap.index)
    return [[copy.header for copy in state.copies] for state in states.values()]


def charged(world, file):
    member = file.device.identity.admission.key
    return [server.server.store.usage(member) for server in world.servers]


@pytest.mark.parametrize("after_s", [0, 0.5, 1, 6])
@pytest.mark.parametrize("new", [b"", b"######"])
@simulated()
async def test_removed_text_is_gone_a_minute_after_a_blackout(world, new, after_s):
    file = await created(world, TEXT)
    await asyncio.sleep(10)
    hand = Hand(world, file)
    old = (await hand.look(hand.holders[0])).head
    await file.splice(TEXT.index(b"SECRET"), 6, new)
    await asyncio.sleep(after_s)
    file.device.kill()
    black_out(world)
    await asyncio.sleep(60)
    for share, server in enumerate(hand.holders):
        assert old not in (await hand.look(server)).headers()
        assert isinstance(await hand.ask(server, Fetch(old.index, old.id, share, 1, 1)), Refused)


@pytest.mark.parametrize("claimed", [False, True])
@simulated(seeds=range(2))
async def test_a_file_stays_whole_once_its_last_noticed_version_is_freed(world, claimed):
    content = bytearray(world.random.randbytes(600 * CHUNK_BYTES))
    file = await world.device().create(bytes(content))
    await asyncio.sleep(10)
    hand, lost = Hand(world, file), world.lose_notices()
    content[5:9] = b"edit"
    stat = await file.write(5, b"edit")
    await asyncio.sleep(1)
    for server in hand.holders if claimed else ():
        assert await hand.claim(server, stat.sequence + 1000)
    await asyncio.sleep(30)
    assert all(len(held) == 1 for held in await versions(world, file))
    for server in hand.holders[:3]:
        server.wipe()
        server.start()
    await asyncio.sleep(60)
    for server in hand.holders[3:6]:
        server.kill()
    assert [len(held) for held in await versions(world, file)] == [1] * 7
    assert await (await world.device().open(file.cap)).read() == content
    lost.lift()


@simulated()
async def test_one_holder_passes_a_notice_on_while_too_few_are_up_for_evidence(world):
    file = await world.device().create(b"old")
    await asyncio.sleep(10)
    holders = world.holders(file)
    world.lose_notices(targets=holders[1:])
    await file.write(0, b"new")
    await asyncio.sleep(1)
    for server in holders[5:]:
        server.kill()
    await asyncio.sleep(30)
    for state in (await world.states(file.cap.index)).values():
        assert state.floor() == state.head.version and len(state.copies) == 1


@simulated()
async def test_nothing_is_freed_for_a_version_that_only_six_acknowledged(world):
    """All ten get it in the end, but four had promised a higher number first."""
    file = await world.device().create(b"old")
    await asyncio.sleep(10)
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    draft = hand.sign(base, b"new", saved=base.version)
    for server in hand.holders[:4]:
        assert await hand.claim(server, base.sequence + 1000)
    for server in hand.holders:
        await hand.send(draft, server)
    await asyncio.sleep(300)
    assert await versions(world, file) == [[base, draft.header]] * 10


def test_a_server_that_frees_without_evidence_is_caught(monkeypatch):
    @simulated(converges=False)
    async def script(world):
        file = await world.device().create(b"old")
        await asyncio.sleep(10)
        hand = Hand(world, file)
        await hand.send(hand.sign((await hand.look(hand.holders[0])).head, b"new"), hand.holders[0])
        await asyncio.sleep(30)

    script()
    monkeypatch.setattr("tenfold.peers.inquiry.Inquiry.is_acknowledged", lambda *_: True)
    with pytest.raises(AssertionError, match="pruned early"):
        script()


@simulated()
async def test_a_deletion_is_freed_although_its_notice_reaches_nobody(world):
    file = await world.device().create(TEXT)
    lost = world.hold(Announce)
    deleting = file.delete()
    await asyncio.sleep(1)
    file.device.kill()
    await outcome(deleting)
    black_out(world)
    lost.lift()
    await asyncio.sleep(40)
    assert charged(world, file) == [0] * 10


@simulated()
async def test_a_writer_that_dies_after_saving_above_a_deletion_leaves_no_charge(world):
    file = await world.device().create(TEXT)
    await file.delete()
    await asyncio.sleep(1)
    hand = Hand(world, file)
    deletion = (await hand.look(hand.holders[0])).head
    for step in 100, 200, 300:
        draft = hand.sign(deletion, b"", deletion.sequence + step, deleted=True, saved=deletion.version)
        for server in hand.holders:
            assert (await hand.send(draft, server)).acknowledged
        assert charged(world, file) == [0] * 10
    assert await versions(world, file) == [[deletion, draft.header]] * 10
    assert isinstance(await outcome((await world.device().open(file.cap)).read()), DeletedError)


@pytest.mark.parametrize("history", [False, True])
@pytest.mark.parametrize("saved", [False, True])
@simulated(servers=11, group_bits=0)
async def test_a_stand_in_keeps_its_copy_until_the_holder_has_a_saved_version(world, saved, history):
    """The holder returns empty, and gets only a version that overwrites the chunk which the stand-in has."""
    world.old_files = not history  # With history, the stand-in also waits until the holder has the earlier versions.
    file = await world.device().create(world.random.randbytes(2 * CHUNK_BYTES))
    holders = world.holders(file)
    [stand_in] = set(world.servers) - set(holders)
    holders[0].kill()
    await world.until(lambda: stand_in in world.holders(file), 600)  # That takes ten servers.
    for server in holders[1:3]:
        server.kill()
    await asyncio.sleep(NOTICED_S)
    await file.read()  # The device learns of the stand-in.
    await file.replace(world.random.randbytes(2 * CHUNK_BYTES))
    slot = world.holders(file).index(stand_in)
    holder = holders[slot]
    holder.wipe()
    for server in (server for server in holders if server is not holder):
        server.start()
    await asyncio.sleep(NOTICED_S)
    [copy] = (await stand_in.state(file.cap.index)).copies
    missed = world.hold(Write, Announce, targets=[stand_in])
    starved = world.hold(Look, Supply, sources=[stand_in, holder])
    await file.write(0, b"saved without the stand-in")
    holder.start()
    await world.until(lambda: world.holders(file)[slot] is holder)
    hand = Hand(world, file)
    base = (await hand.look(holders[9])).head
    unsaved = hand.sign(base, world.random.randbytes(2 * CHUNK_BYTES), saved=base.version)
    for server in holders if saved else [holder]:
        await hand.send(unsaved, server)
    world.hold(Mend, targets=[stand_in])  # Or it would swap its copy for a spare one of the saved version.
    missed.lift()
    starved.lift()
    unfilled = world.hold(Supply, Fetch, sources=[holder])  # It has begun an empty copy of the saved version.
    await asyncio.sleep(120)
    assert (copy in (await stand_in.state(file.cap.index)).copies) is (history or not saved)
    unfilled.lift()
    await asyncio.sleep(120)
    assert copy not in (await stand_in.state(file.cap.index)).copies
    assert saved or any(one.header == base and not one.missing for one in (await holder.state(file.cap.index)).copies)
