"""An edit with `once` is applied once under its name, though an editor saves that name meanwhile."""

import asyncio
import itertools
from unittest import mock

import pytest

from tenfold.client.directory import pointers, pointing
from tenfold.client.directory.errors import HasCountsError
from tenfold.client.write import once
from tenfold.errors import DeletedError
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Write
from tests.simulation.world import simulated


class Ledger:
    """A name that an editor saves, and to which a till on another device appends."""

    async def make(self, world, *, saves=0, is_linked=False):
        self.editor, self.till = world.device(), world.device()
        self.folder = self.editor.grid.path((await self.editor.run(self.editor.grid.create(directory=True))).cap)
        self.path = self.till.grid.path(self.folder.root) / "ledger"
        await self.editor.run((self.folder / "ledger").create(b""))
        self.cap = await self.editor.run((self.folder / "ledger").cap())
        for _ in range(saves):
            await self.rotate()
        if is_linked:
            await self.editor.run((self.folder / "twin").link(self.folder / "ledger"))
        return self

    async def rotate(self):
        """Returns whether that was allowed."""
        await self.editor.run((self.folder / "new").put(b""))
        try:
            await self.editor.run((self.folder / "new").rename(self.folder / "ledger"))
        except HasCountsError:
            return False
        return True

    async def begin_save(self, text):
        file = await self.editor.run((self.folder / "ledger").open())
        await self.editor.run(file.read())
        await self.editor.run((self.folder / "ledger").rename(self.folder / "ledger~"))
        await self.editor.run((self.folder / "ledger").create(text))

    async def end_save(self):
        await self.editor.run((self.folder / "ledger~").remove())

    async def open(self):
        return await self.till.run(self.path.open())

    async def pay(self, edit, file=None):
        """Returns whether it was a repeat."""
        return (await self.till.run((file or await self.open()).append(edit[0].encode(), once=edit))).repeated

    async def texts(self):
        entries = await self.till.run(self.path.parent.entries())
        return [await self.till.run(self.till.grid.file(entry.cap).read()) for entry in entries]


# ---- A rename over the file ----


@pytest.mark.parametrize("by_name", [False, True])
@simulated(seeds=range(3), converges=False)
async def test_a_till_that_never_pauses_goes_on_through_twenty_attempts_at_rotation(world, by_name):
    async def rotate():
        return [await ledger.rotate() for _ in range(20)]

    ledger = await Ledger().make(world)
    file = None if by_name else ledger.till.grid.file(ledger.cap)
    rotating = asyncio.ensure_future(rotate())
    for number in itertools.count(1):
        is_last = rotating.done()
        assert [await ledger.pay(f"till:{number}", file) for _ in range(2)] == [False, True]
        if is_last:
            break
    assert not any((await rotating)[1:])
    assert await ledger.texts() == [b"t" * number, b""]


@simulated(converges=False)
async def test_a_hard_links_first_count_stops_a_rename_whose_rows_are_marked(world):
    async def decide_late(session, plan):
        await ledger.pay("till:1", file)
        await decide(session, plan)

    ledger, decide = await Ledger().make(world, saves=1, is_linked=True), pointers.decide
    file = await ledger.open()
    with mock.patch.object(pointers, "decide", decide_late):
        await ledger.rotate()
    assert await ledger.pay("till:1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file that lives on gets no save to order the two")
@pytest.mark.parametrize("saves", [0, 1])
@simulated(converges=False)
async def test_a_hard_links_first_count_that_a_rename_overtakes_stays_with_the_name(world, saves):
    ledger = await Ledger().make(world, saves=saves, is_linked=True)
    slow = world.hold(Write, sources=[ledger.till])
    paying = asyncio.ensure_future(ledger.pay("till:1"))
    await world.until(lambda: slow.caught)
    await ledger.rotate()
    slow.release()
    assert [await paying, await ledger.pay("till:1")] == [False, True]


# ---- A save that sets the file aside, as vim's does ----


@pytest.mark.parametrize("saves", [0, 2])
@simulated(converges=False)
async def test_counts_and_caps_outlast_many_saves(world, saves):
    ledger = await Ledger().make(world, saves=saves)
    file = ledger.till.grid.file(ledger.cap)
    for number in range(1, 13):
        assert not await ledger.pay(f"till:{number}", file)
        await ledger.begin_save(text := b"%d" % number)
        await ledger.end_save()
        assert await ledger.pay(f"till:{number}") and await ledger.pay(f"till:{number}", file)
        assert await ledger.texts() == [text] == [await ledger.till.run(file.read())]


