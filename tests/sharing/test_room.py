"""Removals from a share that fills its owner's quota."""

import asyncio

import pytest

from tenfold.errors import RefusedError
from tenfold.server.history import ceiling
from tests.sharing.test_removing import office
from tests.simulation.world import simulated
from tests.versions.helpers import later, moment, settled, texts
from tests.versions.holding import limit
from tests.versions.test_holds import restart_all


async def full_office(world, days, names="abc", size=620_000):
    olga, ann, bob = await office(world)
    await olga(lambda grid: limit(world, grid, 2_000_000))
    for name in names:
        await olga(lambda grid, name=name: grid.path(f"home:team/{name}").create(world.random.randbytes(size)))
    await settled()
    await later(world, days, reviewed=False)
    return olga, ann, bob


@simulated(converges=False)
async def test_a_second_person_can_be_removed_while_the_first_copy_is_held(world):
    olga, ann, bob = await full_office(world, days=1)
    for one in ann, bob:
        await one.keep_keys()
        await olga.remove("home:team", one)
        assert not await one.opened_by_kept_keys()


@pytest.mark.parametrize("days", [0, 1])
@simulated(converges=False)
async def test_colleagues_go_on_saving_after_a_removal_from_a_share_that_fills_the_quota(world, days):
    olga, ann, bob = await full_office(world, days)
    await olga.remove("home:team", bob)
    await ann.append("team:ledger", "ann")
    assert await olga.read("home:team/ledger") == "team/ledger\nann"


@pytest.mark.parametrize("servers", [10, 14])
def test_colleagues_go_on_saving_after_the_servers_have_restarted_too(servers):
    @simulated(servers=servers, converges=False)
    async def run(world):
        olga, ann, bob = await full_office(world, days=1)
        await olga.remove("home:team", bob)
        await settled()
        await restart_all(world, power=False)
        for _ in range(3):  # Of more than ten servers, each counts only after a save.
            await ann.append("team:ledger", "ann")
            await asyncio.sleep(5)

    run()


@simulated(converges=False)
async def test_ordinary_saves_after_a_removal_leave_room_for_the_ways_back(world, monkeypatch):
    monkeypatch.setattr(ceiling, "OVERDRAFT_BYTES", 20_000)  # A MiB would be half of this quota.
    olga, _, bob = await full_office(world, days=1, names="abcdefghijkl", size=100_000)
    await olga.remove("home:team", bob)
    await later(world, 1, reviewed=False)
    before = await olga(moment)
    await asyncio.sleep(5)
    old = await olga(lambda grid: texts(grid.path("home:team")))
    with pytest.raises(RefusedError, match="history is full"):
        for name in "abcdefghijkl":
            await olga(lambda grid, name=name: grid.path(f"home:team/{name}").put(world.random.randbytes(100_000)))
    await later(world, 1, reviewed=False)
    await olga(lambda grid: grid.path("home:team/ledger").remove(final=True))
    await olga(lambda grid: grid.path("home:team").restore_to(before))
    assert await olga(lambda grid: texts(grid.path("home:team"))) == old


@simulated(converges=False)
async def test_a_second_person_can_be_removed_on_the_next_day(world):
    """From a share of two thirds of the quota. Three copies of a full one would pass the second quota."""
    olga, ann, bob = await full_office(world, days=1, size=420_000)
    for one in ann, bob:
        await one.keep_keys()
        await olga.remove("home:team", one)
        assert not await one.opened_by_kept_keys()
        await later(world, 1, reviewed=False)
