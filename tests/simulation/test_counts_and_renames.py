"""An edit with `once` is applied once under its name, though an editor saves that name meanwhile."""

import asyncio
import itertools
from contextlib import suppress
from functools import partial
from unittest import mock

import pytest

from tenfold.client.api.file import File
from tenfold.client.directory.errors import HasCountsError, InTrashError
from tenfold.client.directory.renames import pointers, pointing
from tenfold.client.write import once
from tenfold.errors import ConflictError, DeletedError, UnavailableError
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Write
from tests.simulation.world import simulated


class Ledger:
    """A name that an editor saves, and to which a till on another device appends."""

    async def make(self, world, *, saves=0, is_linked=False, is_one_session=False):
        self.editor = world.device()
        self.till = self.editor if is_one_session else world.device()
        self.folder = self.editor.grid.path((await self.editor.run(self.editor.grid.create(directory=True))).cap)
        self.path = self.till.grid.path(self.folder.root) / "ledger"
        await self.editor.run((self.folder / "ledger").create(b""))
        self.cap = await self.editor.run((self.folder / "ledger").cap())
        for _ in range(saves):
            await self.rotate()
        if is_linked:
            await self.link()
        return self

    async def link(self):
        await self.editor.run((self.folder / "twin").link(self.folder / "ledger"))

    async def rotate(self, source="new"):
        """Returns whether that was allowed."""
        if "/" in source:
            await self.editor.run((self.folder / source).parent.mkdir())
        await self.editor.run((self.folder / source).put(b""))
        try:
            await self.editor.run((self.folder / source).rename(self.folder / "ledger"))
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

    async def pay_as_editor(self, edit):
        file = await self.editor.run((self.folder / "ledger").open())
        return (await self.editor.run(file.append(edit[0].encode(), once=edit))).repeated

    async def text(self, name):
        return await self.till.run((await self.till.run((self.path.parent / name).open())).read())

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


@pytest.mark.parametrize("source", ["new", "d/new"])
@pytest.mark.parametrize("way", ["name", "name that is linked later", "name with a pointer", "pointer"])
@simulated(converges=False)
async def test_a_hard_links_first_count_that_a_rename_overtakes_stays_with_the_name(world, way, source):
    ledger = await Ledger().make(world, saves="pointer" in way, is_linked="later" not in way)
    slow = world.hold(Write, sources=[ledger.till])
    paying = asyncio.ensure_future(
        ledger.pay("till:1", ledger.till.grid.file(ledger.cap) if way == "pointer" else None)
    )
    await world.until(lambda: slow.caught)
    if "later" in way:
        await ledger.link()
    assert await ledger.rotate(source)
    slow.release()
    if "pointer" not in way:
        with pytest.raises(ConflictError, match="open it again"):
            await paying
        paying = ledger.pay("till:1")
    assert [await paying, await ledger.pay("till:1"), await ledger.pay("till:2")] == [False, True, False]
    assert [await ledger.text(name) for name in ("ledger", "twin")] == [b"tt", b""]


@pytest.mark.parametrize("source", ["new", "d/new"])
@pytest.mark.parametrize("saves", [0, 1])
@simulated(converges=False)
async def test_one_that_comes_just_after_the_fence_stops_the_rename(world, saves, source):
    async def fence_and_pay(*arguments):
        await fence(*arguments)
        assert not await ledger.pay("till:1")

    ledger, fence = await Ledger().make(world, saves=saves, is_linked=True), pointers.fence
    with mock.patch.object(pointers, "fence", fence_and_pay):
        assert not await ledger.rotate(source)
    assert await ledger.pay("till:1")
    assert await ledger.text("ledger") == b"t"


@pytest.mark.parametrize("is_one_session", [False, True])
@pytest.mark.parametrize("saves", [0, 1])
@simulated(converges=False)
async def test_one_that_starts_at_any_moment_of_the_rename_is_under_the_name_once(world, saves, is_one_session):
    async def pay_after(pause_s):
        await asyncio.sleep(pause_s)
        with suppress(ConflictError):
            await ledger.pay("till:1", file)

    now, outcomes = asyncio.get_running_loop().time, set()
    ledger, began = await Ledger().make(world, saves=saves, is_linked=True), now()
    await ledger.rotate()
    whole_s = now() - began
    for step in range(13):
        ledger = await Ledger().make(world, saves=saves, is_linked=True, is_one_session=is_one_session)
        file = await ledger.open()
        is_rotated, _ = await asyncio.gather(ledger.rotate(), pay_after(whole_s * step / 12))
        await ledger.pay("till:1")
        assert [await ledger.text(name) for name in ("ledger", "twin")] == [b"t", b"" if is_rotated else b"t"]
        outcomes.add(is_rotated)
    assert outcomes == {False, True}


