"""`tenfold share`, on real servers."""

import json
import os
from contextlib import closing

import fsspec

from tenfold import connect_blocking
from tests.live_grid import tenfold
from tests.mount.test_webdav import Dav
from tests.operations.test_cooperative import Member, coop, publish
from tests.sharing.conftest import link_two_shares, remove_someone_else, share


def test_a_ledger_is_shared_and_one_colleague_is_removed(member, tmp_path):
    olga, ann, bob = member("olga"), member("ann"), member("bob")
    olga("mkdir", "home:Spring accounts")
    olga("put", "-", "home:Spring accounts/ledger", stdin=b"olga\n")
    share(olga, "home:Spring accounts", ann, "--write")
    share(olga, "home:Spring accounts", bob, "--write")
    bob("append", "Spring-accounts:ledger", "-", stdin=b"bob\n")
    kept = [bob("cap", "write", path).text for path in ("Spring-accounts:", "Spring-accounts:ledger")]

    olga("share", "remove", "home:Spring accounts", bob.name)
    ann("append", "Spring-accounts:ledger", "-", stdin=b"ann\n")
    assert olga("get", "home:Spring accounts/ledger").text == "olga\nbob\nann"
    assert b"no longer shared with you" in bob("get", "Spring-accounts:ledger", code=3).stderr
    bob("ls", kept[0], code=3)
    bob("append", kept[1], "-", stdin=b"more", code=3)
    versions = json.loads(olga("history", "home:Spring accounts/ledger", "--json").text)
    assert [version["author"] for version in versions] == [ann.name, bob.name, olga.name]

    olga("put", "-", "home:minutes", stdin=b"agreed")
    assert "code" not in olga("share", "add", "home:minutes", ann.name.upper()).text
    tenfold("join", ann("recovery-code").text, "--home", tmp_path / "laptop")
    assert tenfold("get", "minutes:", "--home", tmp_path / "laptop").text == "agreed"
    ann("put", "-", "minutes:", stdin=b"forged", code=4)
    olga("cap", "read", "home:minutes")
    given = json.loads(olga("share", "list", "--json").text)["given"]
    assert [(one["path"], one["people"], one["bare_cap"]) for one in given] == [
        ("home:Spring accounts", {ann.name: "write"}, False),
        ("home:minutes", {ann.name: "read"}, True),
    ]
    assert json.loads(ann("share", "list", "minutes:", "--json").text) == {
        "given": [],
        "received": [{"alias": "minutes", "kind": "file", "from": olga.name, "access": "read"}],
    }


def test_a_full_quota_does_not_block_a_removal(member):
    olga, ann, bob = member("olga", quota="4 MB"), member("ann"), member("bob")
    olga("mkdir", "home:team")
    olga("put", "-", "home:team/film", stdin=(film := os.urandom(3_700_000)))
    share(olga, "home:team", ann)
    share(olga, "home:team", bob)
    olga("share", "add", "home:team", "cy")
    kept = bob("cap", "read", "team:film").text
    olga("put", "-", "home:more", stdin=bytes(film[:400_000]), code=4)
    olga("share", "remove", "home:team", bob.name)
    olga("share", "remove", "home:team", "cy")
    bob("get", kept, code=3)
    assert ann("get", "team:film").stdout == film
    olga("put", "-", "home:more", stdin=bytes(film[:400_000]), code=4)


def test_taking_caps_back_from_a_thief_ends_given_codes_and_names_accepted_ones(make_grid):
    grid, names = make_grid(), ("olga", "ann", "bob")
    olga, ann, bob = members = [Member(grid, name) for name in names]
    for one, name in zip(members, names, strict=True):
        one.name = name
        one("mkdir", f"home:{name}s")
        one("put", "-", f"home:{name}s/ledger", stdin=name.encode())
    code = share(olga, "home:olgas", ann)
    share(bob, "home:bobs", olga)
    new_key = coop(grid, "rekey", "olga").text
    publish(grid)
    said = olga("rekey", new_key, "--unshare", code=4).stderr.decode()
    assert "'home:olgas' was shared with 'ann' (read)" in said
    assert "'what bob shares': ask them to run 'tenfold share forget'" in said
    assert b"withdrawn" in ann("share", "accept", code, code=4).stderr

    bob("share", "forget", "olga")
    share(bob, "home:bobs", olga)
    assert olga("get", "bobs:ledger").text == "bob"
    olga("rekey", new_key, "--unshare")
    assert share(olga, "home:olgas", ann) != code
    assert ann("get", "olgas:ledger").text == "olga"


