"""A deletion that returns is final, whatever earlier ones have left."""

import asyncio

from tenfold.errors import DeletedError
from tenfold.protocol.wire.messages import Commit, Look, Refused
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.test_twins import LARGE
from tests.simulation.world import simulated


@simulated(converges=False)
async def test_a_deletion_does_not_return_on_the_word_of_one_that_reached_two(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    world.hold(Look, sources=hand.holders)
    cut_off = hand.sign(base, b"", saved=base.version, deleted=True)
    for server in hand.holders[:2]:
        await hand.send(cut_off, server)
    for server in hand.holders[7:]:
        server.kill()
    device = world.device()
    await device.run(device.grid.file(file.cap).delete(missing_ok=True))
    world.calm()
    await asyncio.sleep(10)
    device = world.device()
    assert isinstance(await outcome(device.run(device.grid.file(file.cap).read())), DeletedError)


@simulated(converges=False)
async def test_a_replay_of_one_does_not_end_a_writers_upload(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand = Hand(world, file, world.device("reader"))
    server, base = hand.holders[0], (await hand.look(hand.holders[0])).head
    cut_off = hand.sign(base, b"", saved=base.version, deleted=True)
    await hand.send(cut_off, server)
    commits = world.hold(Commit)
    uploading = (await world.device().open(file.cap)).replace(b"b" * LARGE)
    await world.until(lambda: len(commits.caught) == 10)
    await hand.send(cut_off, server)
    replies = []
    world.hold(Refused, sources=[server], where=replies.append)
    commits.release()
    await uploading
    await asyncio.sleep(1)
    assert not replies
