"""What a device has left out stays out, and what becomes left out has not been deleted."""

import contextlib
import errno
import os
import random
import shutil
import time

import pytest

from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.leaving_out.exclusions import ask_to_release
from tenfold.frontends.sync.trees import Local, Remote, Synced, above, name_of
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for

LIST = ".tenfoldignore"
SECRET = b"secret"


def sync(*devices):
    for device in devices:
        device.once()


def save(place, content):
    """As editors do, which gives it a new identity."""
    place.with_name("new.tmp").write_bytes(content)
    place.with_name("new.tmp").rename(place)


def test_lines_that_two_members_add_while_apart_both_hold(a, b, on_grid):
    a.write({LIST: b"build/\n", "x": b"x"})
    sync(a, b)
    a.write({LIST: b"build/\n.env\n", ".env": SECRET}), b.write({LIST: b"build/\n*.log\n", "b.log": SECRET})
    sync(b, a, b)
    a.write({"later/.env": SECRET})
    sync(a, b)
    (copy,) = b.status()["conflicts"]
    (b / copy).unlink()
    sync(b, a, b)
    save(a / ".env", SECRET)
    sync(a)
    assert SECRET not in on_grid().values()
    assert list(a.status()["kept_out"]) == [".env", "later/.env"]
    said = run("sync", "--status", a.top).text
    assert "except for 2 kept out" in said and "line 2: .env" in said and "all synced" not in said
    run("sync", "--release", ".env", cwd=a.top)
    sync(a, b)
    assert [path for path, content in b.files().items() if content == SECRET and path != "b.log"] == [".env"]


def test_a_colleagues_renames_send_nothing_even_after_the_database_is_lost(a, b, on_grid):
    a.write({LIST: b"/project/private/\n/project/key\n", "project/x": b"x"})
    a.write({"project/private/pay": SECRET, "project/key": SECRET})
    sync(a, b)
    for old, new in ("project", "renamed"), ("renamed", "again"):
        (b / old).rename(b / new)
        sync(b, a)
        save(a / new / "key", SECRET)
    for path in a.top.glob(".tenfold-sync/synced.db*"):
        path.unlink()
    sync(a)
    assert on_grid().keys() == {LIST, "again/x"} and (a / "again/private/pay").exists()
    assert list(a.status()["kept_out"]) == ["again/key", "again/private"]
    assert "kept out; release that" in run("sync", "--release", a / "again/private/pay", code=2).stderr.decode()


def test_a_running_folder_shows_each_rule_and_follows_a_release(a, b):
    a.write({LIST: b"# Mine\n*.key\n", "a.key": SECRET, "b.key": SECRET, "x~": b"x"})
    a.start(), b.start()
    wait_for(lambda: LIST in b.files())
    rule = f"{LIST}, line 2: *.key"
    assert a.status()["left_out"] == {"a.key": rule, "b.key": rule, "x~": "a default rule: *~"}
    assert f"left out a.key: {rule}" in run("sync", "--status", a.top).text
    assert rule in run("sync", "--release", a / "a.key", code=2).stderr.decode()
    for wrong in a / "absent", a.home:
        run("sync", "--release", wrong, code=2)
    b.write({LIST: b"!*~"})
    wait_for(lambda: list(a.status()["kept_out"]) == ["a.key", "b.key", "x~"])
    run("sync", "--release", a / "a.key")
    a.write({"new.key": b"new"})
    b.wait_until_it_has({LIST: b"!*~", "a.key": SECRET, "new.key": b"new"})


