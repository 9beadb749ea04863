"""Holders that were off list a version for midnights that they never saw. A time still gives its own, or an error."""

import asyncio
import random
from contextlib import suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.client.history.revision import UnlistedError
from tenfold.format.sections import Tag
from tenfold.peers.days import Days
from tenfold.protocol.file import vouching
from tenfold.protocol.file.handing import Custody
from tenfold.protocol.file.holding import Nights, day_section
from tenfold.protocol.wire.history_messages import MAX_LISTED, GetKept, Listed, MendKept
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.test_meddling_servers import answer
from tests.versions.helpers import contents, later, moment, on_device, settled
from tests.versions.holding import held, set_time, today
from tests.versions.test_mending import empty_and_wait
from tests.versions.test_restoring_held import midnight
from tests.versions.thieves import Thief, at_midnight


async def switch_off(world, file, count):
    """Stand-ins take their slots, and an append."""
    await asyncio.sleep(5)
    for server in (away := world.holders(file)[:count]):
        server.kill()
    await file.append(b"!")
    await settled()
    return away


async def next_morning(world, grid, file, away, days=1):
    await set_time(world, grid, 24 * days + 8)
    for server in away:
        server.start()
    for _ in range(4):
        await settled()
    await outcome(file.stat())  # That finds the holders.


async def overwrite_and_forget(file):
    await file.replace(b"minutes")
    await file.forget_history()


async def delete(file):
    await file.delete()


@pytest.mark.parametrize("erase", [overwrite_and_forget, delete])
@pytest.mark.parametrize(("count", "days"), [(1, 1), (4, 1), (6, 1), (4, 3)])
@on_device(servers=16, converges=False)
async def test_what_was_erased_on_its_own_day_stays_erased_when_holders_come_back(world, grid, erase, count, days):
    file = await grid.create(b"minutes, with the door code")
    away = await switch_off(world, file, count)
    await erase(file)
    await next_morning(world, grid, file, away, days)
    assert await held(grid, file, holders=1) == []
    assert all(not server.server.history.ceiling.held_bytes(grid.peers.key) for server in world.servers)
    found = await outcome(contents(file))
    assert found == [b"minutes"] if erase is overwrite_and_forget else isinstance(found, Exception)


@on_device(servers=14, converges=False)
async def test_a_time_after_edits_that_four_holders_missed_overnight_gives_those_edits(world, grid):
    file = await grid.create(b"")
    await file.append(b"one")
    away = await switch_off(world, file, 4)
    noon = await moment(grid)
    for line in b" two", b" three":
        await later(world, 1 / 144, reviewed=False)
        await file.append(line)
    await later(world, 1 / 144, reviewed=False)
    evening = await moment(grid)
    await next_morning(world, grid, file, away)
    assert await (await file.revision(at=noon)).read() == b"one!"
    for time in evening, midnight(grid):
        assert await (await file.revision(at=time)).read() == b"one! two three"
    await file.restore(at=evening)
    assert await file.read() == b"one! two three"


@on_device(servers=14, converges=False)
async def test_a_version_that_was_current_at_one_midnight_of_an_outage_is_held_for_that_one_alone(world, grid):
    file = await grid.create(b"old")
    away = await switch_off(world, file, 4)
    await set_time(world, grid, 24 + 12)
    night = today(grid)
    await overwrite_and_forget(file)
    await next_morning(world, grid, file, away, days=2)
    assert await held(grid, file, night) == [b"old!"]
    assert await held(grid, file, night + 1, holders=1) == []


@on_device(converges=False)
async def test_three_liars_who_list_a_thiefs_version_for_a_midnight_do_not_outlive_the_true_one(world, grid):
    def deny(_, reply):
        current = tuple(replace(copy, day=1) for copy in reply.current)
        return replace(reply, versions=[], current=current)

    file = await grid.create(b"true")
    saved, holders = await file.own_header(), world.holders(file)
    await later(world, 2, reviewed=False)
    for liar in holders[:3]:
        answer(liar, GetKept, deny)
    await Thief(world, grid).overwrite(file.cap, saved)
    for server in holders[3:]:
        server.wipe()
        server.start()
        await settled()
    assert await at_midnight(world, file.cap, today(grid)) == b"true"


@on_device(converges=False)
async def test_holders_mend_a_file_although_three_liars_list_thousands_of_versions(world, grid):
    """With a pass over all lists for each version, this would take hours."""
    draw, nights = random.Random(0), vouching.since(today(grid))
    junk = [Listed(at, draw.randbytes(32), 0, 0, 0, nights=nights, is_only_held=True) for at in range(MAX_LISTED)]
    file = await grid.create(b"old")
    await later(world, 1, reviewed=False)
    await overwrite_and_forget(file)
    for liar in (holders := world.holders(file))[:3]:
        answer(liar, GetKept, lambda _, reply: replace(reply, versions=junk))
    holders[3].wipe()
    holders[3].start()
    await settled()
    assert await contents(file) == [b"old", b"minutes"]
    assert await held(grid, file, today(grid), holders=7) == [b"old"]


@on_device()
async def test_one_holder_that_was_off_for_a_week_decides_nothing_a_month_later(world, grid):
    file = await grid.create(b"one")
    await asyncio.sleep(5)
    world.servers[0].kill()
    await later(world, 1 / 24, reviewed=False)
    await file.append(b" two")
    between = await moment(grid)
    await later(world, 1 / 144, reviewed=False)
    await file.append(b" three")
    await settled()
    await next_morning(world, grid, file, world.servers[:1], days=7)
    await later(world, 25, reviewed=False)
    for server in world.servers[7:]:
        server.latency_s += 0.05  # So the late one is among the seven that a listing hears.
    assert await (await file.revision(at=await moment(grid))).read() == b"one two three"
    with pytest.raises(UnlistedError) as error:
        await file.revision(at=between)
    assert [await (await file.revision(at=time)).read() for time in error.value.nearest] == [b"one two three"]


