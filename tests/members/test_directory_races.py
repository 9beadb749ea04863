"""Changes to names span several saves. No interleaving or crash between those may lose a file or leak its space."""

import asyncio
import copy
import itertools
import math

import pytest

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Kind, State
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.client.directory.trash.emptying import SavedInTrashError
from tenfold.client.directory.trash.fingerprints import UNKNOWN
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import OutcomeUnknownError, TenfoldError, UnavailableError
from tests.members.memory import EMPTY_ROOT, MemoryGrid, World

SEEDS = 200


class Tree:
    """Directories a, b and c with a file each, and an empty one, e. a.txt has a lease, and c has a subdirectory."""

    @classmethod
    async def make(cls, seed):
        self = cls()
        self.world, self.trashes, self.unjudged = World(seed), set(), 0
        grid = MemoryGrid(self.world)
        self.top = await grid.new_directory()
        root, self.files = grid.path(self.top), []
        for name in "abc":
            await (root / name).mkdir()
            self.files.append((await (root / name / f"{name}.txt").create(name.encode())).cap)
        await grid.file(lease_cap(self.files[0])).create(b"", None, new_key=True)
        await (root / "e").mkdir()
        await (root / "c/d").mkdir()
        await (root / "c/d/deep").create(b"deep")
        await grid.chores.close()
        return self

    async def run(self, command, delay=0, **faults):
        """Runs a command in a session of its own. Returns its error, and whether the session got to its end."""
        grid, error = MemoryGrid(self.world, **faults), None
        for _ in range(delay):
            await asyncio.sleep(0)
        try:
            await perform(grid.path(self.top), *command.split())
        except TenfoldError as failure:
            error = failure
        await grid.chores.close()
        return error, grid.steps >= 0

    async def names(self, *, through_links=True):
        """Every name, with the content of its file. One that leads nowhere raises an error."""
        grid, found = MemoryGrid(self.world), {}

        async def enter(cap, prefix, above):
            for entry in await grid.path(cap).entries():
                is_file = entry.kind is Kind.FILE
                found[prefix + entry.name] = await grid.file(entry.cap).read() if is_file else entry.kind
                if entry.kind is Kind.DIRECTORY and entry.cap not in above and (through_links or entry.counted):
                    await enter(entry.cap, f"{prefix}{entry.name}/", {*above, entry.cap})

        await enter(self.top, "", {self.top})
        await grid.chores.close()
        return found

    async def take_from_trash_if_replaced(self, name, cap, content, *, may_be_removed=False):
        """The file is whole, and either has its name or is in the trash, once. Only the trash's own table may stay."""
        self.world.now_s += 10**4
        names = await self.names()
        is_replaced = (names.get(name) if may_be_removed else names[name]) != content
        grid = MemoryGrid(self.world)
        root = grid.path(self.top)
        assert [one.path for one in await root.trash()] == [name] * is_replaced
        assert await grid.file(cap).read() == content
        if is_replaced:
            # Only a cut that hit the very reading of the replaced file leaves an entry that cannot be judged.
            items = (await Walk(grid).despite_moves(self.top)).items
            is_unjudged = any(item.label and item.entry.trash.fingerprint == UNKNOWN for item in items)
            self.unjudged += is_unjudged
            if is_unjudged:
                other = MemoryGrid(copy.deepcopy(self.world))
                with pytest.raises(SavedInTrashError):
                    await other.path(self.top).empty_trash()
                assert cap in [entry.cap async for _, entry in other.path(self.top).walk()]
                assert await other.file(cap).read() == content
                await other.chores.close()
            await root.empty_trash(force=is_unjudged)
            assert cap.index not in self.world.stored
            self.trashes = {trash_cap((await (root / name).parent.entry()).cap).index}
        await grid.chores.close()

    async def assert_all_can_be_freed(self):
        """A visit frees what has no name. Each file then outlives all its names but the last."""
        before = await self.names()
        self.world.now_s += 10**6
        assert await self.names() == before
        grid = MemoryGrid(self.world)
        entries = [entry async for _, entry in grid.path(self.top).walk() if entry.cap]
        counted = sum(bool(entry.register) for entry in entries)
        keys = {cap.index for entry in entries for cap in (*entry.caps, entry.next_cap) if cap}
        counted += sum(bool(entry.register and entry.next_cap) for entry in entries)
        assert len(self.world.stored - keys - self.trashes) <= 1 + counted
        before = await self.names(through_links=False)  # A link does not keep its directory alive.
        left = [name for name in before if "/" not in name]
        self.world.random.shuffle(left)
        while left:
            assert (await self.run(f"rm-r {left.pop()}"))[0] is None
            kept = {name: what for name, what in before.items() if name.split("/")[0] in left}
            assert await self.names(through_links=False) == kept
        await grid.chores.close()
        assert self.world.stored == {self.top.index}
        assert self.world.versions[self.top.index][0] == EMPTY_ROOT


