"""Deleted files leave the memory, and stay deleted through crashes and damage."""

import asyncio

import pytest

from tenfold.protocol.file.summary import summarize
from tenfold.store.errors import ForgottenError
from tests.store.machine import simulate
from tests.store.model import ModelFile

pytestmark = pytest.mark.usefixtures("small_limits")
EVERYTHING = b"", b"\xff" * 33, 1000


async def make_and_delete(store, numbers, states):
    store.put_meta(b"joined", b"yes")
    for number in numbers:
        file = ModelFile(number)
        await file.edit(store, 1, runs=[(0, 1)])
        state = await file.mark_deleted(store)
        await store.durable(file.index)
        states[file.index] = state
        await asyncio.sleep(0.3)


async def check(store, states):
    assert {index: await store.load(index) for index in states} == states
    listed = [head for head in await store.list_all(*EVERYTHING) if head[0] in states]
    assert listed == sorted((index, summarize(state)) for index, state in states.items())


async def graveyard(machine, count=60):
    states = {}
    await machine.run(make_and_delete(await machine.start(), range(count), states))
    await asyncio.sleep(30)
    return states


def plots(machine):
    return sorted(name for name in machine.drive.files if name.startswith("graves"))


def test_deleted_files_leave_the_memory_and_are_still_known():
    async def scenario(machine):
        states = await graveyard(machine, 150)
        for _ in range(2):
            store = machine.store
            assert len(store.heads(*EVERYTHING)) < 10 and not store.row_bytes
            await machine.run(check(store, states))
            indexes = sorted(states)
            page = await machine.run(store.list_all(indexes[20], indexes[90], 50))
            assert [index for index, _ in page] == indexes[20:70]
            assert not (await machine.run(store.load(ModelFile("never made").index))).copies
            machine.cut_power()
            assert not (await machine.start()).fresh

    simulate(scenario)


def test_a_file_that_changes_after_its_burial_is_buried_again():
    async def change(store, states):
        for index in list(states)[:30]:
            state = await store.load(index)
            states[index] = type(state)(doubts=(state.head,), notice=state.notice, high=state.high)
            store.save(index, states[index])
            await store.durable(index)

    async def scenario(machine):
        states = await graveyard(machine)
        await machine.run(change(machine.store, states))
        for pause_s in 0, 30:
            await asyncio.sleep(pause_s)
            machine.cut_power()
            await machine.run(check(await machine.start(), states))
        assert len(machine.store.heads(*EVERYTHING)) < 10

    simulate(scenario)


@pytest.mark.parametrize("seed", range(8))
def test_a_power_cut_at_any_moment_brings_no_file_back(seed):
    async def scenario(machine):
        states, store = {}, await machine.start()
        for first in range(0, 400, 40):
            machine.drive.tripwire = machine.drive.changes + machine.random.randrange(1, 300), machine.cut_power
            working = machine.run(make_and_delete(store, range(first, first + 40), states))
            await asyncio.sleep(30)
            machine.drive.tripwire = None
            machine.cut_power()
            await asyncio.gather(working, return_exceptions=True)
            store = await machine.start()
            await machine.run(check(store, states))
        assert len(plots(machine)) > 3

    simulate(scenario, seed)


def test_damaged_graves_are_read_through_their_spares_and_written_again():
    async def scenario(machine):
        states, before = await graveyard(machine), plots(machine)
        machine.kill()
        for name in before:
            machine.drive.files[name].data[:4096] = bytes(4096)
        await machine.run(check(await machine.start(), states))
        await asyncio.sleep(30)
        assert set(before).isdisjoint(plots(machine))
        await machine.run(check(machine.store, states))

    simulate(scenario)


@pytest.mark.parametrize("fate", ["removed", "zeroed"])
def test_a_store_that_has_lost_graves_vouches_for_nothing(fate):
    async def scenario(machine):
        states = await graveyard(machine)
        machine.kill()
        name = plots(machine)[0]
        if fate == "removed":
            del machine.drive.files[name]
        else:
            machine.drive.files[name].data[:] = bytes(len(machine.drive.files[name].data))
            with pytest.raises(ForgottenError):
                await machine.run((await machine.start()).list_all(*EVERYTHING))
            machine.kill()
        store = await machine.start()
        assert store.fresh and len(states) / 2 < len(await machine.run(store.list_all(*EVERYTHING))) < len(states)

    simulate(scenario)
