"""A directory keeps its cap through a rename, also if another has taken its old name before the next pass."""

import random
import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from tenfold import Kind
from tenfold.cli.main import main
from tenfold.frontends.sync.disk import identities, system
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tests.sync import model
from tests.sync.test_planner import Pair


@pytest.mark.parametrize(
    ("command", "place"),
    [
        ("mv accounts 2026 && mkdir accounts", "2026"),
        ("mkdir old && mv accounts old/ && mkdir accounts", "old/accounts"),
        ("mv accounts t && mkdir accounts && mv t accounts/2026", "accounts/2026"),
        ("mv accounts 2026 && mv private accounts", "2026"),
        ("mv accounts t && mv private accounts && mv t private", "private"),
    ],
)
def test_a_new_directory_is_not_shared_with_those_who_had_the_old_one(a, b, root, on_grid, command, place):
    a.write({"accounts/sums": b"for the auditor", "private/sums": b"private"}), a.once(), b.once()
    shared, inode = (root / "accounts").cap(), (b / "accounts").stat().st_ino
    a.shell(command), a.write({"accounts/salaries": b"private"})
    files = a.files()
    a.once(), b.once()
    assert (root / place).cap() == shared and (b / place).stat().st_ino == inode
    assert a.files() == b.files() == on_grid() == files and not root.trash()


@pytest.mark.parametrize(
    "command",
    [
        "rm -r accounts && mv private accounts",
        "mv accounts/part t && rm -r accounts && mv t accounts",
        "mv accounts old.tmp && mkdir accounts",
        "mv accounts .. && mkdir accounts",
        "rm -r accounts && mkdir accounts",
    ],
)
@pytest.mark.parametrize("is_edited", [False, True])
def test_nor_if_the_old_one_has_left_the_folder(a, root, on_grid, command, is_edited):
    a.write({"accounts/sums": b"sums", "accounts/part/x": b"x", "private/sums": b"private", "other": b""}), a.once()
    shared = (root / "accounts").cap()
    a.shell(command), a.write({"accounts/salaries": b"private"})
    if is_edited:
        (root / "accounts/sums").put(b"theirs")
    mine = {path: content for path, content in a.files().items() if not path.startswith("old.tmp")}
    a.once(code=int("old.tmp" in command))
    assert (root / "accounts").cap() != shared and (b"theirs" in on_grid().values()) == is_edited
    assert {path: content for path, content in on_grid().items() if "(replaced " not in path} == mine


@pytest.mark.parametrize("old", [{}, {"site/index": b"old"}], ids=["empty", "same names"])
def test_nor_whatever_the_old_one_held(a, b, root, on_grid, old):
    a.shell("mkdir site"), a.write(old | {"other": b""}), a.once(), b.once()
    shared = (root / "site").cap()
    a.shell("rm -r site && mkdir site"), a.write({"site/index": b"private"})
    assert "is not shared as the old one was" in a.once()
    b.once()
    assert (root / "site").cap() != shared
    assert a.files() == b.files() == on_grid() == {"site/index": b"private", "other": b""}


def test_a_directory_that_is_put_back_from_a_backup_loses_nothing_and_the_end_of_sharing_is_told(a, root, on_grid):
    backed_up = {"site/deep/index": b"Monday's", "site/news": b"news", "other": b""}
    a.write(backed_up), a.once(), a.shell("cp -a site ../backup")
    a.write({"site/deep/index": b"Tuesday's"}), a.once()
    shared = (root / "site/deep/index").cap()
    (root / "site/news").put(b"a colleague's")
    a.shell("rm -r site && cp -a ../backup site")
    assert "is not shared as the old one was" in a.once()
    for item in root.trash():
        (root / item.path).restore()
    assert backed_up.items() <= on_grid().items() and {b"Tuesday's", b"a colleague's"} <= {*on_grid().values()}
    assert (root / "site/deep/index").cap() != shared