async def append(place):
    await (await place.open()).edit(lambda draft: draft.write(draft.size, b"+"))


async def perform(root, verb, name, other=""):
    place, target = root / name, root / other
    await {
        "put": lambda: place.create(b"new", replace=True),
        "touch": place.create,
        "mkdir": place.mkdir,
        "symlink": lambda: place.symlink("x", replace=True),
        "ln": lambda: target.link(place),
        "mv": lambda: place.rename(target, replace=False),
        "mv-f": lambda: place.rename(target),
        "rm": lambda: place.remove(final=True),
        "unshare": place.unshare,
        "append": lambda: append(place),
        "rm-r": lambda: place.remove(recursive=True, final=True),
    }[verb]()


COMMANDS = [
    "put a/new",
    "put a/a.txt",
    "touch a/new",
    "mkdir a/new",
    "symlink a/a.txt",
    "ln a/a.txt b/x",
    "ln c b/x",
    "ln c c/d/loop",
    "mv a/a.txt a/x",
    "mv a/a.txt b/x",
    "mv-f a/a.txt b/b.txt",
    "mv c b/x",
    "mv-f c/d e",
    "rm a/a.txt",
    "rm e",
    "rm-r c",
]


@pytest.mark.parametrize("outage", [1, math.inf])
@pytest.mark.parametrize("command", COMMANDS)
async def test_a_command_that_is_cut_off_at_any_step_tells_the_truth_and_leaks_nothing(command, outage):
    whole = await Tree.make(0)
    before = await whole.names()
    assert await whole.run(command) == (None, True)
    after = await whole.names()
    assert after != before
    unjudged = 0
    for steps in itertools.count():
        tree = await Tree.make(steps)
        error, ended = await tree.run(command, steps=steps, outage=outage)
        now = await tree.names()
        if isinstance(error, OutcomeUnknownError):
            assert all(what in (before.get(name), after.get(name)) for name, what in now.items())
            assert {what for what in after.values() if what in before.values()} <= {*now.values()}
            if steps % 2 and now != after:
                assert (await tree.run(command))[0] is None
                assert await tree.names() == after
        else:
            assert now == (before if error else after)
        if command in ("symlink a/a.txt", "put a/a.txt"):
            await tree.take_from_trash_if_replaced("a/a.txt", tree.files[0], b"a")
        assert (unjudged := unjudged + tree.unjudged) <= 1
        await tree.assert_all_can_be_freed()
        if ended:
            break
    assert steps >= 3


RACES = [
    ["mv a/a.txt b/x", "mv a/a.txt c/x"],
    ["mv a/a.txt b/x", "mv a/a.txt b/x"],
    ["mv a/a.txt b/x", "mv b/x a/a.txt"],
    ["mv a/a.txt b/x", "mv b/x c/x", "mv a/a.txt a/y"],
    ["mv a/a.txt b/x", "mv b/x b/y", "mv b/y c/x"],
    ["mv a/a.txt c/x", "mv b/b.txt c/x"],
    ["mv a b/a", "mv b a/b"],
    ["mv a b/a", "mv b c/b", "mv c a/c"],
    ["mv a b/a", "mv b a/b", "mv a d"],
    ["mv a/a.txt b/x", "ln a/a.txt c/x", "ln b/x e/x"],
    ["mv a/a.txt e/x", "rm e"],
]


