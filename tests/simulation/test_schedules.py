"""A fixed set of random schedules. `python -m tests.simulation COUNT` runs as many as wanted."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation import copies
from tests.simulation.__main__ import KINDS
from tests.simulation.schedule import run_schedule

BATCH = 10


@pytest.mark.parametrize("first", [*range(0, 200, BATCH), *range(400, 440, BATCH)])
def test_random_schedules_keep_the_promises(first):
    for seed in range(first, first + BATCH):
        _, violations = run_schedule(seed)
        assert not violations, f"python -m tests.simulation --seed {seed} --kind plain\n{violations[0]}"


@pytest.mark.parametrize("first", [*range(7, 300, 10 * BATCH), 407])
def test_random_schedules_with_copied_devices_keep_the_promises(first):
    for seed in range(first, first + 10 * BATCH, 10):
        _, violations = copies.run_schedule(seed)
        assert not violations, f"python -m tests.simulation --seed {seed}\n{violations[0]}"


@pytest.mark.parametrize(
    ("kind", "seeds"),
    [*(("plain", range(first, first + BATCH)) for first in range(400, 440, BATCH)), ("copies", range(407, 500, 10))],
)
def test_random_schedules_with_old_files_amid_an_upgrade_keep_the_promises(kind, seeds):
    for seed in seeds:
        _, violations = KINDS[name := f"{kind}-upgrading"](seed)
        assert not violations, f"python -m tests.simulation --seed {seed} --kind {name}\n{violations[0]}"


@pytest.mark.parametrize(
    ("kind", "first"), [("late", 0), ("late", BATCH), ("late", 2 * BATCH), ("late-upgrading", 400)]
)
def test_random_schedules_with_late_servers_keep_the_promises(kind, first):
    for seed in range(first, first + BATCH):
        _, violations = KINDS[kind](seed)
        assert not violations, f"python -m tests.simulation --seed {seed} --kind {kind}\n{violations[0]}"


def test_a_seed_replays_exactly_in_any_process_and_after_any_other_seed(restart_timeout):
    program = (
        "import sys; from tests.simulation.schedule import run_schedule\n"
        "for seed in sys.argv[1:]:\n"
        "    world, _ = run_schedule(int(seed))\n"
        "    print(seed, world.scheduler.steps, world.scheduler.now, world.network.trace.hexdigest())"
    )

    def traces(seeds, hash_seed):
        restart_timeout()
        command = [sys.executable, "-c", program, *map(str, seeds)]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.check_output(command, env=environment, cwd=Path(__file__).parents[2]).splitlines()

    first, second = traces(range(20), "1"), traces(reversed(range(20)), "2")
    assert first == second[::-1]
    assert len({line.split()[-1] for line in first}) == 20


def test_a_schedule_with_minutes_of_failed_saves_and_replaced_holders_keeps_the_promises():
    """With 0.5.0 this seed met an open bug, which `UNFENCED` in `test_open_limits.py` shows by a script."""
    assert not run_schedule(9301326)[1]
