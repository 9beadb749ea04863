"""A random schedule in which volunteers come and go, while repair is too slow to keep up with a large file.

No disk is harmed. So besides what the history checker demands, the file must be readable whenever all servers are up,
saves must work with three off, and on an unchanged roster each server must end in the slot where it began.

    python -m tests.simulation.commuting FIRST COUNT
"""

import asyncio
import sys

from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.file.reading import LIARS
from tests.history.convergence import CALM_S
from tests.history.record import Violation
from tests.simulation.machines import outcome
from tests.simulation.storms import StormWatch
from tests.simulation.world import World

NOTICED_S = 12.0
"""By then stand-ins have the votes of servers that went off."""


def run_schedule(seed):
    world = World(seed, group_bits=0)
    return world, world.run(commute)


async def commute(world):
    rng = world.random
    StormWatch(world)
    size, rebuild_s = rng.choice((200, 400)) * CHUNK_BYTES, rng.choice((30, 100))
    world.bandwidth_bytes_s = size // rebuild_s
    await world.add_servers(rng.choice((11, 12, 13, 14, 14, 16)))
    file = await world.device().create(rng.randbytes(size))
    first, off, changing = world.holders(file), [], rng.random() < 0.25
    for _ in range(rng.randint(3, 7)):
        among = rng.choice((first, first, world.holders(file), world.servers))
        before, off = off, rng.sample(among, rng.choice((0, 1, 2, 2, 3, 3, 3, 4, 5)))
        world.note(f"off: {off}")
        for server in off:
            server.kill(power=rng.random() < 0.5)
        await asyncio.sleep(rng.choice((0, 0, 3)))
        for server in before:
            if server not in off:
                server.start()
        if changing and rng.random() < 0.4:
            world.note(f"add {await world.add_servers(rng.randint(1, 2), wait=False)}")
        await asyncio.sleep(NOTICED_S * rng.choice((0.5, 1, 1, 1, 3, 12)))
        for _ in range(rng.choice((0, 1, 1, 3))):
            writing = file.write(rng.randrange(size), rng.randbytes(rng.choice((10, size // 24, size // 6))))
            if isinstance(error := await outcome(writing), TenfoldError) and len(off) <= LIARS:
                world.found.append(Violation("failed although seven servers were well", repr(error)))
        if not off:
            await _must_read(world, file)
    world.note("calm")
    world.calm()
    await asyncio.sleep(NOTICED_S)
    await _must_read(world, file)
    # Moves go one at a time, and each may have to fetch a whole share.
    limit_s = CALM_S + 12 * rebuild_s
    if not changing:
        await world.until(lambda: set(world.holders(file)) == set(first), limit_s)
        if world.holders(file) != first:
            world.found.append(Violation("slots changed hands", f"from {first} to {world.holders(file)}"))
    await world.converge(limit_s)


async def _must_read(world, file):
    device = world.device()
    try:
        await (await device.open(file.cap)).read()
    except TenfoldError as error:
        world.found.append(Violation("unreadable with every server up", f"at {world.clock():.1f}: {error!r}"))
    device.kill()


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        world, violations = run_schedule(seed)
        if violations:
            print(f"seed {seed}:", *violations, world.story() if sys.argv[2] == "1" else "", flush=True)
