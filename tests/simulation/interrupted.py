"""What waiting for seven denials costs: how long a file is unreadable after a write that reached only a few holders.

python -m tests.simulation.interrupted
"""

import asyncio
from itertools import product

from tenfold.errors import UnavailableError
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import World

WATCHED_S = 600


def unreadable_s(servers, reached, away):
    """None if it stayed so for as long as it was watched."""
    took = []

    async def script(world):
        await world.add_servers(servers)
        file = await world.device().create(b"saved")
        await asyncio.sleep(5)
        hand = Hand(world, file)
        base = (await hand.look(hand.holders[0])).head
        draft = hand.sign(base, b"interrupted", saved=base.version)
        for server in hand.holders[len(hand.holders) - away :]:
            server.kill()
        for server in hand.holders[:reached]:
            await hand.send(draft, server)
        reader, began = await world.device().open(file.cap.read_cap()), world.clock()
        while world.clock() < began + WATCHED_S and not took:
            if not isinstance(await outcome(reader.read()), UnavailableError):
                took.append(round(world.clock() - began, 1))

    assert not World(1).run(script)
    return took[0] if took else None


if __name__ == "__main__":
    for servers, reached in product((10, 24), (1, 2, 3, 4)):
        waits = {away: unreadable_s(servers, reached, away) for away in range(4)}
        print(f"{servers} servers, reached {reached}: seconds unreadable, by holders away: {waits}", flush=True)
