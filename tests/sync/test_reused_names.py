"""A directory keeps its cap through a rename, also if another has taken its old name before the next pass."""

import random

import pytest

from tenfold import Kind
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
