"""A file of which no server has a trace may be on disks that come back. It never passes for deleted or for empty."""

import itertools
from contextlib import ExitStack, contextmanager
from functools import partial
from http import HTTPStatus
from types import SimpleNamespace
from unittest import mock

import pytest

from tenfold import connect_blocking
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.removal import closing
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.client.read.finder import Finder
from tenfold.errors import OutcomeUnknownError, RefusedError, UnavailableError, UnvouchedError
from tenfold.format.caps import parse_cap
from tenfold.format.sections import Tag
from tenfold.frontends.mount.nodes import Nodes
from tenfold.frontends.webdav.errors import _status
from tests.live_grid import wait_for
from tests.members import memory
from tests.members.household import Household
from tests.members.test_fsspec import filesystem, top  # noqa: F401


@contextmanager
def missing(world, cap):
    world.era, version = 1, world.versions.pop(cap.index)
    yield
    world.era = 0
    world.versions.setdefault(cap.index, version)  # Whatever was saved meanwhile outranks it.


@pytest.mark.parametrize("command", ["rm d", "mv-f empty d"])
async def test_a_directory_is_not_removed_or_replaced_as_an_empty_one(command):
    home = await Household.make("mkdir d", "put d/f text", "mkdir empty")
    with missing(home.world, await home.cap("d")):
        assert isinstance(await home.run(command), UnavailableError)
    assert await home.files() == {"d/f": "text"}


async def test_but_it_can_go_to_the_trash_whole():
    home = await Household.make("mkdir d", "put d/f text")
    with missing(home.world, await home.cap("d")):
        await home.do("rm-r d")
    await home.do("restore d")
    assert await home.files() == {"d/f": "text"}


@pytest.mark.parametrize("lost", ["t", "t/d"])
@pytest.mark.parametrize(("before", "command"), [([], "final t"), (["rm-r t/d"], "final t"), (["rm-r t"], "empty .")])
async def test_no_tree_is_deleted_while_a_directory_hides_files_whose_caps_would_go_on_working(lost, before, command):
    home = await Household.make("mkdir t/d", "put t/d/f text")
    cap, directory = await home.cap("t/d/f"), await home.cap(lost)
    await home.do(*before)
    with missing(home.world, directory):
        assert isinstance(await home.run(command), UnavailableError)
    await home.do(command)
    assert await home.shown(cap) is None


async def test_nor_is_one_by_its_cap():
    home = await Household.make("mkdir d", "put d/f text")
    with missing(home.world, await home.cap("d")), pytest.raises(UnavailableError):
        await home.session().path(home.top).remove(recursive=True)
    assert await home.files() == {"d/f": "text"}


async def test_nor_is_one_whose_disks_go_while_the_command_runs():
    for steps in itertools.count():
        home = await Household.make("mkdir t/d", "put t/d/f text", seed=steps)
        cap, directory = await home.cap("t/d/f"), await home.cap("t/d")
        with ExitStack() as disks:
            async with home.asleep("final t", steps) as removal:
                if await home.shown(cap) is None:
                    return
                disks.enter_context(missing(home.world, directory))
        assert removal.error or await home.shown(cap) is None
        await home.run("final t")
        assert await home.shown(cap) is None


async def test_nor_is_one_whose_inner_trash_is_missing(monkeypatch):
    monkeypatch.setattr(memory, "KEPT_TAGS", (*memory.KEPT_TAGS, Tag.TRASH))
    home = await Household.make("mkdir t/d", "put t/d/f text")
    cap, directory = await home.cap("t/d/f"), await home.cap("t/d")
    await home.do("rm t/d/f")
    with missing(home.world, trash_cap(directory)):
        assert "is unavailable" in str(await home.run("final t"))
    await home.run("final t")
    assert await home.shown(cap) is None


async def test_the_directory_of_a_dead_mkdir_does_not_pass_for_a_missing_one():
    for steps in itertools.count():
        home = await Household.make("mkdir t", seed=steps)
        home.world.era = 1
        if not await home.run("mkdir t/d", steps=steps):
            break
        await home.do("final t")
        assert home.world.stored == {home.top.index}


