"""`sync` is killed after new files have got their names on the grid, and before it has recorded that."""

import pytest

from tenfold.frontends.sync.acting import steps
from tenfold.frontends.sync.memory.record import Record

THEIRS = b"a colleague's"


@pytest.fixture(params=["alone", "in a tree", "resumably"])
async def tree(request, a, monkeypatch):
    def put(record, synced):
        if "t/0" in synced:
            raise RuntimeError
        original(record, synced)

    files = 5 if request.param == "in a tree" else 1
    original, tree = Record.put, {f"t/{number}": b"first" for number in range(files)}
    if request.param == "resumably":
        tree["t/0"] = bytes(steps.SMALL_BYTES + 1)
        monkeypatch.setattr(steps, "RESUMABLE_BYTES", steps.SMALL_BYTES)
    a.write(tree)
    with monkeypatch.context() as patch, pytest.raises(RuntimeError):
        patch.setattr(Record, "put", put)
        await a.once_in_process()
    return tree


@pytest.mark.parametrize("theirs", [THEIRS, b"equal"])
async def test_a_colleagues_edit_makes_no_conflict(a, root, tree, theirs):
    (root / "t/0").open().replace(theirs)
    await a.once_in_process()
    assert a.files() == tree | {"t/0": theirs}


async def test_edits_on_both_sides_are_both_kept(a, root, tree):
    (root / "t/0").open().replace(THEIRS)
    a.write({"t/0": b"second"})
    await a.once_in_process()
    assert {THEIRS, b"second"} <= {*a.files().values()}


async def test_another_file_with_that_name_does_not_replace_the_members(a, root, tree):
    (root / "t/0").remove()
    (root / "t/0").create(THEIRS)
    await a.once_in_process()
    assert sorted(a.files().values()) == sorted([THEIRS, *tree.values()])
