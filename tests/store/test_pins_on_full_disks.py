"""A full store frees what is superseded soon after a start, before a reader can renew a pin that a crash has lost."""

import asyncio

import pytest

from tenfold.peers.timing import PIN_EVERY_S
from tests.store.machine import simulate
from tests.store.model import SHARE
from tests.store.test_space import fill


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a short pin is in no log, and saves come first")
def test_a_version_that_is_deleted_just_after_a_crash_of_a_full_store_can_be_pinned_again():
    async def pin(store, file):
        await store.load(file.index)
        assert store.pin(file.index, file.head.header.id, 30)

    async def scenario(machine):
        file, *_ = await machine.run(fill(await machine.start(6 << 20), staged=False))
        pinned = file.head.header.id
        await machine.run(pin(machine.store, file))
        machine.cut_power()
        store = await machine.start(6 << 20)
        await machine.run(file.delete(store))
        await asyncio.sleep(PIN_EVERY_S)
        is_kept.append(store.copy(file.index, pinned, SHARE))

    is_kept = []
    simulate(scenario)
    if not is_kept[0]:
        pytest.fail("the pinned version is gone")
