"""How a device hears of changes, and what that costs while there are none. On real servers, in virtual time."""

import asyncio
import random
from pathlib import Path

import pytest

from tenfold.base.tasks import until_one_ends
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.hints import change_log
from tenfold.client.directory.hints.change_log import KEPT_RECORDS, change_log_cap
from tenfold.errors import DeletedError
from tenfold.frontends.sync.grid.changes import MOST_WATCHED, POLL_S, ChangeLogs
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.grid.sweep import GAP_S, LEAST_LAP_S, Sweep
from tenfold.frontends.sync.leaving_out.ignoring import Rules
from tenfold.frontends.sync.reporting.health import Pulse
from tests.simulation.world import simulated


class Listener:
    """The grid's half of the engine."""

    def __init__(self, device, top):
        self.device, self.top, self.pulse = device, top, Pulse(Path())
        self.task = asyncio.ensure_future(device.run(self._run()))

    async def _run(self):
        grid, woken, rules = self.device.grid, asyncio.Event(), Rules()
        remote = self.remote = RemoteTree(grid, [self.top], {}, {})

        async def refresh():
            while True:
                await woken.wait()
                woken.clear()
                while not remote.is_current:
                    await remote.refresh(rules)

        remote.wake = woken.set
        await remote.start()
        await remote.refresh(rules)
        remote.doubt_all()  # In place of fetching them.
        woken.set()
        await until_one_ends(
            refresh(),
            Sweep(remote, woken.set, lambda: remote.is_current, self.pulse).run(),
            remote.logs.listen(),
        )

    def has(self, name, stat):
        return self.remote.nodes[name].content == stat.version.encode()


async def make_directory(grid, count):
    grid.hints.is_automatic = False
    root = grid.path((await grid.create(directory=True)).cap)
    return root.root, await each(range(count), lambda number: (root / str(number)).create(b"x"))


@simulated(servers=30, converges=False, group_bits=3)
async def test_an_idle_device_keeps_20_connections_and_sends_two_requests_a_second(world):
    writer, device, files = world.device(), world.device(), 60
    top, (file, *_) = await writer.run(make_directory(writer.grid, files))
    listener = Listener(device, top)
    await asyncio.sleep(30)
    asked, connected = [], []

    def count(end, number, body):
        if end.local is device and number:  # Frame 0 opens a connection, and is no request.
            asked.append(end.remote)
        return body

    world.network.taps.append(count)
    for _ in range(3000):
        await asyncio.sleep(0.1)
        links = [device.grid.peers.link(server.key) for server in world.servers]
        connected.append(sum(link.connected for link in links))
    assert len(set(asked)) > 20 >= max(connected)
    assert len(asked) <= 2 * 300
    assert listener.pulse.swept_s, "a whole round of the sweep counts as a full check"
    saved = await writer.run(file.append(b"unannounced"))
    await world.until(lambda: listener.has("0", saved), files * GAP_S + 5)
    listener.task.cancel()


@pytest.mark.parametrize("read_only", [False, True])
@simulated(converges=False)
async def test_an_announced_change_is_heard_at_once_even_among_more_than_the_log_holds(world, read_only):
    writer = world.device()
    top, files = await writer.run(make_directory(writer.grid, 2))
    await writer.run(ChangeLogs(writer.grid, top).start(top))
    listener = Listener(world.device(), top.read_cap() if read_only else top)
    began = world.clock()
    await asyncio.sleep(1)

    async def save(file, others):
        log, saved = writer.grid.hints, await file.append(b"more")
        log.announce(file.cap.index, [top])
        await log.flush()
        for number in range(others):
            log.announce(number.to_bytes(8), [top])
        await log.flush()
        return saved

    for number, others in enumerate([0, KEPT_RECORDS]):
        if others:
            world.isolate(listener.device)
        saved = await writer.run(save(files[number], others))
        world.network.heal()
        await world.until(lambda: listener.has(str(number), saved), 8 if others else 1)  # noqa: B023
    assert world.clock() < began + LEAST_LAP_S - 3 * GAP_S, "the sweep may have found it"
    listener.task.cancel()


@pytest.mark.parametrize("recursive", [False, True])
@simulated(converges=False)
async def test_the_log_is_freed_with_its_directory(world, recursive):
    async def work(grid):
        path = grid.path((await grid.create(directory=True)).cap) / "synced"
        await ChangeLogs(grid, top := await path.mkdir()).start(top)
        await (log := grid.file(change_log_cap(top))).stat()
        await path.remove(recursive=recursive, final=recursive)
        await asyncio.sleep(5)
        with pytest.raises(DeletedError):
            await log.stat()

    device = world.device()
    await device.run(work(device.grid))


@simulated(converges=False)
async def test_what_was_found_during_the_pause_is_in_the_next_lap(world):
    writer, device = world.device(), world.device()
    top, (file,) = await writer.run(make_directory(writer.grid, 1))
    listener = Listener(device, top)
    await asyncio.sleep(1)
    stat = await writer.run(file.append(b"y"))
    await asyncio.sleep(LEAST_LAP_S + 12 * GAP_S)
    assert listener.has("0", stat)
    listener.task.cancel()


