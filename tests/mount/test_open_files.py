"""While a file is open and its name is removed, replaced or changed, saves are sent or fail, and names are current."""

import asyncio
import contextlib
import errno
import mmap
import os
from functools import partial

import pytest

from tenfold.errors import DeletedError
from tenfold.frontends.mount.files import Files
from tenfold.frontends.mount.handles import OpenFile
from tenfold.frontends.mount.names import Names
from tenfold.frontends.mount.nodes import Nodes
from tenfold.frontends.mount.opening import Opening
from tenfold.frontends.mount.pages import Pages
from tenfold.frontends.mount.view import View
from tests.live_grid import wait_for
from tests.mount.mounting import needs_fuse, sh

pytestmark = needs_fuse


def test_saves_to_a_file_that_was_removed_here_reach_it_in_the_trash(here, root):
    (root / "ledger").create(b"0")
    with open(here / "ledger", "r+b", buffering=0) as ledger:
        os.pwrite(ledger.fileno(), b"1", 1)
        os.unlink(here / "ledger")
        os.fsync(ledger.fileno())
        (root / "ledger").restore()
        os.pwrite(ledger.fileno(), b"2", 2)
    assert (root / "ledger").open().read() == (here / "ledger").read_bytes() == b"012"


def test_writes_to_a_file_that_was_replaced_here_go_with_it(here, root):
    (root / "note").create(b"first")
    for text in ("second", "third"):  # The first file becomes a pointer, and the second is deleted.
        with open(here / "note", "ab", buffering=0) as old:
            sh(f"printf {text} > new; mv new note", here.path)
            old.write(b" and more")
        assert (here / "note").read_text() == text
    assert here.stop() == 0
    assert [entry.name for entry in root.entries()] == ["note"]


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["writes", "appends"])
def test_so_do_those_to_one_that_was_replaced_before_its_first_save(here, root, flags):
    sh("printf first > one; printf second > two", here.path)
    log = os.open(here / "log", os.O_WRONLY | os.O_CREAT | flags)
    try:
        for name in "one", "two":
            os.rename(here / name, here / "log")
            os.write(log, b"stray")
            os.fsync(log)
    finally:
        os.close(log)
    assert here.stop() == 0
    assert [(entry.name, (root / entry.name).open().read()) for entry in root.entries()] == [("log", b"second")]


@pytest.mark.parametrize("how", ["removed", "replaced"])
def test_an_open_that_comes_just_after_its_file_has_gone_is_sent_back(grid, root, monkeypatch, how):
    """The kernel has looked the name up before, and does so again when it hears ESTALE."""

    async def go_and_open():
        nodes = Nodes(grid.twin, await root.twin.cap())
        names, top = Names(nodes, files := Files(nodes, Pages(None))), nodes.root
        try:
            node = await nodes.look_up(top, "log", 1)
            await (
                names.remove(top, "log", 1)
                if how == "removed"
                else names.rename(top, "new", top, "log", 1, replace=True)
            )
            await Opening(nodes, files).open(node, os.O_RDONLY, 2)
        finally:
            grid.twin.chores.freeing.release()
            await nodes.close()

    (root / "log").create(b"old"), (root / "new").create(b"new")
    monkeypatch.setattr(grid.twin.chores, "freeing", asyncio.Semaphore(0))  # Its content is freed a little later.
    with pytest.raises(OSError, match="Stale"):
        grid.thread.run(go_and_open)


@pytest.mark.parametrize("how", ["removed", "replaced"])
def test_a_repeated_open_that_overtakes_a_removal_can_be_written_to(grid, root, how):
    """These are the kernel's steps. The name loses its file before the first open, and again before the second."""

    async def open_and_go():
        nodes = Nodes(grid.twin, await root.twin.cap())
        names, top = Names(nodes, files := Files(nodes, Pages(None))), nodes.root
        opening = Opening(nodes, files)
        try:
            node = await opening.look_up(top, "log", 2)
            await names.rename(top, "second", top, "log", 1, replace=True)
            with pytest.raises(OSError, match="Stale"):
                await opening.open(node, os.O_RDWR, 2)
            node = await opening.look_up(top, "log", 2)
            await (
                names.remove(top, "log", 1)
                if how == "removed"
                else names.rename(top, "third", top, "log", 1, replace=True)
            )
            await grid.twin.chores.finished()
            await files.change(handle := await opening.open(node, os.O_RDWR, 2), None, memoryview(b" and more"))
            await files.save(handle)
            return bytes(await files.read(handle, 0, 100))
        finally:
            await nodes.close()

    for name in "log", "second", "third":
        (root / name).create(name.encode())
    assert grid.thread.run(open_and_go) == b"second and more"
    assert [(root / entry.name).open().read() for entry in root.entries()] == [b"third"]


