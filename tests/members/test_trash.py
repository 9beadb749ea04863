"""The trash, on files in memory. No crash or race may lose a removed file before its time, or keep it after."""

import asyncio
import itertools
import math

import pytest

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.errors import InTrashError
from tenfold.client.directory.register import has_other_names
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash import listing
from tenfold.client.directory.trash.filing import file_rows
from tenfold.client.directory.trash.trashed import KEPT_S, trash_cap
from tenfold.errors import ConflictError, DeletedError, OutcomeUnknownError, RefusedError, TenfoldError
from tests.members.memory import EMPTY_ROOT, MemoryGrid, World

LONG = "e\u0301" * 127
START = {"a": None, "a/x": b"x", "a/s": "x", "a/d": None, "a/d/y": b"y", "a/d/z": b"z", "b": None, f"b/{LONG}": b"l"}
BOTTOM_UP = ["rm a/d/y", "rm a/d/z", "rm a/d", "rm a/x", "rm a/s", "rm a"]


class Tree:
    """Each command is a session of its own, of one member."""

    @classmethod
    async def make(cls, seed=0, *commands):
        self = cls()
        self.world = World(seed)
        grid = self.session()
        self.top = await grid.new_directory()
        for name, what in START.items():
            path = grid.path(self.top) / name
            await (path.mkdir() if what is None else path.symlink(what) if what == "x" else path.create(what))
        await grid.chores.close()
        await self.do(*commands)
        return self

    def session(self, **faults):
        return MemoryGrid(self.world, secret=b"secret", **faults)

    async def run(self, command, delay=0, **faults):
        grid, error = self.session(**faults), None
        verb, name, other = [*command.split(), ""][:3]
        path, target = grid.path(self.top) / name, grid.path(self.top) / other
        for _ in range(delay):
            await asyncio.sleep(0)
        self.world.now_s += 1
        try:
            await {
                "put": lambda: path.create(other.encode()),
                "mkdir": path.mkdir,
                "ln": lambda: target.link(path),
                "mv": lambda: path.rename(target),
                "rm": path.remove,
                "rm-r": lambda: path.remove(recursive=True),
                "final": lambda: path.remove(recursive=True, final=True),
                "restore": path.restore,
                "empty": path.empty_trash,
                "unshare": path.unshare,
            }[verb]()
        except TenfoldError as failure:
            error = failure
        await grid.chores.close()
        return error, grid.steps >= 0

    async def do(self, *commands):
        for command in commands:
            if error := (await self.run(command))[0]:
                raise error

    async def entries(self):
        grid = self.session()
        found = {"/".join(path.names): entry async for path, entry in grid.path(self.top).walk() if path.names}
        await grid.chores.close()
        return found

    async def names(self):
        found, grid = {}, self.session()
        for name, entry in (await self.entries()).items():
            found[name] = await grid.file(entry.cap).read() if entry.kind is Kind.FILE else entry.target or None
        return found

    async def trash(self):
        return [one.path for one in await self.session().path(self.top).trash()]

    async def expire(self):
        self.world.now_s += KEPT_S
        grid = self.session()
        await grid.trash.expire()
        await grid.chores.close()

    async def assert_nothing_leaks(self):
        """Expiry takes nothing that has a name. Without names only the top, its trash and the list are left."""
        before = await self.names()
        await self.expire()
        assert await self.names() == before
        assert await self.trash() == []
        await self.do(*(f"final {name}" for name in before if "/" not in name))
        await self.expire()
        await self.names()
        left = self.world.stored - {self.top.index, trash_cap(self.top).index, self.session().trash._list.index}
        assert not left


def without(*tops):
    return {name: what for name, what in START.items() if not any(f"{name}/".startswith(f"{top}/") for top in tops)}


@pytest.mark.parametrize("command", ["rm a/x", "rm a/s", f"rm b/{LONG}", "rm-r a", "rm-r a/d"], ids=lambda one: one[:8])
async def test_a_name_comes_back_as_it_was(command):
    tree, name = await Tree.make(), command.split()[1]
    grid = tree.session()
    await (grid.path(tree.top) / name).set_attributes(mode=0o751, mtime_ns=123)
    before = await tree.entries()
    await tree.do(command)
    assert (await tree.names(), await tree.trash()) == (without(name), [name])
    await tree.do(f"restore {name}")
    assert (await tree.names(), await tree.trash()) == (START, [])
    unseen = {"ctime_ns": 0, "serial": 0, "private_serial": 0}
    assert (await tree.entries())[name].but(**unseen) == before[name].but(**unseen)
    assert (await tree.entries())[name].may_have_left_share == before[name].may_have_left_share
    await tree.assert_nothing_leaks()


