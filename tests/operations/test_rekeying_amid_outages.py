"""An outage that passes is not taken for a list of aliases that a thief has spoilt."""

import shutil
import sys

from tests.live_grid import tenfold
from tests.operations.test_cooperative import Member, coop, publish

FIRST_LISTING_FAILS = """
from tenfold.client.directory.directory import Directory
from tenfold.errors import UnavailableError

async def fail_once(directory, entries=Directory.entries):
    Directory.entries = entries
    raise UnavailableError("too few servers answered")

Directory.entries = fail_once
import tenfold.__main__
"""


def test_other_devices_follow_the_aliases_although_rekey_could_not_read_them_at_first(make_grid, tmp_path):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("put", "-", "home:paper", stdin=b"text")
    desktop = shutil.copytree(zoe.home, tmp_path / "desktop")
    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    zoe("rekey", code, "--unshare", program=[sys.executable, "-c", FIRST_LISTING_FAILS])
    tenfold("rekey", code, "--no-unshare", "--home", desktop)
    assert tenfold("get", "home:paper", "--home", desktop).text == "text"