@simulated(converges=False)
async def test_the_other_name_keeps_its_version_and_counts_edits_in_the_order_of_their_calls(world):
    async def pay_all():
        await asyncio.gather(twin.append(b"1", once="till:1"), twin.append(b"-"), twin.append(b"2", once="till:2"))

    ledger = await Ledger().make(world, is_linked=True)
    twin = await ledger.till.run((ledger.path.parent / "twin").open())
    before = await ledger.till.run(twin.stat())
    assert await ledger.rotate()
    await ledger.till.run(twin.append(b"0", if_version=before.version))
    await ledger.till.run(pay_all())
    assert await ledger.texts() == [b"", b"01-2"]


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


@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("text", [b"", b"t"])
@simulated(converges=False)
async def test_a_repeat_by_name_in_the_middle_of_a_save_is_not_applied(world, text, is_linked):
    ledger = await Ledger().make(world, is_linked=is_linked)
    await ledger.pay("till:1")
    await ledger.begin_save(text)
    with pytest.raises(ConflictError, match="that is now 'ledger~'"):
        await ledger.pay("till:1")
    await ledger.end_save()
    assert await ledger.pay("till:1")
    assert await ledger.text("ledger") == text


@pytest.mark.parametrize("saves", [0, 1])
@simulated(converges=False)
async def test_nor_is_a_first_attempt_that_such_a_repeat_has_overtaken(world, saves):
    ledger = await Ledger().make(world, saves=saves)
    slow = world.hold(Write, sources=[ledger.till])
    paying = asyncio.ensure_future(ledger.pay("till:1"))
    await world.until(lambda: slow.caught)
    await ledger.begin_save(b"E")
    assert not await ledger.pay_as_editor("till:1")
    slow.release()
    with pytest.raises(ConflictError, match="open it again"):
        await paying
    await ledger.end_save()
    assert await ledger.texts() == [b"Et"]


@simulated(converges=False)
async def test_a_rotated_logs_numbers_start_again_for_its_maker_or_once_the_old_one_is_removed(world):
    ledger = await Ledger().make(world)
    run, log, old = ledger.editor.run, ledger.folder / "ledger", ledger.folder / "old"
    for edit in "maker:1", "till:1":
        await ledger.pay(edit)
    await run(log.rename(old))
    await run((await run(log.create())).append(b"m", once="maker:1"))
    await run(old.rename(older := ledger.folder / "older"))
    assert await ledger.text("older") == b"mt"
    await run(older.remove())
    assert not await ledger.pay("till:1")
    assert await ledger.texts() == [b"mt"]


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
    new = ledger.till.grid.file((await ledger.open()).cap)
    for number in 1, 2, 3:
        assert not await ledger.pay(f"editor:{number}", new)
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


# ---- Rotation by several processes ----


async def move_away(ledger, *names):
    for old, new in itertools.pairwise(("ledger", *names)):
        if "/" in new:
            await ledger.editor.run((ledger.folder / new).parent.mkdir())
        await ledger.editor.run((ledger.folder / old).rename(ledger.folder / new))
    await ledger.till.run(ledger.path.create(b""))


@pytest.mark.parametrize("names", ["ledger.1", "ledger.1 ledger.2", "taken", "old/ledger", "ledger.1 old/ledger"])
@simulated(converges=False)
async def test_a_first_edit_is_not_applied_again_after_two_processes_have_rotated_its_file(world, names):
    ledger = await Ledger().make(world)
    await ledger.editor.run((ledger.folder / "taken").create(b""))
    await ledger.pay("till:1")
    await move_away(ledger, *names.split())
    await asyncio.sleep(600)
    with pytest.raises(ConflictError, match="number its edits under another name"):
        await ledger.pay("till:1")
    assert [await ledger.pay("shop:1") for _ in range(2)] == [False, True]
    assert await ledger.text("ledger") == b"s"