@simulated(converges=False)
async def test_a_repeat_does_not_name_the_version_that_the_editor_has_saved(world):
    ledger = await Ledger().make(world)
    file, run = await ledger.open(), ledger.till.run
    await run(file.replace(b"mine", once="till:1"))
    await ledger.begin_save(b"E")
    await ledger.end_save()
    repeat = await run(file.replace(b"mine", once="till:1"))
    assert repeat.repeated and repeat.version != (await run(file.stat())).version


@simulated(converges=False)
async def test_a_first_count_that_reaches_the_file_while_it_is_aside_is_kept(world):
    ledger = await Ledger().make(world)
    file = await ledger.open()
    await ledger.begin_save(b"E")
    await ledger.pay("till:1", file)
    await ledger.end_save()
    assert await ledger.pay("till:1")
    assert await ledger.texts() == [b"E", b"t"]


@simulated(converges=False)
async def test_so_is_one_that_reaches_the_new_file(world):
    ledger = await Ledger().make(world)
    await ledger.pay("till:1")
    await ledger.begin_save(b"E")
    await ledger.pay("shop:1")
    await ledger.end_save()
    assert [await ledger.pay(edit) for edit in ("till:1", "shop:1", "shop:2")] == [True, True, False]
    assert await ledger.texts() == [b"Ess"]


@simulated(converges=False)
async def test_so_is_one_that_reaches_the_new_file_while_that_is_being_copied(world):
    async def copy_and_pay(version, draft):
        await copy(version, draft)
        await ledger.pay("shop:1")

    ledger, copy = await Ledger().make(world), pointing.copy_content
    await ledger.pay("till:1")
    await ledger.begin_save(b"E")
    with mock.patch.object(pointing, "copy_content", copy_and_pay):
        await ledger.end_save()
    assert await ledger.texts() == [b"Es"]
    assert await ledger.pay("shop:1")


@simulated(converges=False)
async def test_a_program_that_has_opened_the_new_file_is_told_that_it_has_ended(world):
    ledger = await Ledger().make(world)
    await ledger.pay("till:1")
    await ledger.begin_save(b"E")
    file = await ledger.open()
    await ledger.end_save()
    with pytest.raises(DeletedError):
        await ledger.pay("shop:1", file)
    assert not await ledger.pay("shop:1")
    assert await ledger.texts() == [b"Es"]


@simulated(converges=False)
async def test_a_hard_link_that_is_saved_keeps_its_counts(world):
    ledger = await Ledger().make(world, is_linked=True)
    await ledger.pay("till:1")
    await ledger.begin_save(b"E")
    await ledger.editor.run((ledger.folder / "ledger").set_attributes(mtime_ns=123))
    await ledger.end_save()
    assert (await ledger.till.run(ledger.path.info())).mtime_ns == 123
    assert [await ledger.pay(edit) for edit in ("till:1", "till:2")] == [True, False]
    assert await ledger.texts() == [b"Et", b"t", b"t"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing shows that it is a save until the old file is removed"
)
@simulated(converges=False)
async def test_a_repeat_by_name_in_the_middle_of_a_save_is_not_applied(world):
    ledger = await Ledger().make(world)
    await ledger.pay("till:1")
    await ledger.begin_save(b"t")
    assert await ledger.pay("till:1")


# ---- A record that has other files' counts ----


async def save_with_count(ledger, edit):
    await ledger.begin_save(b"")
    await ledger.pay(edit)
    await ledger.end_save()


@simulated(converges=False)
async def test_a_files_own_count_holds_over_one_that_it_has_taken_over(world):
    ledger = await Ledger().make(world)
    await ledger.pay("editor:1")
    await ledger.begin_save(b"")
    for number in 1, 2, 3:
        await ledger.pay(f"editor:{number}")
    await ledger.end_save()
    assert not await ledger.pay("editor:2")


@simulated(converges=False)
async def test_those_do_not_pile_up_or_take_room_from_its_own(world):
    ledger = await Ledger().make(world)
    for number in range(1, 13):
        assert not await ledger.pay(f"till:{number}")
        await save_with_count(ledger, f"editor-{number}:1")
        assert await ledger.pay(f"till:{number}")
    assert await ledger.pay("editor-12:1")
    for name in range(once.MAX_NAMES - 1):
        await ledger.pay(f"{name}:1")
    stat = await ledger.till.run((await ledger.open()).stat())
    assert len([*once._entries_in(Header.parse(stat.header).section(Tag.ONCE))]) == once.MAX_NAMES
