"""The order in which waiting jobs get a disk."""

import asyncio
from unittest import mock

from tenfold.store.arm import Arm, Urgency
from tenfold.store.upkeep import MAX_DIRTY_FILES
from tenfold.store.volume import Volume

JOB_S = 0.012


def test_a_backlog_of_repair_neither_holds_syncs_up_nor_starves():
    arm, served = Arm(lambda: 0.0), []
    loop = mock.Mock(time=lambda: len(served) * JOB_S)
    for wanted in Urgency.LOG, *[Urgency.REPAIR] * 100:
        arm.ask(wanted, lambda: True, loop)
    while loop.time() < 11:
        served.append(arm.holder)
        if arm.holder == Urgency.LOG:
            arm.ask(Urgency.LOG, lambda: True, loop)
        arm.give_back(loop)
    assert 2 <= served.count(Urgency.REPAIR) <= len(served) / 40


def test_steps_that_a_reply_waits_for_keep_their_pace_on_a_late_server():
    async def length_s(*, is_awaited):
        async def turn(_):
            volume.loop.time.return_value += 0.05

        volume = Volume(mock.Mock())
        volume.blocking, volume.are_steps_awaited, volume.loop = False, lambda: is_awaited, mock.Mock()
        volume.loop.time.return_value = 0.0
        with mock.patch("asyncio.sleep", turn):
            for _ in range(MAX_DIRTY_FILES):
                await volume.breathe()
        return volume.loop.time()

    assert asyncio.run(length_s(is_awaited=True)) < 2 < 15 < asyncio.run(length_s(is_awaited=False))
