"""What may be on missing disks is unavailable, and never passes for absent."""

import pytest

from tenfold.client.directory.entry import State
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.client.history.places import for_each_file
from tenfold.errors import BygoneError, UnavailableError
from tests.members.household import Household


def lose(home, cap):
    """Returns what the disks would bring back."""
    home.world.era = 1
    return {cap.index: home.world.versions.pop(cap.index)}


async def test_a_removed_hard_link_is_not_called_lost_while_its_register_is_missing():
    home = await Household.make("put f text", "ln f g", "rm g")
    disks = lose(home, Register(home.session(), (await home.entries())["f"]).file.cap)
    assert isinstance(await home.run("restore g"), UnavailableError)
    home.world.versions |= disks
    await home.do("restore g")


async def test_a_directory_is_not_moved_under_itself_while_one_between_is_missing():
    home = await Household.make("mkdir a/b/c", "put a/b/c/f text", "alias c a/b/c")
    disks = lose(home, await home.cap("a/b"))
    assert isinstance(await home.run("mv a c:a"), UnavailableError)
    home.world.versions |= disks
    assert await home.files() == {"a/b/c/f": "text"}


async def test_a_new_file_is_not_called_empty():
    home = await Household.make("put f text")
    lose(home, (entry := (await home.entries())["f"]).cap)
    with pytest.raises(UnavailableError):
        await (home.session().path(home.top) / "f").info(entry.but(state=State.NEW))


async def test_history_is_not_called_erased():
    home = await Household.make("put f text")
    lose(home, await home.cap("f"))
    with pytest.raises(UnavailableError):
        await for_each_file(home.session().path(home.top), lambda file: file.stat())


async def test_a_removed_hard_link_is_not_called_lost_while_its_copy_is_missing():
    home = await Household.make("put f text", "ln f g", "rm g")
    (copy,) = await Register(home.session(), (await home.entries())["f"]).copies()
    await home.do("save f later")
    disks = lose(home, copy)
    assert isinstance(await home.run("restore g"), BygoneError)
    home.world.versions |= disks
    await home.do("restore g")
    assert await home.files() == {"f": "later", "g": "text"}


async def test_unshare_gives_a_file_that_was_never_locked_no_lease():
    home = await Household.make("put f text")
    home.world.era = 1
    await home.do("put g text")
    await home.do("unshare g")
    assert lease_cap(await home.cap("g")).index not in home.world.versions
