"""Only what was saved, and current at midnight, is midnight's version, whatever races, uploads and clocks do."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.client.directory.renames import pointers
from tenfold.client.history.revision import UnlistedError
from tenfold.errors import OutcomeUnknownError
from tenfold.format.sections import Tag
from tenfold.protocol.file import holding
from tenfold.protocol.file.holding import NOT_YET
from tenfold.protocol.wire.messages import Announce, Look, Part, Propose, Report, Write
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.test_twins import LARGE
from tests.versions.helpers import contents, later, on_device, settled, tree
from tests.versions.holding import held, set_time, today
from tests.versions.test_mending import empty_and_wait
from tests.versions.test_restoring_held import midnight


async def erase(file):
    await file.replace(b"noise")
    await file.forget_history()
    await settled()


async def at_midnight(grid, file):
    return await (await file.revision(at=midnight(grid))).read()


async def lose_a_race(world, grid, file, in_time=0):
    """Just before midnight, a write comes beneath a rival's claim, except at so many holders. The rival saves later."""

    async def save_tomorrow(draft):
        has_turn.append(True)
        await world.until(lambda: today(grid) > day)
        await draft.write(0, b"rival")

    base, hand, rival, day, has_turn = await file.own_header(), Hand(world, file), world.device(), today(grid), []
    await set_time(world, grid, 24 - 2 / 3600)
    refused = hand.sign(base, b"REFUSED", saved=base.version, sections={Tag.DAY: holding.day_section(day)})
    world.history.calls.pop()
    for server in hand.holders[:in_time]:
        await hand.send(refused, server)
    reports = world.hold(Report, sources=hand.holders[:in_time], targets=[rival])
    saving = rival.run(rival.grid.file(file.cap).edit(save_tomorrow))
    await world.until(lambda: has_turn)
    await asyncio.gather(*(hand.send(refused, server) for server in hand.holders[in_time:]))
    assert all([(await server.state(file.cap.index)).head == refused.header for server in hand.holders])
    reports.release()
    await saving


@pytest.mark.parametrize("in_time", [0, 3])
@pytest.mark.parametrize("is_erased", [False, True], ids=["kept", "erased"])
@on_device(converges=False)
async def test_a_save_that_lost_a_race_is_not_midnights_version(world, grid, in_time, is_erased):
    file = await grid.create(b"saved")
    await lose_a_race(world, grid, file, in_time)
    if is_erased:
        await erase(file)
    for _ in range(2):
        assert await at_midnight(grid, file) == b"saved"
        assert await contents(file) == [b"saved", b"noise" if is_erased else b"rival"]
        await settled()


@on_device(converges=False)
async def test_a_copy_beneath_a_claim_has_no_day_after_a_power_cut_either(world, grid):
    file = await grid.create(b"saved")
    base, hand = await file.own_header(), Hand(world, file)
    refused, server = hand.sign(base, b"REFUSED", saved=base.version), hand.holders[0]
    world.history.calls.pop()
    await hand.claim(server, base.sequence + 100)
    await hand.send(refused, server)
    await asyncio.sleep(0.5)
    server.kill(power=True)
    server.start()
    await world.until(lambda: server.server)
    assert (await server.state(file.cap.index)).copy(refused.header.id, 0).day == NOT_YET


@on_device(converges=False)
async def test_a_write_beneath_a_claim_is_not_charged_as_a_hold_of_todays_version(world, grid):
    file = await grid.create(world.random.randbytes(100_000))
    base, hand = await file.own_header(), Hand(world, file)
    refused, server = hand.sign(base, b"REFUSED", saved=base.version), hand.holders[0]
    world.history.calls.pop()
    await hand.claim(server, base.sequence + 100)
    await hand.send(refused, server)
    assert (await server.state(file.cap.index)).head == refused.header
    assert server.server.history.ceiling.held_bytes(grid.peers.key) == 0


@on_device(converges=False)
async def test_holders_that_hear_only_the_next_day_that_a_raced_save_won_give_it_its_true_day(world, grid):
    file = await grid.create(b"old")
    base, hand, day = await file.own_header(), Hand(world, file), today(grid)
    late = hand.holders[:3]
    for server in late:
        await hand.claim(server, base.sequence + 100, b"a rival.")
    notices = world.hold(Announce, targets=late)
    await file.replace(b"new")
    await asyncio.sleep(0.1)
    assert [(await server.state(file.cap.index)).copies[-1].day for server in late] == [NOT_YET] * 3
    await later(world, 1, reviewed=False)
    notices.release()
    await settled()
    assert [copy.day for server in world.servers for copy in (await server.state(file.cap.index)).copies] == [day] * 10


