"""Running servers follow the sizes that the keeper lists."""

import asyncio
import json
import os

import pytest

from tests.keepers.test_live import Coop
from tests.live_grid import LiveGrid, tenfold, wait_for
from tests.simulation.world import simulated

SMALL_BYTES = 20_000_000


@pytest.mark.parametrize("has_trustees", [False, True])
def test_a_smaller_disk_stops_growth_and_a_larger_one_allows_it_again(tmp_path, has_trustees):
    def sizes():
        return [
            server["disk_bytes"] for server in json.loads(grid.cli("status", "--json", code=None).stdout)["servers"]
        ]

    def list_all(size):
        for index in range(10):
            tenfold("coop", "change", f"server-{index}", "--disk", size, "--dir", cooperative)
        grid.cli("publish", cooperative / "roster")

    with LiveGrid(tmp_path / "grid") as grid:
        cooperative = grid.folder / "cooperative"
        if has_trustees:
            Coop(grid, tmp_path).name_trustees()
        cap = grid.cli("put", "-", stdin=(content := os.urandom(45_000_000))).text
        list_all("20 MB")
        wait_for(lambda: max(sizes()) < 2 * SMALL_BYTES)
        assert b"full" in grid.cli("put", "-", stdin=os.urandom(2_000_000), code=4).stderr
        assert grid.cli("get", cap).stdout == content
        list_all("2 GB")
        wait_for(lambda: min(sizes()) > 10 * SMALL_BYTES)
        grid.cli("put", "-", stdin=os.urandom(2_000_000))


@simulated(converges=False)
async def test_history_takes_no_room_from_files_while_it_has_a_former_size(world):
    for server in world.servers:
        server.server.store.set_limits(10**9, 20_000_000)
    file = await world.device().create(b"")
    for _ in range(14):
        await file.replace(world.random.randbytes(5_000_000))
        await asyncio.sleep(120)
    assert all(server.server.store.used_bytes > 20_000_000 for server in world.servers)
    await world.device().create(b"a new file")
