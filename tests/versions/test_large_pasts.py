"""History at the sizes that members have: many edits, many holes and many versions. The limits are scaled down."""

import asyncio
import gc
import weakref
from unittest import mock

import pytest

from tenfold.base.waiting import Signal
from tenfold.client.history import planning, reverting
from tenfold.client.history.former_keys import FormerKeysError
from tenfold.client.history.listing import Past
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.file import keeping
from tenfold.protocol.wire.history_messages import GetKeptHeaders
from tenfold.protocol.wire.messages import Commit, Fetch, GetHashes, Part
from tenfold.server.history import serving
from tenfold.server.history.lists import KeptList
from tests.versions.helpers import moment, on_device, settled, tree

MOST_RUNS = 8


@pytest.fixture
def few_runs(monkeypatch):
    monkeypatch.setattr(reverting, "MOST_RUNS", MOST_RUNS)
    monkeypatch.setattr(reverting, "_DENSE_RUNS", 10 * MOST_RUNS)


def sent(world, *kinds):
    """The list of the requests of these kinds that the first device sends to the first server."""
    found = []
    world.hold(*kinds, sources=world.devices[:1], targets=world.servers[:1], where=found.append)
    return found


async def edited_ledger(world, grid, text, places):
    async def edit(draft):
        for at in places:
            await draft.write(at * CHUNK_BYTES, b"edited")

    file = await grid.create(text)
    then = await moment(grid)
    await file.edit(edit)
    await settled()
    return file, then


def test_the_shortest_gaps_are_bridged_first():
    spans = [(0, 1), (2, 1), (10, 1), (13, 1), (30, 1)]
    assert reverting.bridged(spans, 5) == spans
    assert reverting.bridged(spans, 3) == [(0, 3), (10, 4), (30, 1)]
    assert reverting.bridged([], 3) == []


@pytest.mark.usefixtures("few_runs")
@pytest.mark.parametrize("edits", [60, 300], ids=["bridged", "whole windows"])
@on_device(converges=False)
async def test_a_restore_of_scattered_edits_sends_only_so_many_parts(world, grid, edits):
    text = world.random.randbytes(1000 * CHUNK_BYTES + 7)
    file, then = await edited_ledger(world, grid, text, world.random.sample(range(1001), edits))
    parts = sent(world, Part)
    await file.restore(at=then)
    assert await file.read() == text
    assert 0 < len(parts) <= MOST_RUNS + 4  # Each window begins a part too.


@pytest.mark.usefixtures("few_runs")
@on_device(converges=False)
async def test_a_file_with_more_pages_of_zeros_than_a_commit_can_name_holes_is_restored(world, grid):
    pages = (world.random.randbytes(CHUNK_BYTES) + bytes(CHUNK_BYTES) for _ in range(200))
    text = b"".join(pages) + bytes(600 * CHUNK_BYTES)
    file, then = await edited_ledger(world, grid, text, range(1000))
    commits = sent(world, Commit)
    await file.restore(at=then)
    assert await file.read() == text
    assert [commit.holes for commit in commits] == [[(512, 488)]]


@on_device(converges=False)
async def test_a_holder_builds_one_view_for_all_the_requests_that_come_together_and_frees_it_at_once(world, grid):
    async def view(kept, entry):
        views.append(weakref.ref(found := await build(kept, entry)))
        await asyncio.sleep(0.1)
        return found

    file, _ = await edited_ledger(world, grid, world.random.randbytes(100 * CHUNK_BYTES), range(0, 100, 2))
    old, server, views, build = (await file.history())[1].header, world.holders(file)[0], [], KeptList.view
    requests = [Fetch(old.index, old.id, 0, first, 10, kept=True) for first in range(0, 80, 10)]
    with mock.patch.object(KeptList, "view", view):
        replies = await asyncio.gather(*(grid.peers.ask(server.key, request, 5) for request in requests))
    assert [reply.first for reply in replies] == list(range(0, 80, 10)) and len(views) == 1
    server.server.history.reads._views.clear()
    assert not gc.isenabled() and views[0]() is None


@on_device(converges=False)
async def test_a_holder_caches_only_so_much_of_large_views(world, grid, monkeypatch):
    monkeypatch.setattr(serving, "_CACHED_ITEMS", (10, 120))
    for _ in range(4):
        file, _ = await edited_ledger(world, grid, world.random.randbytes(100 * CHUNK_BYTES), range(0, 100, 2))
        old, server = (await file.history())[1].header, world.servers[0]
        request = GetHashes(old.index, old.id, world.holders(file).index(server), [(0, 0)], kept=True)
        assert (await grid.peers.ask(server.key, request, 5)).hashes
    assert len(server.server.history.reads._views) == 2


