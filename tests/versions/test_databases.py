"""A database and its logs are restored and replaced as one thing."""

import asyncio
from contextlib import nullcontext, suppress
from functools import partial
from itertools import permutations, product

import pytest

from tenfold.cli.copying import Copy
from tenfold.cli.ends import GridEnd
from tenfold.client.directory.lease import Lease
from tenfold.client.directory.moves.replacing import force
from tenfold.errors import BadInputError, RefusedError, TenfoldError
from tests.versions.helpers import moment, on_device, texts, tree

SQLITE, DUCKDB = b"SQLite format 3\0", b"checksumDUCK\0\0\0\0"


@pytest.mark.parametrize(("start", "log"), [(SQLITE, "db-wal"), (DUCKDB, "db.wal"), (b"prose", "db-journal")])
@pytest.mark.parametrize("path", ["", "db"])
@pytest.mark.parametrize("is_exact", [False, True])
@on_device()
async def test_a_log_comes_back_only_beside_the_version_that_it_belongs_to(world, grid, start, log, path, is_exact):
    file = await ((root := await tree(grid)) / "db").create(start)
    if not is_exact:
        await file.append(b" an edit that is not kept")
    await (root / log).create(b"commits")
    await asyncio.sleep(10)
    then = await moment(grid)
    await file.append(b" commits")
    await (root / log).remove()
    await (root / log).create(b"later")
    skipped = [one.path for one in await (root / path).restore_to(then, partial=not is_exact) if one.action == "skip"]
    beside = (b"later" if path else b"commits") if start == b"prose" else b"commits" if is_exact else None
    assert ((found := await texts(root))["db"], found.get(log)) == (start, beside)
    assert skipped == [str(root / log)] * (not beside)


@pytest.mark.parametrize("how", ["tree", "file", "cap", "put", "force"])
@on_device()
async def test_a_database_that_a_mount_has_locked_is_left_alone(world, grid, how):
    def change():
        return {
            "tree": lambda: root.restore_to(then),
            "file": lambda: (root / "db").restore_to(then),
            "cap": lambda: grid.path(file.cap).restore_to(then),
            "put": lambda: (root / "db").put(SQLITE),
            "force": lambda: force(root / "backup", root / "db", nullcontext()),
        }[how]()

    root = await tree(grid)
    file, _ = [await (root / name).create(SQLITE) for name in ("db", "backup")]
    then = await moment(grid)
    await file.append(b"rows")
    lease = Lease(grid, file, list, asyncio.get_running_loop().time)
    assert await lease.take()
    with pytest.raises(RefusedError, match="has the database"):
        await change()
    assert await file.read() == SQLITE + b"rows"
    await lease.give_back()
    await change()
    assert await file.read() == SQLITE


@pytest.mark.parametrize("names", [["db", "db-wal", "db-shm"], ["db", "db-journal"], ["db-wal"]])
@on_device()
async def test_so_are_its_logs_by_a_copy(world, grid, names):
    root, backup = await tree(grid, "db-wal", "db-shm"), await tree(grid, "other", *names)
    file, before = await (root / "db").create(SQLITE), await texts(root)
    if "db" in names:
        await (backup / "db").put(SQLITE + b"older")
    assert await Lease(grid, file, list, asyncio.get_running_loop().time).take()
    await (target := await GridEnd.at(root)).load(["other", *names])
    with pytest.raises(BadInputError, match=f"all was copied but {len(names)}"):
        sources = await (await GridEnd.at(backup)).children()
        await Copy(lambda *_: None, recursive=False).run(sources, target, inside=True)
    assert await texts(root) == before | {"other": b"other"}


@on_device()
async def test_no_other_database_is_put_beside_a_log(world, grid):
    root = await tree(grid, "db-wal")
    await (root / "db").create(SQLITE)
    await (root / "backup").create(SQLITE + b"another")
    with pytest.raises(RefusedError, match="has the log 'db-wal'"):
        await force(root / "backup", root / "db", nullcontext())
    assert (await texts(root))["db"] == SQLITE