def test_so_can_one_whose_name_was_missing_for_a_moment(grid, root):
    """The kernel asks about a name that it remembers, and once more if it is gone."""

    async def open_twice():
        nodes = Nodes(grid.twin, await root.twin.cap())
        names, top = Names(nodes, files := Files(nodes, Pages(None))), nodes.root
        opening = Opening(nodes, files)
        try:
            node = await opening.look_up(top, "log", 2)
            await names.remove(top, "log", 1)
            with pytest.raises(OSError, match="Stale"):
                await opening.open(node, os.O_RDWR, 2)
            assert not await opening.look_up(top, "log", 2)
            await (root.twin / "log").create(b"second")
            node = await opening.look_up(top, "log", 2)
            await names.remove(top, "log", 1)
            return bytes(await files.read(await opening.open(node, os.O_RDWR, 2), 0, 100))
        finally:
            await nodes.close()

    (root / "log").create(b"first")
    assert grid.thread.run(open_twice) == b"second"


@pytest.fixture
def go_during_save(grid, root, monkeypatch):
    """Has `log` removed or replaced during a save, which waits for that if it `is_long`. Gives the files left."""
    return partial(go_during_a_save, grid, root, monkeypatch)


@pytest.mark.parametrize("how", ["removed", "replaced"])
def test_a_file_does_not_come_back_if_it_goes_during_this_mounts_own_save(go_during_save, how):
    assert go_during_save(how, is_long=False) == {"new" if how == "removed" else "log": b"new"}


def test_a_removal_does_not_wait_for_the_end_of_a_long_save(go_during_save):
    assert "log" not in go_during_save("removed", is_long=True)


@pytest.mark.parametrize("how", ["removed", "replaced"])
def test_nor_does_the_file_come_back_then(go_during_save, how):
    assert go_during_save(how, is_long=True) == {"new" if how == "removed" else "log": b"new"}


def go_during_a_save(grid, root, monkeypatch, how, *, is_long):
    async def late(*arguments):
        sending.set()
        if is_long:
            await asyncio.wait_for(asyncio.shield(going), 60)
        else:
            await asyncio.wait([going], timeout=1)
        return await send(*arguments)

    async def save_and_go():
        nonlocal going
        nodes = Nodes(grid.twin, await root.twin.cap())
        names = Names(nodes, files := Files(nodes, Pages(None)))
        monkeypatch.setattr(grid.twin.chores.births, "is_recent", lambda *_: True)
        try:
            handle = await files.open_new((await names.create(nodes.root, "log", 0o644, exclusive=True))[0], os.O_RDWR)
            await files.change(handle, None, memoryview(b"saved"))
            await files.save(handle)
            await files.change(handle, None, memoryview(b" and on its way"))
            monkeypatch.setattr(View, "_send", late)
            going = asyncio.create_task(go(names, nodes.root))
            await asyncio.gather(files.save(handle), going)
            await files.close(handle)
            await grid.twin.chores.finished()
        finally:
            await nodes.close()

    async def go(names, top):
        await sending.wait()
        await (
            names.remove(top, "log", 1) if how == "removed" else names.rename(top, "new", top, "log", 1, replace=True)
        )

    sending, going, send = asyncio.Event(), None, View._send
    (root / "new").create(b"new")
    grid.thread.run(save_and_go)
    return {entry.name: (root / entry.name).open().read() for entry in root.entries()}


@pytest.mark.parametrize("script", ["printf third > new; mv new log", "rm log"])
def test_a_reader_here_keeps_no_file_alive_for_another_devices_saves(here, there, root, script):
    def is_kept():
        if root.trash():
            (root / "log").restore()
        return b"first and theirs" in [(root / entry.name).open().read() for entry in root.entries()]

    sh("printf first > log" if script == "rm log" else "printf 1 > log; printf first > new; mv new log", here.path)
    with open(here / "log", "rb") as reader:
        try:
            with open(there / "log", "ab") as theirs:
                sh(script, here.path)
                theirs.write(b" and theirs")
        except OSError as error:
            assert error.errno == (errno.EACCES if script == "rm log" else errno.ESTALE)
        else:  # The save came before the file's end.
            wait_for(is_kept)
        assert reader.read() == b"first"


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["writes", "appends"])
@pytest.mark.parametrize("fate", ["replaced", "replaced twice", "deleted"])
def test_a_save_fails_if_another_device_has_ended_the_file(here, there, root, fate, flags):
    """Even if this mount then removes whatever has the name."""
    (root / "log").create(b"old")
    descriptor = os.open(here / "log", os.O_WRONLY | flags)
    if fate == "deleted":
        (root / "log").remove(final=True)
    sh("printf new > new; mv new log;" * (1 + ("twice" in fate)), there.path)
    successor = (root / "log").open()
    os.unlink(here / "log")
    os.write(descriptor, b"stray")
    for call in os.fsync, os.close:
        with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
            call(descriptor)
    assert successor.read() == b"new"


