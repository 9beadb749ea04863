"""A file from before history gets it unasked, before a save replaces all or most of it."""

import asyncio
import errno
import functools
from unittest import mock

import pytest

from tenfold.client.api.change_logs import provide_log
from tenfold.client.directory.hints.change_log import change_log_cap
from tenfold.client.directory.lease import Lease, lease_cap
from tenfold.client.directory.register import Register
from tenfold.errors import ConflictError, OutcomeUnknownError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.frontends.mount.view import View, current
from tenfold.protocol.wire.messages import PIN_S, Fetch, Write
from tests.simulation.machines import outcome
from tests.simulation.test_room_on_disks import shrink_disks
from tests.simulation.world import simulated
from tests.versions.helpers import contents, moment, settled, tree

OLD = bytes(range(256)) * 200


def before_history(**options):
    """As `simulated`. What the script makes has no history, until it calls `upgrade`."""

    def decorate(script):
        @functools.wraps(script)
        async def run(world, **arguments):
            world.old_files = True
            await script(world, **arguments)

        return simulated(**options)(run)

    return decorate


async def upgrade(world, grid, file):
    world.old_files = False
    await file.stat()
    await asyncio.sleep(5)


async def play(world, script):
    await (device := world.device()).run(script(device.grid))


async def fill_four_disks(world, device, stopped=0):
    await asyncio.sleep(70)
    for server in world.servers[:4]:
        server.drive.fill()
    await asyncio.sleep(20)
    while not isinstance(await outcome(device.run(device.grid.create(bytes(50_000)))), RefusedError):
        pass  # Until the room that they had counted on is used.
    for server in world.servers[:stopped]:
        server.kill()


async def rename_over(root, source):
    await (root / source).create(b"new")
    await (root / source).rename(root / "f")


async def through_a_mount(root, file):
    view = View(root.grid, file, await current(file))
    view.truncate(0)
    view.write(0, memoryview(b"new"))
    await view.save()
    view.close()


OVERWRITES = {
    "replace": (lambda root, file: file.replace(b"new", if_version=file.last_seen.version), b"new"),
    "put": (lambda root, file: (root / "f").put(b"new"), b"new"),
    "update": (lambda root, file: file.update(lambda old: b"new", once="till:1"), b"new"),
    "write": (lambda root, file: file.write(1, bytes(len(OLD))), OLD[:1] + bytes(len(OLD))),
    "splice": (lambda root, file: file.splice(1, len(OLD) - 2), OLD[:1] + OLD[-1:]),
    "truncate": (lambda root, file: file.truncate(4096), OLD[:4096]),
    "commit": (lambda root, file: file.commit(lambda draft: draft.truncate(0)), b""),
    "edit": (lambda root, file: file.edit(lambda draft: draft.write(0, bytes(len(OLD)))), bytes(len(OLD))),
    "rename": (lambda root, file: rename_over(root, "g"), b"new"),
    "move": (lambda root, file: rename_over(root, "d/g"), b"new"),
    "mount": (through_a_mount, b"new"),
}


@pytest.mark.parametrize("kind", OVERWRITES)
@before_history()
async def test_what_is_overwritten_is_kept(world, kind):
    async def script(grid):
        root, (overwrite, new) = await tree(grid, "d/other"), OVERWRITES[kind]
        await upgrade(world, grid, file := await (root / "f").create(OLD))
        time = await moment(grid)
        await overwrite(root, file)
        await settled()
        assert await contents(file) == [OLD, new]
        assert await (await (root / "f").revision(at=time, partial=True)).read() == OLD

    await play(world, script)


@before_history()
async def test_a_time_before_the_first_overwrite_gives_what_was_there(world):
    async def script(grid):
        await upgrade(world, grid, file := await grid.create(OLD))
        time = await moment(grid)
        await file.replace(b"noise")
        await file.restore(await file.revision(at=time, partial=True))
        assert await file.read() == OLD

    await play(world, script)


