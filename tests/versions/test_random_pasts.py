"""Random saves that holders miss, with outages or slow repair, and then three lost disks. Each time must read right."""

import asyncio
import random

import pytest

from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Look, Write
from tests.versions.helpers import moment, on_device, shelved
from tests.versions.test_thin_versions import holds


async def edit(rng, file, text):
    """Returns the new content."""
    data, at = rng.randbytes(rng.choice([3, 9000])), rng.choice([rng.randrange(len(text)), len(text)])
    text = text[:at] + data + text[at + len(data) :]
    await (file.write(at, data) if rng.randrange(3) else file.replace(text))
    return text


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("fault", ["outages", "slow repair"])
@on_device()
async def test_each_time_gives_what_the_file_held_then_or_an_earlier_save_with_a_doubt(world, grid, fault, seed):
    rng, servers, held_at = random.Random(seed), world.servers, {}
    texts = [rng.randbytes(300_000)]
    file = await grid.create(texts[0])
    await asyncio.sleep(5)
    unrepaired = world.hold(Look, GetKept, sources=servers if fault == "slow repair" else [])
    for _ in range(6):
        missed = world.hold(Write, targets=rng.sample(servers, 3))
        texts.append(await edit(rng, file, texts[-1]))
        await asyncio.sleep(0.3)
        for server in rng.sample(servers, rng.choice([0, 3, 10])) if fault == "outages" else ():
            server.kill(power=rng.random() < 0.5)
        await asyncio.sleep(2)  # Holders count in whole seconds.
        held_at[await moment(grid)] = len(texts) - 1
        await asyncio.sleep(0 if all(server.up for server in servers) else rng.choice([20, 400]))
        missed.lift()
        for server in servers:
            server.start()
        await world.until(lambda: all(server.server and server.server.membership.ready for server in servers))
    unrepaired.release()
    for server in rng.sample(servers, 3):
        server.wipe()
        server.start()
    await asyncio.sleep(400)
    for time, number in held_at.items():
        revision = await file.revision(at=time, partial=True)
        found = texts.index(await revision.read())
        assert found == number or (found < number and revision.doubt)
    assert [await shelved(server, file) for server in servers] == [len(await file.history()) - 1] * 10
    assert holds(servers, file) == [0] * 10
