"""Names that are hard links on the grid are separate files in the folder."""

import pytest

from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.planning.planner import Do
from tests.sync.test_left_out import sync


@pytest.fixture(autouse=True)
def linked(a, b, root):
    (root / "now").create(b"Monday's"), (root / "snapshot").mkdir()
    (root / "snapshot/now").link(root / "now")
    sync(a, b)


def test_an_edit_leaves_the_other_name_alone(a, b, root, on_grid):
    a.write({"now": b"Tuesday's"})
    sync(a, a, b)
    assert a.files() == b.files() == on_grid() == {"now": b"Tuesday's", "snapshot/now": b"Monday's"}
    assert [one.path for one in root.trash()] == ["now"]


def test_both_names_can_be_edited_at_once(a, b, on_grid):
    a.write(files := {"now": b"one", "snapshot/now": b"another"})
    sync(a, b)
    assert a.files() == b.files() == on_grid() == files


def test_two_edits_of_one_name_are_a_conflict(a, b, on_grid):
    a.write({"now": b"mine"}), b.write({"now": b"theirs"})
    sync(a, b, a)
    assert a.files() == b.files() == on_grid() and sorted(on_grid().values()) == [b"Monday's", b"mine", b"theirs"]


def test_an_edit_reaches_a_name_outside_the_directory(make_device, root, on_grid):
    (c := make_device("c")).cap += "/snapshot"
    c.once()
    c.write({"now": b"shared"})
    c.once()
    assert on_grid() == {"now": b"shared", "snapshot/now": b"shared"}


@pytest.mark.parametrize("has_name_outside", [False, True])
async def test_an_edit_leaves_alone_a_name_that_is_newer_than_the_plan(
    make_device, root, on_grid, monkeypatch, has_name_outside
):
    async def linking(steps, step):
        if step.do is Do.SEND and "snapshot/d/copy" not in on_grid():
            (root / "snapshot/d/copy").link(root / "snapshot" / name)
        await run(steps, step)

    (root / "snapshot/d").mkdir(), (root / "snapshot/alone").create(b"Monday's")
    (c := make_device("c")).cap += "/snapshot"
    c.once()
    c.write({(name := "now" if has_name_outside else "alone"): b"mine"})
    run = Steps.run
    monkeypatch.setattr(Steps, "run", linking)
    assert not (await c.once_in_process()).waiting
    assert (on_grid()[f"snapshot/{name}"], on_grid()["snapshot/d/copy"]) == (b"mine", b"Monday's")