@before_history(seeds=range(3))
async def test_edits_keep_their_order_and_each_lands_once_beside_a_rival(world):
    async def edit(grid, letter):
        file = await grid.open(cap)
        at = letter[0]
        await asyncio.gather(
            file.append(letter), file.write(at, b"?"), file.append(letter.upper()), file.write(at, letter)
        )

    async def make(grid):
        await upgrade(world, grid, file := await grid.create(bytes(100)))
        return file

    first = world.device()
    cap = (file := await first.run(make(first.grid))).cap
    devices = {b"a": first, b"b": world.device()}
    await asyncio.gather(*(device.run(edit(device.grid, letter)) for letter, device in devices.items()))
    text = await first.run(file.read())
    assert text[97:99] == b"ab" and sorted(end := text[100:]) == sorted(b"aAbB")
    assert end.index(b"a") < end.index(b"A") and end.index(b"b") < end.index(b"B")


@before_history()
async def test_an_append_waits_behind_a_cut_that_waits_for_history(world):
    async def script(grid):
        await upgrade(world, grid, file := await grid.create(b"old"))
        await asyncio.gather(file.append(b"1"), file.truncate(1), file.append(b"2"))
        assert await file.read() == b"o2"

    await play(world, script)


@before_history()
async def test_nothing_is_sealed_again_unless_a_members_content_is_at_stake(world):
    async def script(grid):
        root = await tree(grid, "f")
        await upgrade(world, grid, file := await (root / "f").open())
        seen = await file.stat()
        for length in 1, 9000, 3 << 20:
            await file.append(b"a" * length)
            view = View(grid, file, await current(file))
            view.write(None, memoryview(b"b" * 3 * length))
            await view.save(locked=True)
            view.close()
        await file.write(5, b"part")
        await file.replace(await file.read())
        with pytest.raises(ConflictError):
            await file.replace(b"new", if_version=seen.version)
        await provide_log(grid, root.root)
        grid.hints.announce(file.cap.index, [root.root])
        await grid.hints.flush()
        lease = Lease(grid, file, list, grid.peers.host.now)
        for _ in range(2):
            assert await lease.take()
            await lease._renew()
            await lease.give_back()
        for cap in file.cap, change_log_cap(root.root), lease_cap(file.cap):
            assert not (await grid.file(cap).own_header()).history

    await play(world, script)


@before_history()
async def test_an_overwrite_fails_while_the_old_content_is_out_of_reach(world):
    async def script(grid):
        await upgrade(world, grid, file := await grid.open(made.cap))
        rule = world.hold(Fetch)
        with pytest.raises(UnavailableError):
            await file.truncate(0)
        rule.release()
        assert await file.read() == 30 * OLD

    made = await world.device().create(30 * OLD)
    await play(world, script)


@before_history(converges=False)
async def test_a_rotten_file_can_be_replaced_and_keeps_history_from_then_on(world):
    async def script(grid):
        await upgrade(world, grid, file := await grid.open(made.cap))
        await file.replace(b"new")
        await file.replace(b"newer")
        assert await contents(file) == [b"new", b"newer"]

    made = await (maker := world.device()).run(maker.grid.create(30 * OLD))
    await asyncio.sleep(5)
    for share, server in enumerate(world.holders(made)):
        record = await server.run(server.server.store.read(made.cap.index, made.latest.header.id, share, 200, 1))
        server.rot(bytes(record[100:140]))
    await play(world, script)


@before_history()
async def test_a_device_without_room_for_the_copy_still_overwrites(world):
    async def script(grid):
        await upgrade(world, grid, file := await grid.create(OLD))
        with mock.patch("tenfold.client.api.file.copy_content", side_effect=OSError(errno.ENOSPC, "full")):
            await file.replace(b"new")
        assert await file.read() == b"new"

    await play(world, script)


@before_history(converges=False)
async def test_no_copy_is_left_on_six_holders_in_the_way_of_every_edit(world):
    file = await (device := world.device()).run(device.grid.create(8 * OLD))
    await device.run(upgrade(world, device.grid, file))
    await fill_four_disks(world, device)
    await device.run(file.truncate(3))
    assert await device.run(file.read()) == OLD[:3]


async def cut_on_three_filled_disks_with_a_holder_down(world):
    """Returns whether that has worked. If so, the file must have history."""
    file = await (device := world.device()).run(device.grid.create(8 * OLD))
    await device.run(upgrade(world, device.grid, file))
    await fill_four_disks(world, device, stopped=1)
    if isinstance(await outcome(device.run(file.truncate(3))), TenfoldError):
        return False
    assert (await device.run(file.own_header())).history
    return True


@before_history(converges=False)
async def test_a_holder_that_is_down_does_not_make_an_overwrite_final(world):
    await cut_on_three_filled_disks_with_a_holder_down(world)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy reaches only six holders")