@on_device()
async def test_a_database_that_was_renamed_with_its_log_is_restored_with_it(world, grid):
    root = await tree(grid, "a-wal")
    await (root / "a").create(SQLITE)
    then = await moment(grid)
    for ending in "", "-wal":
        await (root / f"a{ending}").rename(root / f"b{ending}")
    await (root / "b-wal").put(b"later")
    await (root / "b").restore_to(then)
    assert await texts(root) == {"b": SQLITE, "b-wal": b"a-wal"}


@on_device()
async def test_a_log_stays_in_the_trash_once_its_database_has_been_saved_without_it(world, grid):
    root = await tree(grid, "db-wal", "db")
    await (root / "db-wal").remove()
    await (root / "db").put(SQLITE)
    await root.restore(everything=True)
    assert await texts(root) == {"db": SQLITE}


@pytest.mark.parametrize(("start", "logs"), [(SQLITE, ["db-wal"]), (DUCKDB, ["db.wal.checkpoint", "db.wal.recovery"])])
@on_device()
async def test_a_database_comes_out_of_the_trash_with_its_log(world, grid, start, logs):
    root = await tree(grid, *logs)
    await (root / "db").create(start, mtime_ns=1)
    for name in "db", *logs:
        await (root / name).remove()
    await (root / "db").restore()
    assert {*await texts(root)} == {"db", *logs}


@pytest.mark.parametrize("how", ["force", "rename", "remove"])
@pytest.mark.parametrize("everything", [False, True])
@on_device()
async def test_but_not_with_that_of_an_earlier_database_of_its_name(world, grid, how, everything):
    root = await tree(grid, "db-wal", "db", "backup")
    for name in "backup", "db":
        await (root / name).put(SQLITE + name.encode())
    for name in ["db"] * (how == "remove") + ["db-wal"]:
        await (root / name).remove()
    await asyncio.sleep(10)
    await (
        force(root / "backup", root / "db", nullcontext()) if how == "force" else (root / "backup").rename(root / "db")
    )
    await (root / "db").remove()
    await (root if everything else root / "db").restore(everything=everything)
    assert await texts(root) == {"db": SQLITE + b"backup"}


@pytest.mark.parametrize("backup", ["backup", "d/db"])
@pytest.mark.parametrize("is_its_own", [False, True])
@on_device()
async def test_a_log_comes_back_beside_a_renamed_database_only_if_that_had_come_before_its_last_save(
    world, grid, backup, is_its_own
):
    root = await tree(grid, "db", "db-wal", backup)
    for name in backup, "db":
        await (root / name).put(SQLITE + name.encode())
    await (root / "db").remove()
    steps = [partial((root / "db-wal").put, b"commits"), partial((root / backup).rename, root / "db")]
    for step in reversed(steps) if is_its_own else steps:
        await step()
    await (root / "db-wal").remove()
    with suppress(TenfoldError):  # The earlier database's name is in use.
        await root.restore(everything=True)
    assert ("db-wal" in await texts(root)) == is_its_own


@on_device()
async def test_nor_does_it_help_to_have_had_the_name_before_the_logs_own_database(world, grid):
    root = await tree(grid)
    await (root / "db").create(SQLITE)
    await (root / "db").rename(root / "backup")
    for name in "db", "db-wal":
        await (root / name).create(SQLITE + name.encode(), mtime_ns=1)
    await asyncio.sleep(10)
    for name in "db", "db-wal":
        await (root / name).remove()
    await (root / "backup").rename(root / "db")
    with suppress(TenfoldError):
        await root.restore(everything=True)
    assert await texts(root) == {"db": SQLITE}


@on_device()
async def test_without_history_a_log_comes_back_beside_a_renamed_database_only_by_name(world, grid):
    root = await tree(grid, "first", "db-wal")
    await (root / "first").put(SQLITE)
    await (root / "first").rename(root / "db")
    await (root / "db-wal").remove()
    await root.forget_history()
    await root.restore(everything=True)
    assert {*await texts(root)} == {"db"}
    await (root / "db-wal").restore()
    assert {*await texts(root)} == {"db", "db-wal"}


