"""Holds, and the days of current copies, outlast emptied disks, hand-overs, stand-ins and growth."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.admin import holdups
from tenfold.admin.overview import state_of
from tenfold.protocol.file.holding import HOLD_DAYS
from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Announce, Fetch, Look, Write
from tenfold.server.history import mending
from tenfold.server.history.space import NoRoomError, Space
from tenfold.server.membership.adopting import Adoption
from tests.history.convergence import eventually
from tests.repair.test_leaving import has_left, leave, publish, status
from tests.versions.helpers import kept_bytes, later, on_device, settled
from tests.versions.holding import limit, set_time, today
from tests.versions.test_handing_over import see_off
from tests.versions.test_restoring_held import midnight
from tests.versions.thieves import ERASURES, LIES, SPOILS, Thief, at_midnight, backdate, corrupt, hide


async def old_file(world, grid, *, history=True):
    """At noon, two days after its last save."""
    world.old_files = not history
    file = await grid.create(world.random.randbytes(50_000))
    await file.write(10_000, b"edited")
    await asyncio.sleep(5)
    await set_time(world, grid, 60)
    return file, await file.read(), await file.own_header()


async def is_up(server):
    return bool(server.server) and state_of(await status(server), retired=False) == "up"


async def refill(server, limit_s=300):
    """It waits only until the server says that it is up, and has tried to get every current version."""

    async def complaint():
        jobs = server.server.repair.jobs.jobs.values() if await is_up(server) else None
        return jobs is None or not all(job.failures for job in jobs)

    server.wipe()
    server.start()
    await asyncio.sleep(7)
    await eventually(complaint, limit_s)


async def honest_holders(world, file, lie):
    holders = world.holders(file)
    for server in holders[:3]:
        corrupt(server, lie)
    return holders[3:]


async def add_servers(world, count):
    """With the same date as the others."""
    for server in await world.add_servers(count, wait=False):
        server.skew_s = world.servers[0].skew_s


async def days(servers, file):
    return [copy.day for server in servers for copy in (await server.state(file.cap.index)).copies]


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("lie", LIES)
@on_device(converges=False)
async def test_a_copy_that_repair_has_just_brought_is_held_like_any_other(world, grid, lie, history):
    file, text, saved = await old_file(world, grid, history=history)
    honest = await honest_holders(world, file, lie)
    for server in honest:
        await refill(server)
    assert await days(honest, file) == [today(grid) - 2] * 7
    await Thief(world, grid).overwrite(file.cap, saved)
    assert await at_midnight(world, file.cap, today(grid)) == text


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("erase", ERASURES)
@on_device(converges=False)
async def test_a_hold_outlasts_the_emptying_of_every_honest_disk(world, grid, erase, history):
    file, text, saved = await old_file(world, grid, history=history)
    honest, night = await honest_holders(world, file, hide), today(grid)
    await erase(Thief(world, grid), file.cap, saved)
    await later(world, 2, reviewed=False)
    for server in honest:
        await refill(server)
    assert await at_midnight(world, file.cap, night) == text


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("is_held_too", [True, False], ids=["held too", "current"])
@pytest.mark.parametrize("spoil", SPOILS)
@on_device(converges=False)
async def test_a_hold_is_repaired_although_the_next_version_cannot_be(world, grid, spoil, is_held_too, history):
    file, text, saved = await old_file(world, grid, history=history)
    honest, night, thief = await honest_holders(world, file, hide), today(grid), Thief(world, grid)
    await spoil(thief, file.cap, saved)
    assert all([(await server.state(file.cap.index)).head.sequence > saved.sequence for server in honest])
    await later(world, 1, reviewed=False)
    if is_held_too:
        await thief.overwrite(file.cap, saved)
    await settled()
    for server in honest[:4]:
        await refill(server, 20)
    assert await at_midnight(world, file.cap, night) == text


@on_device(converges=False)
async def test_a_full_ceiling_keeps_no_hold_from_being_repaired(world, grid):
    await limit(world, grid, 300_000)
    file, text, saved = await old_file(world, grid)
    honest, night, thief = await honest_holders(world, file, hide), today(grid), Thief(world, grid)
    for _ in range(4):
        await thief.overwrite(file.cap, saved, size=120_000)
        await thief.pile_up(file.cap, saved)
        await later(world, 1, reviewed=False)
    await limit(world, grid, 1000)
    for server in honest:
        await refill(server, 60)
    assert await at_midnight(world, file.cap, night) == text


@on_device(converges=False)
async def test_liars_do_not_get_a_thiefs_version_adopted_for_an_earlier_midnight(world, grid):
    file, text, saved = await old_file(world, grid)
    honest, night, thief = await honest_holders(world, file, backdate), today(grid), Thief(world, grid)
    for _ in range(2):
        await thief.overwrite(file.cap, saved)
        await later(world, 1, reviewed=False)
    for server in honest:
        await refill(server)
    assert await at_midnight(world, file.cap, night) == text
    assert await days(honest, file) == [night + 1] * 7


@on_device(converges=False)
async def test_repair_prolongs_no_hold(world, grid):
    file, _, saved = await old_file(world, grid)
    honest = await honest_holders(world, file, backdate)
    await Thief(world, grid).delete(file.cap, saved)
    await later(world, HOLD_DAYS - 1, reviewed=False)
    await refill(honest[0])
    assert kept_bytes(honest[0])
    await later(world, 1)
    await refill(honest[1])
    assert not any(map(kept_bytes, honest))


@pytest.mark.parametrize("hindrance", ["a restart", "too many files", "silent holders"])
@on_device(converges=False)
async def test_a_server_is_not_up_until_its_copies_have_their_days(world, grid, hindrance):
    others = [await grid.create(b"another") for _ in range(8)]
    file, _, _ = await old_file(world, grid)
    server, *honest = await honest_holders(world, file, hide)
    if hindrance == "too many files":
        world.patches.enter_context(mock.patch.multiple(mending, MAX_WANTED=2, MAX_DIGESTS=2))
    asking = world.hold(GetKept, sources=[server], targets=honest[:3] if hindrance == "silent holders" else None)
    await refill(server, 15)
    assert await days([server], file) == [today(grid)] and not await is_up(server)
    if hindrance == "a restart":
        server.kill(power=True)
        server.start()
    asking.lift()
    await asyncio.sleep(120)
    assert {day for one in (file, *others) for day in await days([server], one)} == {today(grid) - 2}
    assert await is_up(server) and not server.server.store.meta_items(b"history/late")


@on_device(converges=False)
async def test_a_holder_that_was_off_at_a_save_and_at_the_theft_adopts_the_hold(world, grid):
    file = await grid.create(b"first")
    *honest, absent = await honest_holders(world, file, hide)
    absent.kill()
    await file.write(0, b"later")
    await set_time(world, grid, 60)
    await Thief(world, grid).delete(file.cap, await file.own_header())
    absent.start()
    await settled()
    for server in honest[:3]:
        server.kill()
    assert await at_midnight(world, file.cap, today(grid)) == b"later"


@on_device(converges=False)
async def test_a_server_without_room_for_a_hold_says_so_and_takes_it_later(world, grid):
    file, _, saved = await old_file(world, grid)
    await Thief(world, grid).delete(file.cap, saved)
    with mock.patch.object(Space, "keeping", lambda *_: mock.AsyncMock(side_effect=NoRoomError)):
        await refill(server := world.servers[0], 60)
        [text] = holdups.missed(await status(server))
    assert "no room" in text and not await is_up(server)
    await asyncio.sleep(120)
    assert await is_up(server) and kept_bytes(server)


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("is_stolen_first", [True, False], ids=["stolen before", "stolen after"])
@on_device(group_bits=0, converges=False)
async def test_a_hold_outlasts_the_replacement_of_every_server(world, grid, is_stolen_first, history):
    file, text, saved = await old_file(world, grid, history=history)
    if is_stolen_first:
        await Thief(world, grid).delete(file.cap, saved)
    old = list(world.servers)
    await add_servers(world, 10)
    world.retire(*old)
    await publish(world)
    await see_off(old)
    await honest_holders(world, file, hide)
    if not is_stolen_first:
        await (device := world.device()).run(Thief(world, device.grid).delete(file.cap, saved))
    assert await at_midnight(world, file.cap, today(grid)) == text


@on_device(servers=11, group_bits=0, converges=False)
async def test_a_leaver_stays_until_its_successor_has_the_day_of_a_current_copy(world, grid):
    file, _, _ = await old_file(world, grid)
    leaver, [heir] = world.holders(file)[0], set(world.servers) - set(world.holders(file))
    asking = world.hold(GetKept, sources=[heir])
    await leave(leaver)
    await asyncio.sleep(200)
    assert await days([heir, leaver], file) == [today(grid), today(grid) - 2] and not await has_left(leaver)
    asking.lift()
    await see_off([leaver])
    assert await days([heir], file) == [today(grid) - 2]


@pytest.mark.parametrize("end", ["is copied", "expires"])
@pytest.mark.parametrize("erase", [Thief.overwrite, Thief.delete, Thief.delete_by_a_lower_number])
@on_device(servers=11, group_bits=0, converges=False)
async def test_a_leaver_keeps_a_hold_that_a_thief_erases_until_it(world, grid, erase, end):
    file, _, saved = await old_file(world, grid, history=False)
    leaver, [heir] = world.holders(file)[0], set(world.servers) - set(world.holders(file))
    await (thief := Thief(world, grid)).overwrite(file.cap, saved)
    copying = world.hold(Fetch, sources=[heir], where=lambda fetch: fetch.kept)
    await leave(leaver)
    await world.until(lambda: heir in world.holders(file))

    await erase(thief, file.cap, saved)
    await asyncio.sleep(300)
    assert kept_bytes(leaver) and not await has_left(leaver)
    if end == "expires":
        await later(world, HOLD_DAYS)
    else:
        copying.lift()
    await see_off([leaver])
    assert bool(kept_bytes(heir)) == (end == "is copied")


@on_device(servers=11, group_bits=0, converges=False)
async def test_servers_that_have_swapped_slots_in_a_ring_get_their_own_shares_of_a_hold(world, grid):
    file, text, saved = await old_file(world, grid, history=False)
    await Thief(world, grid).delete(file.cap, saved)
    await settled()
    ring, [spare] = world.holders(file)[:4], set(world.servers) - set(world.holders(file))
    copying = world.hold(GetKept, sources=world.servers)
    for server in *ring, spare:
        world.amend(servers=tuple(replace(one, retired=one.key == server.key) for one in world.roster.servers))
        await publish(world)
        await world.until(lambda: server not in world.holders(file), 600)  # noqa: B023
        await settled()
    assert world.holders(file)[:4] == [ring[-1], *ring[:-1]]
    copying.lift()
    await asyncio.sleep(600)
    assert [one.server.store.archive.card(file.cap.index).share for one in world.holders(file)] == list(range(10))
    assert await at_midnight(world, file.cap, today(grid)) == text


@on_device(servers=11, group_bits=0, converges=False)
async def test_a_server_that_has_just_been_refilled_hands_its_holds_over(world, grid):
    file, text, saved = await old_file(world, grid, history=False)
    await Thief(world, grid).overwrite(file.cap, saved)
    await refill(leaver := world.holders(file)[0])
    await leave(leaver)
    await see_off([leaver])
    assert await at_midnight(world, file.cap, today(grid)) == text


@on_device(servers=14, group_bits=0, converges=False)
async def test_holds_come_home_from_stand_ins_that_took_the_thiefs_writes(world, grid):
    file, text, saved = await old_file(world, grid)
    honest, night = await honest_holders(world, file, hide), today(grid)
    stand_ins = set(world.servers) - set(world.holders(file))
    for server in (away := honest[:3]):
        server.kill()
    await world.until(lambda: not set(away) & set(world.holders(file)), 600)

    await Thief(world, grid).overwrite(file.cap, saved)
    await later(world, 1)
    for server in away:
        server.wipe()
        server.start()
    await world.until(lambda: set(away) <= set(world.holders(file)) and not any(map(kept_bytes, stand_ins)), 7200)
    await settled()
    for server in honest[3:6]:
        server.kill()
    assert await at_midnight(world, file.cap, night) == text


async def saved_to_stand_ins_alone(world, grid, rest=b""):
    """And to three liars. A thief deletes the file after midnight, and the slots go back before any repair."""
    world.patches.enter_context(mock.patch.object(Adoption, "is_large", mock.AsyncMock(return_value=True)))
    file = await grid.create(b"first!" + rest)
    honest, holders = await honest_holders(world, file, hide), world.holders(file)
    await set_time(world, grid, 36)
    for server in honest[:4]:
        server.kill()
    await world.until(lambda: set(honest[:4]).isdisjoint(world.holders(file)))
    no_repair = world.hold(Look, GetKept, sources=world.servers)
    missing = world.hold(Write, Announce, targets=honest[4:])
    await (file.write(0, b"second") if rest else file.replace(b"second"))
    missing.lift()
    await later(world, 1, reviewed=False)
    await Thief(world, grid).delete(file.cap, None)
    for server in honest[:4]:
        server.start()
    await world.until(lambda: world.holders(file) == holders, 600)
    return file, no_repair


@on_device(servers=14, group_bits=0, converges=False)
async def test_a_hold_comes_home_from_four_stand_ins_that_have_handed_their_slots_back_together(world, grid):
    file, no_repair = await saved_to_stand_ins_alone(world, grid)
    no_repair.release()
    await asyncio.sleep(120)
    assert await at_midnight(world, file.cap, today(grid)) == b"second"
    assert not any(map(kept_bytes, set(world.servers) - set(world.holders(file))))


@on_device(servers=14, group_bits=0, converges=False)
async def test_a_device_reads_a_hold_that_stand_ins_have_yet_to_pass_back(world, grid):
    file, _ = await saved_to_stand_ins_alone(world, grid)
    assert await (await file.revision(at=midnight(grid))).read() == b"second"


@on_device(servers=14, group_bits=0, converges=False)
async def test_a_held_edit_whose_other_chunks_are_yet_to_be_repaired_is_not_passed_over(world, grid):
    file, _ = await saved_to_stand_ins_alone(world, grid, rest := world.random.randbytes(20_000))
    assert await (await file.revision(at=midnight(grid))).read() == b"second" + rest


@on_device(group_bits=2, converges=False)
async def test_holds_and_days_outlast_the_growth_of_the_grid(world, grid):
    files = {await grid.create(text := world.random.randbytes(9000)): text for _ in range(12)}
    await set_time(world, grid, 60)
    thief, old = Thief(world, grid), list(world.servers)
    for file in list(files)[:6]:
        await thief.delete(file.cap, None)
    await add_servers(world, 20)
    await publish(world)
    await asyncio.sleep(900)
    assert all(len(set(world.holders(file)) - set(old)) > 3 for file in files)
    for file, text in files.items():
        former = set(old) - set(world.holders(file))
        assert not any(server.server.history.giver.shares(file.cap.index) for server in former)
        if file in list(files)[6:]:
            await thief.overwrite(file.cap, None)
        assert await at_midnight(world, file.cap, today(grid)) == text
