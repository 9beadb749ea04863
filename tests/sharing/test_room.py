"""Removals from a share that fills its owner's quota."""

import pytest

from tenfold.errors import RefusedError
from tests.sharing.test_removing import office
from tests.simulation.world import simulated
from tests.versions.helpers import later, settled
from tests.versions.holding import limit

IS_HELD = pytest.mark.xfail(strict=True, raises=RefusedError, reason="the old copy counts against the ceiling")


async def full_office(world, days):
    olga, ann, bob = await office(world)
    await olga(lambda grid: limit(world, grid, 2_000_000))
    for name in "abc":
        await olga(lambda grid, name=name: grid.path(f"home:team/{name}").create(world.random.randbytes(620_000)))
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


@pytest.mark.parametrize("days", [0, pytest.param(1, marks=IS_HELD)])
@simulated(converges=False)
async def test_colleagues_go_on_saving_after_a_removal_from_a_share_that_fills_the_quota(world, days):
    olga, ann, bob = await full_office(world, days)
    await olga.remove("home:team", bob)
    await ann.append("team:ledger", "ann")
    assert await olga.read("home:team/ledger") == "team/ledger\nann"
