"""Directories on the real client and servers, in virtual time."""

import asyncio
import io
import random

from tenfold.errors import OutcomeUnknownError, TenfoldError
from tenfold.protocol.wire.messages import Fetch
from tests.simulation.world import simulated

ROUND_TRIP_S = 0.2


@simulated(seeds=range(3), converges=False)
async def test_devices_add_and_move_while_servers_restart(world):
    devices = [world.device() for _ in range(3)]
    top = (await devices[0].run(devices[0].grid.create(directory=True))).cap
    confirmed = {}

    async def work(device):
        rng, root = random.Random(device.name), device.grid.path(top)
        for number in range(8):
            name = f"{device.name}-{number}"
            here, there = rng.sample("abc", 2)
            try:
                for directory in (here, there):
                    await (root / directory).mkdir(exist_ok=True)
                confirmed[name] = {here, there}, (await (root / here / name).create(name.encode())).cap
                await (root / here / name).rename(root / there / name)
                confirmed[name][0].remove(here)
            except TenfoldError as error:
                assert error.exit_code in (3, OutcomeUnknownError.exit_code)

    working = asyncio.gather(*(device.run(work(device)) for device in devices))
    for server in world.servers[:3] * 3:
        await asyncio.sleep(0.05)
        server.kill(power=True)
        await asyncio.sleep(0.05)
        server.start()
    await working

    async def inspect(grid):
        found = {path.names: entry async for path, entry in grid.path(top).walk() if len(path.names) == 2}
        for name, (places, cap) in confirmed.items():
            homes = {names[0] for names, entry in found.items() if entry.cap == cap}
            assert homes and homes <= places
            assert await grid.file(cap).read() == name.encode()

    reader = world.device()
    await reader.run(inspect(reader.grid))
    assert len(confirmed) >= 20


@simulated(converges=False)
async def test_round_trips(world):
    maker, device = world.device(), world.device()

    async def make(grid):
        root = grid.path((await grid.create(directory=True)).cap)
        for name in ("a/b", "c"):
            await (root / name).mkdir(parents=True)
        await (root / "a/b/file").create(b"x")
        await grid.chores.finished()
        return root.root, (await grid.create()).cap

    top, other = await maker.run(make(maker.grid))
    device.latency_s = ROUND_TRIP_S / 2

    async def count(grid):
        root, trips = grid.path(top), {}
        await grid.file(other).stat()
        for name, operation in {
            "cold lookup of three names": (root / "a/b/file").entry(),
            "warm lookup of three names": (root / "a/b/file").entry(),
            "first create": (root / "new").create(b"x"),
            "create with a time": (root / "newer").create(b"x", mtime_ns=1),
            "rename": (root / "new").rename(root / "renamed"),
            "remove for good": (root / "renamed").remove(final=True),
            "move": (root / "newer").rename(root / "c/moved"),
            "remove": (root / "a").remove(recursive=True),
        }.items():
            started_s = grid.peers.host.now()
            await operation
            trips[name] = round((grid.peers.host.now() - started_s) / ROUND_TRIP_S)
        return trips

    assert await device.run(count(device.grid)) == {
        "cold lookup of three names": 3,
        "warm lookup of three names": 1,
        "first create": 7,
        "create with a time": 6,
        "rename": 2,
        "remove for good": 5,
        "move": 15,
        "remove": 20,
    }


@simulated(converges=False)
async def test_a_listing_outlasts_a_restart_of_every_server_in_the_middle_of_it(world):
    maker, device = world.device(), world.device()
    names = [f"{number:03}" + "x" * 200 for number in range(150)]

    async def make(grid):
        root = grid.path((await grid.create(directory=True)).cap)
        await asyncio.gather(*((root / name).symlink("target") for name in names))
        return root.root

    top = await maker.run(make(maker.grid))
    rule = world.hold(Fetch)
    listing = device.run(device.grid.path(top).entries())
    await world.until(lambda: rule.caught)
    for server in world.servers:
        server.kill()
    rule.lift()
    await asyncio.sleep(2)
    for server in world.servers:
        server.start()
    assert [entry.name for entry in await listing] == names


@simulated(converges=False)
async def test_uploads_on_a_slow_line_keep_their_rows_with_few_saves(world):
    device, visitor = world.device(), world.device()
    top = (await device.run(device.grid.create(directory=True))).cap
    device.latency_s, versions = 0.5, set()

    async def upload(name, delay_s):
        await asyncio.sleep(delay_s)
        directory = device.grid.directory(top)
        async with directory.expecting(directory.new_entry(name)) as arrival:
            await arrival.file.create(b"arrived, so that others may free it", None, new_key=True)
            await asyncio.sleep(120)
            await directory.edit(lambda rows: rows.receive(arrival))  # It raises if the row was taken for abandoned.

    async def visit(directory):
        while True:
            await directory.entries()
            versions.add(directory.file.last_seen.version)
            await asyncio.sleep(0.5)

    visiting = visitor.run(visit(visitor.grid.directory(top)))
    await asyncio.gather(*(device.run(upload(name, 1.7 * number)) for number, name in enumerate("abc")))
    visiting.cancel()
    assert 6 < len(versions) < 20  # Renewing every 5 s would take 24 saves, even if all rows shared them.


@simulated(converges=False)
async def test_new_files_that_wait_for_the_line_are_not_read_yet(world):
    device = world.device()
    device.set_line(100, 20)
    sources, made, most_held = [Counted(bytes([number]) * 500_000) for number in range(1, 41)], [], []

    async def create(source):
        await device.grid.create(source)
        most_held.append(sum(source.was_read for source in sources) - len(made))
        made.append(source)

    await asyncio.gather(*(device.run(create(source)) for source in sources))
    assert len(made) == 40 and max(most_held) <= 20


class Counted(io.BytesIO):
    was_read = False

    def read(self, size=-1):
        self.was_read |= bool(size)
        return super().read(size)
