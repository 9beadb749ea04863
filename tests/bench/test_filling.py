"""Filler files are what a server would have stored: signed, charged to their owners, and some with held versions."""

import asyncio
import time
from pathlib import Path

from bench.localgrid import LocalGrid
from bench.scale.filling import fill
from bench.scale.plan import write_plan
from tenfold.grid.layout import Layout
from tenfold.protocol.file.summary import is_current
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Store


def test_filled_servers_have_the_same_signed_files_with_owners_history_and_holds(tmp_path, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {0, 1})
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    Layout(tmp_path).create(10, 10**10)
    grid, owners = LocalGrid(tmp_path), [keys.identity().key for keys in write_plan(tmp_path, 0, 2, 1).members]
    fill(grid, tmp_path, 600)

    async def examine(server):
        store = Store.open(FolderDisk(Path(server["dir"])))
        heads, cards = store.heads(b"", b"\xff" * 33, 1000), [card async for card in store.archive.cards()]
        (await store.load(heads[0][0])).newest().verify(heads[0][0])
        assert len(heads) == 600 and all(is_current(summary) for _, summary in heads)
        assert all(map(store.usage, owners))
        assert 0 < sum(bool(card.held_bytes) for card in cards) < len(cards) < 300
        assert min(card.review_s for card in cards) > time.time()
        await store.close()
        return heads

    assert asyncio.run(examine(grid.servers[0])) == asyncio.run(examine(grid.servers[9]))
