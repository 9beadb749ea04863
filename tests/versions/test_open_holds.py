"""What is still wrong with holds, the ceiling and the repair of history. The README lists each expected failure."""

import asyncio
from contextlib import suppress
from functools import partial

import pytest

from tenfold.errors import RefusedError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Announce, Commit, Fetch, GetHashes, Look, Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.scripts import MIB, budget, restored
from tests.repair.test_incomplete import Edited
from tests.repair.test_leaving import has_left, leave, publish
from tests.simulation.test_server_limits import known
from tests.simulation.world import simulated
from tests.versions.helpers import later, on_device, settled
from tests.versions.holding import QUOTA, limit, reviewed, set_time, today
from tests.versions.test_ceiling import CEILING, TENTH, flood, home, total
from tests.versions.test_passing_holds_on import add_servers, honest_holders, is_up, old_file, refill
from tests.versions.thieves import Thief, at_midnight, hide

SLACK = 1.1
"""Each refusal is settled by a save of a header, and the shelf adds a little."""
SCALE = 6
"""With a quota so many times larger, those headers count for little."""


@pytest.mark.parametrize("leaving", [1, 2, 7])
@on_device(group_bits=0, converges=False)
async def test_a_held_version_whose_chunks_lie_in_older_copies_outlasts_a_hand_over(world, grid, leaving):
    """One honest holder has both edits. Three have only the first, and three only the second."""
    file = await grid.create(world.random.randbytes(8 * CHUNK_BYTES))
    await asyncio.sleep(5)
    honest = await honest_holders(world, file, hide)
    no_repair = world.hold(Look, GetHashes, Supply, Fetch, GetKept, sources=world.servers)
    for chunk, missed_by in enumerate((honest[4:], honest[:3])):
        missing = world.hold(Write, Announce, targets=missed_by)
        await file.write(chunk * CHUNK_BYTES, b"edited")
        await asyncio.sleep(1)
        missing.lift()
    text = await file.read()
    await set_time(world, grid, 36)
    await Thief(world, grid).delete(file.cap, None)

    await add_servers(world, leaving)
    world.retire(*honest[:leaving])
    await publish(world)
    await world.until(lambda: set(honest[:leaving]).isdisjoint(world.holders(file)), 600)
    no_repair.lift()
    await asyncio.sleep(300)
    assert await at_midnight(world, file.cap, today(grid)) == text


async def holder_of_a_spoilt_hold(world, grid, spoil):
    file, _, saved = await old_file(world, grid)
    await spoil(thief := Thief(world, grid), file.cap, saved)
    await later(world, 1, reviewed=False)
    await thief.overwrite(file.cap, saved)
    await settled()
    return world.holders(file)[0]


@pytest.mark.parametrize(
    "spoil",
    [
        pytest.param(partial(Thief.miscode, sections={}), id="miscoded"),
        pytest.param(Thief.miscode, marks=known("a leaver waits for records that nobody can serve"), id="unservable"),
        pytest.param(Thief.build_on_what_nobody_has, marks=known("a leaver waits until its successor has every chunk")),
    ],
)
@on_device(servers=11, group_bits=0, converges=False)
async def test_a_leaver_does_not_wait_for_a_held_version_that_nobody_can_rebuild(world, grid, spoil):
    await leave(leaver := await holder_of_a_spoilt_hold(world, grid, spoil))
    await asyncio.sleep(300)
    assert await has_left(leaver)


@known("a server lacks history while four list a held version, even one whose chunks nobody has")
@on_device(converges=False)
async def test_a_refilled_server_is_up_without_a_held_version_whose_chunks_nobody_has(world, grid):
    await refill(server := await holder_of_a_spoilt_hold(world, grid, Thief.build_on_what_nobody_has), 20)
    await asyncio.sleep(90)
    assert await is_up(server)


@known("each holder counts only the saves that came to it, and repair then brings it the others")
@on_device(converges=False)
async def test_repair_does_not_take_a_member_over_the_ceiling(world, grid):
    root, texts = await home(world, grid, 9)
    caps, thief = [(await (root / name).entry()).cap for name in texts], Thief(world, grid)
    saves = [(cap, *thief._sign(cap, TENTH)) for cap in caps]
    no_repair = world.hold(Look, GetHashes, Supply, Fetch, sources=world.servers)
    for at, (_, header, coded) in enumerate(saves):
        await thief._write(header, coded, [(3 * at + step) % 10 for step in range(4)])
    for cap, header, _ in saves:
        await thief._announce(cap, header)
    no_repair.release()
    await asyncio.sleep(120)
    await reviewed(world)
    assert await total(grid) <= CEILING * SLACK


