"""A conflict never blocks its file for long, and keeps what only it has."""

import asyncio

import pytest

from tenfold.client.directory.directory import Directory
from tenfold.errors import DeletedError, NotFoundError, RefusedError
from tenfold.format.caps import ReadCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header, Notice
from tenfold.protocol.wire.messages import Announce, Propose, Write
from tests.operations.test_quotas import set_quota
from tests.repair.scripts import offers
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated


def sign(hand, base, content):
    """These files' calls are not recorded, so nor is this."""
    draft = hand.sign(base, content, saved=base.version, sections={Tag.CONFLICTS: base.section(Tag.CONFLICTS)})
    hand.world.history.calls.pop()
    return draft


async def split(world, file, loser, winner):
    """Five holders get each of two twins."""
    world.history.siblings = True
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    while True:
        drafts = [sign(hand, base, data) for data in (loser, winner)]
        if drafts[0].header.id < drafts[1].header.id:
            break
    await asyncio.gather(*(hand.send(drafts[at % 2], server) for at, server in enumerate(hand.holders)))


@simulated(converges=False)
async def test_a_file_keeps_more_conflicts_than_its_header_can_list(world, monkeypatch):
    monkeypatch.setattr("tenfold.client.api.conflicts.MAX_CONFLICTS", 2)
    file, lost = await created(world, b"_"), [b"lost %d" % number for number in range(5)]
    for content in lost:
        await split(world, file, content, b"won")
        await (await opened(world, file.cap)).append(b"!")
    caps = await file.conflicts()
    assert [await (await opened(world, cap)).read() for cap in caps] == lost
    await file.clear_conflicts()
    assert await file.conflicts() == []
    for cap in caps:
        assert isinstance(await outcome((await opened(world, cap)).read()), DeletedError)


@simulated(converges=False)
async def test_a_save_that_has_no_room_for_a_conflict_is_refused_until_it_has(world):
    file = await created(world, b"_")
    await split(world, file, b"lost", b"won")
    await set_quota(world, 0)
    other = await opened(world, file.cap)
    assert isinstance(await outcome(other.write(0, b"W")), RefusedError)
    await set_quota(world, 1 << 20)
    await other.write(0, b"W")
    assert [await (await opened(world, cap)).read() for cap in await other.conflicts()] == [b"lost"]


async def directory_with(world, *names):
    """A directory, and its bytes after each name was added."""
    device = world.device()
    top, stages = await opened(world, (await device.run(device.grid.create(directory=True))).cap), []
    for name in names:
        await device.run((device.grid.path(top.cap) / name).create(b"content"))
        stages.append(await (await opened(world, ReadCap(top.cap.read_cap().body))).read())
    await asyncio.sleep(5)
    return top, stages


@simulated(converges=False)
async def test_a_name_can_be_removed_at_a_full_quota_although_its_directory_has_twins(world):
    top, stages = await directory_with(world, "a", "b")
    await split(world, top, *stages)
    await set_quota(world, 0)
    device = world.device()
    await device.run((device.grid.path(top.cap) / "a").remove(final=True))
    assert len(await top.conflicts()) == 1


@pytest.mark.parametrize("is_kept_first", [False, True])
@simulated(converges=False)
async def test_a_file_that_only_a_directorys_conflict_names_stays_until_that_is_cleared(world, is_kept_first):
    top, _ = await directory_with(world, "old")
    plain, device = await opened(world, ReadCap(top.cap.read_cap().body)), world.device()
    sequence = (await plain.stat()).sequence

    def is_naming(write):
        header = Header.parse(write.header)
        return header.index == top.cap.index and header.sequence > seen.setdefault("first", header.sequence)

    seen = {}
    naming = world.hold(Write, sources=[device], where=is_naming)
    adding = device.run((device.grid.path(top.cap) / "new").create(b"content"))
    await world.until(lambda: len(naming.caught) == 10)
    world.hold(Propose, sources=[device])
    expecting = await plain.read()
    assert (await plain.stat()).sequence > sequence
    device.kill()
    await outcome(adding)
    hand, named = Hand(world, top), Header.parse(naming.caught[0][2].header)
    base = (await hand.look(hand.holders[0])).head
    while (winner := sign(hand, base, expecting)).header.id < named.id:
        pass
    world.history.siblings = True
    for at, (_, server, write) in enumerate(naming.caught):
        await (hand.ask(server, write) if at % 2 else hand.send(winner, server))

    async def tidy():
        await asyncio.sleep(60)
        await other.run(Directory(other.grid, top.cap).tidy())

    other = world.device()
    if is_kept_first:
        await other.run((other.grid.path(top.cap) / "later").mkdir())
    await tidy()
    [conflict] = await top.conflicts()
    kept = other.grid.path(conflict) / "new"
    assert await other.run((await other.run(kept.file())).read()) == b"content"
    cap = await other.run(kept.cap())
    await top.clear_conflicts()
    await tidy()
    assert isinstance(await outcome((await opened(world, cap)).read()), NotFoundError)


@simulated(converges=False)
async def test_a_revived_file_keeps_its_conflicts(world):
    file = await created(world, b"_")
    await split(world, file, b"lost", b"won")
    await (await opened(world, file.cap)).append(b"!")
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    hidden = sign(hand, base, b"hidden")
    for server in hand.holders[:2]:
        await hand.send(hidden, server)
    for server in hand.holders[7:]:
        server.kill()
    other = await opened(world, file.cap)
    assert await other.revive()
    assert [await (await opened(world, cap)).read() for cap in await other.conflicts()] == [b"lost"]


@pytest.mark.parametrize(
    "dies",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no version lists the copy")
        ),
    ],
)
@simulated(converges=False)
async def test_a_copy_is_freed_with_its_file_although_a_late_notice_made_it_needless(world, dies):
    file = await created(world, b"_")
    await split(world, file, b"lost", b"won")
    hand, other = Hand(world, file), await opened(world, file.cap)
    winner = (await hand.look(hand.holders[1])).head
    held = world.hold(Write, sources=[other.device], where=lambda one: Header.parse(one.header).index == winner.index)
    saving = other.append(b"!")
    await world.until(lambda: held.caught)
    while len(await offers(world, file, winner.version)) < 7:
        await asyncio.sleep(0.1)
    for server in hand.holders:
        await hand.ask(server, Announce(Notice.sign(hand.cap.signer, winner.version).raw))
    if dies:
        other.device.kill()
    await (await opened(world, file.cap)).append(b"?")
    held.release()
    await outcome(saving)
    await file.delete()
    await asyncio.sleep(60)
    assert (await file.device.run(file.device.grid.usage())).used_bytes == 0


@simulated(converges=False)
async def test_a_save_that_is_overtaken_does_not_list_a_cleared_conflict_again(world):
    file = await created(world, b"_")
    await split(world, file, b"lost", b"won")
    other, index = await opened(world, file.cap), file.cap.index
    held = world.hold(Write, sources=[other.device], where=lambda one: Header.parse(one.header).index == index)
    saving = other.append(b"!")
    await world.until(lambda: held.caught)
    third = await opened(world, file.cap)
    await third.append(b"?")
    await third.clear_conflicts()
    held.release()
    await saving
    assert ((await third.stat()).conflicts, await third.conflicts()) == (0, [])