async def test_a_tree_that_was_removed_from_the_bottom_up_comes_back_without_what_went_earlier():
    tree = await Tree.make(0, "put a/d/draft old", "rm a/d/draft")
    tree.world.now_s += 3600
    await tree.do(*BOTTOM_UP)
    assert await tree.trash() == ["a/d/draft", *(command.split()[1] for command in BOTTOM_UP)]
    await tree.do("restore a")
    assert await tree.names() == START
    await tree.do("restore a/d/draft")
    assert await tree.names() == START | {"a/d/draft": b"old"}
    await tree.assert_nothing_leaks()


@pytest.mark.parametrize("commands", [["rm-r a"], BOTTOM_UP, ["rm a/x", "rm a/s", "rm-r a/d", "rm a"]])
async def test_one_file_can_be_had_from_a_removed_tree_and_the_rest_later(commands):
    tree = await Tree.make(0, *commands, "restore a/d/y")
    assert await tree.names() == without("a/x", "a/s", "a/d/z")
    await tree.do("restore a")
    assert (await tree.names(), await tree.trash()) == (START, [])
    await tree.assert_nothing_leaks()


async def test_the_latest_of_a_name_comes_back_first_and_replaces_nothing():
    tree = await Tree.make(0, "rm a/x", "put a/x second", "rm a/x", "restore a/x")
    assert isinstance((await tree.run("restore a/x"))[0], FileExistsError)
    await tree.do("mv a/x a/newer", "restore a/x")
    assert await tree.names() == START | {"a/newer": b"second"}
    assert isinstance((await tree.run("restore a/x"))[0], FileNotFoundError)


async def test_the_trash_moves_with_its_directory_and_is_emptied_only_under_the_one_that_is_named():
    tree = await Tree.make(0, "rm a/d/y", "rm a/x", "mv a/d b/e", "empty a")
    assert await tree.trash() == ["b/e/y"]


@pytest.mark.parametrize("commands", [["rm a/d/y"], ["rm-r a"], BOTTOM_UP])
async def test_caps_work_for_thirty_days(commands):
    tree = await Tree.make()
    cap = (await tree.entries())["a/d/y"].cap
    await tree.do(*commands)
    tree.world.now_s -= 60
    await tree.expire()
    assert await tree.session().file(cap).read() == b"y"
    tree.world.now_s += 120
    await tree.do(f"rm b/{LONG}")  # Any removal frees what is due.
    assert cap.index not in tree.world.stored
    assert await tree.trash() == [f"b/{LONG}"]


@pytest.mark.parametrize("commands", [["rm a/d/y"], ["rm-r a"], BOTTOM_UP])
@pytest.mark.parametrize("ahead_s", [-3 * KEPT_S, 3 * KEPT_S])
async def test_a_wrong_clock_does_not_shorten_the_thirty_days(commands, ahead_s):
    tree = await Tree.make()
    for command in commands:
        assert not (await tree.run(command, ahead_s=min(0, ahead_s)))[0]
    tree.world.now_s += KEPT_S - 60
    for grid in (tree.session(ahead_s=ahead_s), tree.session()):
        await grid.trash.expire()
        assert len(await grid.path(tree.top).trash()) == len(commands)
        await grid.chores.close()
    tree.world.now_s += 120
    assert await tree.trash() == []
    await tree.assert_nothing_leaks()


async def test_only_what_is_empty_and_has_lived_moments_skips_the_trash():
    tree = await Tree.make()
    grid = tree.session()
    root = grid.path(tree.top)
    await (root / "slow").create(b"1")
    tree.world.now_s += 6
    stored = tree.world.stored
    for name in ("lock", "tmp"):
        await (root / name).mkdir()
    for name in ("journal", "tmp/part"):
        await (root / name).create(b"")
    for name in ("journal", "tmp/part", "tmp", "lock"):
        await (root / name).remove()
    await grid.chores.finished()
    assert tree.world.stored == stored
    await (root / "copied").create(b"1", mtime_ns=1)
    await (root / "a/s").create(b"1", replace=True)
    await (root / "a/saved").create(b"1")
    await (root / "a/saved").rename(root / "a/x")
    for name in ("box", "bag"):
        await (root / name).mkdir()
    await (root / "a/d/y").rename(root / "box/y")
    await (root / "a/d/z").rename(root / "bag/z")
    names = ["slow", "copied", "a/s", "a/x", "box/y", "box", "bag"]
    for name in names:
        await (root / name).remove(recursive=name == "bag")
    await grid.chores.close()
    assert sorted(await tree.trash()) == sorted(names)


async def test_the_last_name_of_a_hard_link_goes_to_the_trash_even_if_both_go_at_once():
    for seed in range(50):
        tree = await Tree.make(seed, "ln a/x b/x")
        await asyncio.gather(tree.run("rm a/x"), tree.run("rm b/x", seed % 20))
        names = sorted(await tree.trash())
        assert names == ["a/x", "b/x"]
        await tree.do(f"restore {(name := names[seed % 2])}")
        assert (await tree.names())[name] == b"x"
        await tree.assert_nothing_leaks()