def test_a_link_to_an_accepted_share_does_not_leave_private_files_open_to_a_thief(make_grid):
    olga, bob = Member(grid := make_grid(), "olga"), Member(grid, "bob")
    olga.name = "olga"
    bob("mkdir", "home:team")
    share(bob, "home:team", olga, "--write")
    olga("ln", "team:", "home:team")
    olga("put", "-", "home:diary", stdin=b"private")
    stolen = olga("cap", "read", "home:diary").text
    new_key = coop(grid, "rekey", "olga").text
    publish(grid)
    said = olga("rekey", new_key, "--unshare", code=4).stderr.decode()
    bob("get", stolen, code=3)
    assert "home:team is another member's" in said

    bob("share", "forget", "olga")
    share(bob, "home:team", olga, "--write")
    olga("put", "-", "home:team/ledger", stdin=b"olga")
    olga("rekey", new_key, "--unshare")
    assert (bob("get", "home:team/ledger").text, olga("get", "home:diary").text) == ("olga", "private")


def test_webdav_follows(member, port):
    olga, ann = member("olga"), member("ann")
    olga("mkdir", "home:team")
    olga("put", "-", "home:team/ledger", stdin=b"olga")
    share(olga, "home:team", ann, "--write")
    with closing(Dav(ann.home, "team:", port)) as dav:
        for name, probe in ("bob", lambda: dav.names() == ["/", "/ledger"]), ("cy", lambda: dav("GET", "ledger").body):
            olga("share", "add", "home:team", name)
            olga("share", "remove", "home:team", name)
            assert probe()
        assert dav("PUT", "ledger", b"ann").status == 204
    assert olga("get", "home:team/ledger").text == "ann"


def test_whole_trees_include_linked_shares_after_a_removal(member, port, tmp_path):
    """Each is the first to meet the links since the removal."""

    def remove_someone():
        with connect_blocking(olga.home) as grid:
            remove_someone_else(grid)

    olga, ann = member("olga"), member("ann")
    with connect_blocking(olga.home) as grid:
        link_two_shares(grid, ann)
    names = ["work", "work/minutes", "work/team", "work/team/ledger"]
    for command in ["find"], ["find"], ["ls", "-r"], ["ls", "-r", "-l"]:
        remove_someone()
        said = ann(*command, "home:").text
        assert [line.split()[-1] for line in said.splitlines()] == names and "deleted" not in said
    remove_someone()
    ann("cp", "-r", "home:work", tmp_path)
    assert [(tmp_path / name).read_bytes() for name in names[1::2]] == [b"olga"] * 2
    for source, target in ("work/team", "home:work"), ("work", "home:"):
        remove_someone()
        (tmp_path / "work/minutes").unlink(missing_ok=True)
        (tmp_path / "work/team/ledger").write_text(source)
        ann("cp", "-r", tmp_path / source, target)
        assert olga("get", "home:team/ledger").text == source
    remove_someone()
    files = fsspec.filesystem("tenfold", home=str(ann.home), skip_instance_cache=True)
    with closing(files.grid):
        assert [one["type"] for one in files.ls("home:work")] == ["file", "directory"]
    with closing(Dav(ann.home, "home:", port)) as dav:
        for path, text in ("work/team/ledger", b"work"), ("work/minutes", b"olga"):
            remove_someone()
            assert dav("GET", path).body == text
        remove_someone()
        assert b"getcontentlength>4<" in dav("PROPFIND", "work", Depth="1").body
