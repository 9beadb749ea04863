import pytest

from tenfold.protocol.wire.features import HISTORY
from tests.simulation.world import World


@pytest.fixture(autouse=True)
def _with_history(monkeypatch):
    monkeypatch.setattr(World, "features", (HISTORY,))