def test_a_program_works_on_beside_a_lock_file_that_it_has_removed(here):
    """The lease is deleted with the file, and its next renewal finds that out."""
    assert sh("flock guard sh -c 'rm guard; sleep 4; echo done > result'; cat result", here.path) == "done"


def test_a_link_that_is_open_leads_to_the_file_that_has_replaced_its_own(here, root, grid):
    (root / "todo").create(b"old\n")
    (root / "shortcut").link(grid.path((root / "todo").cap()))
    with open(here / "shortcut", "rb") as viewer:
        sh("sed -i s/old/new/ todo", here.path)
        assert sh("cat shortcut; echo milk >> shortcut", here.path) == "new"
        assert viewer.read() == b"old\n"
    assert (root / "todo").open().read() == b"new\nmilk\n"


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_a_name_shows_the_new_size_while_the_old_version_is_open(here, root, mode):
    stored = (root / "minutes").create(b"draft")
    with open(here / "minutes", mode, buffering=0) as viewer:
        stored.replace(b"the final text")
        wait_for(lambda: os.fstat(viewer.fileno()) and (here / "minutes").stat().st_size == 14)
        assert (os.fstat(viewer.fileno()).st_size, viewer.read()) == (5, b"draft")


@pytest.mark.parametrize("step", ["open", "rename"])
def test_an_appenders_writes_count_after_its_name_has_gone_to_a_newer_version(here, root, step):
    stored = (root / "log").create(b"1")
    with open(here / "log", "ab", buffering=0) as log:
        stored.append(b"2")
        wait_for(lambda: (here / "log").stat().st_size == 2)
        log.write(b"3")
        if step == "rename":
            os.rename(here / "log", here / "rotated")
        assert (stored.read() if step == "rename" else (here / "log").read_bytes()) == b"123"


def test_a_file_that_was_renamed_into_place_is_never_shown_as_it_was_before(here, root):
    for number in range(6):
        (root / f"neighbour {number}").create(b"x")
    (root / "doc").create(b"0")
    for number in range(1, 6):
        temporary = (root / "doc.tmp").create(b"half")
        sh("cat doc; ls -l", here.path)
        temporary.replace(text := b"the whole text %d" % number)
        (root / "doc.tmp").rename(root / "doc")
        assert (here / "doc").read_bytes() == text


def test_a_name_whose_file_is_replaced_as_it_is_looked_up_has_the_new_size(grid, root, monkeypatch):
    async def replace_and_stat(nodes, cap):
        monkeypatch.undo()
        await (root.twin / "doc").create(b"the new text", replace=True)
        await root.twin.empty_trash()
        return await nodes._stat(cap)

    async def size():
        nodes = Nodes(grid.twin, await root.twin.cap())
        node = await nodes.look_up(nodes.root, "doc", 1)
        await nodes.close()
        return node.stat.size

    (root / "doc").create(b"old")
    monkeypatch.setattr(Nodes, "_stat", replace_and_stat)
    assert grid.thread.run(size) == 12


@pytest.mark.parametrize("last_moment", ["before the second lookup", "after it"])
def test_an_open_succeeds_while_its_file_is_being_replaced(grid, root, monkeypatch, last_moment):
    """These are the kernel's steps. The first open finds the name as it was, and the file deleted."""

    async def replace():
        await (root.twin / "doc").create(b"new", replace=True)
        await root.twin.empty_trash()

    async def deleted(*arguments):
        monkeypatch.undo()
        raise DeletedError("the file has been deleted")

    async def open_twice():
        nodes = Nodes(grid.twin, await root.twin.cap())
        opening = Opening(nodes, files := Files(nodes, None))
        try:
            monkeypatch.setattr(OpenFile, "current", deleted)
            with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
                await opening.open(await nodes.look_up(nodes.root, "doc", 0), os.O_RDONLY, 1)
            await replace()
            node = await opening.look_up(nodes.root, "doc", 1)
            if last_moment == "after it":
                await replace()
            await files.close(handle := await opening.open(node, os.O_RDONLY, 1))
            return handle.view.size
        finally:
            await nodes.close()

    (root / "doc").create(b"the old text")
    assert grid.thread.run(open_twice) == 3


