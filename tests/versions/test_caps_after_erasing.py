"""Whoever gives out a write cap is told what it opens that has been erased and is still held."""

import pytest

from tenfold.cli.main import main
from tenfold.client.history import former_keys
from tenfold.client.history.former_keys import warn_of_erased
from tests.operations.test_cooperative import Member
from tests.versions.helpers import later, on_device, settled
from tests.versions.test_by_name import save
from tests.versions.test_removed_files import two_days_old


@pytest.fixture
def said(monkeypatch):
    monkeypatch.setattr(former_keys.log, "warning", lambda text, *values: found.append(text % values))
    found = []
    return found


async def remove_finally(path):
    await path.remove(final=True)


async def remove_finally_and_forget(path):
    await path.remove(final=True)
    await path.parent.forget_history()


async def empty_the_trash(path):
    await path.remove()
    await path.parent.parent.empty_trash()


async def overwrite_and_forget(path):
    await path.put(b"redacted")
    await path.forget_history()


async def rename_over_and_forget(path):
    await save(path, b"redacted")
    await path.parent.parent.empty_trash()
    await path.forget_history()


@pytest.mark.parametrize(
    "erase", [remove_finally, remove_finally_and_forget, empty_the_trash, overwrite_and_forget, rename_over_and_forget]
)
@on_device(converges=False)
async def test_erased_content_is_named_until_its_holds_have_ended(world, grid, said, erase):
    root, _, _ = await two_days_old(world, grid, ["d/secret", "d/other"], 5000)
    await erase(root / "d/secret")
    await warn_of_erased(root / "d")
    assert "also opens what was erased of 'secret', which" in said.pop()
    await settled()
    await later(world, 9)
    await warn_of_erased(root / "d")
    assert not said


@on_device(converges=False)
async def test_daily_work_and_a_removal_from_a_share_count_as_no_erasure(world, grid, said):
    root, _, _ = await two_days_old(world, grid, [f"d/{name}" for name in "abcde"], 5000)
    await (root / "d/a").put(b"new")
    await (await (root / "d/b").open()).write(0, b"edited")
    await save(root / "d/c", b"by an editor")
    await (root / "d/d").remove()
    await (root / "d/e").forget_history()
    await (root / "d/tmp").create(b"never saw a midnight")
    await (root / "d/tmp").remove(final=True)
    await root.grid.shares.add(root / "d", "sam")
    await root.grid.shares.remove(root / "d", "sam")
    await warn_of_erased(root / "d")
    assert not said


def test_the_commands_that_let_someone_write_name_erased_content(shared_grid, monkeypatch, said):
    async def is_held(*_):
        return True

    def warns(*command):
        assert main([*command, "--home", str(zed.home)]) == 0
        return said and "also opens what was erased of 'secret'" in said.pop()

    zed = Member(shared_grid, "zed of the erased files")
    zed("put", "-", "home:secret")
    monkeypatch.setattr(former_keys, "_has_erased_holds", is_held)  # These servers have seen no midnight.
    assert warns("cap", "write", "home:") and warns("share", "add", "home:", "sam", "--write")
    assert not (warns("cap", "read", "home:") or warns("share", "add", "home:", "kim"))
