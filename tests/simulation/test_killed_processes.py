"""What the simulator holds against a process that it kills."""

import asyncio

import pytest

from tenfold.base.waiting import ignore_failure
from tests.simulation.loop import Loop
from tests.simulation.world import World


@pytest.mark.parametrize("watched", [False, True])
def test_a_task_that_fails_at_the_moment_of_the_kill_is_an_error_only_if_nobody_was_about_to_look(watched):
    async def script(world):
        await world.add_servers(10)
        device = world.device()

        async def fail():
            world.loop.call_soon(device.kill)
            raise ValueError

        task = device.host.loop.create_task(fail())
        if watched:
            ignore_failure(task)
        await asyncio.sleep(1)

    assert [violation.check for violation in World(0).run(script)] == ([] if watched else ["unexpected error"])


def test_a_failure_that_gather_has_yet_to_hand_over_is_no_error():
    async def fail():
        raise OSError

    async def gather():
        await asyncio.gather(fail(), asyncio.sleep(10), return_exceptions=True)

    async def script(world):
        loop = Loop(world.scheduler, "a process")
        loop.create_task(gather())
        await asyncio.sleep(1)
        loop.kill()

    assert World(0).run(script) == []