@pytest.mark.parametrize("commands", RACES, ids="; ".join)
async def test_racing_moves_lose_nothing(commands):
    succeeded = 0
    for seed in range(SEEDS):
        tree = await Tree.make(seed)
        rng = tree.world.random
        cut = {"steps": rng.randrange(20)} if seed % 4 == 0 and "mv a b/a" not in commands else {}
        runs = [tree.run(command, rng.randrange(60), **({} if at else cut)) for at, command in enumerate(commands)]
        succeeded += sum(error is None for error, _ in await asyncio.gather(*runs))
        assert {b"a", b"b", b"c", b"deep"} <= {*(await tree.names()).values()}
        await tree.assert_all_can_be_freed()
    assert succeeded > SEEDS / 2


@pytest.mark.parametrize(
    "commands",
    [
        ["mv-f a/a.txt b/b.txt", "mv a/a.txt c/x"],
        ["ln a/a.txt b/x", "rm a/a.txt"],
        ["touch e/x", "rm e"],
        ["put e/x", "rm e"],
        ["mkdir e/x", "touch e/x"],
        ["put a/a.txt", "rm a/a.txt"],
    ],
    ids="; ".join,
)
async def test_racing_commands_end_as_if_those_that_succeeded_had_taken_turns(commands):
    possible = {}
    for count in range(len(commands) + 1):
        for order in itertools.permutations(commands, count):
            tree = await Tree.make(0)
            if not any([(await tree.run(command))[0] for command in order]):
                possible.setdefault(frozenset(order), []).append(await tree.names())
    outcomes = set()
    for seed in range(SEEDS):
        tree = await Tree.make(seed)
        results = await asyncio.gather(*(tree.run(command, tree.world.random.randrange(50)) for command in commands))
        assert not any(isinstance(error, OutcomeUnknownError) for error, _ in results)
        succeeded = frozenset(command for command, (error, _) in zip(commands, results, strict=True) if not error)
        assert await tree.names() in possible[succeeded]
        outcomes.add(str(await tree.names()))
        if "put a/a.txt" in commands and tree.files[0].index in tree.world.stored:
            await tree.take_from_trash_if_replaced("a/a.txt", tree.files[0], b"a", may_be_removed=True)
        await tree.assert_all_can_be_freed()
    assert len(outcomes) > 1


async def test_a_move_that_races_with_a_removal_takes_turns_or_keeps_its_new_name():
    """Once there are two names, whoever removes the old one may be relying on the new one."""
    outcomes = set()
    for seed in range(SEEDS):
        tree = await Tree.make(seed)
        rest = {name: what for name, what in (await tree.names()).items() if name != "a/a.txt"}
        runs = [tree.run(command, tree.world.random.randrange(50)) for command in ("mv a/a.txt b/x", "rm a/a.txt")]
        (moving, _), (removing, _) = await asyncio.gather(*runs)
        assert not isinstance(removing, OutcomeUnknownError) and bool(moving) != bool(removing)
        has_moved = not moving or isinstance(moving, OutcomeUnknownError)
        assert await tree.names() == rest | ({"b/x": b"a"} if has_moved else {})
        outcomes.add(has_moved)
        await tree.assert_all_can_be_freed()
    assert outcomes == {False, True}


async def test_a_finished_move_leaves_a_sole_name_and_no_register():
    tree = await Tree.make(0)
    stored = tree.world.stored
    for command in ("mv a/a.txt b/x", "mv c b/c"):
        await tree.run(command)
    assert tree.world.stored == stored
    assert all(entry.sole_name for entry in await (MemoryGrid(tree.world).path(tree.top) / "b").entries())


