"""Work on many names at once."""

import asyncio
import json

import pytest

from tenfold.client.directory.table import Table
from tenfold.client.directory.trash import member_trash
from tenfold.client.directory.trash.trashed import KEPT_S
from tests.members.household import Household
from tests.members.memory import MemoryFile, pass_of

NAMES = [str(number) for number in range(30)]


@pytest.fixture
def looks(monkeypatch):
    """Each look has read the directory, and answers once its event is set."""

    async def held(file, function):
        answer = await function(file._content())
        events.append(event := asyncio.Event())
        await event.wait()
        return answer

    events = []
    monkeypatch.setattr(MemoryFile, "held", held, raising=False)
    return events


async def test_reads_share_a_look_but_none_that_began_before_them(looks, monkeypatch):
    async def ask():
        tasks = [asyncio.create_task(table.stored_each([name])) for name in NAMES]
        for _ in range(20):
            await asyncio.sleep(0)
        return tasks

    home = await Household.make()
    table = Table(home.session(), home.top)
    monkeypatch.setattr(table.file, "look", table.file.held)
    early = await ask()
    await home.do(*(f"put {name} text" for name in NAMES))
    late = await ask()
    late.pop(0).cancel()
    assert len(looks) == 6
    for event in looks:
        event.set()
    assert [found for found, _ in await asyncio.gather(*early)] == [[None]] * len(NAMES)
    assert [entry.name for (entry,), _ in await asyncio.gather(*late)] == NAMES[1:]


async def test_a_tree_still_expires_after_several_files_were_taken_out_at_once():
    home = await Household.make("mkdir d", *(f"put d/{name} text" for name in "abcde"), "rm-r d")
    grid = home.session()
    await asyncio.gather(*(home.perform(grid, f"restore d/{name}") for name in "abcd"))
    await grid.chores.close()
    home.world.now_s += KEPT_S + 100
    assert await home.trash() == []
    assert [*await home.files()] == [f"d/{name}" for name in "abcd"]


def test_one_command_restores_many_files_and_their_directory(cli, root):
    (root / "d").mkdir()
    for name in NAMES:
        (root / "d" / name).create(name.encode())
    paths = [f"{root.cap()}/d/{name}" for name in NAMES]
    cli("rm", *paths), cli("rm", f"{root.cap()}/d")
    assert b"30 of the 31" in cli("trash", "restore", f"{root.cap()}/d/never", *paths, code=2).stderr
    assert [(root / "d" / name).open().read().decode() for name in NAMES] == NAMES
    assert {one["path"] for one in json.loads(cli("trash", "list", root.cap(), "--json").stdout)} <= {"d"}


async def test_usage_finds_a_members_own_removals_in_a_tree_that_it_does_not_search(monkeypatch):
    home = await Household.make("mkdir a/b/c", "fill a/b/mine 500000", "fill a/b/c/theirs 200000", "alias home .")
    await home.do("rm a/b/mine")
    await home.do("rm a/b/c/theirs", member="sam", secret=b"sam's")
    for directories, expected in (3, (7, True)), (1, (5, False)):
        monkeypatch.setattr(member_trash, "_SEARCHED_FOR_USAGE", directories)
        size, is_all = await home.session().trash.charged_bytes(pass_of("ann").key)
        assert (size // 100_000, is_all) == expected
