"""What the operator's tools make of a thin line, of lost servers and of wrong clocks."""

import asyncio
from contextlib import closing

import pytest

from tenfold.admin.census import Census, listed_servers
from tenfold.admin.clocks import WrongClocks
from tenfold.admin.doctor import _blockage, _clocks
from tenfold.admin.overview import take_overview
from tenfold.admin.status_page.render import verdict
from tenfold.errors import TenfoldError
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.status_messages import GetGroups, GetStatus
from tests.repair.test_leaving import publish, stored
from tests.simulation.machines import outcome
from tests.simulation.test_eras import declaring_lost
from tests.simulation.world import simulated

DAY_S = 86_400


async def with_census(device, work):
    async def run():
        with closing(Census(device.identity, device.host)) as census:
            return await work(census, AddressBook(*device.roster))

    return await device.run(run())


async def advice(census, book):
    await census.exchange_news(book)
    statuses = await census.all_statuses(book)
    return " ".join(finding.text for finding in _blockage(book, await census.blockage(book.roster, statuses)))


async def enlarge_roster(world):
    """To the size that 900 servers give it."""
    world.amend(revoked=tuple(world.random.randbytes(32) for _ in range(10_500)))
    await publish(world)
    await world.until(lambda: all(one.server.membership.roster.serial == world.roster.serial for one in world.servers))


@pytest.mark.parametrize(("mbit_s", "simulated_s"), [(0.25, 60), (2, 3)])
@simulated(servers=14, packets=True)
async def test_a_large_roster_comes_down_a_thin_line(world, mbit_s, simulated_s):
    """At 2 Mbit/s one copy takes the line 1.4 s."""
    device = world.device()
    await enlarge_roster(world)
    device.set_line(mbit_s, 1)
    async with asyncio.timeout(simulated_s):
        overview = await with_census(device, take_overview)
    assert (overview.roster, verdict(overview)[0]) == (world.roster.serial, "good")
    async with asyncio.timeout(simulated_s):
        book = await with_census(
            device, lambda census, old: census.fetch_roster(listed_servers(old)[:7], old.roster.cooperative)
        )
    assert book.roster_raw == world.roster_raw


@simulated()
async def test_servers_that_hold_a_roster_back_are_passed_over(world):
    device = world.device()
    await enlarge_roster(world)
    world.hold(News, sources=[device], targets=world.servers[1:])
    assert (await with_census(device, take_overview)).roster == world.roster.serial


@simulated()
async def test_nobody_is_told_to_retire_a_server_that_has_just_answered(world):
    world.hold(GetGroups, targets=world.servers[:7])
    text = await with_census(world.device(), advice)
    assert "line may be to blame" in text and "--gone" not in text


@simulated()
async def test_nor_one_that_is_silent_while_the_others_are_slow(world):
    device = world.device()
    device.latency_s = 0.9
    world.hold(GetStatus, sources=[device], targets=world.servers[:7])
    text = await with_census(device, advice)
    assert "line may be to blame" in text and "--gone" not in text


@pytest.mark.parametrize("survivors", ["run on", "restart", "one loses its disk"])
@pytest.mark.parametrize(
    ("servers", "lost"), [(10, 4), (10, 6), (11, 6), (12, 6), (11, 7), (12, 7), (13, 7), (14, 7), (16, 9)]
)
def test_gone_is_advised_just_when_it_brings_saves_back(servers, lost, survivors):
    @simulated(servers=servers, group_bits=0, converges=False)
    async def script(world):
        file = await stored(world)
        ordered = list(dict.fromkeys([*world.holders(file), *world.servers]))
        for server in ordered[-lost:]:
            server.bury()
        for server in ordered[: {"run on": 0, "restart": -lost}.get(survivors, 1)]:
            server.kill() if survivors == "restart" else server.wipe()
            server.start()
        await asyncio.sleep(60)
        text = await with_census(world.device(), advice)
        await world.add_servers(lost, wait=False)
        world.retire(*ordered[-lost:])
        world.amend(revoked=tuple(server.key for server in ordered[-lost:]))
        await publish(world)
        await asyncio.sleep(120)
        failed = isinstance(await outcome(world.device().create(b"new")), TenfoldError)
        assert ("--gone is not enough" if failed else "retire with --gone") in text

    script()


@pytest.mark.parametrize("holders", [7, 9, 10])
@simulated(servers=30, group_bits=0, converges=False)
async def test_and_so_it_is_when_a_large_grid_loses_the_holders_of_one_group(world, holders):
    lost = world.holders(await stored(world))[:holders]
    for server in lost:
        server.bury()
    await asyncio.sleep(60)
    text = await with_census(world.device(), advice)
    world.retire(*lost)
    world.amend(revoked=tuple(server.key for server in lost))
    await publish(world)
    await asyncio.sleep(600)
    with declaring_lost(world):
        failed = isinstance(await outcome(world.device().create(b"new")), TenfoldError)
    assert ("--gone is not enough" if failed else "retire with --gone") in text


@simulated()
async def test_servers_with_an_old_date_are_named_though_they_are_most_of_those_up(world):
    async def findings(census, book):
        return list(_clocks(await census.wrong_clocks(await census.all_statuses(book))))

    assert await with_census(world.device(), findings) == []
    for server in world.servers[:4]:
        server.skew_s = -90 * DAY_S
    overview = await with_census(world.device(), take_overview)
    assert [line.standing for line in overview.servers] == ["up, clock 90 days behind"] * 4 + ["up"] * 6
    assert verdict(overview) == ("short", "The date is wrong on s0 and 3 more")
    for server in world.servers[7:]:
        server.kill()
    [(grade, text)] = await with_census(world.device(), findings)
    assert grade == "PROBLEM" and "90 days behind" in text
    assert [server for server in world.servers if f"{server.name} (" in text] == world.servers[:4]


def test_a_machine_that_no_server_agrees_with_blames_its_own_clock():
    assert WrongClocks.of({"a": 7200, "b": 7201, "c": 7203, "d": DAY_S}) == (-7201, {"d": DAY_S - 7201})


@simulated()
async def test_the_overview_has_the_room_that_earlier_versions_take(world):
    file = await world.device().create(world.random.randbytes(300_000))
    assert not (await with_census(world.device(), take_overview)).kept_bytes
    await file.replace(world.random.randbytes(300_000))
    await world.until(lambda: all(server.server.store.archive.size for server in world.servers), 200)
    overview = await with_census(world.device(), take_overview)
    assert 10**6 < overview.kept_bytes < overview.used_bytes