async def test_links_survive_the_removal_of_their_other_names():
    tree = await Tree.make(0)
    for command in ("ln a/a.txt c/file", "ln b a/b", "ln . a/loop", "rm-r a"):
        assert (await tree.run(command))[0] is None
    names = await tree.names()
    assert (names["c/file"], names["b/b.txt"], "a" in names) == (b"a", b"b", False)
    await tree.assert_all_can_be_freed()


async def test_a_directory_may_be_moved_under_one_that_is_linked_into_it():
    """A link keeps nothing alive, so that is no ring."""
    tree = await Tree.make(0)
    await tree.run("ln c a/c")
    assert (await tree.run("mv a c/d/a"))[0] is None
    await tree.assert_all_can_be_freed()


async def test_a_file_whose_servers_are_away_is_freed_by_a_later_visit():
    tree = await Tree.make(0)
    grid = MemoryGrid(tree.world)

    async def delete(**_):
        raise UnavailableError("its servers are away")

    grid.file(tree.files[0]).delete = delete
    with pytest.raises(OutcomeUnknownError, match="freed later"):
        await (grid.path(tree.top) / "a/a.txt").remove(final=True)
    await grid.chores.close()
    assert tree.files[0].index in tree.world.stored
    assert "a/a.txt" not in await tree.names()
    assert tree.files[0].index not in tree.world.stored


async def test_a_file_in_use_outlives_its_name_and_its_directory_until_it_is_released():
    tree = await Tree.make(0)
    grid = MemoryGrid(tree.world)
    root = Directory(grid, tree.top)
    await Directory(grid, (await root.get("a")).cap).remove("a.txt", final=True, in_use=lambda _: True)
    await root.remove("a", final=True)
    await grid.chores.finished()
    assert "a" not in await tree.names()
    assert tree.files[0].index in tree.world.stored
    grid.chores.release(tree.files[0])
    await grid.chores.finished()
    assert tree.files[0].index not in tree.world.stored


async def test_an_upload_that_is_taken_for_abandoned_fails_and_gets_no_name():
    tree = await Tree.make(0)
    grid = MemoryGrid(tree.world)
    root, stored = Directory(grid, tree.top), tree.world.stored
    with pytest.raises(UnavailableError, match="abandoned"):
        async with root.expecting(root.new_entry("slow")) as arrival:
            tree.world.now_s += 3600
            await tree.names()
            await arrival.file.create(b"a stalled upload is left alone", None, new_key=True)
            await tree.names()
            await root.edit(lambda rows: rows.receive(arrival))
    await grid.chores.close()
    assert tree.world.stored == stored


async def test_a_name_whose_maker_died_is_an_empty_file():
    tree = await Tree.make(0)
    grid = MemoryGrid(tree.world, steps=2)
    entry = await Directory(grid, tree.top).add_empty("lock")
    await grid.chores.close()
    assert entry.cap.index not in tree.world.stored
    assert not await Directory(MemoryGrid(tree.world), tree.top.read_cap()).get("lock")
    assert isinstance((await tree.run("touch lock"))[0], FileExistsError)
    assert (await tree.names())["lock"] == b""
    assert (await Directory(MemoryGrid(tree.world), tree.top.read_cap()).get("lock")).state is State.NAMED


async def test_a_very_deep_tree_takes_steps_in_proportion_to_its_depth():
    tree, depth = await Tree.make(0), 1200
    stored = tree.world.stored
    grid = MemoryGrid(tree.world, steps=10 * depth)
    await (grid.path(tree.top) / "/".join("x" * depth)).mkdir(parents=True)
    await grid.chores.close()
    reading = depth  # Each directory is read once beforehand, for its hard links.
    assert await tree.run("rm-r x", steps=reading + 10 * depth) == (None, True)
    assert tree.world.stored == stored
