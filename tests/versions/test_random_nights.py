"""Random saves, erasures and outages over several midnights. Each time gives what the file had then, or an error."""

import asyncio
import random
from contextlib import suppress

import pytest

from tenfold.client.history.revision import NoSuchVersionError, UnlistedError
from tenfold.errors import ConflictError
from tests.versions.helpers import later, moment, on_device, settled
from tests.versions.holding import set_time, today
from tests.versions.test_restoring_held import midnight

DAYS = 3


async def change(rng, file):
    data = rng.randbytes(4).hex().encode()
    await rng.choice([file.append, file.append, file.replace])(data)
    if rng.random() < 0.2:
        await file.forget_history()


async def race_across_midnight(world, grid, file):
    """Returns the contents that the file had within a second of it."""

    async def replace_again_and_again(own, name):
        while (now_s := own.peers.host.wall_us() / 10**6 - night_s) < 1.5:
            version, text = (await own.file(file.cap).stat()).version, b"%s at %f" % (name, now_s)
            with suppress(ConflictError):
                await own.file(file.cap).replace(text, if_version=version)
                saved.append((own.peers.host.wall_us() / 10**6 - night_s, text))
            await asyncio.sleep(0.05)

    rival, night_s, saved = world.device(), (today(grid) + 1) * 86400, [(-9, await file.read())]
    rival.skew_s = world.devices[0].skew_s
    await set_time(world, grid, 24 - 1.5 / 3600)
    await asyncio.gather(replace_again_and_again(grid, b"ann"), rival.run(replace_again_and_again(rival.grid, b"bo")))
    await rival.close()
    return {[text for at_s, text in saved if at_s < -1][-1], *(text for at_s, text in saved if -1 <= at_s < 1)}


@pytest.mark.parametrize("seed", range(4))
@on_device(servers=15, converges=False)
async def test_each_midnight_gives_its_version_and_no_other_time_a_false_one(world, grid, seed):
    rng, file, times, nights = random.Random(seed), await grid.create(b"first"), {}, {}
    for _ in range(DAYS):
        for _ in range(rng.randint(1, 4)):
            if rng.random() < 0.4:
                is_outage = all(server.up for server in world.servers)
                for server in rng.sample(world.holders(file), rng.randint(1, 5)) * is_outage:
                    server.kill(power=rng.random() < 0.5)
                if not is_outage:
                    world.calm()
                await settled()
            await change(rng, file)
            await asyncio.sleep(3)
            times[await moment(grid)] = await file.read()
            await asyncio.sleep(3)
            await later(world, rng.choice([1, 10, 100]) / 1440, reviewed=False)
        contents = await race_across_midnight(world, grid, file) if rng.random() < 0.4 else None
        await set_time(world, grid, 8 if contents else 24 + 8)
        nights[midnight(grid)] = contents or {await file.read()}
    world.calm()
    await file.replace(b"noise")
    if rng.random() < 0.5:
        await file.forget_history()
    for _ in range(2):
        await settled()
        for time, contents in nights.items():
            assert await (await file.revision(at=time)).read() in contents
        for time, text in times.items():
            with suppress(UnlistedError, NoSuchVersionError):
                assert await (await file.revision(at=time)).read() == text
