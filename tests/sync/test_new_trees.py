"""A new tree takes one step, not a plan for each level, and only what is plain goes with it."""

import os

import pytest

from tenfold.client.directory.adding import planting
from tenfold.errors import OverloadedError
from tenfold.frontends.sync.acting import tree_steps
from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.planning import new_trees

TREE = {"t/a": b"1", "t/d/b": b"2", "t/d/e/c": b"", "t/d/e/f/g": b"4", "t/h/i": b"5"}


@pytest.fixture
def steps(monkeypatch):
    async def noted(self, step):
        found.append((step.do.name, step.path))
        await run(self, step)

    found, run = [], Steps.run
    monkeypatch.setattr(Steps, "run", noted)
    return found


async def test_a_tree_goes_up_in_one_step_and_its_directories_come_down_in_one(a, b, on_grid, steps):
    a.write(TREE), os.utime(a / "t/d", (10**9, 10**9)), os.chmod(a / "t/a", 0o755)
    await a.once_in_process(), await a.once_in_process()
    assert (steps, on_grid()) == ([("ADD_REMOTE", "t")], TREE)
    await b.once_in_process()
    assert b.files() == TREE and [path for do, path in steps if do == "ADD_LOCAL"] == ["t"]
    assert os.stat(b / "t/d").st_mtime == 10**9 and os.access(b / "t/a", os.X_OK)
    assert os.stat(b / "t/d/b").st_mtime_ns == os.stat(a / "t/d/b").st_mtime_ns


async def test_what_is_moved_left_out_large_or_beyond_the_limit_takes_its_own_way(a, root, on_grid, monkeypatch):
    a.write({"old/moved": b"moved", "other": b"", ".tenfoldignore": b"secret\n"}), a.once()
    cap = (root / "old/moved").entry().cap
    files = TREE | {"t/d/large": bytes(200_000), "t/x/y/z": b"z"}
    a.write(files | {"t/d/secret": b"secret"}), a.shell("mv old t/d/old; ln -s a t/link")
    monkeypatch.setattr(new_trees, "MOST_NAMES", 6)
    await a.once_in_process()
    assert on_grid() == files | {"t/d/old/moved": b"moved", "other": b"", ".tenfoldignore": b"secret\n"}
    assert (root / "t/d/old/moved").entry().cap == cap and (root / "t/link").entry().target == "a"


async def test_a_tree_that_is_cut_off_before_it_is_recorded_makes_no_conflict(a, on_grid, monkeypatch):
    def killed(*_):
        raise RuntimeError

    a.write(TREE)
    with monkeypatch.context() as patch, pytest.raises(RuntimeError):
        patch.setattr(tree_steps.TreeSteps, "_note", killed)
        await a.once_in_process()
    assert on_grid() == TREE
    a.write({"t/d/b": b"edited"}), a.shell("rm -r t/h"), a.once()
    assert (
        a.files() == on_grid() == {path: text for path, text in TREE.items() if path != "t/h/i"} | {"t/d/b": b"edited"}
    )


async def test_what_is_left_out_while_its_tree_is_sent_gets_no_name(a, on_grid, monkeypatch):
    async def ignoring(self):
        await build(self)
        a.write({"t/d/.tenfoldignore": b"b\n"})

    build = planting.Planting._build
    monkeypatch.setattr(planting.Planting, "_build", ignoring)
    a.write(TREE)
    await a.once_in_process(), await a.once_in_process()
    assert on_grid().keys() == {*TREE, "t/d/.tenfoldignore"} - {"t/d/b"}


async def test_a_single_pass_repeats_what_overloaded_servers_have_turned_away(a, on_grid, monkeypatch):
    async def shedding(self, step):
        if refusals:
            raise refusals.pop()
        await run(self, step)

    run, refusals = Steps.run, [OverloadedError()]
    monkeypatch.setattr(Steps, "run", shedding)
    a.write({"d/f": b"text"})
    assert not (await a.once_in_process()).problems and on_grid() == {"d/f": b"text"}
