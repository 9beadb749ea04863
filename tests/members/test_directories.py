"""Directories and aliases on a real grid."""

import asyncio
import hashlib
import json
import os
import random
import unicodedata

import pytest

import tenfold
from tenfold.client.directory.entry import Entry
from tenfold.format.caps import ReadCap, WriteCap

COMPOSED = "caf\u00e9"
DECOMPOSED = unicodedata.normalize("NFD", COMPOSED)


def names(directory):
    return [entry.name for entry in directory.entries()]


def test_a_path_works_wherever_a_cap_does(cli, grid):
    top = cli("mkdir").text
    sub = cli("mkdir", "-p", f"{top}/a/b").text
    cli("put", "-", f"{top}/a/b/{DECOMPOSED}", stdin=b"one")
    cli("append", f"{sub}/{COMPOSED}", "-", stdin=b" two")
    cli("write", f"{top}//a/./x/../b/{COMPOSED}", "-", "--offset", 0, stdin=b"O")
    assert cli("get", cli("cap", "read", f"{sub}/{DECOMPOSED}").text).stdout == b"One two"
    assert grid.open(f"{top}/a/b/{COMPOSED}").read() == b"One two"
    assert cli("ls", "-r", top).text.split() == ["a", "a/b", f"a/b/{DECOMPOSED}"]
    (row,) = json.loads(cli("ls", "-l", "--json", sub).stdout)
    assert (row["name"], row["kind"], row["size"]) == (DECOMPOSED, "file", 7)


def test_read_only_access_holds_all_the_way_down(grid, root):
    (root / "a/b").mkdir(parents=True)
    file = (root / "a/b/c").create(b"text")
    shared = grid.path(root.cap().read_cap())
    assert (shared / "a/b/c").open().read() == b"text"
    assert {type(entry.cap) for _, entry in shared.walk()} == {ReadCap}
    assert file.cap.body not in grid.open((shared / "a/b").cap()).read()
    for change in (
        lambda: (shared / "a/b/c").put(b"x"),
        lambda: (shared / "a/b/d").create(),
        lambda: (shared / "a/b/c").remove(),
        lambda: (shared / "a/b/c").rename(root / "taken"),
    ):
        with pytest.raises(tenfold.RefusedError):
            change()


async def test_two_devices_that_add_at_once_both_succeed(shared_grid, second_device, root):
    async def add(home, prefix):
        async with tenfold.connect(home) as grid:
            place = grid.path(root.twin.root)
            made = await (place / "shared").mkdir(exist_ok=True)
            await asyncio.gather(*((place / f"{prefix}{number}").create() for number in range(40)))
            return made

    first, second = await asyncio.gather(add(shared_grid.home, "a"), add(second_device, "b"))
    assert first == second
    assert set(names(root)) == {"shared", *(f"{prefix}{number}" for prefix in "ab" for number in range(40))}


async def test_a_change_to_100_000_entries_moves_less_than_a_segment(shared_grid, sending):
    child = WriteCap(bytes(32))

    async def fill(rows):
        for number in range(100_000):
            await rows.set(f"{number:06}", Entry.for_cap("", child))

    async with tenfold.connect(shared_grid.home) as grid:
        directory = await grid.create(directory=True)
        await grid.directory(directory.cap).edit(fill)
    with sending() as sent:
        async with tenfold.connect(shared_grid.home) as grid:
            await (grid.path(directory.cap) / "050000").rename(grid.path(directory.cap) / "new")
    assert 10_000 < sent.bytes < 128 * 1024
    async with tenfold.connect(shared_grid.home) as grid:
        listed = [entry.name for entry in await grid.path(directory.cap).entries()]
        assert listed == [*(f"{number:06}" for number in range(100_000) if number != 50_000), "new"]
        await grid.file(directory.cap).delete()


def test_a_set_time_holds_until_the_file_changes(root):
    file = (root / "a").create(b"x", mode=0o600, mtime_ns=5)
    assert ((root / "a").info().mtime_ns, (root / "a").entry().mode) == (5, 0o600)
    assert file.append(b"y").modified_ns == (root / "a").info().mtime_ns > 10**18