@pytest.mark.parametrize("seed", range(2))
def test_nothing_is_sent_while_a_colleague_renames_and_changes_the_list_and_the_device_is_killed(a, b, on_grid, seed):
    rng = random.Random(seed)
    a.write({LIST: b"/p/q/private/\n/p/q/key\n", "p/q/x": b"x", "p/q/private/pay": SECRET, "p/q/key": SECRET})
    sync(a, b)
    a.start(), b.start()
    for number in range(60):
        luck = rng.random()
        with contextlib.suppress(FileNotFoundError, StopIteration):
            if luck < 0.3:
                directory = rng.choice(next(b.top.rglob("x")).parents[:2])
                directory.rename(directory.with_name(f"d{number}"))
            elif luck < 0.5:
                rng.choice([a, b]).write({LIST: rng.choice([b"", b"key", b"private/", b"!key\n!private"])})
            elif luck < 0.9:
                save(next(a.top.rglob("key")), SECRET)
            else:
                a.kill(), a.start()
        time.sleep(rng.choice([0, 0.05, 0.5]))
    a.kill(), b.kill()
    sync(b, a, b, a)
    assert SECRET not in on_grid().values() and b"x" in on_grid().values()
    assert list(a.files().values()).count(SECRET) >= 2


def test_a_line_that_the_member_removes_and_releases_at_once_is_synced(a, on_grid):
    a.write({LIST: b"data*\n", "data/data.csv": b"1"})
    sync(a)
    (a / LIST).unlink()
    run("sync", "--release", a / "data")
    sync(a)
    assert on_grid() == {"data/data.csv": b"1"}


@pytest.mark.parametrize("name", ["x.tmp", "x.part"])
def test_saving_through_a_name_that_is_left_out_is_an_edit(a, on_grid, name):
    a.write({LIST: b"*.part\n*.tmp\n", "x": b"old", name: b"new", "download.tmp": b"whole"})
    sync(a)
    (a / name).rename(a / "x"), (a / "download.tmp").rename(a / "download")
    sync(a)
    (a / "x").rename(a / "y")
    sync(a)
    assert on_grid() == {LIST: b"*.part\n*.tmp\n", "y": b"new", "download": b"whole"}


def test_a_left_out_directory_that_takes_a_synced_ones_name_stays_out(a, on_grid):
    a.write({LIST: b"/private", "private/pay": SECRET, "docs/x": b"x", "y": b"y"})
    sync(a)
    shutil.rmtree(a / "docs"), (a / "private").rename(a / "docs")
    sync(a)
    assert SECRET not in on_grid().values() and list(a.status()["kept_out"]) == ["docs"]


@pytest.mark.parametrize(
    "bad", [b"*.[a-Z]", b"build\\", b"*a" * 60 + b"*b", b"caf\xe9", b"[", b"!"], ids=lambda bad: repr(bad[:8])
)
def test_a_bad_line_stops_nothing_and_spoils_no_other(a, b, on_grid, bad):
    files = {LIST: bad + b"\n.env\n", "a" * 200: b"x"}
    a.write(files | {".env": SECRET})
    said = a.once()
    sync(b)
    assert b.files() == on_grid() == files
    assert ("line 1" in said) == (bad in (b"build\\", b"caf\xe9", b"["))


@pytest.mark.parametrize("fault", ["symlink", "250 kB"])
def test_a_list_that_cannot_be_used_holds_back_only_new_files_until_it_is_mended_on_the_grid(a, root, on_grid, fault):
    a.write({"x": b"old"})
    sync(a)
    (outside := a.home / "outside").write_text("x\n")
    (a / LIST).symlink_to(outside) if fault == "symlink" else a.write({LIST: b"x\n" * 130_000})
    a.write({"x": b"edited", "new": b"new", ".env": SECRET})
    (root / "theirs").create(b"theirs")
    assert fault in a.once(code=1)
    assert on_grid().keys() - {LIST} == {"x", "theirs"} and on_grid()["x"] == b"edited" and (a / "theirs").exists()
    (root / LIST).remove(), (root / LIST).create(b".env")
    sync(a)
    assert on_grid() == {LIST: b".env", "x": b"edited", "theirs": b"theirs", "new": b"new"}


def test_a_list_that_leaves_out_everything_can_be_mended_on_the_grid(a, root):
    (root / LIST).create(b"*"), (root / "x").create(b"x")
    sync(a)
    (root / LIST).open().replace(b"*.o")
    sync(a)
    assert a.files() == {LIST: b"*.o"} and a.status()["kept_out"].keys() == {"x"}
    run("sync", "--release", a / "x"), sync(a)
    assert a.files() == {LIST: b"*.o", "x": b"x"}


ALBUM = {LIST: b"/scratch/\n*.old\n", "album/one": b"1", "album/two": b"2", "x": b"x"}


