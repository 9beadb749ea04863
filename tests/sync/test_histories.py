import asyncio
import os

import pytest

import tenfold
from tenfold.frontends.sync.acting.steps import Steps
from tests.sync.histories import History

SEEDS = range(*map(int, os.environ.get("HISTORY_SEEDS", "0:4").split(":")))


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
async def test_real_folders_end_as_a_careful_person_would_expect(
    a, b, live, root, tmp_path, monkeypatch, request, seed, is_large
):
    async def meddled_with(steps, step):
        async with one_at_a_time:  # So it is known of each step whether it came before or after.
            await history.meddle(steps._folder.top, step)
            await run(steps, step)

    async def told(history, top):
        await member.hints.flush()
        return await sync(history, top)

    if is_large:
        request.getfixturevalue("as_if_large")
        sync = History.sync
        monkeypatch.setattr(History, "sync", told)
        monkeypatch.setattr(History, "reach", lambda history, path: asyncio.sleep(0, path))  # So it passes the log.
    run, one_at_a_time = Steps.run, asyncio.Lock()
    monkeypatch.setattr(Steps, "run", meddled_with)
    async with tenfold.connect(a.home) as ann, tenfold.connect(b.home) as bob, tenfold.connect(live.home) as member:
        history = History(seed, [ann, bob], tmp_path, member.path(a.cap))
        await history.run(rounds=8)
