"""A fixed dose of `history.py`. To see why a seed fails, run that module with it."""

import pytest

from tests.names.commands import MOVES, WEIGHTS
from tests.names.history import History
from tests.names.stages import InMemory, Simulated

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")  # Its process was killed.


def check(stage, seed, **options):
    history = History(stage, seed, **options).run()
    assert not history.faults, "\n".join([f"seed {seed}", *history.story])
    return {*history.done}


@pytest.mark.usefixtures("plain_moves")
@pytest.mark.parametrize("first", range(0, 200, 50))
def test_in_memory(first):
    succeeded = {verb for seed in range(first, first + 50) for verb in check(InMemory, seed)}
    assert succeeded >= {*WEIGHTS} - {"save", "vim", "final-r", "unshare-r", "rmdir"}


@pytest.mark.usefixtures("plain_moves")
@pytest.mark.parametrize("seed", range(4))
def test_on_simulated_servers(seed):
    assert check(Simulated, seed)


@pytest.mark.parametrize("seed", range(4))
def test_with_copies_on_simulated_servers(seed):
    assert check(Simulated, seed, copies=True)


@pytest.mark.parametrize("first", range(0, 100, 25))
def test_with_copies_for_what_leaves_a_share(first):
    assert {verb for seed in range(first, first + 25) for verb in check(InMemory, seed, copies=True)} >= {*MOVES}
