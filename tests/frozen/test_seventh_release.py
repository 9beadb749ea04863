"""What the archive of 0.7.0 is the first to have: earlier versions, with their authors."""

import sys
import time

import pytest

import tenfold
from tests.frozen.archive import ARCHIVES, EXPECTED_FILE
from tests.live_grid import LiveGrid

pytestmark = pytest.mark.parametrize("frozen", ARCHIVES[6:], indirect=True, ids=lambda archive: archive.name)

_SET_BACK = """
import sys, time
true_ns = time.time_ns
time.time_ns = lambda: true_ns() - {}
from tenfold.cli.main import main
sys.exit(main())
"""


@pytest.fixture
def an_hour_later(frozen, monkeypatch):
    """The grid, with all clocks set back. By the true date its earlier versions may have expired."""
    true_ns = time.time_ns
    ago_ns = true_ns() - (frozen.folder / EXPECTED_FILE).stat().st_mtime_ns - 3600 * 10**9
    servers = LiveGrid(frozen.folder)
    servers._program = [sys.executable, "-c", _SET_BACK.format(ago_ns)]
    with servers:
        monkeypatch.setattr(time, "time_ns", lambda: true_ns() - ago_ns)
        with tenfold.connect_blocking(servers.home) as grid:
            yield grid


def listed(path):
    return [{"version": one.version, "author": one.author, "text": one.read().decode()} for one in path.history()]


def test_earlier_versions_are_listed_read_and_restored(frozen, an_hour_later):
    minutes = an_hour_later.path("past:minutes")
    assert listed(minutes) == frozen.versions
    minutes.restore_version(frozen.versions[-1]["version"])
    assert minutes.open().read() == b"first draft"
    assert listed(minutes)[1:] == frozen.versions


def test_a_tree_goes_back_to_a_time_before_the_upgrade(frozen, an_hour_later, request):
    top = an_hour_later.path("past:")
    later = int("0.7.0" in request.node.name)  # That finished the removal in the background, with one more version.
    assert [one.version for one in top.history()][later:] == frozen.directory_versions
    top.restore_to((top / "minutes").history()[-2].time)
    contents = {entry.name: (top / entry.name).open().read() for entry in top.entries()}
    assert contents == {"minutes": b"second draft", "agenda": b"gone since"}