@on_device(converges=False)
async def test_a_refused_save_that_release_0_8_0_has_dated_gives_an_error_in_place_of_an_answer(world, grid):
    def dated_whatever_is_claimed(old, new, now_s):
        return replace(dated(old, replace(new, claim=None), now_s), claim=new.claim)

    file, dated = await grid.create(b"saved"), holding.dated
    with mock.patch.object(holding, "dated", dated_whatever_is_claimed):
        await lose_a_race(world, grid, file)
    with pytest.raises(UnlistedError, match="under way at that midnight") as error:
        await at_midnight(grid, file)
    assert await (await file.revision(at=error.value.nearest[-1])).read() == b"rival"


async def restarted(device, skew_s):
    """A new process, which has heard no server yet."""
    await device.close()
    device.skew_s += skew_s
    device.start()
    return device


@pytest.mark.parametrize(("hours", "skew_s"), [(23.5, 3600), (24.5, -3600), (23.5, 9 * 86400)])
@on_device(converges=False)
async def test_a_new_file_from_a_wrong_clock_gets_the_holders_day(world, grid, hours, skew_s):
    other = world.device()
    await set_time(world, grid, hours)
    await restarted(other, skew_s)
    header = await other.run((await other.run(other.grid.create(b"new"))).own_header())
    assert holding.signed_day(header) == today(grid)


@on_device(converges=False)
async def test_a_clock_that_is_set_between_two_saves_does_not_move_midnight(world, grid):
    await set_time(world, grid, 23.5)
    await grid.create(b"first")
    await asyncio.sleep(1)
    world.devices[0].skew_s += 3600
    file = await grid.create(b"final")
    world.devices[0].skew_s -= 3600
    await set_time(world, grid, 26)
    await erase(file)
    assert await held(grid, file, today(grid)) == [b"final"]


@on_device(converges=False)
async def test_a_process_asks_for_the_time_once_however_many_files_it_makes(world, grid):
    looks = []
    world.hold(Look, Propose, sources=world.devices, where=looks.append)
    await asyncio.gather(*(grid.create(b"new") for _ in range(20)))
    await grid.create(b"one more")
    assert len(looks) == 10


@pytest.mark.parametrize("is_new", [False, True], ids=["over a file", "of a new file"])
@on_device(converges=False)
async def test_an_upload_that_ends_after_midnight_counts_for_the_new_day_and_is_sent_once(world, grid, is_new):
    file, text, sent = await grid.create(b"old"), world.random.randbytes(LARGE), []
    await set_time(world, grid, 24 - 5 / 3600)
    parts = world.hold(Part)
    world.hold(Part, Write, where=lambda one: isinstance(one, Part) and one.records and sent.append(one.share))
    uploading = asyncio.ensure_future(outcome(grid.create(text) if is_new else file.replace(text)))
    await asyncio.sleep(8)
    assert parts.caught
    parts.release()
    file = await uploading if is_new else await uploading and file
    assert await file.read() == text and holding.signed_day(await file.own_header()) == today(grid)
    assert len(sent) + len(parts.caught) <= 10 * -(-LARGE // 2**20)
    await erase(file)
    assert await held(grid, file, holders=1) == [b"old"] * (not is_new)


@on_device(converges=False)
async def test_a_cap_finds_midnights_version_although_a_save_by_renaming_was_half_done(world, grid):
    async def save(text):
        await (root / "tmp").put(text)
        await (root / "tmp").rename(root / "f")

    async def turn_after_midnight(*arguments):
        await set_time(world, grid, 26)
        return await turn(*arguments)

    top, turn = await tree(grid, "d/f"), pointers.turn_pointers
    root = top / "d"
    file = grid.file(await (root / "f").cap())
    await save(b"second")
    await asyncio.sleep(60)
    with mock.patch.object(pointers, "turn_pointers", turn_after_midnight):
        await save(b"third")
    await root.remove(recursive=True, final=True)
    await settled()
    assert await at_midnight(grid, file) == b"third"


@pytest.mark.parametrize(("up", "lost"), [(3, 0), (4, 1), (6, 3)])
@pytest.mark.parametrize("is_overnight", [False, True], ids=["back that day", "back the next"])
@on_device(seeds=range(2), converges=False)
async def test_a_save_that_an_outage_cut_off_is_held_once_reads_give_it(world, grid, up, lost, is_overnight):
    file = await grid.create(b"first")
    await file.replace(b"old")
    await asyncio.sleep(1)
    for server in world.servers[up:]:
        server.pause()
    assert isinstance(await outcome(file.replace(b"new")), OutcomeUnknownError)
    for server in world.servers[up:]:
        server.kill()
    await later(world, is_overnight, reviewed=False)
    world.calm()
    await settled()
    reader = world.device()
    assert await reader.run(reader.grid.file(file.cap.read_cap()).read()) == b"new"
    await later(world, 1, reviewed=False)
    await empty_and_wait(grid, world.servers[:lost])
    await settled()
    assert await at_midnight(grid, file) == b"new"
    await erase(file)
    assert await at_midnight(grid, file) == b"new"