def test_ordinary_names_are_not_taken_for_an_editors(a, b):
    a.write(ALBUM | {"invoices/4913/bill": b"bill"})
    sync(a, b)
    (a / "album").rename(a / "album ~remix~")
    sync(a, b)
    assert b.files() == a.files() and len(b.files()) == 5


@pytest.mark.parametrize(
    ("old", "new"), [("album", "album.tmp"), ("album", "album.old"), ("album", "scratch/a/b"), ("album/one", "one~")]
)
def test_what_is_moved_to_where_it_is_left_out_is_not_deleted(a, b, on_grid, old, new):
    a.write(ALBUM)
    (a / "scratch/a").mkdir(parents=True)
    sync(a, b)
    (a / old).rename(a / new)
    for _ in range(2):
        assert f"{old}: it was moved to {new!r}" in a.once(code=1)
    sync(b)
    assert b.files() == on_grid() == ALBUM
    (a / new).rename(a / old)
    sync(a)
    assert a.files() == on_grid() == ALBUM
    (a / old).rename(a / new)
    a.once(code=1)
    shutil.rmtree(b / "album")
    sync(b, a)
    assert (a / new).exists() and on_grid().keys() == {LIST, "x"}


def test_what_is_given_a_left_out_name_on_the_grid_stays_in_the_folder(a, root):
    a.write(ALBUM)
    sync(a)
    (root / "album").rename(root / "album.old")
    assert "moved on the grid to 'album.old'" in a.once(code=1)
    assert a.files() == ALBUM
    shutil.rmtree(a / "album")
    sync(a)
    assert (root / "album.old/one").open().read() == b"1"


def test_a_move_to_the_desktops_trash_is_a_deletion(a, on_grid):
    a.write(ALBUM)
    sync(a)
    (a / ".Trash-1000/files").mkdir(parents=True)
    (a / "album").rename(a / ".Trash-1000/files/album")
    sync(a)
    assert on_grid().keys() == {LIST, "x"}


class Scanned:
    """A folder with no grid. Its record makes each change of the list the member's own, or else a colleague's."""

    def __init__(self, top, whose="own"):
        self.top = top
        self._synced = {LIST: Synced(Local(Kind.FILE, b"other"), Remote(Kind.FILE))} if whose == "own" else {}
        (top / ".tenfold-sync").mkdir()
        self.restart()

    def restart(self):
        self.tree = LocalTree(self.top, dict(self._synced))

    def offered(self, *paths):
        """The contents that would be sent."""
        self.tree.scan(paths or [""])
        found = (self.top / path for path, node in self.tree.nodes.items() if not node.skip and path != LIST)
        return {place.read_bytes() for place in found if place.is_file()}


