"""Real server processes that acknowledge a save without storing it cannot make it disappear."""

import asyncio

import pytest

import tenfold
from tests.audit.outside import Grid, wait_until


async def outcome_of(grid, cap, call):
    """On a device that has seen nothing. Its patience outlasts the 3 s after which a reader settles for less."""
    async with tenfold.connect(grid.new_home(), timeout_s=4) as device:
        try:
            return await call(await device.open(cap))
        except (tenfold.UnavailableError, tenfold.OutcomeUnknownError) as error:
            return error


async def read_and_append(grid, cap):
    return await asyncio.gather(
        outcome_of(grid, cap, lambda file: file.read()), outcome_of(grid, cap, lambda file: file.append(b" second"))
    )


@pytest.mark.parametrize(("liars", "down"), [(2, 3), (1, 4)])
def test_a_save_survives_liars_while_most_who_stored_it_are_down(tmp_path, liars, down):
    """Three hang during the save, and its notice is lost. Then only two servers in reach have it."""
    with Grid(tmp_path, 10) as grid:
        cap = grid.put(b"old")
        wait_until(lambda: grid.check(cap)["shares"] == 10, "ten shares")
        hung, lying, honest = [0, 1, 2], range(3, 3 + liars), range(3 + liars, 10)
        grid.corrupt(lying, ["pretend", "freeze"])
        grid.corrupt(honest, ["deaf"])
        grid.corrupt(hung, ["miss"])  # Or they would find the write waiting for them when they wake.
        grid.wait_until_ready()
        assert grid.check(cap)["shares"] >= 10 - liars  # This is the answer that the liars will repeat.
        grid.pause(*hung)
        grid.do("append", cap, "-", data=b" confirmed")
        grid.kill(*honest[:down])
        grid.resume(*hung)

        read, appended = asyncio.run(read_and_append(grid, cap))
        assert isinstance(read, tenfold.UnavailableError) and not isinstance(read, tenfold.NotFoundError), read
        assert isinstance(appended, tenfold.UnavailableError), appended

        grid.start(*grid.stopped)
        grid.wait_until_ready()
        assert grid.do("get", cap) == b"old confirmed"
        grid.do("append", cap, "-", data=b" third")
        assert grid.do("get", cap) == b"old confirmed third"
