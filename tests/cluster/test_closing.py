"""A call that meets a closed connection fails. A task group would take a cancelled one for no failure at all."""

import asyncio

import pytest

import tenfold


@pytest.mark.parametrize("count", [1, 3])
async def test_edits_that_are_under_way_have_an_unknown_outcome_or_none(shared_grid, count):
    async with tenfold.connect(shared_grid.home) as grid:
        file = await grid.create(bytes(100_000))
        edits = [asyncio.create_task(file.write(30_000 * at, b"x")) for at in range(count)]
        await asyncio.sleep(0)
    results = await asyncio.gather(*edits, return_exceptions=True)
    async with tenfold.connect(shared_grid.home) as grid:
        content = await (await grid.open(file.cap)).read()
    for at, result in enumerate(results):
        assert isinstance(result, tenfold.Stat | tenfold.TenfoldError)
        if not isinstance(result, tenfold.OutcomeUnknownError):
            assert bool(content[30_000 * at]) == isinstance(result, tenfold.Stat)


@pytest.mark.parametrize("call", [lambda file: file.append(b"x"), lambda file: file.read()], ids=["append", "read"])
async def test_a_later_call_fails_its_task_group(shared_grid, call):
    async with tenfold.connect(shared_grid.home) as grid:
        file = await grid.create(b"kept")
    with pytest.raises(ExceptionGroup) as raised:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(call(file))
    assert raised.group_contains(tenfold.TenfoldError, match="connection was closed")
