"""For seven days after a thief's first write, the member's files read as they were at most 26 hours before it."""

import asyncio

import pytest

from tenfold.base.times import date_of
from tenfold.client.api.grid import Grid
from tenfold.format.caps import WriteCap
from tenfold.protocol.file.holding import DAY_S
from tests.repair.test_leaving import publish
from tests.versions.helpers import later, on_device, texts
from tests.versions.holding import QUOTA, limit, set_time, today
from tests.versions.test_passing_holds_on import add_servers, honest_holders, old_file, refill
from tests.versions.thieves import ERASURES, LIES, SPOILS, Thief, at_midnight, corrupt

NAMES = "a", "b", "d/c", "d/e"


def new_device(world):
    device = world.device()
    device.skew_s = world.servers[0].skew_s
    return device


async def read_at(world, cap, night):
    """On a device that remembers nothing."""

    async def read():
        return await (await grid.file(cap).revision(at=date_of(night * DAY_S * 10**6))).read()

    grid = (device := new_device(world)).grid
    content = await device.run(read())
    await device.close()
    return content


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("erase", [*ERASURES, *SPOILS])
@on_device(converges=False)
async def test_a_thief_and_three_liars_change_nothing_of_the_last_midnight(world, grid, erase, history):
    file, text, saved = await old_file(world, grid, history=history)
    await honest_holders(world, file, world.random.choice(LIES))
    night, thief = today(grid), Thief(world, grid)
    for days in 0, 1, 6:
        await later(world, days, reviewed=False)
        await erase(thief, file.cap, saved)
        await asyncio.sleep(70 * (days == 1))
        assert await at_midnight(world, file.cap, night) == text
        assert await read_at(world, file.cap, night) == text


async def restored(grid, night):
    """The alias is removed first, as the manual says for a tree in which the thief has left something unreadable."""
    await grid.aliases.remove("home")
    await grid.path("home:").restore_to(date_of(night * DAY_S * 10**6))
    return await texts(grid.path("home:"))


async def churn(world, file, liars):
    honest, choice = [server for server in world.holders(file) if server not in liars], world.random.choice
    match choice(("refill", "power cut", "replace")):
        case "refill":
            for server in world.random.sample(honest, 2):
                await refill(server, 60)
        case "power cut":
            for server in honest:
                server.kill(power=True)
                server.start()
            await asyncio.sleep(20)
        case "replace":
            await add_servers(world, 1)
            world.retire(leaver := choice(honest))
            await publish(world)
            await world.until(lambda: leaver not in world.holders(file), 600)
            await asyncio.sleep(60)


@pytest.mark.parametrize("hours", [0.9, 1.1, 14, 23.5])
@on_device(seeds=range(2), group_bits=0, converges=False)
async def test_a_tree_is_restored_after_a_week_of_attacks_and_churn(world, grid, hours):
    await limit(world, grid)
    await (grid := Grid(grid.peers, None, b"secret")).aliases.create("home")
    root, by_night = grid.path("home:"), {}
    await (root / "d").mkdir()
    for name in NAMES:
        await (root / name).create(name.encode())
    for _ in range(2):
        await set_time(world, grid, 23.99)
        await (root / world.random.choice(NAMES)).put(world.random.randbytes(9000))
        by_night[today(grid) + 1] = await texts(root)
        await set_time(world, grid, 24.01)
        await (await (root / world.random.choice(NAMES)).open()).write(0, b"after midnight")
    await set_time(world, grid, hours)
    night = today(grid) - (hours < 1)
    caps = [(await root.entry()).cap, *[(await (root / name).entry()).cap for name in (*NAMES, "d")]]
    saved = {cap: await grid.file(WriteCap(cap.body)).own_header() for cap in caps}
    stored = [await at_midnight(world, WriteCap(cap.body), night) for cap in caps]
    thief, file = Thief(world, grid), grid.file(caps[0])
    for server in (liars := world.holders(file)[:3]):
        corrupt(server, world.random.choice(LIES))
    for _ in range(7):
        for cap in world.random.choices(caps, k=4):
            await world.random.choice((*ERASURES, Thief.flood))(thief, cap, saved[cap])
        await churn(world, file, liars)
        await later(world, 0.995, reviewed=False)
    assert all(stored) and [await at_midnight(world, WriteCap(cap.body), night) for cap in caps] == stored
    await limit(world, grid, 10 * QUOTA)
    device = new_device(world)
    assert await device.run(restored(Grid(device.grid.peers, None, b"secret"), night)) == by_night[night]