@simulated(converges=False)
async def test_a_log_that_another_writer_has_made_huge_is_cut_back_without_being_read(world):
    other, device = world.device(), world.device()
    top, _ = await other.run(make_directory(other.grid, 1))
    await other.run(ChangeLogs(other.grid, top).start(top))
    file = other.grid.file(change_log_cap(top))
    await other.run(file.append(world.random.randbytes(2 << 20)))

    async def announce():
        log = device.grid.hints
        log.announce(b"a" * 8, [top])
        await log.flush()

    await device.run(announce())
    assert device.received_bytes < 500_000 and len(await other.run(file.read())) <= 4096


@pytest.mark.parametrize("synced", ["", "work", "work/ledgers"])
@pytest.mark.parametrize("start", ["", "work/ledgers"])
@simulated(converges=False)
async def test_a_save_by_path_is_heard_at_once_whichever_directory_above_it_is_synced(world, synced, start):
    owner, writer = world.device(), world.device()
    root = owner.grid.path((await owner.run(owner.grid.create(directory=True))).cap)
    await owner.run((root / "work/ledgers/2027").mkdir(parents=True))
    await owner.run((root / "work/ledgers/2027/sums").create(b"x"))
    top, cap = [await owner.run((root / path).cap()) for path in (synced, start)]
    listener, directory = Listener(world.device(), top), "work/ledgers/2027".removeprefix(synced).lstrip("/")
    await asyncio.sleep(2)
    place = writer.grid.path(cap) / "work/ledgers/2027".removeprefix(start).lstrip("/")
    saved = (await writer.run((place / "sums").put(b"edited"))).last_seen
    await world.until(lambda: listener.has(f"{directory}/sums", saved), 1)
    await writer.run((place / "sums").rename(place / "totals"))
    await world.until(lambda: f"{directory}/totals" in listener.remote.nodes, 1)
    listener.task.cancel()


@simulated(converges=False)
async def test_among_many_shared_directories_one_that_is_in_use_comes_to_be_watched(world):
    owner, writer = world.device(), world.device()
    root = owner.grid.path((await owner.run(owner.grid.create(directory=True))).cap)
    caps = {}
    for name in map(str, range(MOST_WATCHED + 2)):
        await owner.run((root / name).mkdir())
        caps[name] = await owner.run((root / name).cap())
    listener = Listener(world.device(), root.root)
    await asyncio.sleep(4 * POLL_S)
    watched = listener.remote.logs.watched
    assert len(watched) == MOST_WATCHED
    name = next(name for name, cap in caps.items() if cap not in watched)
    await writer.run((writer.grid.path(caps[name]) / "first").create(b"x"))
    await asyncio.sleep(4 * POLL_S)
    await writer.run((writer.grid.path(caps[name]) / "second").create(b"x"))
    await world.until(lambda: f"{name}/second" in listener.remote.nodes, 1)
    listener.task.cancel()


class Bytes(bytearray):
    """As much of a draft as the log needs."""

    size = property(len)

    async def read(self, offset, length):
        return bytes(self[offset : offset + length])

    async def truncate(self, size):
        self[:] = self[:size].ljust(size, b"\0")

    async def write(self, offset, data):
        await self.truncate(max(offset, len(self)))
        self[offset : offset + len(data)] = data


@pytest.mark.parametrize("seed", range(10))
async def test_the_log_gives_every_hint_since_any_position_or_else_says_that_it_cannot(seed, monkeypatch):
    monkeypatch.setattr(change_log, "MOST_PAGES", 6)
    rng, log, written, whole_from = random.Random(seed), Bytes(), [], 0
    for _ in range(120):
        hints = {rng.randint(1, 5000).to_bytes(8) for _ in range(rng.choice([1, 1, 20, 339, 700]))}
        await change_log.extend(b"them", hints, log)
        written += sorted(hints)
        if rng.random() < 0.05:  # As release 0.5.0 leaves it.
            await log.truncate(min(len(log), 4088))
            whole_from = len(written)
        position = max(0, len(written) - rng.choice([0, 1, 340, 341, rng.randrange(1000), rng.randrange(9000)]))
        found = await change_log.hints_since(log, position, b"mine")
        assert position < max(whole_from, len(written) - 1000) if found is None else found >= {*written[position:]}
        assert len(log) <= 7 * 4096


async def test_files_that_are_saved_all_day_do_not_fill_the_log():
    await change_log.extend(b"them", {b"the once"}, log := Bytes())
    for _ in range(500):
        await change_log.extend(b"them", {number.to_bytes(8) for number in range(1, 100)}, log)
    assert len(log) == 2 * 4096 and b"the once" in await change_log.hints_since(log, 0, b"mine")