@pytest.mark.parametrize("first", ["open", "open a new name", "create", "mkdir", "list", "remove"])
def test_a_path_leads_into_the_directory_that_has_just_taken_its_name(here, root, first):
    for name in ("site", "new"):
        (root / name / "sub").mkdir(parents=True)
        (root / name / "sub/page").create(name.encode())
    (root / "new/sub/extra").create(b"x")
    assert (here / "site/sub/page").read_bytes() == b"site"
    (root / "site").rename(root / "old")
    (root / "new").rename(root / "site")
    if first == "open":
        assert (here / "site/sub/page").read_bytes() == b"new"
    elif first == "open a new name":
        assert (here / "site/sub/extra").read_bytes() == b"x"
    elif first == "mkdir":
        (here / "site/sub/made").mkdir()
    elif first == "list":
        assert sorted(os.listdir(here / "site/sub")) == ["extra", "page"]
    else:
        (here / "site/sub/comment").write_bytes(b"x") if first == "create" else os.unlink(here / "site/sub/page")
    assert [entry.name for entry in (root / "old/sub").entries()] == ["page"]


@pytest.mark.parametrize("target", ["renamed", "sub/moved"])
def test_programs_share_a_file_that_another_device_has_renamed_between_their_opens(here, root, target):
    (root / "sub").mkdir()
    stored = (root / "file").create(b"....")
    with open(here / "file", "r+b", buffering=0) as first:
        (root / "file").rename(root / target)
        first.write(b"1")
        with open(here / target, "r+b", buffering=0) as second:
            os.pwrite(second.fileno(), b"2", 1)
        os.pwrite(first.fileno(), b"3", 2)
    assert stored.read() == b"123."


def test_a_mapping_and_a_later_open_share_a_file_whose_directory_another_device_has_renamed(here, root):
    (root / "old").mkdir()
    stored = (root / "old/file").create(b"....")
    with open(here / "old/file", "r+b", buffering=0) as first, mmap.mmap(first.fileno(), 0) as memory:
        memory[:2] = b"11"
        (root / "old").rename(root / "new")
        with open(here / "new/file", "r+b", buffering=0) as second:
            os.pwrite(second.fileno(), b"2222", 1)
        memory[2] = ord("3")
    assert stored.read() == b"12322"


def test_a_file_that_is_renamed_and_changed_elsewhere_is_opened_as_it_is_now(here, root):
    stored = (root / "file").create(b"old")
    with open(here / "file", "rb", buffering=0) as viewer:
        (root / "file").rename(root / "renamed")
        stored.replace(b"the new text")
        assert ((here / "renamed").read_bytes(), viewer.read()) == (b"the new text", b"old")


@pytest.mark.parametrize("fate", ["removed", "replaced"])
def test_the_mode_of_an_open_file_is_not_given_to_another_that_has_taken_its_name(here, root, fate):
    (root / "file").create(b"x")
    with open(here / "file", "rb") as file:
        if fate == "removed":
            (root / "file").remove()
        (root / "file").create(b"y", replace=True)
        with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
            os.fchmod(file.fileno(), 0o600)
    assert (root / "file").entry().mode == 0o644


def test_a_mode_is_set_even_if_it_is_the_one_that_the_mount_remembers(here, root):
    (root / "file").create(b"x", mode=0o600)
    with open(here / "file", "rb") as file:
        (root / "file").set_attributes(mode=0o666)
        os.fchmod(file.fileno(), 0o600)
    assert (root / "file").entry().mode == 0o600


def test_a_time_is_set_although_another_device_has_saved_since_the_file_was_opened(here, root):
    stored = (root / "file").create(b"x")
    with open(here / "file", "rb") as file:
        stored.replace(b"y")
        os.utime(file.fileno(), ns=(5, 5))
    assert (root / "file").info().mtime_ns == 5