@pytest.mark.parametrize("command", ["list .", "empty .", "unshare t"])
async def test_a_walk_does_not_pass_over_the_trashes_under_a_directory(command):
    home = await Household.make("mkdir t/d/deep", "put t/d/deep/f text", "rm t/d/deep/f")
    with missing(home.world, await home.cap("t/d")):
        assert isinstance(await home.run(command), UnavailableError)
    assert await home.trash() == ["t/d/deep/f"]


async def test_a_removed_file_is_still_listed():
    home = await Household.make("put f text")
    cap = await home.cap("f")
    await home.do("rm f")
    with missing(home.world, cap):
        assert await home.trash() == ["f"]


async def test_the_scraps_of_other_directories_still_give_way():
    home = await Household.make("mkdir d", "scrap video 3000000")
    home.world.quotas["ann"] = home.world.used_bytes("ann")
    with missing(home.world, await home.cap("d")):
        await home.do("fill new 2000000")
    assert not await home.trash()


def test_directories_whose_disks_never_return_can_be_given_up(make_grid):
    grid = make_grid()
    cli = grid.cli
    lost = {name: parse_cap(cli("mkdir").text) for name in ("named", "removed", "freed")}
    for step in grid.kill, grid.wipe, grid.start:
        step(*range(10))
    grid.forget()
    wait_for(lambda: not cli("revive", code=None).returncode)
    cli("alias", "create", "home")
    with connect_blocking(grid.home) as device:
        top = device.twin.directory(device.path("home:").cap())
        for name, cap in lost.items():
            device.thread.run(partial(top.add, Entry.for_cap(name, cap, owned=True)))
        missed = mock.patch.object(closing, "prepare_to_delete")  # As if its disks went just after that.
        with missed, pytest.raises(OutcomeUnknownError, match=r"caps may still work.*tenfold revive -r"):
            device.path("home:freed").remove(recursive=True, final=True)
    cli("rm", "-r", "home:removed")
    commands = ("rm", "-r", "--final", "home:named"), ("trash", "empty", "home:")
    for command in commands:
        assert b"tenfold revive" in cli(*command, code=3).stderr
    cli("revive", "home:named", "-", stdin=b"")
    cli("revive", "-r", "home:")
    cli(*commands[0])
    assert b"restored instead: 'removed'" in cli(*commands[1], code=4).stderr  # Nobody could read it at its removal.
    cli("rm", "-r", "--final", "home:removed")
    assert not cli("ls", "home:").text + cli("trash", "list", "home:").text
    cli("tidy", "home:")
    assert b"deleted" in cli("ls", str(lost["freed"]), code=3).stderr


async def test_a_colleagues_file_does_not_give_way_with_the_removed_tree_that_has_it():
    home = await Household.make("mkdir d", "fill d/video 3000000")
    await home.do("put d/notes text", member="sam")
    notes = await home.cap("d/notes")
    await home.do("rm-r d")
    home.world.quotas["ann"] = home.world.used_bytes("ann")
    with missing(home.world, notes):
        assert isinstance(await home.run("fill new 2000000"), RefusedError)
    assert await home.shown(notes) == "text"


@pytest.mark.parametrize("call", ["cat_file", "info", "open", "find"])
def test_fsspec_says_that_it_is_unavailable(filesystem, top, call):  # noqa: F811
    async def find(self, *arguments, **options):
        if self.index == index:
            raise UnvouchedError
        return await real(self, *arguments, **options)

    filesystem.pipe_file(path := f"{top}/f", b"text")
    index, real = filesystem.grid.path(path).entry().cap.index, Finder.find
    with mock.patch.object(Finder, "find", find), pytest.raises(UnavailableError):
        getattr(filesystem, call)(top if call == "find" else path)


def test_so_does_webdav():
    assert _status(UnvouchedError()) is HTTPStatus.SERVICE_UNAVAILABLE


async def test_a_mount_does_not_show_it_as_empty():
    home = await Household.make("put f text")
    with missing(home.world, cap := await home.cap("f")), pytest.raises(UnavailableError):
        await Nodes._stat(SimpleNamespace(grid=home.session()), cap)
