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
NEWEST_VERSION_FAILS = """
from tenfold.client.api.rekeying import Names

async def fail_once(*_, entries_in=Names.entries_in):
    Names.entries_in = entries_in
    raise UnavailableError("too few servers answered")

Names.entries_in = fail_once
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


def test_no_alias_is_lost_if_only_an_earlier_version_of_the_list_could_be_read(make_grid, tmp_path):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("put", "-", "home:paper", stdin=b"text")
    zoe("alias", "create", "work")
    zoe("put", "-", "work:plan", stdin=b"plan")
    stolen = zoe("cap", "write", "work:plan").text
    desktop = shutil.copytree(zoe.home, tmp_path / "desktop")
    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    program = [sys.executable, "-c", NEWEST_VERSION_FAILS + LISTINGS_FAIL.format(outages=2)]
    assert b"newest aliases" in zoe("rekey", code, "--unshare", program=program, code=4).stderr
    zoe("rekey", code, "--unshare")
    tenfold("rekey", code, "--no-unshare", "--home", desktop)
    assert tenfold("alias", "list", "--home", desktop).text.split()[::3] == ["home:", "work:"]
    assert tenfold("get", "work:plan", "--home", desktop).text == "plan"
    zoe("get", stolen, code=3)
