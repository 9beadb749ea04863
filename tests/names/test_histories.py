"""A fixed dose of `history.py`. To see why a seed fails, run that module with it."""

import pytest

from tests.names.commands import WEIGHTS
from tests.names.history import History
from tests.names.stages import InMemory, Simulated

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")  # Its process was killed.


def check(stage, seed):
    history = History(stage, seed).run()
    assert not history.faults, "\n".join([f"seed {seed}", *history.story])
    return {*history.done}


@pytest.mark.parametrize("first", range(0, 200, 50))
def test_in_memory(first):
    succeeded = {verb for seed in range(first, first + 50) for verb in check(InMemory, seed)}
    assert succeeded >= {*WEIGHTS} - {"save", "vim", "final-r", "unshare-r", "rmdir"}


@pytest.mark.parametrize("seed", range(4))
def test_on_simulated_servers(seed):
    assert check(Simulated, seed)
