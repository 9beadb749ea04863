"""Earlier versions through power cuts, lost disks, rot, liars and moves."""

import asyncio
from unittest import mock

import pytest

from tenfold.admin.overview import state_of
from tenfold.client.api.health import repair
from tenfold.errors import UnavailableError
from tenfold.format.history import WHOLE, History
from tenfold.format.sections import Tag
from tenfold.protocol.wire.history_messages import (
    GetKept,
    GetKeptHeaders,
    KeptHeaders,
    KeptLacking,
    KeptVersions,
    Listed,
    MendKept,
)
from tenfold.protocol.wire.messages import Fetch, Look, Write
from tenfold.protocol.wire.status_messages import GetStatus, HeldUp, Holdup
from tenfold.server.history.holds import SETTLE_S
from tenfold.server.history.lists import KeptList
from tenfold.server.history.rebuilding import BATCH_VERSIONS, VERSIONS_AT_ONCE
from tenfold.server.history.undo import WINDOW_LEVEL, Tip, Undo
from tenfold.server.limits.budget import Budget
from tests.simulation.by_hand import Hand
from tests.simulation.disk import SimDisk
from tests.simulation.test_meddling_servers import always
from tests.versions.helpers import contents, kept_bytes, later, on_device, settled, shelved


async def edited(world, grid):
    """A file with three earlier versions, which have most of their chunks in common, and all four contents."""
    texts = [world.random.randbytes(400_000)]
    file = await grid.create(texts[0])
    for at in 0, 100_000, 300_000:
        texts.append(texts[-1][:at] + b"changed" + texts[-1][at + 7 :])
        await file.replace(texts[-1])
    return file, texts


def spoil(server, prefix, at):
    disk = SimDisk(server.drive, server.host.loop)
    for name in disk.names():
        if name.startswith(prefix):
            disk.write(name, int(at * disk.size(name)), b"rot")


async def power_cut(world):
    for server in world.servers:
        server.kill(power=True)
        server.start()
    await asyncio.sleep(20)


@pytest.mark.parametrize("pause_s", [0.1, 20])
@on_device()
async def test_a_power_cut_everywhere_loses_neither_a_held_version_nor_the_anchor(world, grid, pause_s):
    file, texts = await edited(world, grid)
    await file.write(50_000, b"x")
    await asyncio.sleep(pause_s)
    await power_cut(world)
    await settled()
    await file.write(200_000, b"y")
    await asyncio.sleep(pause_s)
    await power_cut(world)
    await settled()
    assert (await contents(file))[:-1] == texts
    assert [await shelved(server, file) for server in world.servers] == [4] * 10


@on_device()
async def test_a_power_cut_after_each_write_of_putting_versions_away_loses_none(world, grid):
    file, _ = await edited(world, grid)
    world.hold(GetKept, sources=world.servers)
    await asyncio.sleep(SETTLE_S / 2)
    for changes, server in enumerate(world.servers, 1):
        server.kill_after(changes)
    await settled()
    assert not any(server.up for server in world.servers)
    await power_cut(world)
    await settled()
    assert [await shelved(server, file) for server in world.servers] == [3] * 10


@on_device()
async def test_every_disk_is_lost_in_turn_and_only_differences_are_fetched(world, grid):
    file, texts = await edited(world, grid)
    fetched = []
    world.hold(Fetch, sources=world.servers, where=lambda fetch: fetched.append(fetch.count * fetch.kept))
    await later(world, 20, reviewed=False)
    for first in range(0, 10, 3):
        for server in world.servers[first : first + 3]:
            server.wipe()
            server.start()
        await asyncio.sleep(40)
    assert sum(fetched) == 10 * 3 * 3
    assert [await shelved(server, file) for server in world.servers] == [3] * 10 and await contents(file) == texts
    await later(world, 10)
    assert len(await file.history()) == 1


@on_device()
async def test_a_holder_that_was_away_gets_the_versions_that_it_missed(world, grid):
    file, texts = await edited(world, grid)
    await settled()
    (away := world.servers[0]).kill()
    for text in b"short", texts[0]:
        await file.replace(text)
    away.start()
    await settled()
    assert await shelved(away, file) == 5


