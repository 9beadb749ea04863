"""Looking at what servers hold, as a device with the write cap can."""

import math
import os
from unittest import mock

from tenfold.client.cache.contents import Contents
from tenfold.client.history.revision import KeptSnapshot
from tenfold.client.read.snapshot import Snapshot
from tenfold.peers.kept import KeptFetcher, Lists
from tenfold.protocol.file import holding
from tenfold.protocol.file.holding import DAY_S
from tests.versions.helpers import later, settled
from tests.versions.test_keeping import publish

QUOTA = 1_000_000


def today(grid):
    return grid.peers.host.wall_us() // 10**6 // DAY_S


def days_ago(days, folder):
    """The processes that start meanwhile have clocks that are so far behind."""
    (folder := folder / "clock").mkdir()
    (folder / "sitecustomize.py").write_text(
        "import time\n"
        f"time.time_ns = lambda now_ns=time.time_ns: now_ns() - {days * DAY_S * 10**9}\n"
        "time.time = lambda: time.time_ns() / 10**9\n"
    )
    return mock.patch.dict(os.environ, PYTHONPATH=str(folder))


async def set_time(world, grid, hours):
    """Forward, to so many hours after the last midnight."""
    await later(world, (today(grid) * DAY_S + hours * 3600 - grid.peers.host.wall_us() / 10**6) / DAY_S, reviewed=False)


async def reviewed(world):
    """Has every server review its shelf now, and not within ten minutes."""

    async def review(keeper):
        keeper._reviewed_at = -math.inf
        keeper.holds.wake.set()

    for server in world.servers:
        await server.run(review(server.server.history.keeper))
    await settled()


async def limit(world, grid, quota=QUOTA):
    await publish(world, grid, quotas={grid.peers.key: quota})


async def held_lists(grid, file, proof=None):
    proof = holding.proof_for(file.cap.signer, grid.peers.key) if proof is None else proof
    lists = Lists(grid.peers, file.cap.index, with_held=True, proof=proof)
    await lists.ask_all(lists.holders.servers)
    return lists


async def held(grid, file, night=None, holders=10):
    """The contents of the versions that so many hold, oldest first. Given a `night`, those that they had then."""
    lists, found = await held_lists(grid, file), []

    def has(listed):
        return bool(listed.nights.last) if night is None else listed.nights.covers(night)

    offers = [offer for offer in lists.offers.values() if sum(map(has, offer.by_server.values())) >= holders]
    for header in await lists.headers(offers):
        fetcher = KeptFetcher(grid.peers, header, lists.offers[header.id])
        contents = Contents(file.cap.read_cap().read_key)
        found.append(await (KeptSnapshot(fetcher, file.cap) if header.history else Snapshot(fetcher, contents)).read())
    return found
