"""Handing caps on and taking them back span several saves. No crash or race may lose a write or leak space."""

import asyncio
import itertools
import math
from contextlib import suppress

import pytest

from tenfold.client.directory.table import Table
from tenfold.errors import NotFoundError, OutcomeUnknownError, TenfoldError
from tests.members.memory import MemoryGrid
from tests.members.test_directory_races import SEEDS, Tree


async def shown(tree, cap):
    try:
        return await MemoryGrid(tree.world).file(cap).read()
    except NotFoundError:
        return None


async def saved_once(seed):
    """a/a.txt has been saved by renaming, and a/x and b/x are drafts."""
    tree = await Tree.make(seed)
    grid = MemoryGrid(tree.world)
    for name in ("a/first", "a/x", "b/x"):
        await (grid.path(tree.top) / name).create(name.encode())
    await grid.chores.close()
    assert await tree.run("mv-f a/first a/a.txt") == (None, True)
    return tree


@pytest.mark.parametrize("outage", [1, math.inf])
@pytest.mark.parametrize("command", ["mv-f a/x a/a.txt", "mv-f b/x a/a.txt", "mv-f b/x b/b.txt", "mv-f a/x b/b.txt"])
async def test_after_a_save_that_is_cut_off_a_visit_has_the_cap_show_what_the_name_does(command, outage):
    name = command.split()[2]
    for steps in itertools.count():
        tree = await saved_once(steps)
        cap = tree.files["ab".index(name[0])]
        error, ended = await tree.run(command, steps=steps, outage=outage)
        assert error or await shown(tree, cap) == command.split()[1].encode()
        assert await shown(tree, cap), "it is never said to be deleted"
        tree.world.now_s += 60
        grid = MemoryGrid(tree.world)
        await grid.directory((await (grid.path(tree.top) / name[0]).entry()).cap).tidy()
        await grid.chores.close()
        assert await shown(tree, cap) == (await tree.names())[name]
        assert not any("conflict" in name for name in await tree.names())
        await tree.assert_all_can_be_freed()
        if ended:
            break


@pytest.mark.parametrize("then", ["", "mv-f c/c.txt {}", "mv {} e/moved"])
@pytest.mark.parametrize("command", ["mv-f a/x a/a.txt", "mv-f b/x a/a.txt", "mv-f b/x b/b.txt", "mv-f a/x b/b.txt"])
async def test_a_save_that_is_finished_late_keeps_what_was_appended_through_the_cap_meanwhile(command, then):
    _, draft, name = command.split()
    for steps in itertools.count():
        tree = await saved_once(steps)
        cap = tree.files["ab".index(name[0])]
        _, ended = await tree.run(command, steps=steps)
        holder = await (MemoryGrid(tree.world).path(tree.top) / name[0]).entry()
        (entry,), _ = await Table(MemoryGrid(tree.world), holder.cap).get_each([name[2:]])
        if await shown(tree, entry.cap) != draft.encode():
            continue
        tree.world.now_s += 30
        await MemoryGrid(tree.world).file(cap).edit(lambda draft: draft.write(draft.size, b"+"))
        confirmed = await shown(tree, cap)
        if then and confirmed != draft.encode() + b"+":
            await tree.run(then.format(name), steps=tree.world.random.choice([math.inf, 15, 20, 25]))
        for _ in range(2):  # The second time, the first has been cut off.
            tree.world.now_s += 60
            grid = MemoryGrid(tree.world, steps=math.inf if _ else tree.world.random.randrange(25))
            with suppress(TenfoldError):
                for entry in await grid.path(tree.top).entries():
                    await grid.directory(entry.cap).tidy()
            await grid.chores.close()
        names = await tree.names()
        assert confirmed in names.values()
        assert then or (await shown(tree, cap), [*names.values()].count(confirmed)) == (names[name], 1)
        await tree.assert_all_can_be_freed()
        if ended:
            break


@pytest.mark.parametrize(
    "commands",
    [
        ["mv-f a/x a/a.txt", "mv-f b/x a/a.txt"],
        ["mv-f a/x a/a.txt", "mv-f c/c.txt a/a.txt", "mv-f b/x a/a.txt"],
        ["mv-f b/x a/a.txt", "mv b/x c/x"],
        ["mv-f a/x b/b.txt", "mv a/x c/x"],
    ],
    ids="; ".join,
)
async def test_racing_saves_leave_the_cap_at_the_winner(commands):
    name = commands[0].split()[2]
    for seed in range(SEEDS):
        tree = await saved_once(seed)
        await asyncio.gather(*(tree.run(command, tree.world.random.randrange(60)) for command in commands))
        names = await tree.names()
        assert await shown(tree, tree.files["ab".index(name[0])]) == names[name]
        await tree.assert_all_can_be_freed()