@on_device()
async def test_versions_that_are_still_held_do_not_keep_a_returning_holder_from_catching_up(world, grid):
    async def is_caught_up():
        states = [await away.server.store.load(file.cap.index) for file in files]
        found = [[(copy.header.id, bool(copy.missing)) for copy in state.copies] for state in states]
        return found == [[(file.latest.header.id, False)] for file in files]

    (away := world.servers[0]).kill()
    away.drive.capacity_bytes = 12 << 20
    away.start()
    await asyncio.sleep(20)
    files = [await grid.create(world.random.randbytes(2 << 20)) for _ in range(9)]
    await asyncio.sleep(20)
    away.kill()
    for file in files:
        await file.write(0, world.random.randbytes(2 << 20))
    away.start()
    await asyncio.sleep(3 * SETTLE_S)  # There is room for one file at a time, and each leaves a held copy.
    assert await away.run(is_caught_up())


@pytest.mark.parametrize("prefix", ["kept-0", "kept-table"])
@on_device()
async def test_rot_is_found_and_mended(world, grid, prefix):
    file, _ = await edited(world, grid)
    await settled()
    for server, at in zip(world.servers, (0.01, 0.1, 0.25, 0.4, 0.55, 0.98), strict=False):
        spoil(server, prefix, at)
        server.kill()
        server.start()
    await asyncio.sleep(200)
    assert [await shelved(server, file) for server in world.servers] == [3] * 10


@on_device()
async def test_versions_move_with_their_slots_when_every_server_is_replaced(world, grid):
    file, texts = await edited(world, grid)
    await settled()
    old = world.servers.copy()
    world.retire(*old)
    new = await world.add_servers(10, wait=False)
    await world.until(lambda: not any(server.server.store.archive.card(file.cap.index) for server in old), 3000)
    for server in old:
        server.bury()
    assert [await shelved(server, file) for server in new] == [3] * 10
    assert await (device := world.device()).run(contents(device.grid.file(file.cap))) == texts


@on_device()
async def test_former_holders_keep_no_versions_of_a_file_that_was_renamed_over(world, grid):
    """They would never hear that those are to be erased."""
    root = grid.path((await grid.create(directory=True)).cap)
    await (root / "f").create(b"0")
    for text in b"1", b"2":
        await (root / "tmp").create(text)
        await (root / "tmp").rename(root / "f")
    await settled()
    world.retire(*(old := world.servers.copy()))
    await world.add_servers(10, wait=False)
    await world.until(lambda: not any(map(kept_bytes, old)), 600)
    for server in old:
        server.bury()
    assert await (device := world.device()).run(contents(device.grid.path(root.root) / "f")) == [b"0", b"1", b"2"]


@on_device()
async def test_three_liars_can_neither_hide_versions_nor_add_one_that_was_never_saved(world, grid):
    file, texts = await edited(world, grid)
    first = (await file.history())[-1].header
    sections = {Tag.HISTORY: History(WHOLE, 30, first.history.time_us, first.id[:8]).pack()}
    unsaved = Hand(world, file).sign(first, b"refused", sections=sections).header
    world.history.calls.clear()
    for share, liar in enumerate(world.holders(file)[:3]):
        always(liar, GetKept, KeptVersions([Listed(*unsaved.version, share, 0, 0)], 0))
        always(liar, GetKeptHeaders, KeptHeaders([unsaved.raw]))
    (wiped := world.holders(file)[5]).wipe()
    wiped.start()
    await settled()
    assert await contents(file) == texts and await shelved(wiped, file) == 3


@on_device()
async def test_a_version_that_has_lost_its_shares_is_a_clear_error_and_changes_nothing(world, grid):
    file, texts = await edited(world, grid)
    await settled()
    for server in world.servers[:8]:
        spoil(server, "kept-0", 0.1)
    with pytest.raises(UnavailableError, match="fewer than three of its shares"):
        await file.restore((await file.history())[1])
    assert len(await file.history()) == 4 and await file.read() == texts[-1]


@on_device()
async def test_a_version_is_listed_before_the_notice_of_the_one_that_replaces_it(world, grid):
    file, texts = await edited(world, grid)
    world.lose_notices()
    await file.replace(b"last")
    assert await contents(file) == [*texts, b"last"]


@on_device()
async def test_repair_returns_only_once_the_earlier_versions_are_back_too(world, grid):
    file, _ = await edited(world, grid)
    await settled()
    for server in (emptied := world.servers[:3]):
        server.kill()
        server.wipe()
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in emptied))
    await repair(grid.peers, file.cap.index)
    assert [await shelved(server, file) for server in emptied] == [3] * 3