@on_device(servers=30, group_bits=4, converges=False)
async def test_a_burst_on_a_larger_grid_passes_the_ceiling_only_by_what_audits_miss(world, grid):
    """They cut the three highest reports down, and so few files lie unevenly."""
    root, texts = await home(world, grid, 24, 40_000 * SCALE, QUOTA * SCALE)
    assert await flood(world, root, texts, size=40_000 * SCALE)
    await reviewed(world)
    assert await total(grid) <= CEILING * SCALE * 1.25


@known("above ten servers, the earlier versions that are not held give way only at a later audit")
@on_device(servers=30, group_bits=4, converges=False)
async def test_a_burst_on_a_larger_grid_stays_under_the_ceiling(world, grid):
    root, texts = await home(world, grid, 24, 35_000)
    await flood(world, root, texts, size=35_000)
    await reviewed(world)
    assert await total(grid) <= CEILING * SLACK


@on_device(converges=False)
async def test_large_saves_that_commit_at_once_stay_under_the_ceiling(world, grid):
    async def rewrite(file):
        with suppress(RefusedError):
            await file.replace(world.random.randbytes(size))

    quota, size = 20 * QUOTA, 4_900_000
    await limit(world, grid, quota)
    files = [await grid.create(world.random.randbytes(size)) for _ in range(4)]
    await later(world, 1, reviewed=False)
    commits = world.hold(Commit)
    saves = asyncio.gather(*map(rewrite, files))
    await asyncio.sleep(3)
    commits.release()
    await saves
    await reviewed(world)
    assert await total(grid) <= quota * 3 // 2 * SLACK


async def rewritten_daily_as_ways_back(world, grid, root, names, size):
    """Holders cannot tell these from any other saves that the owner's key marks so."""
    for _ in range(4):
        with grid.peers.taking_back():
            await flood(world, root, names, size=size)
        await flood(world, root, names, size=size)
        await later(world, 1, reviewed=False)
    await reviewed(world)
    return await total(grid) / SCALE


@on_device(converges=False)
async def test_saves_that_are_only_marked_as_ways_back_get_one_more_quota_and_no_more(world, grid):
    root, texts = await home(world, grid, 9, size := TENTH * SCALE, QUOTA * SCALE)
    with grid.peers.taking_back(), suppress(RefusedError):
        for name in map(str, range(9, 30)):
            texts[name] = await (root / name).create(world.random.randbytes(size))
    assert 1.8 * QUOTA < (await grid.usage()).used_bytes / SCALE <= 2 * QUOTA
    await later(world, 1, reviewed=False)
    assert await rewritten_daily_as_ways_back(world, grid, root, texts, size) <= (CEILING + QUOTA) * SLACK


@on_device(servers=30, group_bits=4, converges=False)
async def test_the_second_quota_is_bounded_on_a_larger_grid(world, grid):
    """But for what audits miss, which adds up over the days."""
    root, texts = await home(world, grid, 24, size := 35_000 * SCALE, QUOTA * SCALE)
    assert await rewritten_daily_as_ways_back(world, grid, root, texts, size) <= (CEILING + QUOTA) * 1.4


@simulated(servers=16, group_bits=0, converges=False)
async def test_six_stand_ins_each_fetch_a_file_with_small_earlier_versions_about_once(world):
    edited = await Edited.of(world, 32 * MIB)
    for server in world.servers:
        server.bandwidth_bytes_s = 400_000
        server.kill()
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))
    await edited.write(0)
    for server in edited.holders[:6]:
        server.pause(suspend=True)
    await edited.write(4000)
    await edited.write(2000, 300)
    for server in edited.holders[:6]:
        server.kill()
    await restored(world, edited.file, limit_s=900)
    stand_ins = set(world.servers) - set(edited.holders)
    assert max(server.server.repair.stats().fetched_bytes for server in stand_ins) <= budget(34 * MIB)