@on_device(converges=False, group_bits=0)
async def test_the_time_of_a_save_that_was_lost_with_seven_disks_gives_an_error_after_the_revival(world, grid):
    world.history.complete = False
    file = await grid.create(b"first")
    await asyncio.sleep(60)
    for server in world.servers[7:]:
        server.kill()
    await file.replace(b"second")
    then = await moment(grid)
    for server in world.servers[:7]:
        server.wipe()
    world.calm()
    await asyncio.sleep(60)
    other = world.device()
    await outcome(other.run(other.grid.create(b"")))

    async def revive_and_look(file):
        assert await file.revive()
        with pytest.raises(UnlistedError):
            await file.revision(at=then)
        assert await (await file.revision(at=then, partial=True)).read() == b"first"

    await other.run(revive_and_look(other.grid.file(file.cap)))


@pytest.mark.parametrize("erase", [overwrite_and_forget, delete])
@on_device(converges=False)
async def test_holders_that_adopt_an_erased_version_learn_when_it_was_replaced(world, grid, erase):
    file = await grid.create(b"old")
    await set_time(world, grid, 24 + 9)
    before = await moment(grid)
    await later(world, 1 / 24, reviewed=False)
    await erase(file)
    await later(world, 1 / 24, reviewed=False)
    after = await moment(grid)
    await set_time(world, grid, 24 + 9)
    for first in 0, 3, 6:
        await empty_and_wait(grid, world.servers[first : first + 3])
    assert await (await file.revision(at=before)).read() == b"old"
    if erase is overwrite_and_forget:
        assert await (await file.revision(at=after)).read() == b"minutes"


@pytest.mark.parametrize("is_held", [False, True], ids=["for no midnight", "for an earlier one"])
@pytest.mark.parametrize("is_erased", [False, True], ids=["kept", "erased"])
@on_device(converges=False)
async def test_a_former_holder_of_release_0_8_0_is_not_kept_waiting_with_outlived_midnights(
    world, grid, is_held, is_erased
):
    file = await grid.create(b"old")
    old, first = await file.own_header(), today(grid) + 1
    await later(world, is_held, reviewed=False)
    await (overwrite_and_forget(file) if is_erased else file.replace(b"new"))
    await asyncio.sleep(5)
    await later(world, 2, reviewed=False)
    (giver, heir, *_), slept = world.holders(file), Nights(first, today(grid))
    late = Listed(old.sequence, old.id, 0, 0, 0, True, nights=slept, is_only_held=is_erased)
    answer(giver, GetKept, lambda _, reply: replace(reply, versions=[late]))
    request = MendKept(file.cap.index, versions=(old.id,), nights=(slept,))
    reply = await giver.run(giver.server.shares.peers.ask(heir.key, request, 20))
    assert (reply.verdicts, reply.nights) == ([Custody.WHOLE], (slept,))
    assert await held(grid, file, today(grid), holders=2) == []


@on_device(servers=16, converges=False)
async def test_holders_that_catch_up_within_minutes_do_not_lengthen_an_erased_versions_life(world, grid):
    file = await grid.create(b"old")
    await later(world, 1, reviewed=False)
    for server in (away := world.holders(file)[:6]):
        server.kill()
    await settled()
    await file.replace(b"new")
    await asyncio.sleep(3)
    then = await moment(grid)
    await asyncio.sleep(120)
    for server in away:
        server.start()
    for _ in range(2):
        await settled()
    await file.replace(b"noise")
    await file.forget_history()
    await settled()
    with pytest.raises(UnlistedError):
        await file.revision(at=then)


@on_device(converges=False)
async def test_refilled_holders_learn_the_midnights_of_a_file_that_has_signed_a_day_far_ahead(world, grid):
    with mock.patch.object(Days, "to_sign", lambda *_: today(grid) + 9):
        file = await grid.create(b"old")
    await later(world, 2, reviewed=False)
    for first in 0, 3, 6:
        await empty_and_wait(grid, world.servers[first : first + 3])
    await overwrite_and_forget(file)
    assert await (await file.revision(at=midnight(grid))).read() == b"old"


async def passed_over_after_midnight(world, grid):
    """A save lies on four holders, which are off at midnight. The file goes on from the version before."""
    file = await grid.create(b"saved")
    await asyncio.sleep(5)
    base, hand = await file.own_header(), Hand(world, file)
    failed = hand.sign(base, b"FAILED", saved=base.version, sections={Tag.DAY: day_section(today(grid))})
    world.history.calls.pop()
    world.isolate(hand.device, *(away := hand.holders[:4]))
    for server in away:
        await hand.send(failed, server)
    await asyncio.sleep(0.5)
    for server in away:
        server.kill()
    world.network.heal()
    await settled()
    await set_time(world, grid, 24 + 6)
    for line in b" and", b" more":
        await file.append(line)
    await next_morning(world, grid, file, away, days=0)
    return file


@pytest.mark.parametrize("is_erased", [False, True], ids=["kept", "erased"])
@on_device(servers=14, converges=False)
async def test_a_save_that_only_four_absent_holders_took_is_not_given_for_midnight(world, grid, is_erased):
    file = await passed_over_after_midnight(world, grid)
    if is_erased:
        await overwrite_and_forget(file)
    with suppress(UnlistedError):
        if await (await file.revision(at=midnight(grid))).read() != b"saved":
            pytest.fail("midnight gives a save that never took effect")
