"""The catalog of formats 2 to 4 is converted, whenever the power fails and however full the disk is."""

from contextlib import suppress

import pytest

from tenfold.store.errors import StoreError
from tests.frozen.archive import ARCHIVES
from tests.frozen.test_store_conversion import everything
from tests.simulation.loop import KilledError
from tests.store.machine import simulate

pytestmark = pytest.mark.parametrize("frozen", ARCHIVES[1:], indirect=True, ids=lambda release: release.name)


@pytest.fixture
def old_folder(frozen):
    """That of the server whose last save is only in its log."""
    return {path.name: path.read_bytes() for path in (frozen.folder / "data" / str(frozen.killed)).iterdir()}


async def contents(machine):
    store = await machine.start()
    assert not (store.fresh or store.lost)
    assert {name for name in machine.sizes if name.startswith("catalog")} == {"catalog-rows-a", "catalog-rows-b"}
    return await machine.run(store.scan(0, 1 << 16)), store.meta_items(b""), store._heads.usage


def test_a_power_cut_after_each_disk_change_loses_nothing(old_folder):
    async def scenario(machine, change):
        machine.drive.restore(old_folder)
        machine.drive.tripwire = change, machine.cut_power
        with suppress(KilledError, StoreError):
            await machine.start()
        finished, machine.drive.tripwire = bool(machine.drive.tripwire), None
        machine.cut_power()
        found = await contents(machine)
        if finished:
            await machine.run(everything(machine.store))
        return finished, found

    _, expected = simulate(lambda machine: scenario(machine, 1 << 30))
    assert all(expected)
    for change in range(1, 1000):
        finished, found = simulate(lambda machine, change=change: scenario(machine, change), seed=change)
        assert found == expected
        if finished:
            assert change > 15
            return
    pytest.fail("the conversion never ended")


def test_without_room_to_convert_it_the_folder_is_left_to_its_release(old_folder):
    async def scenario(machine):
        machine.drive.restore(folder := {name: data for name, data in old_folder.items() if name != "ballast"})
        machine.drive.fill(5000)
        with pytest.raises(StoreError, match="to convert"):
            await machine.start()
        assert machine.drive.snapshot() == folder
        machine.drive.make_room()
        assert all(await contents(machine))

    simulate(scenario)
