"""Which versions holders keep, what that costs, and when they go."""

import asyncio
import random
from contextlib import suppress

import pytest

from tenfold.client.api.usage import own_usage
from tenfold.client.history.revision import NoSuchVersionError
from tenfold.errors import DeletedError, RefusedError
from tenfold.format import chunks
from tenfold.protocol.file import keeping
from tenfold.protocol.file.accounting import share_bytes
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Fetch, Pin, Records, Refused, Write
from tenfold.server.history.space import AUDIT_S
from tests.simulation.world import simulated
from tests.versions.helpers import contents, kept_bytes, later, moment, on_device, settled, shelved


async def publish(world, grid, **changes):
    world.amend(**changes)
    for server in world.servers:
        await grid.peers.ask(server.key, News(world.roster.serial, world.roster_raw), 5)


@on_device()
async def test_whole_saves_and_each_hours_last_edit_are_kept(world, grid):
    file = await grid.create(b"one")
    first = await moment(grid)
    await file.replace(b"two")
    for hour in b"ab":
        for _ in range(3):
            await file.append(bytes([hour]))
        await later(world, 1 / 24, reviewed=False)
    await file.append(b"c")
    for _ in range(2):
        assert await contents(file) == [b"one", b"two", b"twoaaa", b"twoaaabbb", b"twoaaabbbc"]
        assert await (await file.revision(at=first)).read() == b"one"
        await settled()
    assert [await shelved(server, file) for server in world.servers] == [4] * 10
    with pytest.raises(NoSuchVersionError, match="the oldest version is from"):
        await file.restore(at="2001-01-01")


@on_device()
async def test_a_change_of_author_is_kept_once_a_minute(world, grid):
    file, bo = await grid.create(b""), world.device("bo")
    await asyncio.sleep(61 - grid.peers.host.wall_us() / 10**6 % 60)
    for _ in range(2):
        for _ in range(3):
            await file.append(b"m")
            await bo.run(bo.grid.file(file.cap).append(b"b"))
        await asyncio.sleep(60)
    listed = [(one.size, one.author) for one in await file.history()]
    assert listed == [(12, both := "bo, and via bo: member"), (6, both), (1, "member"), (0, "member")]


@on_device()
async def test_random_edits_read_back_and_restore_after_thinning_and_restarts(world, grid, monkeypatch):
    monkeypatch.setattr(keeping, "MAX_VERSIONS", 8)
    rng, file, had = random.Random(world.random.random()), await grid.create(b""), {}
    for _ in range(40):
        had[file.last_seen.version] = data = await file.read()
        at, new = rng.randrange(rng.choice([20_000, 1_300_000])), rng.randbytes(rng.choice([9, 5000, 300_000]))
        match rng.randrange(8):
            case 0 | 1 | 2:
                await file.write(at, new)
            case 3:
                await file.truncate(at)
            case 4:
                await file.splice(at, rng.randrange(9000), new)
            case 5 | 6:
                await file.replace(data[:at] + new + data[at + 100 :])
            case 7:
                await file.restore(old := rng.choice(await file.history()))
                assert await file.read() == had[old.version]
        await later(world, rng.choice([0, 1 / 24]), reviewed=False)
        if rng.random() < 0.2:
            (server := rng.choice(world.servers)).kill(power=True)
            server.start()
        await asyncio.sleep(rng.choice([2, 2, 75]))
    had[file.last_seen.version] = await file.read()
    await settled()
    assert all([await one.read() == had[one.version] for one in await file.history()])
    assert [await shelved(server, file) for server in world.servers] == [8] * 10


@on_device()
async def test_a_small_edit_of_two_gigabytes_keeps_little_and_is_undone_by_sending_little(world, grid):
    file, data, at = await grid.create(b""), world.random.randbytes(2 << 20), 10**9
    await file.write(at, data)
    await file.truncate(2 * 10**9)
    await file.forget_history()
    await settled()
    before, sent = await moment(grid), []
    await file.write(at + 100, bytes(4096))
    await settled()
    assert all(0 < kept_bytes(server) < server.server.store.archive.size < 10_000 for server in world.servers)
    world.hold(Write, where=lambda write: sent.extend(len(records) for _, records in write.runs))
    await file.restore(at=before)
    assert await file.read(at, len(data)) == data and sum(sent) == 10 * 2 * chunks.RECORD_BYTES


