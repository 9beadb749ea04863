"""Files, history and holds stay under one and a half quotas, and plain use is never refused for that."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.client.api.grid import Grid
from tenfold.errors import RefusedError
from tenfold.protocol.wire.messages import Announce
from tests.versions.helpers import contents, later, on_device, settled
from tests.versions.holding import QUOTA, held, limit, reviewed, set_time

CEILING = QUOTA * 3 // 2
TENTH = 94_000
"""A file that takes a tenth of the quota, with its header."""


async def total(grid):
    usage = await grid.usage()
    return usage.used_bytes + usage.history_bytes


async def home(world, grid, count, size=TENTH, quota=QUOTA):
    """A day old."""
    await limit(world, grid, quota)
    grid = Grid(grid.peers, None, b"secret")
    await grid.aliases.create("home")
    root, texts = grid.path("home:"), {str(number): world.random.randbytes(size) for number in range(count)}
    for name, text in texts.items():
        await (root / name).create(text)
    await later(world, 1, reviewed=False)
    return root, texts


async def in_place(path, data):
    await path.put(data)


async def by_renaming(path, data):
    await (path.parent / "tmp").put(data)
    await (path.parent / "tmp").rename(path)


async def in_steps(path, data):
    """Each is a small edit, and the first costs one chunk."""
    file = await path.open()
    await file.write(0, data[:1])
    await settled()
    for at in range(0, len(data), 20_000):
        await file.write(at, data[at : at + 20_000])


async def by_deleting(path, data):
    if await path.find():
        await path.remove(final=True)
    await path.create(data)


async def flood(world, root, names, save=in_place, size=TENTH):
    """Returns how many saves were refused."""
    refused = 0
    for name in names:
        try:
            await save(root / name, world.random.randbytes(size))
        except RefusedError:
            refused += 1
    return refused


@pytest.mark.parametrize("save", [in_place, by_renaming, in_steps, by_deleting])
@on_device(converges=False)
async def test_rewriting_all_files_every_day_stays_under_the_ceiling(world, grid, save):
    root, texts = await home(world, grid, 8)
    for _ in range(3):
        assert await flood(world, root, texts, save)
        await settled()
        await settled()
        assert CEILING * 0.85 < await total(grid) <= CEILING * 1.06  # Each refusal is settled by a save of a header.
        await later(world, 1, reviewed=False)


@on_device(converges=False)
async def test_daily_saves_by_renaming_stay_under_the_ceiling(world, grid):
    root, _ = await home(world, grid, 1, 400_000)
    refusals = []
    for _ in range(5):
        refusals.append(await flood(world, root, "0", by_renaming, 400_000))
        await reviewed(world)
        assert await total(grid) <= CEILING
        await later(world, 1, reviewed=False)
    assert refusals == [0, 0, 1, 1, 1]


@on_device(converges=False)
async def test_versions_that_are_called_saved_only_later_are_charged_as_they_come(world, grid):
    root, texts = await home(world, grid, 9)
    files, notices = [await (root / name).open() for name in texts], world.hold(Announce)
    for file in files:
        with suppress(Exception):
            await asyncio.wait_for(file.replace(world.random.randbytes(TENTH)), 5)
    notices.release()
    await reviewed(world)
    assert CEILING * 0.85 < await total(grid) <= CEILING


@pytest.mark.parametrize("save", [in_place, by_renaming])
@on_device(converges=False)
async def test_rewriting_a_sixteenth_of_a_full_quota_is_never_refused(world, grid, save):
    quota = 4_000_000
    root, _ = await home(world, grid, 1, quota // 16, quota)
    free_bytes = (await grid.usage()).free_bytes - (quota // 16 + 40_000) * (save is by_renaming)
    await (root / "rest").create(world.random.randbytes(free_bytes - 20_000))
    for _ in range(11):
        await set_time(world, grid, 24 + 1.25)  # Nine midnights are held at this hour.
        for pause_s in 0, 1, 70:
            await asyncio.sleep(pause_s)
            await save(root / "0", world.random.randbytes(quota // 16))
            await root.grid.chores.finished()
        await reviewed(world)
        assert await total(grid) < quota * 1.65


@on_device(converges=False)
async def test_an_editor_that_rewrites_a_150th_of_the_quota_each_minute_has_nine_versions_held_at_most(world, grid):
    quota = 15_000_000
    root, _ = await home(world, grid, 1, quota // 150, quota)
    await (root / "rest").create(world.random.randbytes(quota * 98 // 100))
    file = await (root / "0").open()
    for _ in range(10):
        for _ in range(4):
            await file.replace(world.random.randbytes(quota // 150))
            await asyncio.sleep(60)
        assert await total(grid) <= quota * 3 // 2
        await later(world, 1, reviewed=False)
    held_bytes = world.servers[0].server.history.ceiling.held_bytes(grid.peers.key)
    assert held_bytes < 9.5 * quota // 150 * 1539 // 4096


@on_device()
async def test_history_uses_unused_quota_and_gives_way_as_files_grow(world, grid):
    await limit(world, grid)
    file = await grid.create(b"")
    for _ in range(13):
        await file.replace(world.random.randbytes(TENTH))
    await settled()
    assert len(await contents(file)) >= 13
    await grid.create(world.random.randbytes(800_000))
    await settled()
    assert CEILING * 0.9 < await total(grid) <= CEILING


@on_device(converges=False)
async def test_deleting_frees_half_a_quota_at_once_and_the_keeper_can_lend_more(world, grid):
    await limit(world, grid)
    file = await grid.create(text := world.random.randbytes(940_000))
    await later(world, 1, reviewed=False)
    await file.delete()
    await grid.create(world.random.randbytes(490_000))
    with pytest.raises(RefusedError, match=r"history is full.*tenfold coop quota.*eight days"):
        await grid.create(world.random.randbytes(400_000))
    await limit(world, grid, QUOTA * 4 // 3)
    await grid.create(world.random.randbytes(400_000))
    assert await held(grid, file) == [text]


@on_device(converges=False)
async def test_saves_pass_again_once_the_holds_have_ended(world, grid):
    root, texts = await home(world, grid, 9)
    assert await flood(world, root, texts)
    await later(world, 8, reviewed=False)
    await reviewed(world)
    assert not await flood(world, root, list(texts)[-4:])


@on_device(converges=False)
async def test_names_can_be_removed_and_history_forgotten_at_the_ceiling(world, grid):
    root, texts = await home(world, grid, 9)
    await flood(world, root, texts)
    with pytest.raises(RefusedError):
        for number in range(100):
            await (root / f"small {number}").create(world.random.randbytes(4000))
    await later(world, 1, reviewed=False)
    await (root / "0").remove()
    await (root / "1").remove(final=True)
    await (root / "2").rename(root / "two")
    await root.forget_history()
    assert {"0", "1", "2"}.isdisjoint(entry.name for entry in await root.entries())


@on_device(converges=False)
async def test_a_colleague_who_fills_the_ceiling_does_not_keep_the_owner_from_unsharing(world, grid):
    async def attack(other):
        with other.peers.taking_back():  # Only the owner can sign for that.
            assert await flood(world, other.path(cap), texts)

    root, texts = await home(world, grid, 11, 40_000)
    cap, colleague = (await root.entry()).cap, world.device("colleague")
    for _ in range(2):
        for name in texts:
            with suppress(RefusedError):
                await (root / name).put(world.random.randbytes(40_000))
        await later(world, 1, reviewed=False)
    await colleague.run(attack(colleague.grid))
    before = {name: await (await (root / name).open()).read() for name in texts}
    await root.unshare()
    assert (await root.entry()).cap != cap
    assert {name: await (await (root / name).open()).read() for name in texts} == before
    await settled()
    assert CEILING < await total(grid) <= CEILING + QUOTA


@on_device(servers=30, group_bits=4, converges=False)
async def test_on_a_larger_grid_the_ceiling_is_for_all_servers_together(world, grid):
    """Each server has a third of the files, and would by itself allow all of this."""
    root, texts = await home(world, grid, 20, 35_000)
    await flood(world, root, texts, size=35_000)
    await settled()
    await later(world, 1, reviewed=False)
    refused = 0
    for name in texts:
        refused += await flood(world, root, [name], size=35_000)
        await asyncio.sleep(1)
    assert refused >= 17


@on_device(converges=False)
async def test_a_program_that_signs_every_save_as_taking_caps_back_cannot_pile_up_holds(world, grid):
    await limit(world, grid, QUOTA)
    with grid.peers.taking_back():
        await grid.create(world.random.randbytes(9 * TENTH))
        for _ in range(5):
            with suppress(RefusedError):
                file = await grid.create(world.random.randbytes(9 * TENTH))
                await later(world, 1, reviewed=False)
                await file.delete()
                await settled()
    assert CEILING < await total(grid) <= CEILING + QUOTA