@pytest.mark.parametrize("change", ["list", "rename"])
@pytest.mark.parametrize("whose", ["own", "a colleague's"])
def test_what_was_made_just_before_a_change_and_never_scanned_stays_out(tmp_path, change, whose):
    folder = Scanned(tmp_path, whose)
    (tmp_path / "project").mkdir(), (tmp_path / LIST).write_text("/project/**/key")
    folder.offered()
    (tmp_path / "project/new").mkdir(), (tmp_path / "project/new/key").write_bytes(SECRET)
    time.sleep(0.02)  # The kernel's clock is coarse.
    (tmp_path / LIST).write_text("") if change == "list" else (tmp_path / "project").rename(tmp_path / "renamed")
    assert not folder.offered(LIST, "project", "renamed")


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.parametrize("whose", ["own", "a colleague's"])
def test_in_random_histories_only_a_release_lets_in_what_was_left_out(tmp_path, seed, whose):
    """Each content is written once. What no list has ever named must be offered, and nothing else.

    A line that a colleague has withdrawn may keep more out.
    """
    rng, folder, secret = random.Random(seed), Scanned(tmp_path, whose), set()
    ever_out, names = set(), (f"n{number}" for number in range(10**6))

    def everything():
        return sorted(place for place in tmp_path.rglob("n*") if ".tenfold-sync" not in place.parts)

    def contents(place):
        return {at.read_bytes() for at in (place, *place.rglob("*")) if at.is_file()}

    for _ in range(80):
        places, luck = everything(), rng.random()
        place, directory = rng.choice(places or [None]), rng.choice([tmp_path, *filter(os.path.isdir, places)])
        if luck < 0.25 or not place:
            (directory / (name := next(names))).write_text(name)
        elif luck < 0.4:
            (directory / next(names)).mkdir()
        elif luck < 0.55:
            listed = rng.sample(places, min(len(places), rng.randrange(3)))
            (tmp_path / LIST).write_text("".join(f"/{at.relative_to(tmp_path)}\n" for at in listed))
            ever_out |= {at for at in listed if not ever_out & set(at.parents) and not {*listed} & {*at.parents}}
        elif (
            luck < 0.8
            and not directory.is_relative_to(place)
            and not ever_out & {*place.parents, directory, *directory.parents}
        ):
            to = place.rename(directory / next(names))
            ever_out = {to / at.relative_to(place) if at.is_relative_to(place) else at for at in ever_out}
        elif luck < 0.9 and place.is_file():
            save(place, place.read_bytes())
        elif luck < 0.93 and place in ever_out and not any(at.is_relative_to(place) for at in ever_out - {place}):
            (tmp_path / LIST).write_text("")
            ask_to_release(tmp_path, str(place.relative_to(tmp_path)))
            ever_out.remove(place)
        else:
            folder.restart()
        secret = {content for at in ever_out for content in contents(at)}
        allowed = {content for at in everything() for content in contents(at)} - secret
        assert folder.offered() == allowed if whose == "own" else folder.offered() <= allowed


LINES = {
    "*.key": lambda name, is_directory: name.endswith(".key"),
    "*.pdf": lambda name, is_directory: name.endswith(".pdf"),
    "a*": lambda name, is_directory: name.startswith("a"),
    "b*/": lambda name, is_directory: name.startswith("b") and is_directory,
    "*.key/": lambda name, is_directory: name.endswith(".key") and is_directory,
}


@pytest.mark.parametrize("seed", range(40))
def test_in_random_histories_a_release_lets_in_one_thing_and_ends_only_its_lines(tmp_path, seed):
    """A thing is offered if it was released, or if no line that still held has named it while it was there."""

    def naming(name, is_directory):
        return {line for line in holding if LINES[line](name, is_directory)}

    rng, folder = random.Random(seed), Scanned(tmp_path, "a colleague's")
    listed, holding, mine, out = [], set(), {}, set()
    for number in range(40):
        name = f"{rng.choice('abc')}{number}{rng.choice(['.key', '.pdf', '.txt'])}"
        is_directory, luck = rng.random() < 0.4, rng.random()
        if luck < 0.15 or not number:  # A colleague's list, which a pass fetches.
            listed = rng.sample(sorted(LINES), rng.choice([0, 0, 1, 4]))
            folder.offered(), (tmp_path / LIST).write_text("\n".join(listed))
            holding |= set(listed)
            out |= {name for name in mine if naming(name, mine[name])}
        elif luck < 0.65:  # No pass sees it yet.
            is_directory and (tmp_path / name).mkdir()
            (tmp_path / name / "inside" if is_directory else tmp_path / name).write_text(name)
            mine[name] = is_directory
            out |= {name} if naming(name, is_directory) else set()
            continue
        elif luck < 0.9:  # The member releases their own, or else what only the grid has.
            if out and rng.random() < 0.5:
                is_directory = mine[name := rng.choice(sorted(out))]
            if naming(name, is_directory).isdisjoint(listed):
                ask_to_release(tmp_path, name, is_directory=is_directory)
                holding -= naming(name, is_directory)
                out.discard(name)
        if rng.random() < 0.5:
            folder.restart()
        assert folder.offered() == {name.encode() for name in mine.keys() - out}


def ask_as_release_040_does(top, path):
    """It gives no kind. The name keeps its place in the order, which 0.4.0 leaves to chance."""
    request = ask_to_release(top, path)
    request.rename(request.with_name(request.name.removesuffix("-file")))


