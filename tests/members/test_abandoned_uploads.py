"""Removing a tree frees the uploads that were interrupted in it."""

import asyncio
import io

import pytest

import tenfold
from tenfold.client.directory.adding import resuming
from tenfold.errors import DeletedError


@pytest.mark.parametrize("has_ended", [True, False])
async def test_one_that_was_kept_for_a_repeat_is_freed_but_not_one_under_way(shared_grid, monkeypatch, has_ended):
    async def stall(*_):
        uploaded.set()
        await asyncio.Future()

    def noting(entry, row, file):
        caps.append(file.cap)
        monkeypatch.setattr(resuming.Directory, "edit", stall)

    uploaded, caps = asyncio.Event(), []
    async with tenfold.connect(shared_grid.home) as grid, tenfold.connect(shared_grid.home) as later:
        top = (await grid.create(directory=True)).cap
        await (grid.path(top) / "tree/deep").mkdir(parents=True)
        monkeypatch.setattr(resuming, "Arrival", noting)
        copy = asyncio.create_task((grid.path(top) / "tree/deep/film").put(io.BytesIO(bytes(50_000)), resumable=True))
        await uploaded.wait()
        monkeypatch.undo()
        if has_ended:
            copy.cancel(), await asyncio.wait([copy])
        await asyncio.to_thread(shared_grid.cli, "rm", "-r", f"{top}/tree")
        (found,) = await asyncio.gather(later.file(caps[0]).stat(), return_exceptions=True)
        copy.cancel()
    assert isinstance(found, DeletedError) == has_ended
