"""Work that begins without a task behaves as if it had always had one."""

import asyncio
from contextvars import ContextVar

import pytest

from tenfold.base.tasks import run_now

level = ContextVar("level", default="default")


async def test_work_that_never_waits_gets_no_task_and_shares_no_context():
    seen = []

    async def work():
        seen.append(level.get())
        level.set("inner")

    level.set("outer")
    assert run_now(work()) is None
    assert (seen, level.get()) == (["default"], "outer")


@pytest.mark.parametrize("turns", range(3))
@pytest.mark.parametrize("ending", ["result", "error", "cancel"])
async def test_a_wait_ends_the_same_whether_or_not_its_task_has_started(ending, turns):
    future, seen = asyncio.Future(), []

    async def work():
        token = level.set("inner")
        try:
            seen.append(await future)
        except KeyError:
            seen.append("error")
        except asyncio.CancelledError:
            seen.append("cancel" if future.cancelled() else "left waiting")
        await asyncio.sleep(0)
        level.reset(token)

    task = run_now(work())
    for _ in range(turns):
        await asyncio.sleep(0)
    if ending == "result":
        future.set_result("result")
    elif ending == "error":
        future.set_exception(KeyError())
    else:
        task.cancel()
    await task
    assert seen == [ending]


async def test_several_may_wait_for_one_future():
    future, seen = asyncio.Future(), []

    async def work():
        seen.append(await future)

    tasks = [asyncio.create_task(work()), run_now(work()), run_now(work())]
    await asyncio.sleep(0.001)
    future.set_result(1)
    await asyncio.gather(*tasks)
    assert seen == [1, 1, 1]
