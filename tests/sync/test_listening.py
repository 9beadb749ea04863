"""How a device hears of changes, and what that costs while there are none. On real servers, in virtual time."""

import asyncio
from pathlib import Path

import pytest

from tenfold.base.tasks import until_one_ends
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.removing import change_log_cap
from tenfold.errors import DeletedError
from tenfold.frontends.sync.changes import KEPT_RECORDS, ChangeLogs
from tenfold.frontends.sync.health import Pulse
from tenfold.frontends.sync.ignoring import Rules
from tenfold.frontends.sync.remote import RemoteTree
from tenfold.frontends.sync.sweep import GAP_S, LEAST_LAP_S, Sweep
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

        await remote.logs.start()
        await remote.refresh(rules)
        for identity in remote.caps:
            remote.suspect(identity)  # In place of fetching it.
        woken.set()
        await until_one_ends(
            refresh(),
            Sweep(remote, woken.set, lambda: remote.is_current, self.pulse).run(),
            remote.logs.listen(lambda hints: (remote.take_hints(hints), woken.set())),
            remote.logs.keep_sending(),
        )

    def has(self, name, stat):
        return self.remote.nodes[name].content == stat.version.encode()


async def make_directory(grid, count):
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
    await writer.run(ChangeLogs(writer.grid, top).start())
    listener = Listener(world.device(), top.read_cap() if read_only else top)
    began = world.clock()
    await asyncio.sleep(1)

    async def save(file, others):
        log, saved = ChangeLogs(writer.grid, top), await file.append(b"more")
        log.announce(file.cap.index.hex(), [top])
        await log.flush()
        for number in range(others):
            log.announce(f"{number:016x}", [top])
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
        log = ChangeLogs(grid, await path.mkdir())
        await log.start()
        await log.watched.stat()
        await path.remove(recursive=recursive, final=recursive)
        await asyncio.sleep(5)
        with pytest.raises(DeletedError):
            await log.watched.stat()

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
    await other.run(ChangeLogs(other.grid, top).start())
    file = other.grid.file(change_log_cap(top))
    await other.run(file.append(world.random.randbytes(2 << 20)))

    async def announce():
        log = ChangeLogs(device.grid, top)
        log.announce("ab" * 8, [top])
        await log.flush()

    await device.run(announce())
    assert device.received_bytes < 500_000 and len(await other.run(file.read())) <= 4096
