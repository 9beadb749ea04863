"""Shares, links and holds that a release has stored go on working. Never change an archive to pass."""

import json
import shutil
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from tenfold.format.caps import ReadCap
from tenfold.format.weblink import Code, Record
from tests.frozen.archive import unpack
from tests.live_grid import LiveGrid, tenfold
from tests.shared_clock import shared_clock

ARCHIVES = sorted((Path(__file__).parent / "sharing").glob("*.tar.xz"))
MEMBERS = "olga", "jun", "sam"


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name)
def stored(request, tmp_path):
    """The grid on the afternoon of the day that it was stored, with a function for each member's commands."""

    def member(name):
        return lambda *arguments, **options: tenfold(*arguments, "--home", folder / name, **options)

    expected = unpack(request.param, folder := tmp_path / "grid")
    with shared_clock(tmp_path / "clock", 0) as clock:
        since = datetime.fromisoformat(expected["midnight"]) - datetime.fromisoformat(clock.at(0))
        clock.set(since.total_seconds() / 3600 + 15)
        with LiveGrid(folder) as grid:
            for name in MEMBERS:  # Servers whose ports were taken have got new ones.
                shutil.copy(grid.home / "roster", folder / name)
            yield SimpleNamespace(**expected, **{name: member(name) for name in MEMBERS})


def test_the_first_release_with_shares_is_kept():
    assert ARCHIVES[0].name == "0.8.0.tar.xz"


def test_a_hold_is_read_and_a_share_keeps_its_past_through_another_removal(stored):
    olga, jun, sam = stored.olga, stored.jun, stored.sam
    assert olga("get", "home:held", "--at", stored.midnight).text == "at midnight"
    assert jun("get", "team:plan").text == "second plan"
    sam("ls", stored.sams_cap, code=3)
    olga("share", "add", "home:team", "sam")
    assert sam("get", "team:plan").text == "second plan"
    olga("share", "remove", "home:team", "sam")
    jun("put", "-", "team:plan", stdin=b"third plan")
    assert olga("get", "home:team/plan").text == "third plan"
    assert olga("get", "home:team/plan", "--at", stored.midnight).text == "first plan"
    sam("get", "team:plan", code=3)


def test_links_are_listed_renewed_and_revoked(stored):
    def files_of(address):
        code = Code.parse(address)
        files = Record.parse(olga("get", code.ticket).stdout).manifest(code.key).files
        return {file.path: olga("get", ReadCap(file.index + file.key)).text for file in files}

    olga, (copy, followed) = stored.olga, stored.links
    assert [row["address"] for row in json.loads(olga("link", "list", "--json").text)] == stored.links
    olga("put", "-", "home:public/new", stdin=b"new")
    assert files_of(copy) == {"plan": "first plan"}
    assert files_of(followed) == {"plan": "first plan", "new": "new"}
    olga("link", "revoke", copy)
    olga("get", Code.parse(copy).ticket, code=3)
