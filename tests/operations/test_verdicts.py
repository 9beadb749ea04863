"""`status` and `doctor` agree with what a read or a save would do."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.admin import doctor
from tenfold.admin.doctor import _blockage, _problem, _witnesses
from tenfold.admin.groups import find_blockage, is_hung, short_groups
from tenfold.admin.overview import Overview
from tenfold.admin.status_page.render import verdict
from tenfold.cli import server as server_commands
from tenfold.cli.main import main
from tenfold.errors import TenfoldError
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.wire.messages import Fetch
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.protocol.wire.status_messages import GetGroups, GroupStatus, HeldUp
from tests.repair.scripts import KIB
from tests.repair.test_former_holders import moved_without_shares
from tests.repair.test_leaving import publish, stored
from tests.simulation.machines import outcome
from tests.simulation.test_absent_newcomers import admit_without_starting
from tests.simulation.test_audits import overview
from tests.simulation.world import simulated


async def reports(world):
    """What `status` says, and what `doctor` says of the groups."""
    statuses, answers = {}, {}
    for server in world.servers:
        statuses[server.key] = status = server.server and await server.run(server.server.reporter.status())
        if status and not is_hung(status):
            answers[server.key] = (
                status,
                (await server.run(server.server.reporter.get_groups(None, GetGroups()))).groups,
            )
    roster, by_key = world.roster, {server.key: server for server in world.servers}
    short = short_groups(roster, answers).items()
    views = {group: by_key[key].server.membership.seat_of(group).view for group, key in short}
    blockage = find_blockage(roster, answers, views, {})
    overview = Overview.of(
        1, [(entry, statuses[entry.key]) for entry in roster.servers if entry.key not in roster.barred], blockage
    )
    return *verdict(overview), " ".join(finding.text for finding in _blockage(AddressBook(roster), blockage))


@simulated(converges=False)
async def test_lost_files_are_counted_however_many_they_are(world):
    device = world.device()
    for _ in range(40):
        await device.create(world.random.randbytes(8 * KIB))
    await asyncio.sleep(10)
    copying = world.hold(Supply, Fetch)
    for four in world.servers[:4], world.servers[4:8]:
        for server in four:
            server.wipe()
            server.start()
        await asyncio.sleep(10)
        for _ in range(50):
            await device.create()
    copying.lift()
    await asyncio.sleep(120)
    assert (await reports(world))[:2] == ("bad", "40 files cannot be read until servers return")


@simulated(group_bits=0, converges=False)
async def test_files_whose_shares_are_on_leavers_are_not_called_unreadable(world):
    await moved_without_shares(world, await stored(world))
    assert (await reports(world))[0] == "weak"


@simulated(converges=False)
async def test_three_servers_cannot_serve_a_read(world):
    await stored(world)
    for server in world.servers[:7]:
        server.kill()
    await asyncio.sleep(30)
    assert "cannot be read" in (await reports(world))[1]


@simulated(converges=False)
async def test_hung_disks_count_as_down(world):
    file = await stored(world)
    for server in world.servers[:4]:
        server.drive.hung_until = world.clock() + 600
    await outcome(file.append(b"!"))
    await asyncio.sleep(30)
    tone, _, advice = await reports(world)
    assert tone == "bad" and advice


@simulated(servers=24, group_bits=0, converges=False)
async def test_one_group_with_four_full_holders_takes_no_new_files(world):
    file = await stored(world)
    await asyncio.sleep(120)  # A row counts once a checkpoint has written it.
    for server in world.holders(file)[:4]:
        server.server.quota.max_row_bytes = 1
    assert (await reports(world))[:2] == ("bad", "No new files fit in 1 group, with 4 servers full")


@pytest.mark.parametrize("left", [3, 5])
@simulated(servers=12, group_bits=0, converges=False)
async def test_survivors_need_not_say_that_their_poll_has_failed(world, monkeypatch, left):
    monkeypatch.setattr("tenfold.server.status.GroupStatus", lambda *fields: GroupStatus(*fields[:4]))
    survivors = world.holders(await stored(world))[:left]
    for server in world.servers:
        if server not in survivors:
            server.bury()
    await world.add_servers(5, wait=False)
    await asyncio.sleep(60)
    assert "--gone is not enough" in (await reports(world))[2]


@simulated(servers=12, group_bits=0, converges=False)
async def test_a_council_that_cannot_be_polled_needs_its_lost_keys_and_no_revocation(world):
    file = await stored(world)
    lost = [server for server in world.servers if server not in world.holders(file)[:5]]
    for server in lost:
        server.bury()
    await world.add_servers(5, wait=False)
    await asyncio.sleep(60)
    assert "--gone is not enough" in (await reports(world))[2]
    world.retire(*lost)
    world.amend(revoked=tuple(server.key for server in lost))
    await publish(world)
    await asyncio.sleep(60)
    tone, _, advice = await reports(world)
    assert tone == "bad" and "tenfold coop recall" in advice and lost[0].name in advice


@simulated(servers=30)
async def test_many_servers_that_each_renew_one_slot_are_no_problem(world):
    await asyncio.sleep(5)
    answers = {}
    for at, server in enumerate(world.servers):
        status = await server.run(server.server.reporter.status())
        groups = (await server.run(server.server.reporter.get_groups(None, GetGroups()))).groups
        answers[server.key] = replace(status, ready=at > 5), groups
    [finding] = _witnesses([status for status, _ in answers.values()], find_blockage(world.roster, answers, {}, {}))
    assert "6 servers are catching up" in finding.text and finding != _problem(finding.text)


@pytest.mark.parametrize(
    ("servers", "holders_first"), [(10, True), (11, True), (12, False), (13, True), (15, False), (21, True)]
)
def test_the_verdict_is_bad_just_when_a_save_fails(servers, holders_first):
    @simulated(servers=servers, group_bits=0, converges=False)
    async def script(world):
        file = await stored(world)
        while True:
            up, holders = [server for server in world.servers if server.server], world.holders(file)
            victim = max(up, key=lambda server: (server in holders) == holders_first)
            victim.kill()
            await asyncio.sleep(30)
            tone, headline, advice = await reports(world)
            failed = isinstance(await outcome(file.append(b"!")), TenfoldError)
            assert (tone == "bad") == failed, (len(up) - 1, headline)
            if failed:
                assert victim.name in advice or len(up) == 7
                return

    script()


@simulated(group_bits=0, converges=False)
async def test_servers_that_have_never_run_are_not_missed_by_a_save(world):
    file = await stored(world)
    await admit_without_starting(world, 3)
    for server in world.holders(file)[:3]:
        server.kill()
    await asyncio.sleep(30)
    await file.append(b"!")
    assert (await reports(world))[0] == "short"


@simulated(servers=12, group_bits=3, seeds=range(2), converges=False)
async def test_a_poll_that_failed_during_a_pause_is_not_reported_afterwards(world):
    file = await stored(world)
    world.servers[-1].kill()
    await asyncio.sleep(10)
    for server in world.servers[:8]:
        server.pause()
    await asyncio.sleep(20)
    world.calm(dead=world.servers[-1:])
    await asyncio.sleep(20)
    tone, _, advice = await reports(world)
    assert tone != "bad" and not advice
    await file.append(b"!")


@simulated(servers=21, group_bits=0, converges=False)
async def test_files_are_not_said_to_wait_for_a_council_while_all_ten_holders_save(world):
    holders = world.holders(file := await stored(world))
    for server in world.servers:
        if server not in holders:
            server.kill()
    await holders[0].run(holders[0].server.membership.hurry(file.cap.index))
    await asyncio.sleep(400)
    await file.append(b"!")
    assert (await reports(world))[:2] == ("short", "11 servers down")


@pytest.mark.parametrize("restart", [False, True])
@simulated(group_bits=3, converges=False)
async def test_holders_that_only_cannot_reach_each_other_have_their_shares_counted(world, restart):
    for _ in range(20):
        await world.device().create(b"minutes")
    world.network.partition(world.servers[:3], world.servers[:3])
    for server in world.servers[:3] * restart:
        server.kill()
        server.start()
    await asyncio.sleep(60)
    assert (await overview(world)).files_by_shares == [0] * 10 + [20]


@pytest.mark.parametrize("lack", [{"missed": (HeldUp("few-shares", 1, ()),)}, {"lacks_members": True}])
@simulated(converges=False)
async def test_a_server_that_lacks_history_or_members_is_a_warning(world, lack):
    await asyncio.sleep(10)
    first, *others = [await server.run(server.server.reporter.status()) for server in world.servers]
    for status, tone in (first, "good"), (replace(first, **lack), "weak"):
        assert verdict(Overview.of(1, list(zip(world.roster.servers, [status, *others], strict=True))))[0] == tone


def test_doctor_fails_whenever_status_does(shared_grid, monkeypatch):
    async def findings():
        return [finding async for finding in doctor.examine_device(shared_grid.home)]

    monkeypatch.setattr(doctor, "verdict", lambda _: ("bad", "Some new danger"))
    assert asyncio.run(findings())[-1] == _problem("in all, as 'tenfold status' says: Some new danger")


def test_waiting_for_a_server_fails_if_it_cannot_get_its_history(shared_grid, monkeypatch):
    async def lacking(server, ask=server_commands._when_ready):
        return replace(await ask(server), missed=(HeldUp("few-shares", 1, ()),))

    arguments = ["server", "status", "--wait", "--dir", str(shared_grid.settings_folder(0))]
    assert main(arguments) == 0
    monkeypatch.setattr(server_commands, "_when_ready", lacking)
    assert main(arguments) == 3