@pytest.mark.parametrize("seed", range(100))
def test_in_random_trees_releases_take_turns_and_end_no_line_over_what_is_unseen(tmp_path, monkeypatch, seed):
    """The same rule, with several releases before a pass, requests of 0.4.0, and directories that cannot be read."""
    rng, folder = random.Random(seed), Scanned(tmp_path, "a colleague's")
    holding, mine, out, asked, unreadable = set(LINES), {}, set(), [], set()

    def refusing(call, directory_of):
        def refuse(place, **options):
            if directory_of(str(place)).removeprefix(f"{tmp_path}/") in unreadable:
                raise PermissionError(errno.EACCES, "Permission denied")
            return call(place, **options)

        return refuse

    def naming(path, is_directory):
        return {line for line in holding if LINES[line](name_of(path), is_directory)}

    def is_reached(path):
        return (out | unreadable).isdisjoint(above(path))

    def look():
        for path, is_directory in [one for one in asked if not naming(*one)]:
            asked.remove((path, is_directory)), out.discard(path)
        for path in sorted(mine):
            if is_reached(path) and naming(path, mine[path]):
                out.add(path)

    def make(name, is_directory):
        path = rng.choice(["", *(f"{at}/" for at in mine if mine[at])]) + name
        (tmp_path / path).mkdir() if is_directory else (tmp_path / path).write_text(path)
        mine[path] = is_directory
        if is_directory:  # So that it matters whether it can be read.
            (tmp_path / path / "inside").write_text(f"{path}/inside")
            mine[f"{path}/inside"] = False

    call, directory_of = rng.choice([("listdir", str), ("lstat", os.path.dirname)])  # Modes 000 and 444.
    monkeypatch.setattr(os, call, refusing(getattr(os, call), directory_of))
    (tmp_path / LIST).write_text("\n".join(LINES))
    folder.offered(), (tmp_path / LIST).write_text("")
    for turn in range(6):
        unreadable.clear()
        for number in range(10):
            make(f"{rng.choice('abcc')}{turn}{number}{rng.choice(['.key', '.pdf', '.txt'])}", rng.random() < 0.4)
        for path in rng.sample(sorted(out), min(len(out), rng.randrange(4))):
            if rng.random() < 0.3:
                ask_as_release_040_does(tmp_path, path)
            else:
                ask_to_release(tmp_path, path, is_directory=mine[path])
            asked.append((path, mine[path]))
        if rng.random() < 0.3:
            unreadable.add(rng.choice([path for path in mine if mine[path]] or ["absent"]))
        look()
        while asked and not any(is_reached(path) for path in unreadable & mine.keys() - out):
            holding -= naming(*max(asked, key=lambda one: one[1]))
            look()
        if rng.random() < 0.5:
            folder.restart()
        assert folder.offered() == {path.encode() for path in mine.keys() - out if not mine[path] and is_reached(path)}


@pytest.mark.parametrize(
    ("path", "content"),
    [("d/bank.key", SECRET), ("bank.key", SECRET * 500), ("bank.key", SECRET)],
    ids=["far", "large", "alike"],
)
def test_deleting_a_synced_file_of_a_withdrawn_line_lets_no_new_one_in(a, root, on_grid, path, content):
    a.write({"sample.key": b"sample"}), a.once()
    a.write({LIST: b"*.key\n", "x": b"x"}), a.once()
    (root / LIST).put(b""), a.once()
    (a / "sample.key").unlink(), a.write({path: content})
    a.once(), a.once()
    assert on_grid() == {LIST: b"", "x": b"x", "sample.key": b"sample"}


def test_a_synced_file_of_a_withdrawn_line_that_is_renamed_stays_out_until_it_is_released(a, root, on_grid):
    a.write({"team.key": b"first"}), a.once()
    a.write({LIST: b"*.key\n", "x": b"x"}), a.once()
    (root / LIST).put(b""), a.once()
    a.shell("mv team.key final.key && sed -i s/first/mine/ final.key")
    a.once()
    assert "final.key" in a.status()["kept_out"] and "final.key" not in on_grid()
    run("sync", "--release", a / "final.key")
    a.once()
    assert on_grid()["final.key"] == b"mine"
