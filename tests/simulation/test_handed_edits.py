"""Edits that one process of a device hands to another. A call stands for their socket."""

import asyncio

import pytest

from tenfold.errors import ConflictError
from tenfold.format.caps import parse_cap
from tenfold.protocol.wire.mailbox_messages import Posted
from tests.simulation.machines import outcome
from tests.simulation.splicing import created
from tests.simulation.test_combining import append_all, assert_landed, unrecorded_crowd
from tests.simulation.world import simulated


class Beside:
    """Gives the asker's process a sibling."""

    never_blocks = True

    def __init__(self, asker, taker):
        self._taker, self.taken, asker.device.grid.cache.siblings = taker.device, [], self

    def listen(self):
        pass

    async def close(self):
        pass

    async def hand_over(self, edit, timeout_s):
        async def is_wanted():
            return True

        saved = await self._taker.run(self._taker.grid.file(parse_cap(edit.cap)).save_for_sibling(edit, is_wanted))
        self.taken += [edit.data] if saved else []
        return saved


@pytest.mark.parametrize("seed", range(3))
@simulated(converges=False)
async def test_an_append_that_has_been_offered_to_a_combiner_is_not_handed_over_too(world, seed):
    files = await unrecorded_crowd(world, (await created(world, b"")).cap, 12 + seed)
    asker, *others = files
    crowd = asyncio.ensure_future(append_all(others, 30))
    for turn in range(4):
        await asker.append(b"early %d\n" % turn)
    Beside(asker, others[0])
    replies = world.hold(Posted, targets=[asker.device])
    stat = await asker.append(b"mine\n")
    results = await crowd
    assert replies.caught
    assert_landed(await others[0].read(), results | {b"mine\n": stat})


@pytest.mark.parametrize("handed_first", [False, True])
@simulated(converges=False)
async def test_no_result_lets_one_process_overwrite_the_others_later_edit_unseen(world, handed_first):
    async def write(file, data, after_s):
        await asyncio.sleep(after_s)
        return await file.write(0, data)

    taker, asker = await unrecorded_crowd(world, (await created(world, b"")).cap, 2)
    sibling = Beside(asker, taker)
    first, second = (asker, taker) if handed_first else (taker, asker)
    _, earlier, later = await asyncio.gather(write(taker, b"0", 0), write(first, b"1", 0.01), write(second, b"2", 0.02))
    assert sibling.taken and await first.read() == b"2"
    assert isinstance(await outcome(first.write(0, b"3", if_version=earlier.version)), ConflictError)
    await second.write(0, b"4", if_version=later.version)