@pytest.mark.parametrize("detour", ["trash", "link", "unshare"])
@simulated(converges=False)
async def test_nor_is_it_after_a_rotation_with_a_detour(world, detour):
    ledger = await Ledger().make(world)
    run, logs = ledger.till.run, ledger.path.parent / "logs"
    log = ledger.path = logs / "ledger"
    await run(logs.mkdir())
    await run(log.create(b""))
    await ledger.pay("till:1")
    if detour == "link":
        await run((logs.parent / "old").link(log))
    if detour != "unshare":
        await asyncio.sleep(10)
        await run(log.remove())
    if detour == "trash":
        await run(log.restore())
    if detour != "link":
        await run(log.rename(logs.parent / "old"))
    if detour == "unshare":
        await run(logs.unshare())
    await run(log.create(b""))
    with pytest.raises(ConflictError, match="moved to another directory"):
        await ledger.pay("till:1")


@simulated(converges=False)
async def test_nor_is_a_first_attempt_that_the_rotation_and_its_repeat_have_overtaken(world):
    ledger = await Ledger().make(world)
    slow = world.hold(
        Write, sources=[ledger.till], where=lambda one: Header.parse(one.header).index == ledger.cap.index
    )
    paying = asyncio.ensure_future(ledger.pay("till:1"))
    await world.until(lambda: slow.caught)
    await move_away(ledger, "ledger.1")
    assert not await ledger.pay_as_editor("till:1")
    slow.release()
    with pytest.raises(ConflictError, match="open it again"):
        await paying
    assert await ledger.texts() == [b"t", b""]


@simulated(converges=False)
async def test_a_first_edit_does_not_follow_its_open_file_out_of_the_directory(world):
    ledger = await Ledger().make(world)
    file = await ledger.open()
    await move_away(ledger, "old/ledger")
    with pytest.raises(ConflictError, match="open it again"):
        await ledger.pay("till:1", file)
    assert not await ledger.pay("till:1")
    assert [await ledger.text(name) for name in ("ledger", "old/ledger")] == [b"t", b""]


@simulated(converges=False)
async def test_a_first_edit_is_not_applied_again_after_its_whole_directory_was_rotated(world):
    ledger = await Ledger().make(world)
    run, logs = ledger.till.run, ledger.path.parent / "logs"
    ledger.path = logs / "ledger"
    for old in "first", "second":
        await run(logs.mkdir())
        await run(ledger.path.create(b""))
        with suppress(ConflictError):
            await ledger.pay("till:1")
        await run(logs.rename(logs.parent / old))
    assert await run((await run((logs.parent / "second/ledger").open())).read()) == b""


async def in_directories(world):
    ledger = await Ledger().make(world)
    ledger.path = ledger.path.parent / "shop/logs/ledger"
    await renew_directories(ledger)
    return ledger


async def renew_directories(ledger, *moves):
    for old, new in map(str.split, moves):
        await ledger.editor.run((ledger.folder / old).rename(ledger.folder / new))
    await ledger.editor.run((ledger.folder / "shop/logs").mkdir(parents=True, exist_ok=True))
    await ledger.editor.run((ledger.folder / "shop/logs/ledger").create(b""))


@pytest.mark.parametrize(
    "moves",
    [
        ["shop old"],
        ["shop/logs shop/old", "shop/old shop/older"],
        ["shop/logs/ledger shop/logs/old", "shop/logs shop/old", "shop old"],
        ["shop/logs/ledger ledger.1", "shop old"],
        ["shop/logs old"],
        ["shop/logs shop/old", "shop/old old"],
        ["shop/logs old", "shop older"],
        ["shop/logs/ledger shop/ledger", "shop/logs old"],
    ],
)
@simulated(converges=False)
async def test_nor_is_it_after_any_directory_on_its_path_was_moved_aside(world, moves):
    ledger = await in_directories(world)
    await ledger.pay("till:1")
    await renew_directories(ledger, *moves)
    with pytest.raises(ConflictError, match="number its edits under another name"):
        await ledger.pay("till:1")
    assert [await ledger.pay("shop:1") for _ in range(2)] == [False, True]
    assert await ledger.text("ledger") == b"s"


