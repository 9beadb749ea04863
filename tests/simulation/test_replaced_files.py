"""What a program was promised of a file still holds when another file is renamed onto it."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from tenfold.client.directory.errors import HasCountsError
from tenfold.client.directory.renames import pointers
from tenfold.client.read.following import FileReplacedError
from tenfold.errors import UnavailableError, UnvouchedError
from tenfold.format import pointer
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.format.verdict import Ticket, Verdict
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

    async def rotate(self):
        await self.device.run((self.folder / "new").create(b""))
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
async def test_a_first_numbered_append_that_meets_a_rotation_is_applied_once(world, by_name):
    async def append(log, file, number):
        target = await (file.device.grid.path(log.folder.root) / "log").open() if by_name else file.file
        return await target.append(b"x", once=f"till:{number}")

    refused = set()
    for delay_s in 0, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 0.8, 5:
        log = await Log().make(world)
        await log.rotate()
        file = await opened(world, log.cap)
        rotating = asyncio.gather(log.rotate(), return_exceptions=True)
        await asyncio.sleep(delay_s)
        stats = [await file.device.run(append(log, file, number)) for number in (1, 1, 2)]
        (error,) = await rotating
        stats += [await file.device.run(append(log, file, number)) for number in (1, 2, 3)]
        assert [stat.repeated for stat in stats] == [False, True, False, True, True, False]
        assert await file.read() == b"xxx"
        refused.add(error and type(error))
    assert refused == {HasCountsError, None}


@simulated(converges=False)
async def test_a_first_count_that_lands_after_the_rows_are_marked_stops_the_rename(world):
    async def decide_late(session, plan):
        await file.append(b"a", once="till:1")
        await decide(session, plan)

    log, decide = await Log().make(world), pointers.decide
    file = await opened(world, log.cap)
    with mock.patch.object(pointers, "decide", decide_late), pytest.raises(HasCountsError):
        await log.rotate()
    assert (await file.append(b"a", once="till:1")).repeated
    new = await log.device.run((log.folder / "new").open())
    assert not (await log.device.run(new.append(b"b", once="till:1"))).repeated
    assert await file.read() == b"a"


async def cut_off(*_, **__):
    raise UnavailableError("cut off")


@simulated(converges=False)
async def test_a_watcher_goes_through_a_replaced_file_though_the_pointer_is_never_turned(world):
    log = await Log().make(world)
    await log.rotate()
    file = await opened(world, log.cap.read_cap())
    versions = file.file.watch()
    assert (await file.device.run(anext(versions))).size == 0
    new = await log.device.run((log.folder / "new").create(b"a"))
    with mock.patch.object(pointers, "_turn", cut_off):
        await log.device.run((log.folder / "new").rename(log.folder / "log"))
    async with asyncio.timeout(10):
        assert (await file.device.run(anext(versions))).size == 1
        await log.device.run(new.append(b"b"))
        assert (await file.device.run(anext(versions))).size == 2
    await file.device.run(versions.aclose())


async def announced(world, *, is_linked=False):
    """A log that holds "old" and announces a file that holds "newer". With a function that gives the verdict."""

    async def announce(grid):
        await grid.file(log.cap).append(b"old")
        if is_linked:
            await (log.folder / "twin").link(log.folder / "log")
        await (log.folder / "new").create(b"newer")
        old, heir = [await (log.folder / name).entry() for name in ("log", "new")]
        plan = await pointers.plan(
            SimpleNamespace(session=grid), old, heir, pointers.Terms(True, True, pointers.unused)
        )
        await pointers.announce(grid, plan, ticket)

    log, ticket = await Log().make(world), Ticket(WriteCap(bytes(range(32))), b"a secret number.")
    await log.rotate()
    await log.device.run(announce(log.device.grid))
    return log, lambda done: log.device.run(log.device.grid.file(ticket.cap).decide(ticket.number, done=done))


@pytest.mark.parametrize("is_linked", [False, True])
@simulated(converges=False)
async def test_readers_and_watchers_follow_the_verdict_of_a_move_whose_session_then_dies(world, is_linked):
    log, decide = await announced(world, is_linked=is_linked)
    file = await opened(world, log.cap.read_cap())
    versions = file.file.watch()
    assert ((await file.device.run(anext(versions))).size, await file.read()) == (3, b"old")
    await decide(True)
    assert await file.read() == b"newer"
    async with asyncio.timeout(10):
        assert (await file.device.run(anext(versions))).size == 5
    await file.device.run(versions.aclose())


@pytest.mark.parametrize(("done", "text"), [(None, b"old+"), (True, b"newer+"), (False, b"old+")])
@simulated(converges=False)
async def test_an_edit_calls_an_announced_move_off_unless_that_is_done(world, done, text):
    log, decide = await announced(world)
    if done is not None:
        await decide(done)
    file = await opened(world, log.cap)
    stat = await file.append(b"+")
    assert (await file.read(), Header.parse(stat.header).section(Tag.HEIR)) == (text, b"")
    assert await decide(True) is (Verdict.DONE if done else Verdict.OFF)


@simulated(converges=False)
async def test_until_the_move_is_done_the_announcement_shows_nothing_of_the_moved_file(world):
    log, _ = await announced(world)
    old, heir = [(await log.device.run((log.folder / name).entry())).cap for name in ("log", "new")]
    header, section = await log.device.run(log.device.grid.file(old).own_header()), pointer.leading(old, heir, 0)
    assert header.section(Tag.HEIR)
    assert not [part for part in (section[:32], section[-64:-32], section[-32:], b"a secret") if part in header.raw]


@simulated(converges=False)
async def test_it_first_gives_a_slow_mover_time(world):
    log, decide = await announced(world)
    file = await opened(world, log.cap)
    appending = file.append(b"+")
    await asyncio.sleep(2)
    assert await decide(True) is Verdict.DONE
    await appending
    assert await file.read() == b"newer+"


@simulated(seeds=range(2), converges=False)
async def test_busy_editors_and_an_appender_do_not_starve_each_other(world):
    async def save(device, draft):
        folder = device.grid.path(log.folder.root)
        for _ in range(4):
            await device.run((folder / draft).create(draft.encode()))
            await device.run((folder / draft).rename(folder / "log"))

    log, editors = await Log().make(world), [world.device() for _ in range(4)]
    editors[0].latency_s = 0.15
    file = await opened(world, log.cap)
    saving = asyncio.gather(*map(save, editors, "abcd"))
    while not saving.done():
        await file.append(b"+")
        await asyncio.sleep(0.1)
    await saving
    (entry,) = await log.device.run(log.folder.entries())
    assert entry.pointers == (log.cap,)
    assert await file.read() == await log.device.run(log.device.grid.file(entry.cap).read())
