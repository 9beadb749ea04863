"""A short run of `python -m tests.chaos`."""

from tests.chaos.run import Chaos


async def test_real_processes_keep_the_promises_while_killed_and_paused(make_grid):
    chaos = Chaos(make_grid(), seed=1, device_count=3)
    assert await chaos.run(20) == []
    assert any(call.version and call.session.startswith("device") for call in chaos.history.calls)
