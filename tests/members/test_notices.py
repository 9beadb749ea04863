"""What is in a trash takes no save, and what has its name does, however its removal or restore was interrupted."""

import itertools

import pytest

from tenfold.client.directory.errors import InTrashError
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.fingerprints import UNKNOWN
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import DeletedError, OutcomeUnknownError, UnavailableError
from tests.members.household import Household, at_each_step, cut_off
from tests.members.memory import MemoryFile
from tests.members.test_keeping_every_name import a_month_later

TREE = "mkdir t/d", "put t/d/f first"
REMOVALS = {"t/d/f": ["rm t/d/f"], "t": ["rm-r t"], "t/d": ["rm t/d/f", "rm t/d"]}


async def takes_saves(home, cap):
    grid = home.session(member="sam")
    try:
        await ((grid.path(cap) / "late").put(b"late") if cap.directory else grid.file(cap).replace(b"late"))
    except (InTrashError, DeletedError):
        return False
    finally:
        await grid.chores.close()
    return True


async def check_notices_follow_names(home):
    """After a writer has looked through the tree."""
    named = await home.entries()
    grid = home.session()
    await grid.path(home.top).trash()
    removed = [item.entry for item in (await Walk(grid).through([Place.of(home.top)])).items if item.removed_us]
    await grid.chores.close()
    for entry in named.values():
        assert await takes_saves(home, entry.cap), entry.name
    for entry in removed:
        assert not await takes_saves(home, entry.cap), entry.name


@pytest.mark.parametrize("removal", ["rm t/d/f", "rm-r t/d"])
async def test_the_next_writer_finishes_a_killed_removal(removal):
    async for home in cut_off(TREE, removal):
        await check_notices_follow_names(home)


@pytest.mark.parametrize("removal", ["rm t/d/f", "rm-r t/d", "rm-r t"])
@pytest.mark.parametrize("look", [Household.entries, Household.trash])
async def test_what_is_saved_after_a_killed_removal_has_its_name_once_a_writer_has_looked(removal, look):
    hidden = 0
    for steps in itertools.count():
        home = await Household.make(*TREE, seed=steps)
        directory, cap = [(await home.entries())[name].cap for name in ("t/d", "t/d/f")]
        await home.run(removal, remover := home.session(steps=steps))
        named = [path.names async for path, _ in home.session().path(home.top.read_cap()).walk()]
        rows = (await Table(home.session(), directory).listing()).hidden
        is_saved = await takes_saves(home, cap)
        hidden += is_saved and ("t", "d", "f") not in named
        await look(home)
        if any(row.trash.fingerprint == UNKNOWN for row in rows):  # The file was out of the remover's reach.
            await a_month_later(home)
            await home.trash()
        assert (await home.files()).get("t/d/f") == ("late" if is_saved else None)
        await check_notices_follow_names(home)
        if remover.steps >= 0:
            break
    assert hidden


@pytest.mark.parametrize("name", REMOVALS)
async def test_the_next_writer_finishes_a_killed_restore(name):
    async for home in cut_off([*TREE, *REMOVALS[name]], f"restore {name}"):
        await check_notices_follow_names(home)


@pytest.mark.parametrize("name", ["t/d/f", "t/d"])
async def test_a_slow_remover_leaves_no_notice_on_what_has_been_restored(name):
    async for home, *_ in at_each_step(TREE, f"rm-r {name}", lambda it: it.run(f"restore {name}")):
        await check_notices_follow_names(home)


async def test_a_slow_remover_of_a_tree_leaves_no_notice_on_a_file_that_has_been_restored_from_it():
    async for home, *_ in at_each_step(TREE, "rm-r t", lambda it: it.run("restore t/d/f")):
        await check_notices_follow_names(home)


@pytest.mark.parametrize("removal", ["rm t/d/f", "rm-r t/d", "rm-r t"])
async def test_a_slow_restore_opens_nothing_that_has_been_removed_again(removal):
    async for home, *_ in at_each_step([*TREE, "rm-r t/d"], "restore t/d", lambda it: it.run(removal)):
        await check_notices_follow_names(home)


async def test_an_emptied_directory_takes_no_name_while_a_killed_restore_leaves_it_in_the_trash():
    async for home in cut_off([*TREE, "alias d t/d", *REMOVALS["t/d"]], "restore t/d"):
        if not await home.run("put d:new late", member="sam"):
            assert (await home.files())["t/d/new"] == "late"


async def test_a_file_whose_hard_links_all_go_with_one_tree_takes_no_save():
    home = await Household.make(*TREE, "ln t/d/f t/g", "put t/other text", "ln t/other outside")
    entries = await home.entries()
    await home.do("rm-r t")
    assert [await takes_saves(home, entries[name].cap) for name in ("t/g", "outside")] == [False, True]


@pytest.mark.parametrize("last", ["rm u/g", "rm-r u"])
async def test_a_file_takes_no_save_once_its_last_hard_link_has_followed_the_others_into_a_trash(last):
    home = await Household.make(*TREE, "mkdir u", "ln t/d/f u/g", "rm-r t")
    cap = (await home.entries())["u/g"].cap
    assert await takes_saves(home, cap)
    await home.do(last)
    assert not await takes_saves(home, cap)
    await home.do("restore t")
    assert await takes_saves(home, cap)


async def test_a_hard_link_that_is_made_from_a_removed_tree_takes_saves():
    home = await Household.make(*TREE, "alias d t/d", "rm-r t", "ln d:f g", "put g late")
    assert await home.files() == {"g": "late"}


async def test_a_save_to_a_hard_linked_file_during_its_move_out_of_a_share_is_under_its_other_name():
    for steps in itertools.count(0, 5):
        home = await Household.make(*TREE, "ln t/d/f t/stays", "alias t t")
        cap = (await home.entries())["t/d/f"].cap
        async with home.asleep("mv t/d d", steps, secret=b"") as mover:
            if not mover.slept:
                break
            had_moved = "t/d/f" not in await home.entries()
            assert await takes_saves(home, cap)
        files = await home.files()
        assert (files["t/stays"], files["d/f"]) == ("late", "first" if had_moved else "late")


async def test_a_restore_of_what_has_its_name_opens_nothing_that_is_removed_meanwhile():
    async for home, error, _ in at_each_step(TREE, "restore t", lambda it: it.run("rm-r t")):
        assert error or await home.files()
        await check_notices_follow_names(home)


async def test_a_file_that_is_out_of_reach_of_a_restore_keeps_only_the_directories_above_it_closed(monkeypatch):
    def state(file, real=MemoryFile._state):
        if file.cap == entries["t/d/f"].cap:
            raise UnavailableError
        return real(file)

    home = await Household.make(*TREE, "mkdir t/e", "put t/e/g text", "put t/h text")
    entries = await home.entries()
    await home.do("rm-r t")
    with monkeypatch.context() as patch:
        patch.setattr(MemoryFile, "_state", state)
        assert isinstance(await home.run("restore t"), OutcomeUnknownError)
        assert [await takes_saves(home, entries[name].cap) for name in ("t/e/g", "t/e", "t/h")] == [True] * 3
        assert not await takes_saves(home, entries["t"].cap)
    await check_notices_follow_names(home)
