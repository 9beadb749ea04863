"""A link that follows serves only what is in its folder now, and says when it has ended."""

import json
from unittest import mock

import pytest

from tenfold.client.directory.moves import moving
from tenfold.client.weblinks import contents
from tenfold.errors import TenfoldError
from tests.links.test_links import files_of
from tests.links.visitor import Asker, gateway_of


def status_of(grid, address, file):
    return Asker(gateway_of(grid), address).ask("open", file.cap.index)[0]


def listed(grid, address):
    (row,) = (row for row in json.loads(grid.cli("link", "list", "--json").text) if row["address"] == address)
    return row


@pytest.mark.parametrize("by_cap", [False, True])
def test_changes_through_an_inner_alias_renew_the_list(grid, member, top, by_cap):
    (top / "public/2026").mkdir(parents=True)
    (top / "public/2026/salaries").put(b"salaries")
    year = f"{str(top)[:-1]}year"
    grid.cli("alias", "add", year, (top / "public/2026").cap() if by_cap else top / "public/2026")
    address = member.links.create(top / "public", follow=True).address
    grid.cli("put", "-", f"{year}:minutes", stdin=b"minutes")
    assert [*files_of(member, address)] == ["2026/minutes", "2026/salaries"]
    grid.cli("rm", f"{year}:salaries")
    assert [*files_of(member, address)] == ["2026/minutes"]


def test_a_gateway_refuses_what_was_moved_out_before_the_list_is_renewed(grid, member, top):
    (top / "public").mkdir()
    file = (top / "public/salaries").create(b"salaries")
    address = member.links.create(top / "public", follow=True).address
    assert status_of(grid, address, file) == 200
    with mock.patch.object(member.twin.links.renewing, "soon"):
        (top / "public/salaries").rename(top / "salaries")
        assert [*files_of(member, address)] == ["salaries"]
        assert status_of(grid, address, file) == 410


@pytest.mark.parametrize("name", ["d", "d/f"])
def test_a_new_link_serves_what_a_failed_move_has_left_in_place(grid, member, top, name):
    (top / "shared/d").mkdir(parents=True)
    file = (top / "shared/d/f").create(b"f")
    (top / "shared").read_cap()
    with mock.patch.object(moving.Change, "mark", side_effect=TenfoldError("cut off")), pytest.raises(TenfoldError):
        (top / "shared/d").rename(top / "d")
    address = member.links.create(top / "shared" / name, follow=True).address
    assert not listed(grid, address)["ended"]
    assert status_of(grid, address, file) == 200


def test_a_folder_that_outgrows_its_link_still_drops_what_leaves(grid, member, top, visitor):
    for name in "ab":
        (top / name).put(name.encode())
    address = member.links.create(top, follow=True).address
    with mock.patch.object(contents, "MAX_FILES", 2), mock.patch.object(member.twin.links.renewing, "soon"):
        for name in "cd":
            (top / name).put(name.encode())
        (top / "a").remove()
        member.links.all()
        assert [*files_of(member, address)] == ["b"]
        assert "newer files that this link cannot show" in visitor.open(address)
    member.links.all()
    assert [*files_of(member, address)] == ["b", "c", "d"]
    assert visitor.open(address) == ""


@pytest.mark.parametrize("name", ["team", "team/plan"])
@pytest.mark.parametrize("command", ["share remove", "unshare"])
def test_fresh_keys_end_a_link_and_everyone_is_told(grid, member, top, visitor, name, command):
    (top / "team").mkdir()
    file = (top / "team/plan").create(b"plan")
    member.shares.add(str(top / "team"), "sam")
    link = member.links.create(top / name, follow=True)
    said = grid.cli(*command.split(), top / "team", *["sam"] * (command == "share remove")).stderr.decode()
    assert f"link {link.id} to {top / name} has ended" in said
    assert listed(grid, link.address)["ended"]
    assert [link.id, "ended"] in [line.split()[:2] for line in grid.cli("link", "list").text.splitlines()]
    assert status_of(grid, link.address, file) == 410
    assert "This link has ended" in visitor.open(link.address)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="revoking a link changes no key")
def test_a_revoked_links_keys_open_no_later_save(member, top):
    (top / "f").put(b"public")
    link = member.links.create(top, follow=True)
    (kept,) = files_of(member, link.address).values()
    member.links.revoke(link)
    (top / "f").put(b"private")
    with pytest.raises(TenfoldError):
        kept.read()


def test_a_link_ends_when_its_folder_is_moved_out_of_its_share(grid, member, top, visitor):
    (top / "shared/d").mkdir(parents=True)
    (top / "shared/d/f").put(b"f")
    (top / "shared").read_cap()
    address = member.links.create(top / "shared/d", follow=True).address
    grid.cli("mv", top / "shared/d", top / "d")
    assert listed(grid, address)["ended"]
    assert "This link has ended" in visitor.open(address)


@pytest.mark.parametrize("name", ["d", "d/f"])
def test_a_link_that_has_ended_does_not_come_back_from_the_trash(grid, member, top, name):
    (top / "d").mkdir()
    file = (top / "d/f").create(b"f")
    address = member.links.create(top / name, follow=True).address
    grid.cli("rm", "-r", top / name)
    assert listed(grid, address)["ended"]
    grid.cli("trash", "restore", top / name)
    assert listed(grid, address)["ended"]
    assert status_of(grid, address, file) == 410