def describe(top):
    found = {}
    for path in top.rglob("*"):
        content = os.readlink(path) if path.is_symlink() else path.is_file() and path.read_bytes()
        found[path.relative_to(top)] = content, path.lstat().st_mode, path.lstat().st_mtime_ns
    return found


def test_a_tree_goes_up_across_and_down_unchanged(cli, root, tmp_path):
    rng = random.Random(0)
    (tree := tmp_path / "tree").joinpath("a/b/empty").mkdir(parents=True)
    for number in range(60):
        (tree / rng.choice(["", "a", "a/b"]) / f"f {number}").write_bytes(rng.randbytes(rng.choice([0, 10, 9000])))
    for name in ("-", "a:b", "line\nbreak", "[x]*", COMPOSED):
        (tree / name).write_text(name)
    (tree / "large").write_bytes(rng.randbytes(2_500_000))
    (tree / "large").chmod(0o500)
    (tree / "a/link").symlink_to("../missing")
    cli("cp", "-r", tree, root.cap())
    kept = (root / "tree/a:b").cap()
    (tree / "a:b").write_text("changed")
    cli("cp", "-r", tree, root.cap())
    assert (root / "tree/a:b").cap() == kept
    cli("cp", "-r", f"{root.cap()}/tree", f"{root.cap()}/copy")
    cli("rm", "-r", f"{root.cap()}/tree")
    cli("cp", "-r", f"{root.cap().read_cap()}/copy", tmp_path / "back")
    assert describe(tmp_path / "back") == describe(tree)


def test_cp_names_what_it_cannot_copy_and_copies_the_rest(fails, root, tmp_path):
    for name in ("good", COMPOSED, DECOMPOSED, os.fsdecode(b"latin\xe9")):
        (tmp_path / name).write_bytes(b"x")
    os.mkfifo(tmp_path / "pipe")
    line = fails(2, "cp", "-r", f"{tmp_path}/.", root.cap())
    assert all(cause in line for cause in ("but 3", "same name", "UTF-8", "not a file"))
    assert names(root) == [DECOMPOSED, "good"]
    assert "into itself" in fails(2, "cp", "-r", root.cap(), (root / "inside").mkdir())


def test_a_download_never_writes_through_a_symlink_that_it_finds(cli, root, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "file").write_text("mine")
    (out := tmp_path / "out").mkdir()
    (out / "sub").symlink_to(outside)
    (out / "file").symlink_to(outside / "file")
    (root / "sub").mkdir()
    (out / "private").touch(0o600)
    for name in ("file", "sub/file", "private"):
        (root / name).create(b"theirs", mode=0o4755)
    cli("cp", "-r", root.cap(), out)
    assert ((outside / "file").read_text(), (out / "sub/file").read_text()) == ("mine", "theirs")
    assert not (out / "file").stat().st_mode & 0o4000
    assert (out / "private").stat().st_mode & 0o777 == 0o600


def test_mv_keeps_the_cap_and_rm_frees_only_what_has_no_other_name(cli, fails, root, grid):
    top = root.cap()
    (root / "d/e").mkdir(parents=True)
    moved, old, linked = (root / "a").create(b"a"), (root / "d/a").create(b"old"), grid.create(b"a friend's")
    cli("ln", linked.cap, f"{top}/d/e/linked")
    assert "already exists" in fails(2, "mv", f"{top}/a", f"{top}/d")
    cli("mv", "-f", f"{top}/a", f"{top}/d")
    assert (names(root), (root / "d/a").entry().cap, moved.read(), old.read()) == (["d"], moved.cap, b"a", b"a")
    assert "-r" in fails(2, "rm", f"{top}/d")
    cli("rm", "-r", "--final", f"{top}/d")
    assert (names(root), linked.read()) == ([], b"a friend's")
    for freed in (moved, old):
        with pytest.raises(tenfold.NotFoundError):
            freed.read()