@pytest.mark.parametrize("first", [[], ["ln a/x b/y", "rm b/y"], ["ln a/x b/y", "rm a/x", "mv b/y a/x"]], ids=len)
@pytest.mark.parametrize("verb", ["mv", "ln"])
async def test_what_a_command_that_was_cut_off_has_counted_does_not_pass_for_another_name(verb, first):
    for steps in itertools.count():
        tree = await Tree.make(steps, *first)
        _, ended = await tree.run(f"{verb} a/x b/x", steps=steps)
        for name in ("a/x", "b/x"):
            if not (await tree.run(f"mv {name} {name}2"))[0]:
                await tree.do(f"rm {name}2")
        tree.world.now_s += 3600
        await tree.names()
        await tree.do(f"restore {(name := (await tree.trash())[-1])}")
        assert (await tree.names())[name] == b"x"
        await tree.assert_nothing_leaks()
        if ended:
            break


@pytest.mark.parametrize(("then", "other"), [([], "b/x"), (["mv b/x a/d/x"], "a/d/x"), (["unshare a"], "a/d/x")])
async def test_a_hard_link_that_leaves_another_name_goes_to_the_trash_uncounted(then, other):
    for name in ("a/x", other):
        tree = await Tree.make(0, "ln a/x a/d/x" if "unshare a" in then else "ln a/x b/x", *then, f"rm {name}")
        assert await tree.trash() == [name]
        left = (await tree.entries())[other if name == "a/x" else "a/x"]
        assert not await has_other_names(tree.session(), left)
        await tree.assert_nothing_leaks()


async def test_a_link_is_kept_and_emptying_never_enters_it():
    tree = await Tree.make(0, "rm a/x")
    grid = tree.session()
    other = grid.path(await grid.new_directory())
    await (other / "link").link(grid.path(tree.top))
    await (other / "reading").link(grid.path(tree.top.read_cap()))
    tree.world.now_s += 60
    await (other / "reading").remove(recursive=True)
    await (other / "reading").restore()
    assert (await (other / "reading").entry()).cap == tree.top.read_cap()
    await other.empty_trash()
    await (other / "link").remove(recursive=True)
    assert [one.path for one in await other.trash()] == ["link"]
    await other.empty_trash()
    assert (await tree.names(), await tree.trash()) == (without("a/x"), ["a/x"])


async def test_a_read_cap_leads_to_nothing_that_was_removed():
    tree = await Tree.make(0, f"rm b/{LONG}")
    directory = (await tree.entries())["b"].cap
    assert tree.world.versions[directory.index][0] == EMPTY_ROOT
    reading = tree.session().path(directory.read_cap())
    for call in (reading.trash, reading.empty_trash, (reading / LONG).restore):
        with pytest.raises(RefusedError):
            await call()


@pytest.mark.parametrize("outage", [1, math.inf])
@pytest.mark.parametrize(
    ("first", "command", "name"),
    [
        ([], "rm a/x", "a/x"),
        ([], "rm a/s", "a/s"),
        ([], "rm-r a", "a"),
        (BOTTOM_UP[:2], "rm a/d", "a/d"),
        (["rm a/x"], "restore a/x", "a/x"),
        (["rm-r a"], "restore a", "a"),
        (BOTTOM_UP, "restore a", "a"),
        (["rm a/x"], "unshare a", "a/x"),
        (BOTTOM_UP[:3], "unshare a", "a/d"),
    ],
)
async def test_a_command_that_is_cut_off_at_any_step_loses_and_leaks_nothing(first, command, name, outage):
    for steps in itertools.count():
        tree = await Tree.make(steps, *first)
        before = await tree.names()
        error, ended = await tree.run(command, steps=steps, outage=outage)
        if error and not isinstance(error, OutcomeUnknownError):
            assert await tree.names() == before
        if error and command.startswith("unshare"):
            await tree.do(command)
        if await tree.names() != START:
            await tree.do(f"restore {name}" if name in await tree.trash() else "restore a/d/y")
        if await tree.names() != START:
            await tree.do("restore a/d/z")
        assert await tree.names() == START
        await tree.assert_nothing_leaks()
        if ended:
            break
    assert steps >= 3


@pytest.mark.parametrize("first", [["rm-r a"], BOTTOM_UP])
async def test_emptying_that_is_cut_off_leaks_nothing(first):
    for steps in itertools.count():
        tree = await Tree.make(steps, *first)
        _, ended = await tree.run("empty .", steps=steps)
        await tree.assert_nothing_leaks()
        if ended:
            break