async def status_of(grid, server):
    return await grid.peers.ask(server.key, GetStatus(), 5)


async def empty_and_wait(grid, servers):
    for server in servers:
        server.wipe()
        server.start()
    await until_up(grid, servers)


async def until_up(grid, servers):
    """As a keeper does, who goes by what the servers say."""
    async with asyncio.timeout(120):
        for server in servers:
            while state_of(await status_of(grid, server)) != "up":
                await asyncio.sleep(0.05)


@pytest.mark.parametrize("pause_s", [0, 2 * SETTLE_S])
@on_device()
async def test_the_next_disks_may_be_emptied_as_soon_as_the_last_are_said_to_be_up(world, grid, pause_s):
    file, texts = await edited(world, grid)
    await asyncio.sleep(pause_s)
    for first in range(0, 10, 3):
        await empty_and_wait(grid, world.servers[first : first + 3])
    await power_cut(world)
    assert await contents(file) == texts


@on_device()
async def test_many_versions_are_fetched_at_once(world, grid):
    file = await grid.create(b"0")
    for number in range(2 * BATCH_VERSIONS):
        await file.replace(b"%d" % number * 5000)
    await settled()
    asked, emptied = set(), world.servers[0]
    held = world.hold(Fetch, sources=[emptied], where=lambda fetch: fetch.kept and not asked.add(fetch.version))
    emptied.wipe()
    emptied.start()
    await world.until(lambda: asked)
    await asyncio.sleep(1)
    assert len(asked) >= VERSIONS_AT_ONCE
    held.release()
    await asyncio.sleep(10)
    assert await shelved(emptied, file) == 2 * BATCH_VERSIONS


@on_device()
async def test_a_server_without_its_earlier_versions_says_so_and_repair_fails_but_it_votes(world, grid):
    file, _ = await edited(world, grid)
    held = world.hold(GetKept, sources=(emptied := world.servers[:4]))
    for server in emptied:
        server.wipe()
        server.start()
    await asyncio.sleep(600)
    status = await status_of(grid, emptied[0])
    assert (state_of(status), status.ready, status.repairs_waiting) == ("catching up", True, 1)
    await file.append(b"!")
    with pytest.raises(UnavailableError, match="earlier ones are still missing on 4"):
        await repair(grid.peers, file.cap.index)
    held.release()
    await repair(grid.peers, file.cap.index)
    await asyncio.sleep(1)
    assert state_of(await status_of(grid, emptied[0])) == "up"


@on_device()
async def test_a_version_that_cannot_be_had_holds_up_neither_older_ones_nor_the_keeper(world, grid):
    file, _ = await edited(world, grid)
    await settled()
    lost = (await file.history())[2].header.id
    world.hold(Fetch, where=lambda fetch: fetch.version == lost)
    (emptied := world.servers[0]).wipe()
    emptied.start()
    await asyncio.sleep(600)
    status = await status_of(grid, emptied)
    assert (state_of(status), status.repairs_waiting, await shelved(emptied, file)) == ("lacks history", 1, 2)
    assert status.is_caught_up and status.missed == (HeldUp(Holdup.FEW_SHARES, 1, (file.cap.index,)),)


@on_device()
async def test_repair_finds_rot_in_earlier_versions(world, grid):
    file, _ = await edited(world, grid)
    await asyncio.sleep(600)
    spoil(rotten := world.servers[0], "kept-0", 0.1)
    await repair(grid.peers, file.cap.index)
    assert await shelved(rotten, file) == 3


@on_device(servers=11)
async def test_a_server_has_not_left_while_its_successor_cannot_tell_which_versions_there_are(world, grid):
    file, _ = await edited(world, grid)
    await settled()
    held = world.hold(GetKept, sources=world.servers)
    leaver = world.holders(file)[0]
    await leaver.run(leaver.server.membership.leave())
    await asyncio.sleep(600)
    assert (await status_of(grid, leaver)).owed_files == 1
    held.release()
    await world.until(lambda: not leaver.server.store.shares(file.cap.index), 600)
    assert await shelved(world.holders(file)[0], file) == 3


