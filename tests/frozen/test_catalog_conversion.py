"""The catalog of formats 2 to 4 is converted, whenever the power fails and however full the disk is."""

from contextlib import suppress

import pytest

from tenfold.store.errors import StoreError
from tests.frozen.archive import ARCHIVES
from tests.frozen.test_store_conversion import everything
from tests.simulation.loop import KilledError
from tests.store.machine import simulate

OLD_CATALOGS = ARCHIVES[1:5]
"""Releases 0.2.0 to 0.5.0."""
pytestmark = pytest.mark.parametrize("frozen", OLD_CATALOGS, indirect=True, ids=lambda release: release.name)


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


@pytest.mark.parametrize("ballast_bytes", [0, 16 << 10, 128 << 10])
def test_a_disk_that_fills_at_any_step_leaves_a_folder_for_one_release_or_the_other(old_folder, ballast_bytes):
    async def scenario(machine, change):
        def keep_full():
            drive.fill()
            drive.tripwire = drive.changes + 1, take_what_is_freed

        def take_what_is_freed():
            if (ballast := machine.sizes.get("ballast", 0)) == held[-1]:
                drive.fill()
            held.append(ballast)
            drive.tripwire = drive.changes + 1, take_what_is_freed

        drive, held = machine.drive, [ballast_bytes]
        drive.restore(old_folder | {"ballast": b"x" * ballast_bytes})
        drive.tripwire = change, keep_full
        try:
            assert all(await contents(machine))
        except StoreError as error:
            assert "to convert" in str(error)
            assert drive.snapshot() | {"ballast": b""} == old_folder | {"ballast": b""}
            assert machine.sizes["ballast"] >= ballast_bytes // 2
            return "refused"
        return "converted" if held[1:] else "ended"

    outcomes = []
    while "ended" not in outcomes:
        outcomes.append(simulate(lambda machine: scenario(machine, 1 + len(outcomes))))
    assert "converted" in outcomes and (ballast_bytes or "refused" in outcomes)
