"""A new tree appears whole or not at all, and leaves nothing behind."""

import itertools
import json
import os
from contextlib import nullcontext, suppress

import pytest

from tenfold.client.directory.adding import copier
from tenfold.client.directory.adding.copier import Copier
from tenfold.client.directory.adding.planting import NewDirectory
from tenfold.client.directory.directory import Upload
from tenfold.errors import OverloadedError, TenfoldError
from tests.members.household import Household
from tests.members.memory import MemoryFile

FILES = {"new/a": "1", "new/d/b": "2", "new/d/e/c": "", "new/d/e/f": "4"}


def upload(name, text):
    return Upload(name, lambda: nullcontext(text.encode()), 0o640, 10**9)


async def unchecked(*_):
    pass


async def plant(home, grid, check=unchecked, **more):
    tree = {names: NewDirectory(0o750, 10**9) for names in [(), ("d",), ("d", "e"), ("empty",)]}
    tree |= {tuple(path.split("/")[1:]): upload(path.rpartition("/")[2], text) for path, text in FILES.items()}
    try:
        return await Copier(replace=False).plant(
            grid.directory(home.top), "new", tree | {(at,): one for at, one in more.items()}, 0, check
        )
    finally:
        await grid.chores.close()


async def tidied(home):
    """How many files take space once another session has freed what is abandoned."""
    home.world.now_s += 1000
    await (grid := home.session()).directory(home.top).tidy()
    await grid.chores.close()
    return len(home.world.stored)


async def test_each_file_and_directory_is_saved_once():
    home = await Household.make()
    planted = await plant(home, home.session())
    assert await home.files() == FILES and len(home.world.stored) == 1 + len(planted) == 9
    assert {stat.sequence for _, stat in planted.values()} == {1}
    entries = await home.entries()
    assert [(entries[at].mode, entries[at].mtime_ns) for at in ("new/d", "new/a")] == [(0o750, 10**9), (0o640, 10**9)]


async def test_a_killed_planting_leaves_the_whole_tree_or_nothing():
    for steps in itertools.count():
        home = await Household.make(seed=steps)
        with suppress(TenfoldError):
            await plant(home, grid := home.session(steps=steps))
        assert (await tidied(home), await home.files()) in [(1, {}), (9, FILES)]
        if grid.steps >= 0:
            break
    assert steps > 20 and await home.files() == FILES


async def test_a_planting_that_is_killed_again_and_again_leaves_only_one_tree_to_free():
    for steps in itertools.count():
        home = await Household.make(seed=steps)
        for _ in range(4):
            with suppress(TenfoldError):
                await plant(home, home.session(steps=steps))
        assert len(home.world.stored) <= 10  # With the top and one scaffold.
        if await home.files():
            break
        assert await tidied(home) == 1
        assert await plant(home, home.session()) and await home.files() == FILES
    assert steps > 10


async def test_a_planting_that_sleeps_while_its_row_is_freed_names_nothing():
    outcomes = set()
    for steps in itertools.count():
        home = await Household.make(seed=steps)
        home.perform = lambda grid, _, home=home: plant(home, grid)
        async with home.asleep("plant", steps) as sleeper:
            await tidied(home)
        assert (await tidied(home), await home.files()) == ((1, {}) if sleeper.error else (9, FILES))
        outcomes.add(bool(sleeper.error))
        if not sleeper.slept:
            break
    assert outcomes == {False, True}


async def test_a_file_that_cannot_be_opened_is_left_out():
    def opened():
        raise PermissionError

    home = await Household.make()
    assert ("closed",) not in await plant(home, home.session(), closed=Upload("closed", opened))
    assert (await home.files(), len(home.world.stored)) == (FILES, 9)


@pytest.mark.parametrize("hindrance", ["name", "quota", "forms"])
async def test_what_cannot_go_in_one_step_is_left_to_the_caller(hindrance):
    async def check(_):
        if hindrance == "name":
            await home.do("mkdir new")

    home = await Household.make("fill old 100000", "rm old")
    before, twins = len(home.world.stored), {name: upload(name, "") for name in ("\u00e9", "e\u0301")}
    home.world.quotas["ann"] = home.world.used_bytes("ann") + (20_000 if hindrance == "quota" else 10**6)
    assert await plant(home, home.session(), check, **twins if hindrance == "forms" else {}) == {}
    assert (await home.files(), await home.trash()) == ({}, ["old"])
    assert len(home.world.stored) == before + (hindrance == "name")


@pytest.mark.parametrize("is_tree", [False, True])
async def test_what_overloaded_servers_turn_away_is_sent_again(monkeypatch, is_tree):
    async def shedding(file, data, *rest, **options):
        if data == b"2" and refusals:
            raise refusals.pop()
        return await create(file, data, *rest, **options)

    create, refusals = MemoryFile.create, [OverloadedError(), OverloadedError()]
    monkeypatch.setattr(MemoryFile, "create", shedding)
    monkeypatch.setattr(copier, "_PAUSES_S", (0, 0, 0))
    grid = (home := await Household.make()).session()
    if is_tree:
        await plant(home, grid)
    else:
        await Copier(replace=False).create(grid.directory(home.top), upload("b", "2"), unchecked)
        await grid.chores.close()
    assert not refusals and await home.files() == (FILES if is_tree else {"b": "2"})
    assert len(home.world.stored) == (9 if is_tree else 2)


def test_cp_sends_a_new_tree_in_parts_and_the_rest_in_the_ordinary_way(shared_grid, tmp_path):
    source, cli = tmp_path / "source", shared_grid.cli
    files = {f"d/e/{number}": b"%d" % number for number in range(6)} | {
        "d/large": bytes(200_000),
        "db": b"",
        "db-wal": b"",
    }
    for path, content in files.items():
        (source / path).parent.mkdir(parents=True, exist_ok=True)
        (source / path).write_bytes(content)
    (source / "d/link").symlink_to("large")
    os.mkfifo(source / "d/e/pipe")
    for path in "d/e", "d", "d/e/1":
        os.utime(source / path, (10**9, 10**9))
    top = cli("mkdir").text
    assert b"all was copied but 1" in cli("cp", "-r", source, top, code=2).stderr
    (source / "d/e/pipe").unlink(), os.utime(source / "d/e", (10**9, 10**9))
    cli("cp", "-r", source, top)
    assert {json.loads(cli("stat", "--json", f"{top}/source/{at}").text)["sequence"] for at in ("d/e", "d/e/1")} == {1}
    cli("cp", "-r", f"{top}/source", back := tmp_path / "back")
    assert {path: (back / path).read_bytes() for path in files} == files and os.readlink(back / "d/link") == "large"
    assert {(back / path).stat().st_mtime for path in ("d/e", "d", "d/e/1")} == {10**9}
