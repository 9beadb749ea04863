"""Before repair has run, a midnight gives the version that was saved then or an error, and never the one before."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.client.history.revision import UnlistedError
from tenfold.protocol.file.holding import Nights, proof_for
from tenfold.protocol.wire.history_messages import GetKept, GetKeptHeaders, Listed
from tenfold.protocol.wire.messages import Announce, Fetch, GetHashes, Look, Write
from tests.versions.helpers import later, on_device
from tests.versions.holding import set_time, today
from tests.versions.test_passing_holds_on import honest_holders
from tests.versions.test_restoring_held import midnight
from tests.versions.thieves import Thief, corrupt, hide


def stop_repair(world):
    world.hold(Look, GetKept, Fetch, GetHashes, sources=world.servers)


async def edited_twice_and_stolen(world, grid, *, history=True, size=40_000, theft=Thief.delete):
    """Only one honest holder has both edits. Returns the honest holders, of which the last four have the second."""
    world.old_files = not history
    file = await grid.create(text := world.random.randbytes(size))
    await file.write(0, text[:1])
    honest, text = await honest_holders(world, file, hide), bytearray(text)
    await set_time(world, grid, 36)
    stop_repair(world)
    for at, absent in (size - 10, honest[4:]), (0, honest[:3]):
        missing = world.hold(Write, Announce, targets=absent)
        await file.write(at, b"edit")
        text[at : at + 4] = b"edit"
        missing.lift()
    await later(world, 1, reviewed=False)
    await theft(Thief(world, grid), file.cap, None)
    return file, bytes(text), honest


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("size", [40_000, 2_500_000])
@pytest.mark.parametrize("theft", [Thief.delete, Thief.overwrite])
@on_device(converges=False)
async def test_a_version_is_read_from_the_copies_of_three(world, grid, history, size, theft):
    file, text, _ = await edited_twice_and_stolen(world, grid, history=history, size=size, theft=theft)
    assert await (await file.revision(at=midnight(grid))).read() == text


@on_device(converges=False)
async def test_such_a_version_is_restored(world, grid):
    file, text, _ = await edited_twice_and_stolen(world, grid, theft=Thief.overwrite)
    await grid.path(file.cap).restore_to(midnight(grid))
    assert await file.read() == text


async def edited_on_four(world, grid):
    """And on three liars, who then vouch for the version before. Returns the four too."""
    file = await grid.create(b"before")
    await set_time(world, grid, 36)
    stop_repair(world)
    holders = world.holders(file)
    missing = world.hold(Write, Announce, targets=holders[3:6])
    await file.write(0, b"edited")
    missing.lift()
    await later(world, 1, reviewed=False)
    await Thief(world, grid).delete(file.cap, None)
    before = await grid.peers.ask(holders[3].key, await question(grid, file), 5)
    for share, liar in enumerate(holders[:3]):
        versions = [replace(one, share=share) for one in before.versions]
        corrupt(liar, lambda reply, day, versions=versions: replace(reply, versions=versions))
    return file, holders[6:]


async def question(grid, file):
    return GetKept(file.cap.index, False, True, proof_for(file.cap.signer, grid.peers.key))


@pytest.mark.parametrize("kinds", [(GetKept,), (Fetch,), (Fetch, GetKeptHeaders)], ids=["lists", "chunks", "headers"])
@on_device(converges=False)
async def test_a_saved_version_is_not_passed_over_while_two_of_its_four_are_silent(world, grid, kinds):
    file, four = await edited_on_four(world, grid)
    silence = world.hold(*kinds, targets=four[:2])
    with pytest.raises(UnlistedError, match=f"{four[0].name}.* did not answer; --partial"):
        await file.revision(at=midnight(grid))
    silence.release()
    await asyncio.sleep(5)
    assert await (await file.revision(at=midnight(grid))).read() == b"edited"


@on_device(converges=False)
async def test_a_file_is_not_called_younger_while_two_of_its_first_four_are_silent(world, grid):
    stop_repair(world)
    missing = world.hold(Write, Announce, targets=world.servers[3:6])
    file = await grid.create(b"first")
    missing.lift()
    await set_time(world, grid, 36)
    await Thief(world, grid).overwrite(file.cap, None)
    for liar in world.servers[:3]:
        corrupt(liar, hide)
    world.hold(GetKept, targets=world.servers[8:])
    with pytest.raises(UnlistedError, match="did not answer"):
        await file.revision(at=midnight(grid))


async def failed_on_one(world, grid):
    """Three liars vouch for it, and withhold it. Returns them too."""
    file = await grid.create(text := world.random.randbytes(20_000))
    await set_time(world, grid, 36)
    stop_repair(world)
    thief, liars = Thief(world, grid), world.holders(file)[:3]
    failed, coded = thief._sign(file.cap, sections={})
    await thief._write(failed, coded, [9])
    await later(world, 1, reviewed=False)
    await thief.overwrite(file.cap, None)
    for share, liar in enumerate(liars):
        listed = Listed(failed.sequence, failed.id, share, 0, 0, nights=Nights(*[today(grid)] * 2), is_only_held=True)
        corrupt(liar, lambda reply, day, listed=listed: replace(reply, versions=[listed]))
    return file, text, liars


@on_device(converges=False)
async def test_liars_who_withhold_a_failed_save_block_no_restore(world, grid):
    file, text, _ = await failed_on_one(world, grid)
    assert len(await file.history()) == 3
    await grid.path(file.cap).restore_to(midnight(grid))
    assert await file.read() == text


@on_device(converges=False)
async def test_liars_who_stall_over_a_failed_save_are_named_and_block_no_partial_restore(world, grid):
    file, text, liars = await failed_on_one(world, grid)
    world.hold(Fetch, targets=liars, where=lambda fetch: fetch.kept)
    with pytest.raises(UnlistedError, match=", ".join(sorted(liar.name for liar in liars)) + " did not answer"):
        await grid.path(file.cap).restore_to(midnight(grid))
    await grid.path(file.cap).restore_to(midnight(grid), partial=True)
    assert await file.read() == text


@on_device(converges=False)
async def test_three_silent_holders_alone_cast_no_doubt(world, grid):
    file = await grid.create(b"before")
    await set_time(world, grid, 36)
    await Thief(world, grid).delete(file.cap, None)
    for server in world.holders(file)[:3]:
        server.kill()
    assert await (await file.revision(at=midnight(grid))).read() == b"before"


@pytest.mark.xfail(strict=True, raises=UnlistedError, reason="honest holders of a saved version may go silent too")
@on_device(converges=False)
async def test_liars_who_stall_over_a_failed_save_block_no_exact_restore(world, grid):
    file, _, liars = await failed_on_one(world, grid)
    world.hold(Fetch, targets=liars, where=lambda fetch: fetch.kept)
    await grid.path(file.cap).restore_to(midnight(grid))
