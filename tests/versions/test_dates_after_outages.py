"""Servers that were down must not make a version seem to have lasted until they came back."""

import asyncio
from contextlib import nullcontext
from functools import partial

import pytest
from msgspec.structs import replace

from tenfold.client.history.revision import UnlistedError
from tenfold.protocol.file.keeping import DAY_S
from tenfold.protocol.wire.history_messages import GetKept, KeptVersions, Listed
from tenfold.server.history.keeper import REVIEW_S
from tests.simulation.test_meddling_servers import always
from tests.versions.helpers import contents, kept_bytes, later, moment, on_device, settled
from tests.versions.test_full_lists import give_way
from tests.versions.test_keeping import publish
from tests.versions.test_mending import edited, empty_and_wait, until_up

OUTAGE_S = 900


async def outage(world, grid, servers):
    """Returns a time in the middle of it."""
    for server in servers:
        server.kill()
    await asyncio.sleep(OUTAGE_S / 2)
    time = await moment(grid)
    await asyncio.sleep(OUTAGE_S / 2)
    for server in world.servers:
        server.start()
    await settled()
    await settled()
    return time


@pytest.mark.parametrize(("before", "after"), [(3, 0), (0, 3), (3, 3), (0, 10)])
@on_device()
async def test_a_time_in_an_outage_gives_the_save_just_before_it(world, grid, before, after):
    file = await grid.create(b"old")
    await settled()
    for server in world.servers[:before]:
        server.kill()
    await file.replace(b"new")
    await asyncio.sleep(1)
    revision = await file.revision(at=await outage(world, grid, world.servers[before : before + after]))
    assert (await revision.read(), revision.doubt) == (b"new", "")


async def just_replaced(grid):
    file = await grid.create(b"old")
    await settled()
    await file.replace(b"new")
    await asyncio.sleep(1)
    return file


@on_device()
async def test_so_it_does_after_a_second_crash_that_soon_follows(world, grid):
    file, times = await just_replaced(grid), []
    for _ in range(2):
        for server in world.servers:
            server.kill()
        times.append(await moment(grid))
        await asyncio.sleep(OUTAGE_S)
        for server in world.servers:
            server.start()
        await asyncio.sleep(1)
    await settled()
    revision = await file.revision(at=times[0])
    assert (await revision.read(), revision.doubt) == (b"new", "")


@on_device()
async def test_a_backdated_save_just_before_a_crash_makes_nothing_expire(world, grid):
    file = await grid.create(b"old")
    await settled()
    world.devices[0].skew_s -= 40 * DAY_S
    await file.replace(b"new")
    world.devices[0].skew_s += 40 * DAY_S
    await outage(world, grid, world.servers)
    await later(world, 29)
    assert await contents(file) == [b"old", b"new"]


