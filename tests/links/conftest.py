import shutil

import pytest

import tenfold
from tests.browser import chromium
from tests.links.visitor import Visitor
from tests.live_grid import LiveGrid


@pytest.fixture(scope="session")
def grid(tmp_path_factory):
    """It gets its gateway while it runs."""
    with LiveGrid(tmp_path_factory.mktemp("links") / "grid") as live:
        live.command("up", "--gateway")
        yield live
    shutil.rmtree(live.folder)


@pytest.fixture
def member(grid):
    with tenfold.connect_blocking(grid.home) as connection:
        yield connection


@pytest.fixture
def top(member, tmp_path):
    """An empty directory under an alias."""
    member.aliases.create(name := tmp_path.name[-12:].replace("_", "") + tmp_path.stat().st_mtime_ns.to_bytes(8).hex())
    return member.path(f"{name}:")


@pytest.fixture
def visitor():
    with chromium() as browser:
        yield (one := Visitor(browser))
        assert not one.script_errors
