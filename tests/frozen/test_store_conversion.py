"""A data folder in format 1 is converted where it lies, whenever the power fails and whatever has rotted."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.format import validate
from tenfold.store.errors import DamagedError, StoreError
from tests.frozen.archive import FIRST
from tests.simulation.loop import KilledError
from tests.store.machine import simulate

pytestmark = pytest.mark.parametrize("frozen", [FIRST], indirect=True, ids=[FIRST.name])


@pytest.fixture
def old_folder(frozen):
    """That of the server whose last save is only in its log."""
    return {path.name: path.read_bytes() for path in (frozen.folder / "data" / str(frozen.killed)).iterdir()}


async def everything(store):
    """The states and meta values, once every copy has been validated."""
    states = await store.scan(0, 1 << 16)
    for index, state in states:
        for header, share in ((copy.header, copy.share) for copy in state.copies if copy.header.chunks):
            validate.check_records(header, share, 0, await store.read(index, header.id, share, 0, header.chunks), b"")
    return states, store.meta_items(b"")


def test_a_power_cut_after_each_disk_change_loses_nothing_and_no_record_is_copied(old_folder):
    async def scenario(machine, change):
        machine.drive.restore(old_folder)
        machine.drive.tripwire = change, machine.cut_power
        with suppress(KilledError, StoreError):
            await machine.start()
        finished, machine.drive.tripwire = bool(machine.drive.tripwire), None
        machine.cut_power()
        store = await machine.start()
        assert not (store.fresh or store.lost)
        new_packs = [size for name, size in machine.sizes.items() if name[:4] == "pack" and name not in old_folder]
        assert sum(new_packs) < len(old_folder["pack-000000001"]) / 4
        return finished, await machine.run(everything(store))

    _, expected = simulate(lambda machine: scenario(machine, 1 << 30))
    assert expected[0] and expected[1]
    for change in range(1, 200):
        finished, found = simulate(lambda machine, change=change: scenario(machine, change), seed=change)
        assert found == expected
        if finished:
            assert change > 20
            return
    pytest.fail("the conversion never ended")


@pytest.mark.parametrize("seed", range(12))
def test_rot_in_the_old_folder_is_never_mistaken_for_an_earlier_state(old_folder, seed):
    async def examine(store, states):
        for index, state in states:
            assert store.fresh or index in store.lost or store.head(index) == state
            for copy in store.head(index).copies:
                with suppress(DamagedError):
                    await store.read(index, copy.header.id, copy.share, 0, min(copy.header.chunks, 64))
        await asyncio.sleep(30)

    async def scenario(machine):
        machine.drive.restore(old_folder)
        states, _ = await machine.run(everything(await machine.start()))
        machine.kill()
        machine.drive.restore(old_folder)
        machine.drive.zero_sectors(0.03)
        machine.drive.restore(machine.drive.snapshot() | {"manifest-0": old_folder["manifest-0"]})
        await machine.run(examine(await machine.start(), states))

    simulate(scenario, seed)