@on_device()
async def test_a_later_read_cap_opens_no_removed_text_even_with_all_that_holders_keep(world, grid):
    file = await grid.create(b"the secret")
    old, key = file.latest.header, file.cap.read_cap().read_key
    three = await file.latest.fetcher.records(0, 1)
    opener = chunks.decode_openers(*((share, chunks.opener_parts(record, share)) for share, record in three))
    latch = three[0][1].partition(b"unlocked")[2][: len(opener)]
    await file.replace(b"nothing here")
    for pause_s in 10, 300:
        await asyncio.sleep(pause_s)
        shares = []
        for share, server in enumerate(world.holders(file)[:3]):
            assert not (await grid.peers.ask(server.key, Pin(old.index, old.id), 5)).shares
            assert isinstance(await grid.peers.ask(server.key, Fetch(old.index, old.id, share, 0, 1), 5), Refused)
            reply = await grid.peers.ask(server.key, Fetch(old.index, old.id, share, 0, 1, kept=True), 5)
            assert opener not in reply.records and latch not in reply.records
            shares.append((share, reply.records))
        with pytest.raises(ValueError, match="rejected"):
            chunks.unseal(key, 0, sealed := chunks.decode_closed(*shares))
        assert chunks.unseal(key, 0, chunks.reopen(file.cap.history_key, sealed)).startswith(b"the secret")
    assert not any(
        server.server.store.held_copy(old.index, old.id, at) for at, server in enumerate(world.holders(file))
    )
    reader = grid.file(file.cap.read_cap())
    assert await contents(reader) == [b"nothing here"]
    with pytest.raises(RefusedError, match="opens earlier versions"):
        await reader.revision(version=old.id.hex())


@pytest.mark.parametrize("pause_s", [0, 80])
@pytest.mark.parametrize("how", ["forget", "final", "unshare"])
@on_device()
async def test_erasing_is_at_once_and_reaches_every_file_that_has_had_the_name(world, grid, how, pause_s):
    root = grid.path((await grid.create(directory=True)).cap)
    files = [await (root / "f").create(b"0")]
    for text in b"1", b"2", b"3":
        files.append(await (root / "tmp").create(text))
        await (root / "tmp").rename(root / "f")
    await (root / "f").put(b"4")
    await asyncio.sleep(pause_s)
    assert await contents(root / "f") == [b"0", b"1", b"2", b"3", b"4"]
    path = root / "f"
    await {"forget": path.forget_history, "final": lambda: path.remove(final=True), "unshare": path.unshare}[how]()
    await asyncio.sleep(0.5)
    for file in files:
        for server in world.servers:
            assert not (await grid.peers.ask(server.key, GetKept(file.cap.index), 5)).versions
            assert not server.server.store.archive.card(file.cap.index)
    assert how == "final" or (await contents(path)) == [b"4"]


@on_device()
async def test_versions_stay_thirty_days_whatever_a_device_or_three_holders_take_the_date_for(world, grid):
    file = await grid.create(b"0")
    times = []
    for days, text in (-400, b"1"), (400, b"2"), (0, b"3"):
        await asyncio.sleep(5)
        times.append(await moment(grid))
        (device := world.device()).skew_s += days * keeping.DAY_S
        await device.run(device.grid.file(file.cap).replace(text))
    await settled()
    for server in world.servers[:3]:
        server.skew_s += 1000 * keeping.DAY_S
    await later(world, 29.9)
    assert [await (await file.revision(at=time)).read() for time in times] == [b"0", b"1", b"2"]
    await later(world, 0.1)
    assert await contents(file) == [b"3"]
    assert not any(server.server.store.archive.shelf.size for server in world.servers)