def test_a_folder_whose_only_directory_is_made_anew_has_not_been_emptied(a, root, on_grid):
    a.write({"site/one": b"1", "site/two": b"2", "site/three": b"3"}), a.once()
    shared, files = (root / "site").cap(), {"site/one": b"private", "site/two": b"2"}
    a.shell("rm -r site"), a.write(files), a.once()
    assert (root / "site").cap() != shared and a.files() == on_grid() == files
    (old := root / min(item.path for item in root.trash())).restore()
    assert old.cap() == shared and len(old.entries()) == 3


def test_a_scan_of_one_name_notices_a_new_directory_that_has_the_old_ones_inode(tmp_path):
    (tmp_path / "site").mkdir()
    with closing(Folder(tmp_path, None)) as folder:
        (local := LocalTree(tmp_path, folder.record.synced)).scan([""])
        new = local.nodes["site"]
        local.nodes["site"] = replace(new, identity=f"{(tmp_path / 'site').stat().st_ino}:1")
        (tmp_path / "site/salaries").touch()
        assert local.replaced_above("site/salaries") == "site"
        local.scan(["site/index"])
        assert local.nodes["site"] == new


def test_a_folder_that_is_copied_to_another_disk_keeps_every_cap(a, root, tmp_path):
    a.write({"site/deep/index": b"index"}), a.shell("mkdir inbox"), a.once()
    caps = {path: (root / path).cap() for path in ("site", "site/deep", "site/deep/index", "inbox")}
    a.top = shutil.copytree(a.top, tmp_path / "copy")
    a.once()
    assert caps == {path: (root / path).cap() for path in caps} and not root.trash()


@pytest.mark.parametrize(
    ("disk", "was", "now", "is_another"),
    [
        ("ext4", "7:200", "7:300", True),
        ("ext4", "7:200", "8:200", True),
        ("ext4", "7:50", "7:300", True),
        ("apfs", "7:200", "7:150", False),
        ("apfs", "7:200", "8:150", True),
        ("overlay", "7:50", "7:300", False),
        ("overlay", "7:200", "8:200", False),
        ("overlay", "7:200", "7:300", True),
        ("overlay", "7:200", "", False),
        ("cifs", "7:200", "8:200", False),
        ("cifs", "7:50", "8:300", True),
    ],
)
def test_an_identity_that_the_disk_itself_changes_ends_no_sharing(tmp_path, monkeypatch, disk, was, now, is_another):
    monkeypatch.setattr(identities, "disks_of", lambda place: [[disk, "", ""]])
    monkeypatch.setattr(identities, "mounted_since", lambda place: 100)
    assert identities.Identities(tmp_path, keeps_ctime=True).is_another(was, now) == is_another


@pytest.fixture(params=["no births", "copied", "record deleted", "record restored"])
def blur(request, a, tmp_path, monkeypatch):
    """`blur()` leaves the folder unable to tell a new directory by its identity."""

    def blur():
        if request.param == "copied":
            a.top = shutil.copytree(a.top, tmp_path / "copy")
        elif request.param == "record deleted":
            a.shell("rm -r .tenfold-sync")
        elif request.param == "record restored":
            a.shell("mv .tenfold-sync ../old && cp -a ../old .tenfold-sync")

    if request.param == "no births":
        monkeypatch.setattr(system, "_birth", lambda path, found: (None, 0))
    return blur


@pytest.mark.parametrize("is_same", [False, True])
async def test_a_new_directory_is_not_shared_where_identities_do_not_last(a, root, on_grid, blur, is_same):
    a.write(old := {"site/index": b"old", "other": b"", "mine": b"private"}), await a.once_in_process()
    shared = (root / "site").cap()
    a.shell("rm -r site"), a.write({"site/salaries": b"private", "site/index": b"private"}), a.shell("mv mine site")
    blur(), a.write(elsewhere := {"elsewhere": b"goes on"})
    for _ in range(2):
        assert f"tenfold sync --release {a / 'site'}" in (await a.once_in_process()).problems["site"]
        assert on_grid() == old | elsewhere
    main(["sync", "--release", str(a / "site")]) if is_same else a.shell("mv site own")
    assert not (await a.once_in_process()).problems
    assert on_grid() == a.files() and ((root / ("site" if is_same else "own")).cap() == shared) == is_same


