"""Scripts about earlier versions. Each runs as one device's program, and so calls the API directly."""

import asyncio
import functools

from tenfold.base.times import date_of
from tenfold.client.directory.entry import Kind
from tenfold.protocol.file.keeping import DAY_S
from tenfold.server.history.holds import SETTLE_S
from tenfold.server.history.keeper import REVIEW_S
from tenfold.server.history.lists import KeptList
from tests.simulation.world import simulated


def on_device(**options):
    """As `simulated`, for `async def test(world, grid, ...)`."""

    def decorate(script):
        @functools.wraps(functools.partial(script, None))
        async def run(world, **arguments):
            device = world.device()
            await device.run(script(world, device.grid, **arguments))

        return simulated(**options)(run)

    return decorate


async def moment(grid):
    """A time between two changes."""
    await asyncio.sleep(0.01)
    found = date_of(grid.peers.host.wall_us())
    await asyncio.sleep(0.01)
    return found


async def settled():
    await asyncio.sleep(SETTLE_S + 15)


async def later(world, days, *, reviewed=True):
    """Sets every clock forward, and has the running servers count that as time in which they ran."""

    async def run_on(timekeeper):
        timekeeper._read_at -= days * DAY_S
        timekeeper.read_clock()

    for machine in world.network.machines.values():
        machine.skew_s += days * DAY_S
    for server in world.servers:
        if server.server:
            await server.run(run_on(server.server.history.keeper.timekeeper))
    await asyncio.sleep((REVIEW_S + SETTLE_S + 1) * reviewed)


async def contents(file):
    """Oldest first."""
    return [await revision.read() for revision in reversed(await file.history())]


async def tree(grid, *paths):
    """A new directory with these files, which are a little old. Each has its path as its text."""
    root = grid.path((await grid.create(directory=True)).cap)
    for path in paths:
        await (root / path).parent.mkdir(parents=True, exist_ok=True)
        await (root / path).create(path.encode())
    await asyncio.sleep(10)
    return root


async def texts(root):
    files = [path async for path, entry in root.walk() if entry.kind is Kind.FILE]
    return {"/".join(path.names[len(root.names) :]): await (await path.open()).read() for path in files}


def kept_bytes(server):
    return sum(account.kept_bytes for account in server.server.store.archive.accounts.values())


async def shelved(server, file):
    """How many versions the server has on its shelf. Every record of each must validate."""

    async def count():
        kept = await KeptList.read(server.server.shares, file.cap.index)
        for entry in kept.entries:
            view = await kept.view(entry)
            for first in range(0, view.header.chunks, 256):
                await view.records(first, min(256, view.header.chunks - first))
        return len(kept.entries)

    return await server.run(count())
