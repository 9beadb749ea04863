"""The member's side: what a link stores, lists and frees."""

import json
import sys
import time
from unittest import mock

import pytest

from tenfold.client.weblinks import contents
from tenfold.errors import BadInputError, DeletedError, TenfoldError
from tenfold.format.caps import ReadCap
from tenfold.format.weblink import Code, Record
from tests.live_grid import wait_for
from tests.operations.test_cooperative import Member, coop, publish


def files_of(member, address):
    code = Code.parse(address)
    files = Record.parse(member.open(code.ticket).read()).manifest(code.key).files
    return {file.path: member.open(ReadCap(file.index + file.key)) for file in files}


def test_a_copy_has_keys_of_its_own_and_is_freed_with_its_link(grid, member, top):
    (top / "d/e").mkdir(parents=True)
    (top / "d/e/large").put(large := b"x" * 1_500_000)
    original = (top / "d/small").create(b"then")
    address = grid.cli("link", "create", top / "d", "--days", 2, "--bytes", "5 MB").text
    original.replace(b"later")
    copies = files_of(member, address)
    assert {path: file.read() for path, file in copies.items()} == {"e/large": large, "small": b"then"}
    assert not (top / "d").entry().given
    (row,) = (row for row in json.loads(grid.cli("link", "list", "--json").text) if row["address"] == address)
    assert (row["path"], row["bytes"], row["follow"]) == (str(top / "d"), 5 * 10**6, False)
    assert row["id"] in (table := grid.cli("link", "list").text) and "tf1ln" not in table
    assert "unshare" not in grid.cli("link", "revoke", row["id"]).text
    for file in *copies.values(), member.open(Code.parse(address).ticket):
        with pytest.raises(DeletedError):
            file.read()
    assert original.read() == b"later" and row["id"] not in grid.cli("link", "list").text
    assert address.partition("ln-")[2].encode() not in grid.cli("link", "revoke", address, code=2).stderr


def test_an_expired_link_is_freed_by_the_next_listing_and_by_the_servers_date(member, top):
    (top / "f").put(b"f")
    link = member.links.create(top / "f", days=1)
    (copy,) = files_of(member, link.address).values()
    expires_us = int(link.expires.timestamp()) * 10**6
    with mock.patch.object(member.twin.peers.host, "wall_us", lambda: expires_us):
        assert link in member.links.all()
    with mock.patch.object(member.twin.servers_clock, "now_us", mock.AsyncMock(return_value=expires_us)):
        assert link not in member.links.all()
    with pytest.raises(DeletedError):
        copy.read()


def test_a_link_that_fails_half_way_leaves_no_copy(member, top):
    async def failing(session, path, source, cap):
        made.append((await copied(session, path, source, cap), cap)[1])
        raise TenfoldError("cut off")

    made, copied = [], contents.copied
    (top / "f").put(b"f")
    with mock.patch.object(contents, "copied", failing), pytest.raises(TenfoldError, match="cut off"):
        member.links.create(top)
    wait_for(lambda: str(top) not in [link.path for link in member.links.all()])
    with pytest.raises(DeletedError):
        member.open(made[0]).read()


def test_a_followed_folder_is_renewed_by_the_commands_that_change_it(grid, member, top):
    (top / "d/e").mkdir(parents=True)
    (top / "d/old").put(b"old")
    address = grid.cli("link", "create", top / "d", "--follow").text
    assert (top / "d").entry().is_shared
    grid.cli("put", "-", top / "d/e/new", stdin=b"new")
    assert {path: file.read() for path, file in files_of(member, address).items()} == {"e/new": b"new", "old": b"old"}
    grid.cli("mv", top / "d/old", top / "private")
    assert [*files_of(member, address)] == ["e/new"]
    (top / "d").unshare()
    assert [link.has_ended for link in member.links.all() if link.address == address] == [True]
    with pytest.raises(DeletedError):
        files_of(member, address)


def test_a_followed_folder_is_renewed_by_a_synced_folder(grid, member, top, tmp_path):
    (top / "d").mkdir()
    address = member.links.create(top / "d", follow=True).address
    (tmp_path / "synced").mkdir()
    grid.cli("sync", top, tmp_path / "synced", "--once")
    (tmp_path / "synced/d/new").write_bytes(b"new")
    grid.cli("sync", top, tmp_path / "synced", "--once")
    assert files_of(member, address)["new"].read() == b"new"


@pytest.mark.parametrize(
    "options", [{"days": 0}, {"days": float("nan")}, {"days": 1e9}, {"most_bytes": 0}, {"most_bytes": 1 << 70}]
)
def test_bad_terms_make_no_link(member, top, options):
    with pytest.raises(BadInputError):
        member.links.create(top, **options)
    assert str(top) not in [link.path for link in member.links.all()]


def test_a_copy_counts_toward_the_quota_and_one_that_does_not_fit_leaves_nothing(grid):
    full = Member(grid, f"full{time.time_ns()}", "5 MB")
    full("put", "-", "home:f", stdin=b"x" * 2_000_000)
    address = full("link", "create", "home:f").text
    assert b"quota" in full("link", "create", "home:f", code=4).stderr
    assert [row["address"] for row in json.loads(full("link", "list", "--json").text)] == [address]
    full("link", "revoke", address)
    assert json.loads(full("usage", "--json").text)["used_bytes"] < 2_200_000


def test_the_keeper_names_the_gateway_and_taking_caps_back_ends_links(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("put", "-", "home:f", stdin=b"f")
    assert b"coop gateway" in zoe("link", "create", "home:f", code=4).stderr
    for bad in "http://example.org", 'https://example.org/"><script>', "https://example.org/?a":
        coop(grid, "gateway", bad, "--page", "https://example.org", code=2)
    coop(grid, "gateway", "https://Gateway.example.org:8443", "--page", "https://example.org/links")
    assert 'content="https://gateway.example.org:8443/"' in (grid.folder / "cooperative/page/index.html").read_text()
    publish(grid)
    (address,) = zoe("link", "create", "home:f").text.splitlines()
    assert address.startswith("https://example.org/links/#tf1ln-")
    grid.cli("link", "revoke", address, code=2)
    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    zoe("rekey", code, "--unshare")
    assert b"deleted" in grid.cli("get", Code.parse(address).ticket, code=3).stderr
    coop(grid, "gateway", "--none")
    publish(grid)
    zoe("link", "create", "home:f", code=4)


DIES_ONCE_THE_ALIASES_HAVE_MOVED = """
import os
from tenfold.client.api import rekeying

async def move_and_die(*arguments, move=rekeying._move_list):
    await move(*arguments)
    os._exit(9)

rekeying._move_list = move_and_die
import tenfold.__main__
"""


def test_taking_caps_back_ends_links_although_it_was_killed_and_repeated(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    coop(grid, "gateway", "https://gateway.example.org", "--page", "https://example.org/links")
    publish(grid)
    zoe("put", "-", "home:f", stdin=b"f")
    ticket = Code.parse(zoe("link", "create", "home:f").text).ticket
    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    zoe("rekey", code, "--unshare", program=[sys.executable, "-c", DIES_ONCE_THE_ALIASES_HAVE_MOVED], code=9)
    zoe("rekey", code, "--unshare")
    assert b"deleted" in grid.cli("get", ticket, code=3).stderr
