import pytest

import tenfold
from tests.cluster.raw import raw_member


@pytest.fixture
async def client(shared_grid):
    async with tenfold.connect(shared_grid.home) as grid:
        yield grid


@pytest.fixture
async def other(shared_grid):
    """A second connection, which shares no cache and no session with `client`."""
    async with tenfold.connect(shared_grid.home) as grid:
        yield grid


@pytest.fixture
async def raw(shared_grid):
    with raw_member(shared_grid) as member:
        yield member
