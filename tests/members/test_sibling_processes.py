"""A process that would need a claim hands its small edit to another of its device, which is saving the file."""

import asyncio
import contextlib
import io
import shutil
import socket
import sys

import pytest

import tenfold
from tenfold.client.cache import siblings
from tenfold.client.write.saver import Saver
from tenfold.errors import OutcomeUnknownError

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux has abstract sockets")


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    """So that a busy machine passes nobody over."""
    monkeypatch.setattr(siblings, "SETTLED_S", 0)
    monkeypatch.setattr(siblings, "TAKERS", 4)
    for name in "_GREETING_S", "_ANSWER_S", "LATE_S":
        monkeypatch.setattr(siblings, name, 60)


@pytest.fixture
def home(shared_grid, tmp_path):
    return shutil.copytree(shared_grid.home, tmp_path / "home", ignore=shutil.ignore_patterns("device.db*"))


@contextlib.asynccontextmanager
async def beside(home, other_home=None, *, never_blocks=True):
    """One file, in a process that has saved it and in a new one. The list gains each edit that the first takes."""
    async with tenfold.connect(home) as first, tenfold.connect(other_home or home) as second:

        async def counted(edit, is_wanted, take=first.cache.siblings._take):
            if saved := await take(edit, is_wanted):
                taken.append(edit.data)
            return saved

        own, taken, first.cache.siblings._take = await first.create(b"0123"), [], counted
        first.cache.siblings.never_blocks = never_blocks
        await own.write(0, b"a")
        yield own, await second.open(own.cap), taken


async def begin_a_save(file):
    """Returns its task once it is under way. It ends when the process has taken another's edit."""

    async def wait(draft):
        begun.set()
        while not any(edit.is_handed for edit in file._saver._line.queue):
            await asyncio.sleep(0.01)
        await draft.write(0, b"A")

    begun = asyncio.Event()
    saving = asyncio.create_task(file.edit(wait))
    await begun.wait()
    return saving


async def test_writes_appends_and_replacements_are_saved_by_the_process_that_has_the_claim(home):
    async with beside(home) as (own, other, taken):
        await other.write(1, io.BytesIO(b"b"))
        assert (await other.append(b"cd")).offset == 4 and await other.read() == b"ab23cd"
        stat = await other.replace(b"new")
        assert stat == other.last_seen == await own.stat() and await own.read() == b"new"
        assert taken == [b"b", b"cd", b"new"] and not own.is_all_own(stat)
        await other.write(0, b"N", if_version=stat.version)
        assert len(taken) == 3 and await own.read() == b"New"


@pytest.mark.parametrize("never_blocks", [False, True])
async def test_appends_of_both_processes_each_land_once_and_in_their_order(home, never_blocks):
    async with beside(home, never_blocks=never_blocks) as (own, other, _):
        lines = [(file, b"%s%02d" % (name, n)) for n in range(20) for file, name in ((own, b"A"), (other, b"B"))]
        stats = await asyncio.gather(*(file.append(line) for file, line in lines))
        content = await own.read()
        assert [content[stat.offset :][:3] for stat in stats] == [line for _, line in lines] and len(content) == 124
        assert all(earlier.offset < later.offset for earlier, later in zip(stats, stats[2:], strict=False))


async def test_a_program_that_may_block_takes_no_edit_between_its_calls(home):
    async with beside(home, never_blocks=False) as (own, other, taken):
        await other.append(b"x")
        assert not taken and await own.read() == b"a123x"


async def test_its_own_save_returns_only_once_the_edit_that_it_has_taken_is_answered(home):
    async with beside(home, never_blocks=False) as (own, other, taken):
        saving = await begin_a_save(own)
        handed = asyncio.create_task(other.append(b"x"))
        await saving
        assert taken == [b"x"] and not own._finder.cache.siblings._taking
        assert (await handed).offset == 4


async def test_a_copy_of_the_device_folder_hands_nothing_over(home, tmp_path):
    async with beside(home, shutil.copytree(home, tmp_path / "copy")) as (own, other, taken):
        await other.append(b"x")
        assert not taken and await own.read() == b"a123x"


async def test_a_handed_edit_goes_on_top_of_another_devices_save(home, shared_grid):
    async with beside(home) as (own, other, taken), tenfold.connect(shared_grid.home) as rival:
        await (await rival.open(own.cap)).append(b"rival")
        assert (await other.append(b"x")).offset == 9
        assert taken == [b"x"] and await own.read() == b"a123rivalx"


async def test_an_edit_that_the_other_process_cannot_make_gets_its_own_error(home, shared_grid):
    async with beside(home) as (own, other, _), tenfold.connect(shared_grid.home) as rival:
        await (await rival.open(own.cap)).delete()
        with pytest.raises(tenfold.NotFoundError, match="deleted"):
            await other.append(b"x")


@pytest.mark.parametrize("never_blocks", [False, True])
async def test_a_process_that_does_not_answer_is_passed_over(home, monkeypatch, never_blocks):
    monkeypatch.setattr(siblings.Siblings, "_accept", lambda self: None)
    monkeypatch.setattr(siblings, "_GREETING_S", 0.01)
    async with beside(home, never_blocks=never_blocks) as (own, other, taken):
        await other.append(b"x")
        assert not taken and await own.read() == b"a123x"


@pytest.mark.parametrize("never_blocks", [False, True])
async def test_an_edit_whose_taker_hung_is_not_applied_after_a_later_save(home, monkeypatch, never_blocks):
    async def hang(saver, save, write=Saver._write):
        if saver is own._saver and any(edit.is_handed for edit in save.batch.edits):
            await woken.wait()
        return await write(saver, save)

    async def ask(self, connection, edit, timeout_s, ask=siblings.Siblings._ask):
        return await ask(self, connection, edit, 0.05)

    woken = asyncio.Event()
    async with beside(home, never_blocks=never_blocks) as (own, other, taken):
        steps = sys.modules[Saver.__module__]._STEPS
        monkeypatch.setitem(steps, next(step for step in steps if step.name == "WRITE"), hang)
        monkeypatch.setattr(siblings.Siblings, "_ask", ask)
        saving = [] if never_blocks else [await begin_a_save(own)]
        with pytest.raises(OutcomeUnknownError, match="another program on this device"):
            await other.write(0, b"lost")
        await other.write(0, b"next", if_version=(await other.stat()).version)
        woken.set()
        await asyncio.gather(*saving)
        await own.append(b"!")
        assert not taken and await own.read() == b"next!"


async def test_a_program_without_the_devices_key_can_hand_nothing_over(home):
    async with beside(home) as (own, _, taken):
        name = own._finder.cache.siblings._listener.getsockname()
        stranger = siblings.Siblings(b"a guess", None, lambda: 0)
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK) as connection:
            connection.connect(name)
            assert not await stranger._ask(connection, siblings.PlainEdit(b"x", cap=str(own.cap)), 60)
        assert not taken and await own.read() == b"a123"
