"""What a killed rename of release 0.5.0 has left is finished, and nothing that was saved meanwhile is lost."""

import pytest

import tenfold
from tenfold.client.directory.entry import State
from tenfold.client.directory.stored.rows import HOLD_S
from tenfold.client.directory.table import Table
from tests.members.household import Household


async def rename_and_die(grid, directory, state=State.DISCARDED, *, name="note"):
    """The one edit by which that release renamed `tmp` onto `name`, before it turned the pointers."""

    async def rename(rows):
        old, heir = await rows.found(name), await rows.found("tmp")
        sequence = (await grid.file(old.cap).stat()).sequence
        heir = heir.but(pointers=old.pointers or (old.cap,), turn=old.turn + 1, turning=True)
        await rows.set("tmp", None)
        await rows.set(name, heir.but(replaced_at=(0, 0 if old.pointers else sequence)))
        if old.pointers:
            await rows.hide(old.but(pointers=(), turning=True, replaced_at=(sequence,)), state)

    await Table(grid, directory).edit(rename)


@pytest.mark.parametrize("saves", [0, 1])
async def test_a_line_that_was_appended_since_is_kept_and_so_is_its_count(shared_grid, saves):
    async with tenfold.connect(shared_grid.home) as grid:
        root = grid.path((await grid.create(directory=True)).cap)
        note = await (root / "note.txt").create(b"old\n")
        for _ in range(saves):
            await (root / "tmp").create(b"old\n")
            await (root / "tmp").rename(root / "note.txt")
        await (root / "tmp").create(b"new\n")
        await grid.chores.finished()
        await rename_and_die(grid, root.root, name="note.txt")
        await note.append(b"line\n", once="till:1")
        await grid.directory(root.root).tidy()
        copy, heir = await root.entries()
        assert copy.name.startswith("note (conflict ") and copy.name.endswith(").txt")
        texts = [await grid.file(cap).read() for cap in (copy.cap, heir.cap, note.cap)]
        assert texts == [b"old\nline\n", b"new\n", b"new\n"]
        assert (await note.append(b"line\n", once="till:1")).repeated


async def test_counts_that_it_has_passed_on_stand_beside_the_heirs_own_and_outlast_unsharing(shared_grid):
    async with tenfold.connect(shared_grid.home) as grid:
        root = grid.path((await grid.create(directory=True)).cap)
        note, tmp = [await (root / name).create(b"-") for name in ("note", "tmp")]
        await tmp.append(b"a", once="shop:1")
        await rename_and_die(grid, root.root)
        await note.append(b"b", once="till:1")
        await (root / "note").unshare()
        file = await (root / "note").open()
        edits = "till:1", "shop:1", "till:2", "shop:2"
        assert [(await file.append(b"c", once=edit)).repeated for edit in edits] == [True, True, False, False]


async def died(*saves, text=b"+", state=State.DISCARDED):
    home = await Household.make("mkdir top/d", "put top/d/note first", *saves, "put top/d/tmp third")
    cap = (await home.entries())["top/d/note"].cap
    await rename_and_die(home.session(), await home.cap("top/d"), state)
    await home.session().file(cap).edit(lambda draft: draft.write(0, text))
    return home, cap


@pytest.mark.parametrize("command", ["save top/d/note fourth", "mv-f top/d/note top/d/other"])
async def test_a_later_rename_finishes_it_first(command):
    home, cap = await died("put top/d/other text")
    await home.do(command)
    files = await home.files()
    assert "+irst" in files.values()
    assert await home.shown(cap) == files.get("top/d/note", files["top/d/other"])


@pytest.mark.parametrize("state", [State.DISCARDED, State.HELD], ids=["closed", "open on a mount"])
async def test_a_session_ends_though_it_has_no_room_for_the_edits_of_a_replaced_file(state):
    home, _ = await died("save top/d/note second", text=b"+" * 3_000_000, state=state)
    home.world.quotas["ann"] = home.world.used_bytes("ann") + 1_000_000
    if state is State.HELD:
        home.world.now_s += 2 * HOLD_S[state]
    grid = home.session(steps=1000)
    await home.path(grid, "top/d").entries()
    await grid.chores.close()
    assert grid.steps > 0
    home.world.quotas["ann"] = 10**8
    await home.entries()
    assert sorted(map(len, (await home.files()).values())) == [5, 3_000_000]


@pytest.mark.parametrize("name", ["top", "top/d", "top/d/note"])
@pytest.mark.parametrize("state", [State.DISCARDED, State.HELD], ids=["closed", "open on a mount"])
async def test_without_room_for_its_edits_it_stays_and_the_unsharing_fails(name, state):
    home, cap = await died("save top/d/note second", text=b"+" * 3_000_000, state=state)
    home.world.quotas["ann"] = home.world.used_bytes("ann") + 1_000_000
    assert await home.run(f"unshare {name}") and await home.shown(cap)
    home.world.quotas["ann"] = 10**8
    await home.do(f"unshare {name}")
    assert await home.shown(cap) is None
    assert sorted(map(len, (await home.files()).values())) == [5, 3_000_000]