def test_bad_paths_give_one_line_and_change_nothing(fails, root, tmp_path):
    top = root.cap()
    (root / "d/e").mkdir(parents=True)
    (root / "f").create(b"x")
    (root / "l").symlink("f")

    def tree():
        return [(path.twin, entry.cap, entry.mode, entry.target, entry.owned) for path, entry in root.walk()]

    before = tree()
    for cause, *command in [
        ("CAP/nothing does not exist", "get", f"{top}/nothing/x"),
        ("does not exist", "rm", f"{top}/nothing"),
        ("does not exist", "mv", f"{top}/nothing", f"{top}/d"),
        ("does not exist", "put", "-", f"{top}/nothing/x"),
        ("a file's name", "put", "-", f"{top}/new/"),
        ("already exists", "mkdir", f"{top}/f"),
        ("not a directory", "mkdir", "-p", f"{top}/f/x"),
        ("is a directory", "put", "-", f"{top}/d"),
        ("is a symlink", "get", f"{top}/l"),
        ("above", "ls", f"{top}/.."),
        ("255 bytes", "mkdir", f"{top}/{'é' * 128}"),
        ("into itself", "mv", f"{top}/d", f"{top}/d/e"),
        ("-r", "cp", f"{top}/d", tmp_path),
        ("on the grid", "cp", tmp_path, tmp_path / "x"),
        ("no alias 'nobody'", "ls", "nobody:x"),
        ("end in the name", "rm", "-r", f"{top}/"),
        ("end in the name", "rm", "-r", f"{top}/f", f"{top}/d/e/.."),
        ("is an alias", "rm", "-r", "home:"),
    ]:
        assert cause in fails(2, *command)
    assert tree() == before


def test_bytes_cannot_be_written_over_a_directory(grid, root):
    (root / "a").create()
    file = grid.open(root.cap())
    for change in (lambda: file.append(b"x"), lambda: file.truncate(0), lambda: file.replace(b"x")):
        with pytest.raises(IsADirectoryError):
            change()
    assert names(root) == ["a"]


def test_ls_shows_a_name_as_text(cli, root):
    (root / "a\x1b[2J\nb").create()
    assert cli("ls", root.cap()).text == r"'a\x1b[2J\nb'"


def test_ls_quotes_no_space_or_joiner_of_ordinary_writing_but_does_a_reversal(cli, root):
    names = ["9.41\u202fAM.png", "議事録\u3000一月", "\u0645\u06cc\u200c\u0631\u0648\u0645", "n°\u00a012"]
    for name in (*names, "photo\u202egpj.exe"):
        (root / name).create()
    assert set(cli("ls", root.cap()).text.split("\n")) == {*names, r"'photo\u202egpj.exe'"}


def test_the_recovery_code_alone_brings_aliases_and_files_back(cli, fails, grid, second_device):
    other = {"TENFOLD_HOME": str(second_device)}
    assert cli("alias", "create", "papers").stdout == cli("mkdir", "papers:2027").stdout == b""
    cli("put", "-", "papers:2027/ledger", stdin=b"balance")
    assert cli("get", "papers:/2027/ledger", env=other).stdout == b"balance"
    cli("alias", "add", "news:", stdin=f" {grid.create(b'today').cap.read_cap()}\r\n".encode(), env=other)
    assert cli("get", "news:").stdout == b"today"
    assert {"name": "news", "kind": "file", "access": "read"} in json.loads(cli("alias", "list", "--json").stdout)
    assert "already exists" in fails(2, "alias", "create", "papers")
    cap = cli("alias", "remove", "papers").text
    fails(2, "ls", "papers:", env=other)
    assert cli("ls", cap).text == "2027"
    assert not any(path.stat().st_mode & 0o077 for path in [second_device, *second_device.rglob("*")])


def test_check_and_repair_cover_a_tree_and_report_bad_news(make_grid):
    live = make_grid()
    top = live.cli("mkdir").text
    live.cli("mkdir", f"{top}/d")
    for name in ("d/kept", "d/gone"):
        live.cli("put", "-", f"{top}/{name}", stdin=b"x")
    live.cli("repair", "-r", top)
    assert live.cli("check", "-r", top).text == "4 of 4 files and directories have all 10 shares"
    live.cli("rm", live.cli("cap", "write", f"{top}/d/gone").text)
    live.kill(0, 1)
    report = json.loads(live.cli("check", "-r", "--json", live.cli("cap", "read", top).text, code=3).stdout)
    assert [row["path"] for row in report["files"] if "error" in row] == ["d/gone"]
    assert {row["path"]: row["shares"] for row in report["files"]}.items() >= {".": 8, "d": 8, "d/kept": 8}.items()
    verify = live.cli("cap", "verify", f"{top}/d/kept").text
    live.kill(*range(2, 8))
    report = json.loads(live.cli("check", verify, "--json", code=3).stdout)
    assert {holder["id"] for holder in report["servers"]} == {server.id for server in live.servers[8:]}
    assert json.loads(live.cli("check", f"{top}/d/kept", "--json", code=3).stdout)["shares"] == 0


