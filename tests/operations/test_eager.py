"""Requests that run without a task behave as they would with one."""

import asyncio

from tenfold.server.serving.eager import Eager


async def test_work_starts_at_once_or_in_order_with_tasks():
    eager, order = Eager(), []

    async def work(name):
        order.append(name)

    first = asyncio.create_task(work("task"))
    eager.start(work("later"), at_once=False)
    eager.start(work("now"), at_once=True)
    await asyncio.gather(first, work("last"))
    assert order == ["now", "task", "later", "last"]
    await eager.close()


async def test_several_may_wait_for_one_future_and_hear_of_its_error():
    eager, future, heard = Eager(), asyncio.get_running_loop().create_future(), asyncio.Queue()

    async def work():
        await asyncio.sleep(0)
        try:
            await future
        except KeyError as error:
            heard.put_nowait(error)

    for _ in range(2):
        eager.start(work(), at_once=True)
    await asyncio.sleep(0)
    future.set_exception(error := KeyError())
    assert [await heard.get(), await heard.get()] == [error, error]
    await eager.close()


async def test_closing_cancels_what_waits():
    eager, future, steps = Eager(), asyncio.get_running_loop().create_future(), []

    async def work():
        try:
            await future
            steps.append("went on")
        finally:
            steps.append("ended")

    eager.start(work(), at_once=True)
    eager.start(work(), at_once=False)
    await eager.close()
    future.set_result(None)
    await asyncio.sleep(0)
    assert steps == ["ended"]