@pytest.mark.parametrize("aside", ["broken", "d/broken"])
@on_device()
async def test_without_history_no_log_comes_back_beside_a_database_that_has_swapped_names_with_its_own(
    world, grid, aside
):
    root = await tree(grid, "d/f")
    for name in "backup", "db", "db-wal":
        await (root / name).create(SQLITE + name.encode(), mtime_ns=1)
    await asyncio.sleep(10)
    await (root / "db-wal").remove()
    for name, target in ("db", aside), ("backup", "db"):
        await (root / name).rename(root / target)
    await root.forget_history()
    await root.restore(everything=True)
    assert "db-wal" not in await texts(root)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its log passes for that of the name's last database")
@on_device()
async def test_a_log_comes_back_although_it_was_renamed_into_place_before_its_database(world, grid):
    root = await tree(grid, "db", "new", "new-wal")
    for name in "db", "new":
        await (root / name).put(SQLITE + name.encode())
    for old, new in ("db", "old"), ("new-wal", "db-wal"), ("new", "db"):
        await (root / old).rename(root / new)
    await (root / "db-wal").remove()
    await root.restore(everything=True)
    assert "db-wal" in await texts(root)


@pytest.mark.parametrize("database", ["other", "new"])
@on_device()
async def test_such_a_log_stays_away_from_a_strangers_database_and_from_its_own_once_saved(world, grid, database):
    root = await tree(grid, "db", "other", "new", "new-wal")
    for name in "db", "other", "new":
        await (root / name).put(SQLITE + name.encode())
    for old, new in ("db", "old"), ("new-wal", "db-wal"), (database, "db"):
        await (root / old).rename(root / new)
    if database == "new":
        await (root / "db").put(SQLITE)
    await (root / "db-wal").remove()
    await root.restore(everything=True)
    assert "db-wal" not in await texts(root)


@pytest.mark.parametrize("endings", [["", "-wal"], ["-wal", ""]])
@on_device()
async def test_it_does_not_beside_an_earlier_database_that_came_by_the_same_names(world, grid, endings):
    root = await tree(grid)
    for version in b"1", b"2":
        for name in "new-wal", "new":
            await (root / name).create(SQLITE + version)
        for old, new in [("db", "old")] * (version == b"2") + [("new", "db")]:
            for ending in endings:
                await (root / (old + ending)).rename(root / (new + ending))
    await asyncio.sleep(10)
    await (root / "db-wal").remove()
    for old, new in ("db", "broken"), ("old", "db"):
        await (root / old).rename(root / new)
    await root.restore(everything=True)
    assert "db-wal" not in await texts(root)


ROTATION = ("db", "old"), ("db-wal", "old-wal"), ("new", "db"), ("new-wal", "db-wal")
ORDERS = [order for order in permutations(range(4)) if all(order.index(at) < order.index(at + 2) for at in (0, 1))]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("endings", [["", "-wal"], ["-wal", ""]])
@on_device()
async def test_in_any_order_of_a_rotation_a_log_comes_back_beside_its_own_database_only(world, grid, order, endings):
    for log, is_swapped in product(["old-wal", "db-wal"], [False, True]):
        root = await tree(grid)
        for name, ending in product(["db", "new"], endings):
            await (root / (name + ending)).create(SQLITE + name.encode())
        for old, new in (ROTATION[at] for at in order):
            await (root / old).rename(root / new)
        await asyncio.sleep(10)
        await (root / log).remove()
        for old, new in [("db", "spare"), ("old", "db"), ("spare", "old")] * is_swapped:
            await (root / old).rename(root / new)
        await root.restore(everything=True)
        is_late = order.index(0) > order.index(1) if log == "old-wal" else order.index(2) > order.index(3)
        if is_swapped or not is_late:  # The `xfail` above has a log that was renamed first.
            assert (log in await texts(root)) != is_swapped