def test_cp_copies_the_rest_of_its_arguments_too(fails, root, tmp_path):
    for name in ("good", os.fsdecode(b"latin\xe9")):
        (tmp_path / name).write_bytes(b"x")
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "dangling").symlink_to("nowhere")
    assert "but 3" in fails(2, "cp", "-r", *sorted(tmp_path.iterdir()), f"{root.cap()}/")
    assert names(root) == ["good"]


def test_a_repeated_copy_saves_only_what_differs(cli, root, tmp_path):
    (tree := tmp_path / "tree").joinpath("sub").mkdir(parents=True)
    for name in ("same", "sub/same", "disguised", "changed there"):
        (tree / name).write_bytes(b"old")
    (tree / "link").symlink_to("same")

    def versions():
        return {path.twin.names[1:]: path.info(entry).version for path, entry in (root / "tree").walk()}

    cli("cp", "-r", tree, root.cap())
    before = versions()
    cli("cp", "-r", tree, root.cap())
    assert versions() == before
    cli("cp", "-r", f"{root.cap()}/tree", back := tmp_path / "back")
    inodes = {path: path.stat().st_ino for path in back.rglob("same")}
    for top in (tree, back):
        times = (top / "disguised").stat()
        (top / "disguised").write_bytes(top.name[:3].encode())
        os.utime(top / "disguised", ns=(times.st_atime_ns, times.st_mtime_ns))
    (root / "tree/changed there").put(b"new")
    cli("cp", "-r", tree, root.cap())
    assert {names for names, version in versions().items() if version != before[names]} == {
        (),
        ("disguised",),
        ("changed there",),
    }
    cli("cp", "-r", f"{root.cap()}/tree/.", back)
    assert describe(back) == describe(tree)
    assert inodes == {path: path.stat().st_ino for path in inodes}


def test_a_directory_tells_nothing_of_what_was_erased_from_a_copied_file(cli, grid, root, tmp_path):
    """The same content leaves different digests, so no guess can be tested against one."""
    (tmp_path / "note").write_text("the code is 4711")
    cli("cp", tmp_path / "note", f"{root.cap()}/note")
    file, first = (root / "note").open(), (root / "note").entry()
    assert first.digest_at(file.stat()) == hashlib.sha256(b"the code is 4711").digest()[:20]
    blanked = file.write(12, b"____")
    assert hashlib.sha256(b"the code is 4711").digest()[:8] not in grid.open(root.cap().read_cap()).read()
    assert not first.digest_at(blanked)
    cli("cp", tmp_path / "note", f"{root.cap()}/note")
    assert first.digest != (root / "note").entry().digest


def test_mv_reports_sources_whose_names_collide(fails, root):
    for name in ("a", "b", "into"):
        (root / name).mkdir()
    (root / "a" / COMPOSED).create(b"a")
    (root / "b" / DECOMPOSED).create(b"b")
    top = root.cap()
    assert "same name" in fails(2, "mv", "-f", f"{top}/a/{COMPOSED}", f"{top}/b/{DECOMPOSED}", f"{top}/into")
    assert names(root / "into") == []


def test_a_rename_can_change_the_form_of_a_name_or_keep_the_targets_cap(root):
    shared = (root / COMPOSED).create(b"old")
    (root / COMPOSED).rename(root / DECOMPOSED)
    (root / "temporary").create(b"new", mode=0o600)
    (root / "temporary").rename(root / COMPOSED)
    assert (names(root), shared.read(), (root / COMPOSED).entry().mode) == ([DECOMPOSED], b"new", 0o600)


def test_a_directory_cannot_be_moved_under_itself_by_another_cap(grid, root):
    inner = (root / "a/b").mkdir(parents=True)
    with pytest.raises(OSError, match="into itself"):
        (root / "a").rename(grid.path(inner) / "a")
