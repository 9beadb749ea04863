"""What a program was promised of a file still holds when another file is renamed onto it."""

import asyncio
import itertools
from unittest import mock

import pytest

from tenfold.client.directory import pointers
from tenfold.client.read.following import FileReplacedError
from tenfold.client.write import once
from tenfold.errors import OutcomeUnknownError, UnavailableError, UnvouchedError
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Write
from tests.simulation.splicing import opened
from tests.simulation.world import simulated


class Log:
    """A name that one device rotates, by renaming an empty file onto it."""

    async def make(self, world):
        self.device = device = world.device()
        self.folder = device.grid.path((await device.run(device.grid.create(directory=True))).cap)
        await device.run((self.folder / "log").create(b""))
        self.cap = await device.run((self.folder / "log").cap())
        return self

    async def rotate(self, edit=None):
        new = await self.device.run((self.folder / "new").create(b""))
        if edit:
            await self.device.run(new.append(b"own", once=edit))
        await self.device.run((self.folder / "new").rename(self.folder / "log"))


@simulated(converges=False)
async def test_a_later_edit_does_not_pass_one_that_waits_at_the_replaced_file(world):
    log = await Log().make(world)
    await log.rotate()
    file = await opened(world, log.cap)
    await file.append(b"")
    replaced = file.file.content_cap.index
    slow = world.hold(Write, sources=[file.device], where=lambda write: Header.parse(write.header).index == replaced)
    first = file.append(b"A")
    await world.until(lambda: slow.caught)
    await log.rotate()
    second = file.append(b"B")
    await asyncio.sleep(1)
    slow.release()
    await asyncio.gather(first, second)
    assert await file.read() == b"AB"


@simulated(converges=False)
async def test_a_file_that_is_opened_as_itself_never_reaches_its_successor(world):
    log = await Log().make(world)
    file = log.device.grid.file(log.cap)
    alone = file.itself()
    await asyncio.gather(*(log.device.run(one.append(text)) for one, text in ((alone, b"a"), (file, b"b"))))
    assert await log.device.run(alone.read()) == b"ab"
    await log.rotate()
    for call in alone.append(b"c"), alone.read(), anext(alone.watch()):
        with pytest.raises(FileReplacedError):
            await log.device.run(call)
    assert await log.device.run(file.read()) == b""


@simulated(converges=False)
async def test_a_successor_that_may_be_on_missing_disks_is_not_called_deleted(world):
    log = await Log().make(world)
    await log.rotate()
    successor = log.device.grid.file((await log.device.run((log.folder / "log").entry())).cap)
    file = log.device.grid.file(log.cap)
    with mock.patch.object(successor._finder, "find", side_effect=UnvouchedError):
        for call in file.read(), anext(file.watch()):
            with pytest.raises(UnvouchedError):
                await log.device.run(call)


@pytest.mark.parametrize("by_name", [False, True])
@simulated(seeds=range(3), converges=False)
async def test_numbered_appends_go_on_through_rotations(world, by_name):
    log = await Log().make(world)
    file = await opened(world, log.cap)

    async def append(number):
        target = await (file.device.grid.path(log.folder.root) / "log").open() if by_name else file.file
        return await target.append(b"x", once=f"till:{number}")

    async def rotate():
        for _ in range(4):
            await asyncio.sleep(0.05)
            await log.rotate()

    rotating = asyncio.ensure_future(rotate())
    for number in itertools.count(1):
        await file.device.run(append(number))
        assert (await file.device.run(append(number))).repeated
        if rotating.done():
            break
    await rotating
    await asyncio.sleep(30)
    assert not (await file.device.run(append(number + 1))).repeated


@simulated(converges=False)
async def test_a_file_with_counts_of_its_own_also_takes_over_those_of_the_one_that_it_replaces(world):
    log = await Log().make(world)
    file = await opened(world, log.cap)
    await file.append(b"a", once="till:1")
    await log.rotate("shop:1")
    assert (await file.append(b"a", once="till:1")).repeated
    assert (await file.append(b"b", once="shop:1")).repeated
    assert not (await file.append(b"c", once="till:2")).repeated
    assert (await file.append(b"c", once="till:2")).repeated
    assert await file.read() == b"ownc"


@simulated(converges=False)
async def test_a_files_own_count_holds_over_that_of_the_one_that_it_replaces(world):
    log = await Log().make(world)
    file = await opened(world, log.cap)
    for number in 1, 2, 3:
        await file.append(b"a", once=f"editor:{number}")
    await log.rotate("editor:1")
    assert not (await file.append(b"!", once="editor:2")).repeated
    assert await file.read() == b"own!"


@simulated(converges=False)
async def test_a_count_in_use_outlasts_many_files_with_counts_of_their_own(world):
    log = await Log().make(world)
    file = await opened(world, log.cap)
    for number in range(1, 13):
        assert not (await file.append(b"a", once=f"till:{number}")).repeated
        await log.rotate("editor:1")
        assert (await file.append(b"a", once=f"till:{number}")).repeated
    for name in range(once.MAX_NAMES - 1):  # What it has inherited takes no room from new names.
        await file.append(b"", once=f"{name}:1")


@simulated(converges=False)
async def test_inherited_counts_do_not_pile_up_and_leave_the_end_to_the_files_own(world):
    """Release 0.4.0 adds its names at the end, and counts every entry toward its limit."""
    log = await Log().make(world)
    file = await opened(world, log.cap)
    for _ in range(12):
        await log.rotate("editor:1")
    record = Header.parse((await file.append(b"", once="editor:2")).header).section(Tag.ONCE)
    numbers = [last for _, last, _ in once._entries_in(record)]
    assert (len(numbers), numbers[-2:]) == (9, [0, 2])


@simulated(converges=False)
async def test_a_file_that_has_replaced_many_takes_over_the_counts_of_one_more(world):
    log = await Log().make(world)
    for number in range(10):
        await log.rotate(f"editor-{number}:1")
    ledger = await log.device.run((log.folder / "ledger").create(b""))
    await log.device.run(ledger.append(b"a", once="till:1"))
    await log.device.run((log.folder / "log").rename(log.folder / "ledger"))
    ledger = await log.device.run((log.folder / "ledger").open())
    assert (await log.device.run(ledger.append(b"a", once="till:1"))).repeated


@simulated(converges=False)
async def test_a_repeat_does_not_name_the_version_of_the_file_that_took_its_place(world):
    log = await Log().make(world)
    mine = await log.device.run((log.folder / "log").open())
    await log.device.run(mine.replace(b"mine", once="editor:1"))
    await log.rotate()
    repeat = await log.device.run(mine.replace(b"mine", once="editor:1"))
    assert repeat.repeated and repeat.version != (await log.device.run(mine.stat())).version


@simulated(converges=False)
async def test_the_moved_files_own_cap_has_the_counts_as_soon_as_it_has_the_name(world):
    async def cut_off(*_):
        raise UnavailableError("cut off")

    log = await Log().make(world)
    await (await opened(world, log.cap)).append(b"a", once="till:1")
    new = await log.device.run((log.folder / "new").create(b""))
    with mock.patch.object(pointers, "point", cut_off), pytest.raises(OutcomeUnknownError):
        await log.device.run((log.folder / "new").rename(log.folder / "log"))
    assert (await log.device.run(new.append(b"a", once="till:1"))).repeated
