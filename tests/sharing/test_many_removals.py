"""Whatever sleeps through more removals than a directory's or an entry's list of earlier keys holds still follows."""

from contextlib import ExitStack, closing

import pytest

import tenfold
from tenfold.client.directory import entry
from tenfold.client.directory.unshare import ancestry
from tests.mount.mounting import Mount, needs_fuse
from tests.mount.test_webdav import Dav
from tests.sharing.conftest import share
from tests.sync.conftest import Device, files_under


@pytest.fixture
def team(member, monkeypatch):
    """Olga's connection, whose lists hold one key, and Ann, with whom she shares `home:team`."""
    monkeypatch.setattr(ancestry, "MOST_ANCESTORS", 1)
    monkeypatch.setattr(entry, "_MAX_LINEAGE", 1)
    olga, ann = member("olga"), member("ann")
    with tenfold.connect_blocking(olga.home) as grid:
        for path in "books/plan", "photos/cat":
            grid.path(f"home:team/{path}").parent.mkdir(parents=True)
            grid.path(f"home:team/{path}").create(b"old")
        share(olga, "home:team", ann, "--write")
        yield olga, grid, ann


def remove_people(grid, count):
    for _ in range(count):
        grid.shares.add("home:team", "bob")
        grid.shares.remove("home:team", "bob")


@pytest.mark.parametrize("earlier", [0, 1])
@pytest.mark.parametrize(("who", "place", "at"), [(2, "team:", ""), (2, "home:", "team/"), (0, "home:", "team/")])
def test_a_folder_that_was_off_carries_on(team, tmp_path, who, place, at, earlier):
    _, grid, ann = team
    ann("ln", "team:", "home:team")
    remove_people(grid, earlier)
    device = Device(tmp_path, team[who]("recovery-code").stdout, place, ExitStack())
    device.once("--skip", f"{at}photos")
    remove_people(grid, 3)
    for old, new in ("books", "ledgers"), ("photos", "pictures"):
        grid.path(f"home:team/{old}").rename(grid.path(f"home:team/{new}"))
    device.write({f"{at}books/plan": b"new", f"{at}notes": b"mine"})
    device.once()
    assert device.files() == {f"{at}ledgers/plan": b"new", f"{at}notes": b"mine"}
    assert files_under(grid.path("home:team")) == {
        "home:team/ledgers/plan": b"new",
        "home:team/notes": b"mine",
        "home:team/pictures/cat": b"old",
    }


def test_a_folder_does_not_follow_its_alias_to_another_directory_of_the_same_name(team, tmp_path):
    olga, grid, ann = team
    (device := Device(tmp_path, ann("recovery-code").stdout, "team:", ExitStack())).once()
    grid.shares.remove("home:team", ann.name)
    grid.path("home:team").rename(grid.path("home:former"))
    grid.path("home:team").mkdir()
    olga("share", "add", "home:team", ann.name, "--write")
    assert "team:" in ann("share", "list").text
    assert "is synced with another directory" in device.once(code=2)
    assert len(device.files()) == 2


@needs_fuse
def test_an_idle_mount_and_an_idle_webdav_server_carry_on(team, tmp_path, port):
    _, grid, ann = team
    remove_people(grid, 1)
    with closing(Dav(ann.home, "team:", port)) as dav, ExitStack() as stack:
        stack.callback((mount := Mount(ann.home, "team:", tmp_path / "mount")).stop)
        remove_people(grid, 3)
        assert (mount / "books/plan").read_bytes() == dav("GET", "books/plan").body == b"old"
