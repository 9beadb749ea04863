"""An outage that passes is not taken for a list of aliases that a thief has spoilt."""

import shutil
import sys

import pytest

from tests.live_grid import tenfold
from tests.operations.test_cooperative import Member, coop, publish

LISTINGS_FAIL = """
from tenfold.client.directory.directory import Directory
from tenfold.errors import UnavailableError

async def fail(directory, entries=Directory.entries, failed=[]):
    failed.append(directory)
    if len(failed) == {outages}:
        Directory.entries = entries
    raise UnavailableError("too few servers answered")

Directory.entries = fail
import tenfold.__main__
"""


@pytest.mark.parametrize("outages", [1, 2])
def test_other_devices_follow_the_aliases_although_rekey_could_not_read_them_at_first(make_grid, tmp_path, outages):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("put", "-", "home:paper", stdin=b"text")
    desktop = shutil.copytree(zoe.home, tmp_path / "desktop")
    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    zoe("rekey", code, "--unshare", program=[sys.executable, "-c", LISTINGS_FAIL.format(outages=outages)])
    tenfold("rekey", code, "--no-unshare", "--home", desktop)
    assert tenfold("get", "home:paper", "--home", desktop).text == "text"