@pytest.mark.parametrize("change", ["switched", "now a directory", "in a swapped directory"])
def test_an_open_goes_by_a_symlink_as_it_is_now(here, root, change):
    for name in ("old", "new", "site", "next"):
        (root / name).mkdir()
    old, new = ((root / name / "file").create(b"x") for name in ("old", "new"))
    (link := root / "site/current").symlink("../old")
    (root / "next/current").symlink("../new")
    assert (here / "site/current/file").read_bytes() == b"x"
    if change == "switched":
        (root / "next/current").rename(link)
    elif change == "now a directory":
        link.remove()
        (root / "new").rename(link)
    else:
        (root / "site").rename(root / "last")
        (root / "next").rename(root / "site")
    (here / "site/current/file").write_bytes(b"written")
    assert (old.read(), new.read()) == (b"x", b"written")


def test_a_time_that_is_set_shows_in_a_file_that_is_open_at_an_older_version(here, root):
    stored = (root / "file").create(b"x")
    with open(here / "file", "rb") as file:
        stored.replace(b"y")
        os.utime(file.fileno(), ns=(5, 5))
        assert os.fstat(file.fileno()).st_mtime_ns == 5


def test_a_file_can_be_written_while_a_link_that_may_only_read_it_is_open(here, grid, root):
    stored = (root / "file").create(b"old")
    (root / "link").link(grid.path(stored.cap.read_cap()))
    with open(here / "link", "rb"):
        (here / "file").write_bytes(b"new")
    assert stored.read() == b"new"


def test_a_link_is_made_between_two_directories_that_another_device_has_renamed(here, root):
    with contextlib.ExitStack() as stack:
        for name in "xy":
            (root / name).mkdir()
        (root / "x/file").create(b"x")
        source, target = (os.open(here / name, os.O_DIRECTORY) for name in "xy")
        for name, folder in zip("xy", (source, target), strict=True):
            stack.callback(os.close, folder)
            (root / name).rename(root / f"{name}2")
        os.link("file", "link", src_dir_fd=source, dst_dir_fd=target)
    assert (root / "y2/link").open().read() == b"x"


@pytest.mark.parametrize("target", ["renamed", "sub/moved"])
def test_the_mode_of_an_open_file_can_be_set_after_another_device_has_renamed_it(here, root, target):
    (root / "sub").mkdir()
    (root / "file").create(b"x")
    with open(here / "file", "rb") as file:
        (root / "file").rename(root / target)
        os.fchmod(file.fileno(), 0o600)
    assert (root / target).entry().mode == 0o600


def test_a_failure_that_only_a_child_was_told_makes_the_command_fail(here, root):
    stored = (root / "file").create(b"old")
    descriptor = os.open(here / "file", os.O_RDWR)
    stored.replace(b"theirs")
    os.write(descriptor, b"mine")
    sh("true", "/")  # The child closes its copy of the descriptor.
    assert (here.stop(), "changes to 'file' are lost" in here.log) == (1, True)
    with contextlib.suppress(OSError):
        os.close(descriptor)


def test_a_program_goes_on_working_in_a_directory_that_another_device_has_moved(here, root):
    (root / "work").mkdir()
    (root / "work/a").create(b"a")
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, folder := os.open(here / "work", os.O_DIRECTORY))
        (root / "work").rename(root / "moved")
        script = "mkdir d; ln -s a s; ln a h; cat a; echo b > b; mv b c; ls"
        assert sh(script, f"/proc/{os.getpid()}/fd/{folder}").split() == ["aa", "c", "d", "h", "s"]
    with pytest.raises(OSError, match=os.strerror(errno.ENOENT)):
        (here / "work/a").read_bytes()


def test_a_file_whose_save_failed_replaces_no_other_even_after_the_kernel_has_forgotten_it(grid, root):
    """These are the kernel's steps when it runs short of memory."""

    async def fail_forget_and_rename():
        nodes = Nodes(grid.twin, await root.twin.cap())
        files = Files(nodes, Pages(None))
        try:
            folder = await nodes.look_up(nodes.root, "work", 1)
            draft = await nodes.look_up(folder, "draft", 1)
            files.opened.incomplete.add(draft.cap.index)
            for node in (draft, folder):
                nodes.tell_kernel(node)
                nodes.forget(node.id, 1)
            folder = await nodes.look_up(nodes.root, "work", 1)
            for name in ("draft", "good"):
                await nodes.look_up(folder, name, 1)
            await Names(nodes, files).rename(folder, "draft", folder, "good", 1, replace=True)
        finally:
            await nodes.close()

    (root / "work").mkdir()
    for name in ("draft", "good"):
        (root / "work" / name).create(name.encode())
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        grid.thread.run(fail_forget_and_rename)
    assert (root / "work/good").open().read() == b"good"