@on_device()
async def test_a_full_allowance_thins_alike_on_all_holders_and_fails_no_save(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    file = await grid.create(first := world.random.randbytes(100_000))
    await grid.create(world.random.randbytes(880_000))  # So history has only half the quota.
    await later(world, 0.2, reviewed=False)
    for _ in range(30):
        await file.replace(world.random.randbytes(100_000))
        await asyncio.sleep(7)
    await settled()
    assert all(share_bytes(300_000) < kept_bytes(server) <= share_bytes(500_000) for server in world.servers)
    assert len({server.server.store.archive.card(file.cap.index).digest for server in world.servers}) == 1
    assert all(server.server.store.archive.size < 600_000 for server in world.servers)
    assert (await contents(file))[0] == first and 300_000 < (await own_usage(grid.peers)).history_bytes <= 500_000


@on_device()
async def test_a_burst_of_rewrites_is_refused_before_yesterdays_versions_give_way(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    texts = [world.random.randbytes(100_000) for _ in range(8)]
    files = [await grid.create(text) for text in texts]
    await grid.create(world.random.randbytes(110_000))  # So the quota is nearly full.
    await later(world, 2, reviewed=False)
    for file in files[:4] * 3:
        await file.replace(world.random.randbytes(100_000))
    for _ in range(2):
        with pytest.raises(RefusedError, match="tenfold restore"):
            await files[4].replace(world.random.randbytes(100_000))
        await settled()
    await files[5].write(0, b"an ordinary save")
    await files[5].replace(texts[5] + b"and another")
    assert [(await contents(file))[0] for file in files] == texts
    await files[0].restore((await files[0].history())[-1])
    await later(world, 8)
    for file in files[4:]:
        await file.replace(world.random.randbytes(100_000))


@on_device()
async def test_a_burst_of_rewrites_leaves_a_day_old_version_of_a_file_that_was_saved_almost_a_day_before(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    file = await grid.create(first := world.random.randbytes(100_000))
    others = [await grid.create(world.random.randbytes(100_000)) for _ in range(7)]
    await later(world, 2, reviewed=False)
    await file.replace(second := world.random.randbytes(100_000))
    await later(world, 23 / 24, reviewed=False)
    await file.replace(world.random.randbytes(100_000))
    for _ in range(2):
        for other in others:
            with suppress(RefusedError):
                await other.replace(world.random.randbytes(100_000))
        await settled()
        assert (await contents(file))[0] in (first, second)
        await later(world, 2 / 24)


@on_device()
async def test_history_gives_way_on_disks_that_fill(world, grid):
    for server in world.servers:
        server.kill()
        server.drive.capacity_bytes = 12 << 20
        server.start()
    await asyncio.sleep(20)
    file = await grid.create(b"")
    for _ in range(14):
        await file.replace(world.random.randbytes(2 << 20))
        await asyncio.sleep(20)
    await settled()
    assert all([3 < await shelved(server, file) < 10 for server in world.servers])
    with pytest.raises(RefusedError, match="disks are full"):
        for _ in range(100):
            await grid.create(world.random.randbytes(1 << 20))
    assert sum(server.server.store.archive.size < 100_000 for server in world.servers) > 3


@simulated()
async def test_a_tree_from_before_history_gets_it_under_the_same_caps(world):
    async def script(grid):
        world.old_files = True
        root = grid.path((await grid.create(directory=True)).cap)
        await (root / "d").mkdir()
        file = await (root / "d/f").create(b"lost")
        stat = await file.replace(text := world.random.randbytes(1_500_000), mtime_ns=5000)
        world.old_files = False
        await file.stat()
        await asyncio.sleep(5)
        assert [await root.start_history() for _ in range(2)] == [3, 0]
        assert (await (root / "d/f").info()).mtime_ns == 5000
        before = await moment(grid)
        await file.replace(b"new", if_version=stat.version)
        await (root / "d").remove(recursive=True)
        await root.restore_to(before)
        assert await contents(file) == [text, b"new", text]
        await file.delete()
        with pytest.raises(DeletedError):
            await file.history()

    await (device := world.device()).run(script(device.grid))


@on_device(servers=20, group_bits=3)
async def test_on_a_larger_grid_the_allowance_is_for_all_servers_together(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_500_000})
    files = [await grid.create(b"") for _ in range(12)]
    for file in files * 7:
        await file.replace(world.random.randbytes(40_000))
    await asyncio.sleep(3 * AUDIT_S)
    unused = 1_500_000 - (await own_usage(grid.peers)).used_bytes
    assert share_bytes(400_000 + unused) < sum(map(kept_bytes, world.servers)) / 10 < share_bytes(850_000 + unused)


@on_device()
async def test_one_members_pin_keeps_removed_text_open_for_nobody_else(world, grid):
    async def fetch(peers):
        await peers.ask(holder.key, Pin(old.index, old.id), 5)
        return await peers.ask(holder.key, Fetch(old.index, old.id, 0, 0, 1), 5)

    file = await grid.create(b"secret")
    old, holder, other = file.latest.header, world.holders(file)[0], world.device("other")
    await fetch(grid.peers)
    await file.replace(b"public")
    await asyncio.sleep(20)
    assert isinstance(await fetch(grid.peers), Records)
    assert isinstance(await other.run(fetch(other.grid.peers)), Refused)