@on_device()
async def test_a_version_that_was_just_replaced_outlasts_three_lost_disks(world, grid):
    file = await grid.create(b"0")
    await asyncio.sleep(5)
    holders, unrepaired = world.holders(file), world.hold(Look, sources=world.servers)
    for text, missing in (b"1", holders[7:]), (b"2", holders[4:7]), (b"3", holders[:1]):
        missed = world.hold(Write, targets=missing)
        await file.replace(text)
        await asyncio.sleep(0.3)
        missed.lift()
    await asyncio.sleep(1)
    unrepaired.release()
    await empty_and_wait(grid, holders[:3])
    await settled()
    assert await contents(file) == [b"0", b"1", b"2", b"3"]


@on_device()
async def test_a_version_of_which_no_hash_could_be_proved_is_mended_with_its_holes(world, grid):
    async def lose_its_records():
        async with KeptList.changing(server.server.shares, file.cap.index) as kept:
            entry = kept.entries[-1]
            hashes = await (await kept.view(entry)).hashes([(WINDOW_LEVEL, 0)])
            await kept.amend(entry, Undo({node: Tip(hashed) for node, hashed in hashes.items()}))

    file, server = await grid.create(b""), world.servers[0]
    await file.write(300_000, b"after a hole")
    await file.replace(b"other")
    await settled()
    await server.run(lose_its_records())
    await repair(grid.peers, file.cap.index)
    assert await shelved(server, file) == 2
    assert len({server.server.store.archive.card(file.cap.index).digest for server in world.servers}) == 1


@on_device()
async def test_a_repair_that_cannot_succeed_ends_and_says_why(world, grid):
    file, _ = await edited(world, grid)
    await asyncio.sleep(600)
    for server in world.servers[:8]:
        spoil(server, "kept-0", 0.1)
    with pytest.raises(UnavailableError, match="on 8 of the file's servers, which find too few shares"):
        await asyncio.wait_for(repair(grid.peers, file.cap.index), 60)


@on_device()
async def test_repair_finds_rot_in_a_version_that_was_only_just_replaced(world, grid):
    file = await grid.create(text := world.random.randbytes(400_000))
    await file.replace(b"other")
    await asyncio.sleep(10)
    for first in 0, 4:
        for server in world.servers[first : first + 4]:
            spoil(server, "pack", 0.5)
        await repair(grid.peers, file.cap.index)
    assert await contents(file) == [text, b"other"]


@pytest.mark.parametrize("latency_s", [0, 0.05], ids=["near", "far"])
@on_device()
async def test_a_version_on_three_holders_gets_ten_shares_again(world, grid, latency_s):
    async def drop(shares):
        async with KeptList.changing(shares, file.cap.index) as kept:
            for entry in kept.entries[:2]:
                await kept.drop(entry.kept.id)

    file, _ = await edited(world, grid)
    await settled()
    await later(world, 20, reviewed=False)
    await asyncio.gather(*(server.run(drop(server.server.shares)) for server in world.servers[:7]))
    for server in world.servers[7:]:
        server.latency_s += latency_s
    await repair(grid.peers, file.cap.index)
    assert [await shelved(server, file) for server in world.servers] == [3] * 10
    await later(world, 10, reviewed=False)
    assert len(await file.history()) == 1


@on_device(converges=False)
async def test_a_liar_that_reports_progress_does_not_keep_repair_waiting(world, grid):
    async def lie(peer, request):
        await asyncio.sleep(1)
        return KeptLacking(next(counts))

    file, _ = await edited(world, grid)
    counts, began_at = iter(range(4000, 0, -1)), grid.peers.host.now()
    world.servers[0].server.handle(MendKept, lie)
    with pytest.raises(UnavailableError, match="missing on 1 of"):
        await repair(grid.peers, file.cap.index)
    assert grid.peers.host.now() - began_at < 40


@on_device(converges=False)
async def test_a_repair_of_many_versions_ends_in_time_on_servers_that_members_keep_busy(world, grid):
    file = await grid.create(b"")
    for _ in range(40):
        await file.replace(world.random.randbytes(500_000))
    world.patches.enter_context(mock.patch.multiple(Budget, has_members=True, per_s=0.01))
    world.servers[0].wipe()
    world.servers[0].start()
    await asyncio.sleep(3)
    async with asyncio.timeout(20):
        await repair(grid.peers, file.cap.index)
    assert await shelved(world.servers[0], file) == 40
