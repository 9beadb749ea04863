"""A former keeper has members' keys, and can post an append under one for an honest device to combine."""

import asyncio
import functools

import pytest

from model.keepers import signer
from tenfold.format.authors import make_badge, make_credit
from tenfold.format.deed import Role
from tests.keepers.test_simulated import prepare, take_over
from tests.simulation.test_combining import append_all
from tests.simulation.world import identity, simulated


def test_a_former_keeper_cannot_name_another_as_an_appender(monkeypatch):
    def sign_as(module, member, badge):
        credit = functools.partial(make_credit, member, badge)
        monkeypatch.setattr(f"tenfold.client.write.{module}.credit_by", lambda _, __, *rest: credit(*rest))

    @simulated(packets=True, converges=False)
    async def play(world):
        await prepare(world)
        await take_over(world, world.roster)
        victim, newcomer, reader = identity("victim", Role.MEMBER), signer("newcomer"), world.device()
        sign_as("author", newcomer, make_badge(world.keeper, newcomer.key, "new"))
        sign_as("posting", victim.signer, victim.badge)
        for server in world.servers:
            server.latency_s = 0.02
        cap = (await reader.create(b"head\n")).cap
        files = [await world.device().open(cap) for _ in range(8)]
        appending = asyncio.ensure_future(append_all(files, 5))
        while not (await asyncio.wait([appending], timeout=0.05))[0]:
            shown.update(revision.author for revision in await reader.run(reader.grid.file(cap).history()))
        await appending

    shown = set()
    play()
    assert "new" in shown
    if forged := [author for author in shown if "victim" in author]:
        pytest.fail(f"history shows {forged}")