@simulated(converges=False)
async def test_a_makers_first_edit_is_not_applied_again_by_path_after_its_directory_has_moved(world):
    ledger = await in_directories(world)
    await ledger.pay("till:1", await ledger.till.run(ledger.path.create(b"", replace=True)))
    await renew_directories(ledger, "shop/logs old")
    with pytest.raises(ConflictError, match="number its edits under another name"):
        await ledger.pay("till:1")


@simulated(converges=False)
async def test_a_first_edit_follows_its_directorys_rename_but_not_its_move(world):
    ledger = await in_directories(world)
    file = await ledger.open()
    await renew_directories(ledger, "shop/logs shop/old")
    assert not await ledger.pay("till:1", file)
    await ledger.editor.run((ledger.folder / "shop/old").rename(ledger.folder / "old"))
    with pytest.raises(ConflictError, match="open it again"):
        await ledger.pay("shop:1", file)
    assert not await ledger.pay("shop:1")
    assert await ledger.till.run(file.read()) == b"t"


@simulated(converges=False)
async def test_a_repeat_is_refused_while_a_first_attempt_is_on_its_way_to_a_moved_directory(world):
    ledger = await in_directories(world)
    file = await ledger.open()
    slow = world.hold(Write, sources=[ledger.till], where=lambda one: Header.parse(one.header).index == file.cap.index)
    paying = asyncio.ensure_future(ledger.pay("till:1", file))
    await world.until(lambda: slow.caught)
    await renew_directories(ledger, "shop/logs old")
    repeat = await ledger.editor.run((ledger.folder / "shop/logs/ledger").open())
    with pytest.raises(ConflictError, match="number its edits under another name"):
        await ledger.editor.run(repeat.append(b"t", once="till:1"))
    slow.release()
    assert not await paying


@pytest.mark.parametrize("detour", ["none", "rename", "unshare"])
@simulated(converges=False)
async def test_a_first_edit_by_cap_is_not_applied_again_by_path_after_its_file_has_left_the_directory(world, detour):
    ledger = await in_directories(world)
    await ledger.pay("till:1", ledger.till.grid.file((await ledger.open()).cap))
    renames = ["shop/logs/ledger shop/logs/aside", "shop/logs/aside old"]
    await renew_directories(ledger, *(renames if detour == "rename" else ["shop/logs/ledger old"]))
    if detour == "unshare":
        await ledger.till.run(ledger.path.parent.unshare())
    with pytest.raises(ConflictError, match="number its edits under another name"):
        await ledger.pay("till:1")
    assert not await ledger.pay("shop:1")


@pytest.mark.parametrize(
    "moves",
    [
        ["shop/logs old"],
        ["shop attic/shop"],
        ["shop/logs shop/old", "shop/old old"],
        ["shop/logs/ledger shop/logs/aside", "shop/logs old"],
        ["shop/logs/ledger shop/logs/aside", "shop/logs shop/old", "shop older", "older attic/shop"],
        ["shop/logs/ledger ledger.1", "shop/logs old"],
        ["shop/logs old", "shop attic/shop"],
        ["shop/logs old", "shop older"],
    ],
)
@simulated(converges=False)
async def test_a_first_edit_by_cap_is_not_applied_again_by_path_after_its_whole_directory_has_left(world, moves):
    ledger = await in_directories(world)
    await ledger.editor.run((ledger.folder / "attic").mkdir())
    await ledger.pay("till:1", ledger.till.grid.file((await ledger.open()).cap))
    await renew_directories(ledger, *moves)
    with pytest.raises(ConflictError, match="number its edits under another name"):
        await ledger.pay("till:1")
    assert not await ledger.pay("shop:1")
    assert await ledger.text("ledger") == b"s"


@simulated(converges=False)
async def test_no_count_is_left_out_where_a_directory_with_many_has_had_two_names(world):
    ledger, programs = await in_directories(world), [f"till{number}:1" for number in range(13)]
    file = ledger.till.grid.file((await ledger.open()).cap)
    for program in programs:
        await ledger.pay(program, file)
    await renew_directories(ledger, "shop/logs shop/old", "shop/old old")
    for program in programs:
        with pytest.raises(ConflictError):
            await ledger.pay(program)