@before_history(converges=False)
async def test_nor_does_it_make_one_fail(world):
    assert await cut_on_three_filled_disks_with_a_holder_down(world)


@pytest.mark.xfail(strict=True, raises=OutcomeUnknownError, reason="it may have been saved, so edits are built on it")
@before_history(converges=False)
async def test_nor_is_a_large_save_that_the_other_four_have_refused(world):
    file = await (device := world.device()).run(device.grid.create(8 * OLD))
    await fill_four_disks(world, device)
    await outcome(device.run(file.write(0, 8 * OLD[::-1])))
    await device.run(file.write(0, b"small"))


@before_history()
async def test_an_overwrite_waits_for_the_room_of_the_copy_that_was_read_for_it(world):
    def refusing(handler, until_s):
        async def handle(peer, request):
            if Header.parse(request.header).size == len(b"new") and world.clock() < until_s:
                raise Refusal(Reason.DISK_FULL)
            return await handler(peer, request)

        return handle

    async def script(grid):
        await upgrade(world, grid, file := await grid.create(OLD))
        for handlers in (server.server.connections.handlers for server in world.servers):
            handlers[Write] = refusing(handlers[Write], world.clock() + PIN_S)
        await file.replace(b"new")
        assert await file.read() == b"new"

    await play(world, script)


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="the pinned version, its copy and the new one do not fit")
@before_history(converges=False)
async def test_so_it_finds_room_while_another_device_has_the_file_open(world):
    await shrink_disks(world)
    writer, reader, size = world.device(), world.device(), 13 << 20
    file = await writer.run(writer.grid.create(world.random.randbytes(size)))
    await writer.run(upgrade(world, writer.grid, file))

    async def overwrite_while_open():
        async with (await reader.grid.open(file.cap)).snapshot():
            await asyncio.sleep(5)
            await writer.run(file.replace(world.random.randbytes(size)))

    await reader.run(overwrite_while_open())


@before_history()
async def test_a_copy_that_fails_fails_its_edit_and_is_not_begun_again(world):
    async def script(grid):
        await upgrade(world, grid, file := await grid.create(OLD))
        await file.append(b"!")  # That leaves a standing claim, on which a failed edit is applied once more.
        failures = [OSError(errno.EIO, "broken")] * 2
        with mock.patch.object(file, "keep_content", side_effect=failures) as keep, pytest.raises(OSError):
            await file.replace(b"new")
        assert keep.call_count == 1 and await file.read() == OLD + b"!"

    await play(world, script)


@before_history()
async def test_what_a_programs_edit_replaces_is_kept(world):
    async def script(grid):
        await upgrade(world, grid, file := await grid.create(OLD))
        await file.edit(lambda draft: draft.truncate(0))
        assert (await file.own_header()).history

    await play(world, script)


@before_history()
async def test_a_file_that_was_made_without_history_on_purpose_gets_none(world):
    async def script(grid):
        await upgrade(world, grid, await grid.create())
        file = await grid.create(OLD, history=False)
        await file.replace(b"new")
        await settled()
        assert await contents(file) == [b"new"]

    await play(world, script)


@pytest.mark.parametrize("kind", ["replace", "update", "write", "truncate", "commit", "mount"])
@simulated()
async def test_nor_does_any_overwrite_by_another_device_give_it_history(world, kind):
    async def script(grid):
        overwrite, new = OVERWRITES[kind]
        await (file := await grid.open(cap)).stat()
        await overwrite(await tree(grid), file)
        await settled()
        assert await contents(file) == [new]

    cap = (await (maker := world.device()).run(maker.grid.create(OLD, history=False))).cap
    await play(world, script)


@simulated()
async def test_such_a_file_gets_history_when_a_member_asks_for_it(world):
    async def script(grid):
        file = await grid.create(OLD, history=False)
        assert await file.start_history()
        await file.replace(b"new")
        await settled()
        assert await contents(file) == [OLD, b"new"]

    await play(world, script)


@simulated()
async def test_the_register_of_a_files_names_gets_no_history(world):
    async def script(grid):
        root = await tree(grid, "f")
        for name in "gh":
            await (root / name).link(root / "f")
        await (root / "g").remove(final=True)
        register = Register(grid, await (root / "f").find()).file
        assert (header := await register.own_header()).size and not header.history

    await play(world, script)