@on_device()
async def test_three_liars_and_three_that_were_away_do_not_postdate_a_save_unnoticed(world, grid):
    file = await grid.create(b"old")
    old, holders = (await file.history())[0].header, world.holders(file)
    await settled()
    for server in holders[:3]:
        server.kill()
    await file.replace(b"new")
    time = await outage(world, grid, [])
    for share in 3, 4, 5:
        listed = [Listed(*old.version, share, 0, 0)]
        always(holders[share], GetKept, KeptVersions(listed, grid.peers.host.wall_us() // 10**6))
    revision = await file.revision(at=time, partial=True)
    assert await revision.read() == b"new" or "disagree" in revision.doubt


async def save_with_skew(world, saving, skew_s):
    world.devices[0].skew_s += skew_s
    await saving()
    world.devices[0].skew_s -= skew_s


async def read_at(file, time):
    """With the doubt, which is an error to whoever has not asked for `partial`."""
    revision = await file.revision(at=time, partial=True)
    with pytest.raises(UnlistedError) if revision.doubt else nullcontext():
        await file.revision(at=time)
    return await revision.read(), revision.doubt


@on_device()
async def test_a_backdated_save_before_a_power_cut_costs_no_hour_of_a_quiet_grid(world, grid):
    file = await grid.create(b"old")
    await settled()
    await save_with_skew(world, lambda: file.replace(b"new"), -400 * DAY_S)
    for server in world.servers:
        server.kill()
        for stored in server.drive.files.values():  # Syncing data does not store the time of modification.
            stored.written_at -= DAY_S / 4
        server.start()
    await settled()
    await empty_and_wait(grid, world.servers[:4])
    await later(world, 29.9, reviewed=False)
    assert await contents(file) == [b"old", b"new"]
    assert all([(await grid.peers.ask(one.key, GetKept(file.cap.index), 5)).versions for one in world.servers])


@on_device()
async def test_repair_does_not_turn_late_holders_dates_into_witnesses(world, grid):
    file, servers = await grid.create(b"old"), world.servers
    await settled()
    for server in servers[7:]:
        server.kill()
    await file.replace(b"new")
    time = await outage(world, grid, [])
    servers[6].kill()
    await empty_and_wait(grid, servers[:3])
    servers[6].start()
    await until_up(grid, servers)
    for emptied in servers[3:6], servers[6:7]:
        await empty_and_wait(grid, emptied)
    assert (await read_at(file, time))[0] == b"new"


@on_device()
async def test_six_holders_repair_and_date_the_version_before_a_backdated_save(world, grid):
    file = await grid.create(b"old")
    time = await moment(grid)
    await asyncio.sleep(5)
    await save_with_skew(world, lambda: file.replace(b"new"), -400 * DAY_S)
    for first in 0, 4:
        await empty_and_wait(grid, world.servers[first : first + 4])
    for server in world.servers[:3]:
        server.kill()
    always(world.servers[3], GetKept, KeptVersions([], grid.peers.host.wall_us() // 10**6))
    assert await read_at(file, time) == (b"old", "")


@on_device()
async def test_a_fast_clocks_save_keeps_its_date_when_time_has_caught_up_with_it(world, grid):
    file = await grid.create(b"old")
    await save_with_skew(world, lambda: file.replace(b"new"), 3600)
    await asyncio.sleep(5)
    time = await moment(grid)
    await later(world, 1, reviewed=False)
    assert await read_at(file, time) == (b"new", "")


@on_device()
async def test_so_does_one_whose_parent_is_not_kept(world, grid):
    file = await grid.create(b"0")
    for text in b"1", b"2":
        await save_with_skew(world, partial(file.append, text), 3600)
    await asyncio.sleep(5)
    time = await moment(grid)
    await later(world, 1, reviewed=False)
    assert (await read_at(file, time))[0] == b"012"


@on_device()
async def test_a_slow_clocks_later_edit_is_not_given_for_an_earlier_time(world, grid):
    file = await grid.create(b"0")
    await save_with_skew(world, lambda: file.append(b"1"), -DAY_S)
    await asyncio.sleep(5)
    time = await moment(grid)
    await asyncio.sleep(5)
    await save_with_skew(world, lambda: file.append(b"2"), -DAY_S)
    text, doubt = await read_at(file, time)
    assert text == b"0" and "not kept" in doubt


@on_device()
async def test_servers_whose_clocks_have_gone_back_overrule_no_signed_time(world, grid):
    file = await grid.create(b"old")
    time = await moment(grid)
    await file.replace(b"new")
    await settled()
    for server in world.servers[:3]:
        server.kill()
    for server in world.servers[3:7]:
        server.skew_s -= 90 * DAY_S
    assert (await read_at(file, time))[0] == b"old"


@pytest.mark.parametrize("is_shelved", [False, True])
@on_device()
async def test_a_version_does_not_expire_when_its_holders_clocks_are_set(world, grid, is_shelved):
    file = await grid.create(b"old")
    for server in world.servers:
        server.skew_s -= 90 * DAY_S
    await file.replace(b"new")
    await (settled() if is_shelved else asyncio.sleep(1))
    for server in world.servers:
        server.skew_s += 90 * DAY_S
    await settled()
    assert await contents(file) == [b"old", b"new"]
    await later(world, 30, reviewed=False)
    assert await contents(file) == [b"new"]


@on_device()
async def test_one_liars_age_does_not_bring_a_gap_forward(world, grid):
    file = await grid.create(b"0")
    time = await moment(grid)
    await asyncio.sleep(5)
    for text in b"1", b"2":
        await file.replace(text)
    await settled()
    _, thinned, first = await file.history()
    await give_way(world.servers, file, thinned)
    liar, *others = world.holders(file)
    for server in others[:3]:
        server.kill()
    listed = [Listed(*first.header.version, 0, DAY_S, 0)]
    always(liar, GetKept, KeptVersions(listed, grid.peers.host.wall_us() // 10**6))
    assert (await read_at(file, time))[0] == b"0"


@on_device(servers=24, group_bits=0, converges=False)
async def test_servers_that_only_a_liar_calls_former_holders_are_not_asked(world, grid):
    file = await grid.create(b"0")
    await file.replace(b"1")
    liar, *others = world.holders(file)
    for server in others[:3]:
        server.kill()
    strangers = [server for server in world.servers if server.key not in world.views(file)[0].everyone]
    asked = world.hold(GetKept, targets=strangers)
    invented = [Listed(1, bytes(32), 0, 0, 0)]
    always(liar, GetKept, KeptVersions(invented, 0, former=tuple(server.key for server in strangers)))
    assert await contents(file) == [b"0", b"1"]
    assert strangers and not asked.caught


async def step_clocks(servers, days, *, restarts=False):
    for server in servers:
        if restarts:
            server.kill()
        server.skew_s += days * DAY_S
        server.start()
    await asyncio.sleep(2 * REVIEW_S)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_shelved", [False, True])
@on_device()
async def test_a_wrong_date_on_eight_holders_erases_no_version(world, grid, restarts, is_shelved):
    file, texts = await edited(world, grid)
    await (settled() if is_shelved else asyncio.sleep(5))
    for days in 40, -40:
        await step_clocks(world.servers[:8], days, restarts=restarts)
    assert await contents(file) == texts


@on_device()
async def test_a_version_that_expired_in_an_outage_is_freed_once_its_holders_have_run_for_its_days(world, grid):
    file, texts = await edited(world, grid)
    await settled()
    world.devices[0].skew_s += 400 * DAY_S
    await step_clocks(world.servers, 400, restarts=True)
    assert await contents(file) == texts[-1:] and all(map(kept_bytes, world.servers))
    await later(world, 30)
    assert not any(map(kept_bytes, world.servers))


@on_device()
async def test_until_then_it_is_the_first_to_give_way(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    old = await grid.create(world.random.randbytes(300_000))
    await later(world, 0.5, reviewed=False)
    await old.replace(b"")
    await settled()
    world.devices[0].skew_s += 40 * DAY_S
    await step_clocks(world.servers, 40)
    file = await grid.create((texts := [world.random.randbytes(100_000) for _ in range(4)])[0])
    for text in texts[1:]:
        await file.replace(text)
    await settled()
    assert await contents(file) == texts


async def around_a_later_edit(world, grid, skew_s):
    """What the times before and after a wrong clock's second append give, at each of three later moments."""

    async def restart_when_settled():
        await settled()
        await outage(world, grid, world.servers)

    file, found = await grid.create(b"0"), []
    await save_with_skew(world, lambda: file.append(b"1"), skew_s)
    await settled()
    before = await moment(grid)
    await save_with_skew(world, lambda: file.append(b"2"), skew_s)
    assert b"2" not in (await read_at(file, before))[0]
    await asyncio.sleep(2)
    after = await moment(grid)
    await asyncio.sleep(2)
    for step in restart_when_settled, partial(file.replace, b"3"), restart_when_settled:
        await step()
        found.append(((await read_at(file, before))[0], await read_at(file, after)))
    return found


@on_device()
async def test_a_slow_clocks_later_edit_is_given_only_for_times_after_it(world, grid):
    assert await around_a_later_edit(world, grid, -DAY_S) == [(b"0", (b"012", ""))] * 3


@on_device()
async def test_a_fast_clocks_later_edit_is_never_given_too_early_nor_left_out_without_an_error(world, grid):
    """Holders cannot tell a fast writer from their own slow clocks, so the time of that edit may be in doubt."""
    for before, (after, doubt) in await around_a_later_edit(world, grid, DAY_S):
        assert b"2" not in before and (after == b"012" or doubt)


@on_device()
async def test_a_fast_clocks_save_just_before_a_crash_is_dated_no_later_than_the_restart(world, grid):
    file = await grid.create(b"old")
    await settled()
    await save_with_skew(world, lambda: file.replace(b"new"), DAY_S / 4)
    await asyncio.sleep(1)
    during, after = await outage(world, grid, world.servers), await moment(grid)
    await later(world, 1, reviewed=False)
    assert (await read_at(file, after))[0] == b"new"
    text, doubt = await read_at(file, during)
    assert text == b"new" or doubt


@on_device()
async def test_six_holders_that_crashed_repair_the_versions_of_a_slow_clock(world, grid):
    world.devices[0].skew_s -= 40 * DAY_S
    file = await just_replaced(grid)
    world.devices[0].skew_s += 40 * DAY_S
    await outage(world, grid, world.servers)
    for first in 0, 4:
        await empty_and_wait(grid, world.servers[first : first + 4])
    assert await contents(file) == [b"old", b"new"]


@pytest.mark.parametrize("skew_s", [-1800, 1800])
@on_device()
async def test_holders_wrong_clocks_do_not_give_an_edit_for_an_earlier_time(world, grid, skew_s):
    file = await grid.create(b"0")
    await file.append(b"1")
    await later(world, 2400 / DAY_S, reviewed=False)
    before = await moment(grid)
    for server in world.servers:
        server.skew_s += skew_s
    await file.append(b"2")
    for server in world.servers:
        server.skew_s -= skew_s
    assert b"2" not in (await read_at(file, before))[0]


@on_device()
async def test_the_date_of_a_slow_clocks_edit_outlasts_its_holders_disks(world, grid):
    file = await grid.create(b"0")
    await save_with_skew(world, lambda: file.append(b"1"), -DAY_S)
    await settled()
    before = await moment(grid)
    await asyncio.sleep(10)
    await save_with_skew(world, lambda: file.append(b"2"), -DAY_S)
    await asyncio.sleep(10)
    after = await moment(grid)
    await settled()
    for first in 0, 3, 6:
        await empty_and_wait(grid, world.servers[first : first + 3])
    await settled()
    await outage(world, grid, world.servers)
    assert ((await read_at(file, before))[0], await read_at(file, after)) == (b"0", (b"012", ""))


@pytest.mark.parametrize("liars", [1, 3])
@on_device()
async def test_liars_that_list_an_expired_version_do_not_postdate_the_next(world, grid, liars):
    file = await grid.create(b"ancient")
    saved_s = grid.peers.host.wall_us() // 10**6
    await file.replace(b"good")
    await settled()
    for machine in world.network.machines.values():
        machine.skew_s += 40 * DAY_S
    time = await moment(grid)
    await later(world, 1, reviewed=False)
    await file.replace(b"bad")
    for server in world.servers[-3:]:
        server.kill()
    for server in world.servers[:liars]:
        reply = await server.run(server.server.history.reads.versions(None, GetKept(file.cap.index, with_expired=True)))
        expired, *others = sorted(reply.versions, key=lambda one: one.sequence)
        always(server, GetKept, replace(reply, versions=[replace(expired, age_s=0, signed_s=saved_s), *others]))
    assert (await read_at(file, time))[0] == b"good"