@pytest.mark.parametrize("obstacle", ["many files", "many counts", "outage"])
@simulated(converges=False)
async def test_first_edits_need_a_cap_where_a_directory_has_left_whose_counts_were_not_all_noted(world, obstacle):
    async def stat(self, *arguments, original=File.stat, **options):
        if obstacle == "outage" and self.cap == file.cap:
            raise UnavailableError("too few holders answer")
        return await original(self, *arguments, **options)

    ledger = await in_directories(world)
    await ledger.pay("till:1", file := ledger.till.grid.file((await ledger.open()).cap))
    for number in range(65 if obstacle == "many files" else 0):
        await ledger.editor.run((ledger.folder / f"shop/logs/{number}").create(b""))
    for number in range(30 if obstacle == "many counts" else 0):
        await ledger.pay(f"{number}:1", file)
    with mock.patch.object(File, "stat", stat):
        await renew_directories(ledger, "shop/logs old")
    with pytest.raises(ConflictError, match="open it by its cap"):
        await ledger.pay("till:1")
    assert not await ledger.pay("shop:1", ledger.till.grid.file((await ledger.open()).cap))
    assert not await ledger.pay("shop:2")
    ledger.path = ledger.path.parent.parent / "ledger"
    await ledger.till.run(ledger.path.create(b""))
    assert not await ledger.pay("till:1")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a cap and a path name different files by then")
@simulated(converges=False)
async def test_a_first_edit_by_cap_is_not_applied_again_by_path_if_its_file_had_left_before_it_arrived(world):
    ledger = await Ledger().make(world)
    await move_away(ledger, "old/ledger")
    await ledger.pay("till:1", ledger.till.grid.file(ledger.cap))
    with pytest.raises(ConflictError):
        await ledger.pay("till:1")


@simulated(converges=False)
async def test_nor_is_a_first_attempt_that_its_directorys_rotation_and_its_repeat_have_overtaken(world):
    ledger = await in_directories(world)
    file = await ledger.open()
    slow = world.hold(Write, sources=[ledger.till], where=lambda one: Header.parse(one.header).index == file.cap.index)
    paying = asyncio.ensure_future(ledger.pay("till:1", file))
    await world.until(lambda: slow.caught)
    await renew_directories(ledger, "shop old")
    repeat = await ledger.editor.run((ledger.folder / "shop/logs/ledger").open())
    await ledger.editor.run(repeat.append(b"t", once="till:1"))
    slow.release()
    with pytest.raises(ConflictError, match="open it again"):
        await paying
    assert await ledger.till.run(file.read()) == b""


RIVALS = {
    "remove": lambda path: path.remove(),
    "rename": lambda path: path.rename(path.parent / "ledger.1"),
    "move": lambda path: path.rename(path.parent / "old/ledger"),
    "rename over": lambda path: (path.parent / "new").rename(path),
    "move over": lambda path: (path.parent / "old/new").rename(path),
    "link": lambda path: (path.parent / "twin").link(path),
    "put": lambda path: path.put(b"P"),
    "replace": lambda path: path.create(b"R", replace=True),
    "time": lambda path: path.set_attributes(mtime_ns=1),
    "cap": lambda path: path.cap(),
    "unshare": lambda path: path.unshare(),
}


@pytest.mark.parametrize("rival", RIVALS)
@simulated(converges=False)
async def test_a_first_edit_and_its_own_sessions_change_of_the_name_do_not_wait_for_each_other(world, rival):
    async def after(pause_s, call):
        await asyncio.sleep(max(0, pause_s))
        with suppress(ConflictError, DeletedError, HasCountsError, InTrashError):
            await call()

    for lead_s in -0.05, -0.01, 0, 0.01, 0.05:
        ledger = await Ledger().make(world, is_one_session=True)
        run = ledger.till.run
        await run((ledger.folder / "old").mkdir())
        for name in "new", "old/new":
            await run((ledger.folder / name).create(b""))
        pay, change = partial(ledger.pay, "till:1", await ledger.open()), partial(RIVALS[rival], ledger.path)
        await asyncio.wait_for(asyncio.gather(after(-lead_s, pay), run(after(lead_s, change))), 9)