async def test_a_file_that_gets_another_name_while_it_is_replaced_keeps_its_content():
    linked = set()
    for seed in range(SEEDS):
        tree = await saved_once(seed)
        commands = "mv-f a/x b/b.txt", "ln b/b.txt c/x"
        await asyncio.gather(*(tree.run(command, tree.world.random.randrange(60)) for command in commands))
        names = await tree.names()
        linked.add(names.get("c/x"))
        if names.get("c/x") == b"b":
            assert await shown(tree, tree.files[1]) == b"b"
        await tree.assert_all_can_be_freed()
    assert linked == {b"b", b"a/x"}


async def test_a_name_costs_one_pointer_however_often_it_is_saved():
    tree = await saved_once(0)
    stored = len(tree.world.stored)
    for _ in range(20):
        for command in ("put b/draft", "mv-f b/draft a/a.txt"):
            assert await tree.run(command) == (None, True)
    assert (len(tree.world.stored), await shown(tree, tree.files[0])) == (stored, b"new")


async def test_a_file_that_once_had_another_name_keeps_its_cap():
    tree = await saved_once(0)
    for command in ("ln b/b.txt c/x", "rm c/x", "mv-f b/x b/b.txt"):
        assert await tree.run(command) == (None, True)
    assert await shown(tree, tree.files[1]) == b"b/x"
    await tree.assert_all_can_be_freed()


async def caps_under(tree, name):
    grid = MemoryGrid(tree.world)
    caps = [cap async for _, entry in (grid.path(tree.top) / name).walk() for cap in entry.caps]
    await grid.chores.close()
    return caps


@pytest.mark.parametrize("outage", [1, math.inf])
@pytest.mark.parametrize("name", ["a/a.txt", "c"])
async def test_unsharing_that_is_cut_off_loses_nothing_and_can_be_repeated(name, outage):
    for steps in itertools.count():
        tree = await saved_once(steps)
        await tree.run("ln c/c.txt c/d/twin")
        before, caps = await tree.names(), await caps_under(tree, name)
        error, ended = await tree.run(f"unshare {name}", steps=steps, outage=outage)
        assert await tree.names() == before
        if error and not isinstance(error, OutcomeUnknownError):
            assert None not in [await shown(tree, cap) for cap in caps]
        if error and steps % 2:
            error, _ = await tree.run(f"unshare {name}")
            assert not error
        if not error:
            assert {await shown(tree, cap) for cap in caps} == {None}
            assert await tree.names() == before
        await tree.assert_all_can_be_freed()
        if ended:
            break


@pytest.mark.parametrize(
    "commands",
    [
        ["append c/c.txt", "append c/c.txt", "unshare c"],
        ["append c/c.txt", "append c/c.txt", "unshare c/c.txt", "unshare c/c.txt"],
        ["put c/new", "unshare c"],
        ["mv c/c.txt b/y", "unshare c/c.txt"],
        ["ln c/c.txt b/y", "unshare c/c.txt"],
        ["mv c/c.txt c/y", "unshare c"],
    ],
    ids="; ".join,
)
async def test_unsharing_loses_no_change_that_races_with_it(commands):
    unshared = 0
    for seed in range(SEEDS):
        tree = await Tree.make(seed)
        results = await asyncio.gather(*(tree.run(command, tree.world.random.randrange(150)) for command in commands))
        done = [command.split() for command, (error, _) in zip(commands, results, strict=True) if not error]
        names = await tree.names()
        assert b"c" + b"+" * done.count(["append", "c/c.txt"]) in names.values()
        assert all(words[-1] in names for words in done if words[0] != "unshare")
        if any(words[0] == "unshare" for words in done):
            unshared += 1
            assert await shown(tree, tree.files[2]) is None
        await tree.assert_all_can_be_freed()
    assert unshared > SEEDS / 4


@pytest.mark.parametrize("name", ["c/c.txt", "c/d"])
async def test_a_tree_keeps_no_key_that_an_unfinished_unsharing_left_in_it(name):
    """The tree's old caps could read that key, and its writers could have put one there."""
    recorded = 0
    for steps in itertools.count():
        tree = await Tree.make(steps)
        before = await tree.names()
        _, ended = await tree.run(f"unshare {name}", steps=steps)
        grid = MemoryGrid(tree.world)
        caps = [entry.next_cap async for _, entry in (grid.path(tree.top) / "c").walk() if entry.next_cap]
        await grid.chores.close()
        recorded += len(caps)
        assert await tree.run("unshare c") == (None, True)
        assert not any([await shown(tree, cap) is not None for cap in caps])
        assert await tree.names() == before
        await tree.assert_all_can_be_freed()
        if ended:
            break
    assert recorded


async def test_whoever_has_the_write_cap_cannot_undo_an_unsharing_by_saving_over_the_closed_file():
    async def reopen(world, index):
        while not world.pointers.pop(index, None):
            await asyncio.sleep(0)
        world.versions[index] = b"back", world.versions[index][1] + 1

    for seed in range(20):
        tree = await Tree.make(seed)
        result, _ = await asyncio.gather(tree.run("unshare c/c.txt"), reopen(tree.world, tree.files[2].index))
        assert result == (None, True)
        assert (await shown(tree, tree.files[2]), (await tree.names())["c/c.txt"]) == (None, b"c")
        await tree.assert_all_can_be_freed()