@on_device(converges=False)
async def test_reading_every_version_of_a_file_decodes_each_undo_only_a_few_times(world, grid):
    async def undo(kept, entry):
        decoded.append(entry)
        return await decode(kept, entry)

    text, decoded, decode = world.random.randbytes(4 * CHUNK_BYTES), [], KeptList.undo
    file = await grid.create(text)
    for number in range(40):
        await file.replace(b"%02d" % number + text[2:])
    await settled()
    server, versions = world.holders(file)[0], (await file.history())[1:]
    with mock.patch.object(KeptList, "undo", undo):
        for old in versions:
            assert (
                await grid.peers.ask(server.key, Fetch(file.cap.index, old.header.id, 0, 0, 1, kept=True), 5)
            ).records
    assert len(decoded) <= 3 * len(versions)


async def overfull_directory(world, grid):
    """Holders drop most of its versions just after a device has listed them. The first had a file that has left."""

    async def own_and_then_dropped(past):
        found = await own(past)
        if past.cap == cap and len(found) > 2 * keeping.MAX_VERSIONS:
            await settled()
        return found

    top, own = await tree(grid, "inbox/readme", "inbox/secret", "private/other"), Past.own
    cap = (await (top / "inbox").entry()).cap
    for number in range(30):
        await (top / "inbox" / str(number)).symlink("readme")
    await (top / "inbox/secret").rename(top / "private/secret")
    world.patches.enter_context(mock.patch.object(Past, "own", own_and_then_dropped))
    return top / "inbox"


@on_device(converges=False)
async def test_history_passes_over_a_directorys_versions_that_are_dropped_while_it_reads(world, grid):
    inbox = await overfull_directory(world, grid)
    world.patches.enter_context(mock.patch.object(keeping, "MAX_VERSIONS", 8))
    world.patches.enter_context(mock.patch("tenfold.client.history.listing._without_surplus", lambda _, kept, __: kept))
    headers = sent(world, GetKeptHeaders)
    assert [await one.read() for one in await (inbox / "readme").history()] == [b"inbox/readme"]
    assert len(headers) < 10  # It looks for their chunks in no other version.


@on_device(converges=False)
async def test_a_key_in_the_versions_that_stay_is_found_although_others_are_dropped_meanwhile(world, grid):
    inbox = await overfull_directory(world, grid)
    world.patches.enter_context(mock.patch.object(keeping, "MAX_VERSIONS", 8))
    world.patches.enter_context(mock.patch("tenfold.client.history.listing._without_surplus", lambda _, kept, __: kept))
    with pytest.raises(FormerKeysError, match="secret"):
        await inbox.cap()


@on_device(converges=False)
async def test_the_version_that_was_current_at_a_listing_can_be_read_after_it_has_been_replaced(world, grid):
    file = await grid.create(text := world.random.randbytes(2_000_000))
    (current,) = await file.history()
    await file.replace(b"new")
    await asyncio.sleep(20)
    assert await current.read() == text


@pytest.mark.parametrize("is_moved", [False, True], ids=["in place", "moved"])
@on_device(converges=False)
async def test_matching_equal_symlinks_takes_a_few_steps_for_each(world, grid, is_moved):
    root = await tree(grid, "links/target")
    await asyncio.gather(*((root / "links" / str(number)).symlink("target") for number in range(50)))
    then = await moment(grid)
    for number in range(50 * is_moved):
        await (root / "links" / str(number)).rename(root / "links" / f"moved {number}")
    with mock.patch.object(planning, "spot_of", wraps=planning.spot_of) as spot_of:
        await root.restore_to(then)
    assert {path.name async for path, _ in (root / "links").walk()} == {"links", "target", *map(str, range(50))}
    assert spot_of.call_count < 40 * 50


def test_a_signal_wakes_every_task_that_waits_for_it():
    async def main():
        signal, done = Signal(), []
        waits = [asyncio.create_task(signal.until(lambda at=at: len(done) > at, None)) for at in range(3)]
        for _ in range(3):
            await asyncio.sleep(0)
            done.append(True)
            signal.check()
        return await asyncio.wait_for(asyncio.gather(*waits), 60)

    assert asyncio.run(main()) == [True] * 3
