"""Fixtures that any test may use."""

import contextlib
import itertools
import os
import shutil
import time

import pytest

from tenfold.client.cache import siblings
from tenfold.grid import ports
from tests.live_grid import LiveGrid

pytest_plugins = ["tests.hang_guard", "tests.slow", "tests.unguarded"]

_DAY_S, _LONGEST_TEST_S = 86_400, 300


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """No test spans midnight UTC. Real servers would hold what it deletes afterwards."""
    longest_s = _LONGEST_TEST_S * (3 if "restart_timeout" in item.fixturenames else 1)
    if (left_s := -time.time() % _DAY_S) < longest_s:
        time.sleep(left_s + 1)
    return (yield)


def pytest_configure():
    siblings.TAKERS = 0  # A test's own connections stand for other devices, although they often share a device folder.
    if os.environ.get("CI") and not (os.geteuid() == 0 and os.access("/dev/fuse", os.W_OK)):
        raise pytest.UsageError("CI needs root and /dev/fuse, or it would skip the audit and the mount's tests")


@pytest.fixture
def make_grid(tmp_path):
    """`make_grid(count=10)` starts a grid that the test may harm. It is stopped afterwards."""
    numbers = itertools.count()
    with contextlib.ExitStack() as grids:
        yield lambda count=10: grids.enter_context(LiveGrid(tmp_path / f"grid{next(numbers)}", count))


@pytest.fixture(scope="session")
def shared_grid(tmp_path_factory):
    """Ten servers for the tests that do them no harm."""
    with LiveGrid(tmp_path_factory.mktemp("shared") / "grid") as grid:
        yield grid
    shutil.rmtree(grid.folder)


@pytest.fixture
def port(tmp_path):
    """One that is free for both TCP and UDP, and that the kernel does not hand out."""
    reserved = ports.reserve_new(tmp_path, 1)
    yield reserved[0]
    ports.release(tmp_path, reserved)
