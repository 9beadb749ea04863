"""A directory keeps its cap through a rename, also if another has taken its old name before the next pass."""

import random
from functools import partial

import pytest

from tenfold import Kind
from tenfold.frontends.sync.planner import plan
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


def test_one_that_is_made_anew_with_the_same_names_stays_shared(a, root):
    a.write({"site/index": b"old", "other": b""}), a.once()
    shared = (root / "site").cap()
    a.shell("rm -r site && mkdir site && echo new > site/index"), a.once()
    assert (root / "site").cap() == shared


def test_so_does_one_whose_files_have_all_changed_on_a_disk_where_that_changes_its_identity():
    pair = Pair("inbox/", "inbox/old", "other")
    pair.world.plan, shared = partial(plan, identities_last=False), pair.world.grid.all()["inbox"]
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
    pair = Pair("team/", "team/doc", "own/", "own/doc")
    things = pair.a.all()
    things["team"].identity, things["own"].identity = things["own"].identity, things["team"].identity
    things["team/doc"].identity, things["own/doc"].identity = "renumbered 1", "renumbered 2"
    pair.settle()
    assert pair.done == []