@pytest.mark.parametrize(
    ("first", "commands"),
    [
        (["rm-r a"], ["restore a", "empty ."]),
        (["rm-r a"], ["restore a", "restore a"]),
        ([], ["rm-r a", "restore a", "empty b"]),
    ],
)
async def test_a_restore_that_races_brings_back_all_or_nothing(first, commands):
    restored = 0
    for seed in range(100):
        tree = await Tree.make(seed, *first)
        results = await asyncio.gather(*(tree.run(command, tree.world.random.randrange(150)) for command in commands))
        succeeded = any(
            not error for command, (error, _) in zip(commands, results, strict=True) if "restore" in command
        )
        assert await tree.names() in ([START] if succeeded else [START, without("a")])
        restored += succeeded
        await tree.assert_nothing_leaks()
    assert restored


@pytest.mark.parametrize(
    "commands",
    [
        ["mv a/x b/x", "rm a/x"],
        ["ln a/x b/x", "rm a/x"],
        ["put e/x new", "rm e"],
        ["mv a/x e/x", "rm e"],
        ["mv a/d b/d", "rm-r a"],
        ["rm a/d/y", "rm a/d/z", "rm a/d"],
        ["rm a/x", "unshare a"],
    ],
    ids="; ".join,
)
async def test_what_a_racing_removal_takes_can_be_restored(commands):
    for seed in range(60):
        tree = await Tree.make(seed, "mkdir e")
        results = await asyncio.gather(*(tree.run(command, tree.world.random.randrange(80)) for command in commands))
        if commands[0].startswith("put"):
            assert ("e/x" in await tree.names()) == (results[0][0] is None)
        for name in reversed(await tree.trash()):
            await tree.run(f"restore {name}")
        assert {*START.values()} <= {*(await tree.names()).values()}
        await tree.assert_nothing_leaks()


async def test_a_session_that_wakes_late_does_not_put_a_restored_file_into_the_trash():
    tree = await Tree.make()
    late, directory = tree.session(), (await tree.entries())["a"].cap

    async def remove(rows):
        await rows.trash(await rows.found("x"))
        await rows.set("x", None)

    _, rows, _ = await Table(late, directory).edit(remove)
    await tree.do("restore a/x")
    await file_rows(late, directory, rows)
    await tree.expire()
    assert await tree.names() == START


@pytest.mark.parametrize("first", [["rm a/d/y"], ["rm-r a/d"], BOTTOM_UP[:3]])
async def test_unshare_takes_back_the_caps_of_what_is_in_the_trash(first):
    tree = await Tree.make()
    old = await tree.entries()
    await tree.do(*first)
    listed = await tree.trash()
    await tree.do("unshare a")
    for cap in (old["a/d/y"].cap, trash_cap(old["a"].cap), trash_cap(old["a/d"].cap)):
        assert cap.index not in tree.world.stored
    assert await tree.trash() == listed
    await tree.do(f"restore {listed[-1]}")
    assert await tree.names() == START
    await tree.assert_nothing_leaks()


async def test_the_trash_of_a_directory_that_an_old_release_has_deleted_still_expires():
    tree = await Tree.make(0, f"rm b/{LONG}")
    grid, directory = tree.session(), (await tree.entries())["b"].cap
    await grid.file(directory).delete()
    await Directory(grid, tree.top).edit(lambda rows: rows.set("b", None))
    await tree.assert_nothing_leaks()


async def test_a_conditional_removal_never_takes_a_save_whose_writer_still_saw_the_name():
    outcomes = set()
    for seed in range(100):
        tree = await Tree.make(seed)
        entries = await tree.entries()
        one, other = (Directory(tree.session(), entries["a"].cap) for _ in range(2))
        file = other.session.file(entries["a/x"].cap)
        version = (await file.stat()).version

        async def save(file=file, other=other, seed=seed):
            for _ in range(seed // 3):
                await asyncio.sleep(0)
            try:
                await file.edit(lambda draft: draft.write(1, b"+"))
            except InTrashError:
                return False
            return bool(await other.get("x"))

        removing = listing.remove_unless_changed(one, entries["a/x"], version)
        error, named = await asyncio.gather(removing, save(), return_exceptions=True)
        assert isinstance(error, ConflictError) or (error, named) == (None, False)
        assert (await tree.names()).get("a/x") == (b"x+" if error else None)
        outcomes.add((bool(error), named))
        for directory in (one, other):
            await directory.session.chores.close()
    assert len(outcomes) == 3


async def test_a_final_removal_ends_the_caps_of_a_tree_and_of_its_trash():
    tree = await Tree.make()
    caps = [entry.cap for name, entry in (await tree.entries()).items() if name.startswith("a") and entry.cap]
    await tree.do(*BOTTOM_UP[:3], "final a")
    for cap in caps:
        with pytest.raises(DeletedError):
            await tree.session().file(cap).stat()
    assert await tree.trash() == []
