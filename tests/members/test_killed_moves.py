"""A real process is killed after each save of a move. Others then go on working, by names and by caps."""

import itertools
import multiprocessing
import signal

import pytest

import tenfold
from tests.frozen.make_half_done import _die_after


@pytest.fixture
def killed(shared_grid, grid):
    """Gives a tree for each save after which the command can die, and the cap that was handed out for `a/f`."""

    def killed(command):
        for saves in itertools.count(1):
            root = grid.path(grid.create(directory=True).cap)
            for name in "ab":
                (root / name).mkdir()
            (root / "b/old").create(b"old")
            cap = (root / "a/f").create(b"draft").cap
            save(root / "a/f", b"text")
            arguments = saves, shared_grid.home, root.cap(), command
            process = multiprocessing.get_context("spawn").Process(target=_die_after, args=arguments)
            process.start()
            process.join()
            assert process.exitcode in (0, -signal.SIGKILL)
            yield root, cap
            if not process.exitcode:
                return

    return killed


def save(path, text):
    (path.parent / "tmp").create(text)
    (path.parent / "tmp").rename(path)


def texts(grid, root):
    """By the read cap, which finishes nothing."""
    found = grid.path(root.cap().read_cap()).walk()
    return {"/".join(path.twin.names): path.open().read() for path, _ in found if len(path.twin.names) == 2}


def test_the_file_has_one_name_whose_cap_follows_its_saves_and_ends_with_it(grid, killed):
    names = []
    for root, cap in killed("mv a/f b/f"):
        (name,) = texts(grid, root).keys() - {"b/old"}
        names.append(name)
        assert grid.open(cap).read() == b"text"
        save(root / name, b"later")
        assert (texts(grid, root), grid.open(cap).read()) == ({name: b"later", "b/old": b"old"}, b"later")
        (root / name).remove(final=True)
        with pytest.raises(tenfold.NotFoundError):
            grid.open(cap).read()
    assert names == sorted(names) and names.count("a/f") >= 2 and names.count("b/f") >= 4


def test_a_replaced_file_changes_at_the_same_moment_and_loses_no_later_append(grid, killed):
    outcomes = set()
    for root, _ in killed("mv a/f b/old"):
        before = texts(grid, root)
        assert before in ({"a/f": b"text", "b/old": b"old"}, {"b/old": b"text"})
        outcomes.add(len(before))
        (root / "b/old").open().append(b"+")
        assert texts(grid, root) == before | {"b/old": before["b/old"] + b"+"}
    assert outcomes == {1, 2}
