"""An edit that judges by its base, stands for it or replaces it shares no version with a program's other edits."""

import asyncio

import pytest

from tenfold.client.directory.errors import NotEmptyError
from tenfold.errors import BadInputError, ConflictError, TenfoldError
from tenfold.protocol.wire.messages import Write
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


async def program(world, script):
    """Runs `script(folder)` on a device."""
    device = world.device()
    root = await device.run(device.grid.create(directory=True))
    return await device.run(script(device.grid.path(root.cap)))


async def queued_behind_a_save(file, *calls):
    """Starts each call a second after the last, while an edit that will fail keeps the file's line busy."""

    async def slow(draft):
        await released.wait()
        raise LookupError

    released, tasks = asyncio.Event(), []
    for call in file.edit(slow), *calls:
        tasks.append(asyncio.ensure_future(call))
        await asyncio.sleep(1)
    released.set()
    return (await asyncio.gather(*tasks, return_exceptions=True))[1:]


@simulated(converges=False)
async def test_an_append_beside_the_restore_of_a_hard_link_is_a_change(world):
    async def script(folder):
        file = await (folder / "ledger").create(b"start\n")
        await (folder / "link").link(folder / "ledger")
        await asyncio.sleep(6)
        await (folder / "link").remove()
        before = await file.stat()
        appended, restored = await queued_behind_a_save(file, file.append(b"line\n"), (folder / "link").restore())
        assert appended.offset == 6 and not isinstance(restored, Exception)
        assert isinstance(await outcome(file.replace(b"", if_version=before.version)), ConflictError)

    await program(world, script)


@pytest.mark.parametrize("offset", [0, 3])
@simulated(converges=False)
async def test_no_changed_version_is_signed_as_unchanged(world, offset):
    async def mistaken(draft):
        draft.stand_for_base()
        await draft.write(offset, b"new")

    async def script(folder):
        before = await (file := await (folder / "file").create(b"old")).stat()
        after = await file.commit(mistaken)
        assert not after.is_as_at(before.version) and after.modified_ns > before.modified_ns

    await program(world, script)


@pytest.mark.parametrize("removal_first", [False, True])
@simulated(converges=False)
async def test_a_removal_takes_no_directory_in_which_its_program_has_made_a_file(world, removal_first):
    async def script(folder):
        await (inner := folder / "d").mkdir()
        await asyncio.sleep(6)
        calls, order = [inner.remove(), (inner / "log").symlink("target")], 1 if removal_first else -1
        file = world.devices[0].grid.file(await inner.cap())
        removed, made = (await queued_behind_a_save(file, *calls[::order]))[::order]
        assert isinstance(removed, NotEmptyError) != isinstance(made, TenfoldError)
        assert bool(await inner.find()) == isinstance(removed, NotEmptyError)

    await program(world, script)


@pytest.mark.parametrize("move_first", [False, True])
@simulated(converges=False)
async def test_a_move_onto_a_file_that_its_program_edits_keeps_its_cap_and_its_counts(world, move_first):
    async def script(folder):
        await (folder / "sub").mkdir()
        await (folder / "sub/new").put(b"new\n")
        file = await (folder / "log").create(b"start\n")
        calls = [(folder / "sub/new").rename(folder / "log"), file.append(b"line\n", once="till:1")]
        await queued_behind_a_save(file, *calls[:: 1 if move_first else -1])
        assert (await (await (folder / "log").open()).append(b"line\n", once="till:1")).repeated
        assert (await file.read()).count(b"line") == 1

    await program(world, script)


@pytest.mark.parametrize("call", [("write", 0, b"B"), ("append", b"B"), ("splice", 0, 1, b"B"), ("truncate", 2)])
@simulated(converges=False)
async def test_if_version_sees_the_edit_that_was_queued_just_before_it(world, call):
    async def script(folder):
        before = await (file := await (folder / "file").create(b"old")).stat()
        conditional = getattr(file, call[0])(*call[1:], if_version=before.version)
        _, result = await queued_behind_a_save(file, file.write(0, b"A"), conditional)
        assert isinstance(result, ConflictError) and await file.read() == b"Ald"

    await program(world, script)


WIPES = {
    "update": lambda file: file.update(lambda old: b"mistake"),
    "truncate": lambda file: file.truncate(0),
    "edit": lambda file: file.edit(lambda draft: draft.truncate(0)),
}


@pytest.mark.parametrize("wipe", WIPES)
@simulated(converges=False)
async def test_history_keeps_the_appends_that_were_queued_before_a_whole_save(world, wipe):
    async def script(folder):
        file = await (folder / "ledger").create(b"start\n")
        await queued_behind_a_save(file, file.append(b"line\n"), WIPES[wipe](file))
        assert b"start\nline\n" in [await revision.read() for revision in await file.history()]

    await program(world, script)


@simulated(converges=False)
async def test_appends_and_new_names_still_share_versions(world):
    async def script(folder):
        file, writes = await (folder / "ledger").create(b""), []
        world.hold(Write, targets=world.servers[:1], where=writes.append)
        await asyncio.gather(*(file.append(b"line\n") for _ in range(50)))
        await asyncio.gather(*((folder / str(number)).symlink("target") for number in range(50)))
        assert len(writes) < 12

    await program(world, script)


@pytest.mark.parametrize("once", [None, "job:1"])
@simulated(converges=False)
async def test_a_function_that_edits_its_own_file_in_another_task_gets_an_error(world, once):
    async def script(folder):
        file = await (folder / "file").create(b"")
        async with asyncio.timeout(60):
            result = await outcome(file.commit(lambda draft: asyncio.gather(file.append(b"!")), once=once))
        assert isinstance(result, BadInputError) and await file.read() == b""

    await program(world, script)


@simulated(converges=False)
async def test_a_task_that_a_function_has_started_may_edit_the_file_afterwards(world):
    async def script(folder):
        async def later():
            await asyncio.sleep(1)
            await file.append(b"B")

        async def function(draft):
            tasks.append(asyncio.create_task(later()))
            await draft.write(0, b"A")

        file, tasks = await (folder / "file").create(b""), []
        await file.edit(function)
        await tasks[0]
        assert await file.read() == b"AB"

    await program(world, script)