async def test_nor_if_both_were_empty_at_the_next_pass(a, root, on_grid, blur):
    a.shell("mkdir inbox"), a.write({"other": b""}), await a.once_in_process()
    (root / "inbox").cap()
    a.shell("rmdir inbox && mkdir inbox"), blur()
    assert not (await a.once_in_process()).problems
    a.write({"inbox/salaries": b"private"})
    assert "inbox" in (await a.once_in_process()).problems and on_grid() == {"other": b""}


async def test_nor_is_a_file_in_it_that_has_a_shared_ones_name(a, root, on_grid, blur):
    a.write(old := {"site/index": b"old", "other": b""}), await a.once_in_process()
    (root / "site/index").cap()
    a.shell("rm -r site"), a.write({"site/index": b"private"}), blur()
    assert "site" in (await a.once_in_process()).problems and on_grid() == old


async def test_a_shared_directory_that_is_as_it_was_synced_needs_no_release(a, root, on_grid, blur):
    a.write({"site/index": b"old", "other": b""}), await a.once_in_process()
    shared = (root / "site").cap()
    blur(), await a.once_in_process(), a.write({"site/news": b"for all"})
    assert not (await a.once_in_process()).problems
    assert on_grid() == a.files() and (root / "site").cap() == shared


def test_a_directory_stays_shared_on_a_disk_where_changing_its_files_changes_its_identity():
    pair = Pair("inbox/", "inbox/old", "other", on_fat=True)
    shared = pair.world.grid.all()["inbox"]
    pair.a.take("inbox/old"), pair.a.add("inbox/new", pair.a.new(Kind.FILE, b"new"))
    pair.a.all()["inbox"].identity = "as on FAT after a write"
    assert pair.settle().keys() == {"inbox/new", "other"} and pair.world.grid.all()["inbox"] is shared


def test_any_renames_between_two_passes_keep_every_cap_although_the_device_dies():
    for seed in range(300):
        rng, pair = random.Random(seed), Pair("a/", "a/f", "a/c/", "a/c/g", "b/", "b/h", "c/", "c/i")
        caps = {thing: pair.world.grid.all()[path] for path, thing in pair.a.all().items()}
        for _ in range(rng.randint(1, 6)):
            directories = [path for path, thing in pair.a.all().items() if thing.kind is Kind.DIRECTORY]
            to = f"{rng.choice(['', *directories])}/{rng.choice('abcd')}".lstrip("/")
            try:
                pair.a.move(source := rng.choice(directories[1:]), to)
            except model.Refused:
                continue
            if rng.random() < 0.4:
                pair.a.add(source, pair.a.new(Kind.DIRECTORY))
        wanted = pair.a.picture()
        for _ in range(rng.randrange(10)):
            if pair.a.look():
                pair.a.dying = rng.random() < 0.5
                pair.a.step(rng)
        pair.settle()
        now = pair.world.grid.all()
        assert pair.a.picture() == wanted, seed
        assert all(now[path] is caps[thing] for path, thing in pair.a.all().items() if thing in caps), seed


def test_directories_whose_identities_a_new_mount_has_swapped_are_not_moved():
    pair = Pair("team/", "team/doc", "own/", "own/doc", on_fat=True)
    things = pair.a.all()
    things["team"].identity, things["own"].identity = things["own"].identity, things["team"].identity
    things["team/doc"].identity, things["own/doc"].identity = "renumbered 1", "renumbered 2"
    pair.settle()
    assert pair.done == []
