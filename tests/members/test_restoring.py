"""A restore only adds names. It can be raced, cut off and repeated, and success means that everything is back."""

import asyncio
import itertools
import re
from types import SimpleNamespace

import pytest

from tenfold.cli import space
from tenfold.client.api.servers_clock import ServersClock
from tenfold.client.directory.trash.trashed import KEPT_S
from tenfold.errors import OutcomeUnknownError, UnavailableError
from tenfold.protocol.wire.status_messages import Usage
from tests.members.household import Household, at_each_step, cut_off
from tests.members.old_moves import add_second_name

TREE = ["mkdir d/sub", "put d/f one", "put d/sub/g two"]
FILES = {"d/f": "one", "d/sub/g": "two"}
BOTTOM_UP = ["rm d/f", "rm d/sub/g", "rm d/sub", "rm d"]


@pytest.mark.parametrize("removal", [["rm-r d"], BOTTOM_UP], ids=len)
@pytest.mark.parametrize(("one", "other"), [("d/f", "d"), ("d/sub", "d"), ("d", "d/f"), ("d", "d")])
async def test_two_restores_at_once_lose_nothing(removal, one, other):
    sleeping = at_each_step([*TREE, *removal], f"restore {one}", lambda home: home.run(f"restore {other}"))
    async for home, *errors in sleeping:
        if errors[(one, other).index("d")]:
            home.world.now_s += 60
            await home.entries()
            await home.run("restore d")
        await home.do("empty .")
        assert await home.files() == FILES


async def test_a_directory_that_was_linked_back_gets_its_name_again():
    home = await Household.make(*TREE, "alias thesis d", "rm-r d", "ln thesis: d", "restore d", "empty .")
    assert await home.files() == FILES
    assert (await home.entries())["d"].counted


async def test_a_file_that_never_left_its_directory_is_left_alone():
    home = await Household.make(*TREE, "ln d spare", "rm-r d", "mv spare d")
    assert isinstance(await home.run("restore d/f"), FileNotFoundError)
    assert await home.files() == FILES


async def test_nothing_is_taken_out_of_a_directory_that_has_another_name():
    home = await Household.make(*TREE)
    await add_second_name(home.session(), home.top, "d", home.top, "e")
    await home.do("rm d/f", "rm-r d", "mkdir d")
    assert isinstance(await home.run("restore d"), FileExistsError)
    await home.do("final d", "restore d/f", "final d")
    assert await home.files() == {"e/f": "one", "e/sub/g": "two"}


async def test_a_repeated_restore_brings_back_all_of_a_slow_removal():
    for steps in itertools.count(step=3):
        home = await Household.make(*TREE, "put d/h three", seed=steps)
        for command in ("rm d/sub/g", "rm d/f", "rm d/h", "rm d/sub", "rm d"):
            home.world.now_s += 200
            await home.do(command)
        await home.run("restore d", grid := home.session(steps=steps))
        await home.run("restore d")
        assert await home.files() == FILES | {"d/h": "three"}
        if grid.steps >= 0:
            break


async def test_a_repeated_restore_keeps_the_cap():
    async for home in cut_off(["put f draft", "save f text", "alias note f", "rm f"], "restore f"):
        await home.run("restore f")
        await home.do("empty .", "save f later")
        assert await home.shown(await home.session().aliases.get("note")) == "later"


async def test_a_restore_that_changes_only_some_names_does_not_say_that_none_changed():
    home = await Household.make(*TREE, "rm-r d", "mkdir d", "put d/f new")
    assert isinstance(await home.run("restore d"), OutcomeUnknownError)
    assert await home.files() == FILES | {"d/f": "new"}
    assert isinstance(await home.run("restore d"), FileExistsError)


async def test_nor_does_a_mkdir_that_makes_only_some_parents():
    home = await Household.make()
    home.world.quotas["ann"] = home.world.used_bytes("ann") + 10_000
    assert isinstance(await home.run("mkdir a/b/c"), OutcomeUnknownError)
    assert [*await home.entries()] == ["a"]


async def test_a_file_that_was_deleted_by_its_cap_is_passed_over():
    home = await Household.make("put f first", "rm f", "put f second")
    cap = await home.cap("f")
    await home.do("rm f")
    await home.session().file(cap).delete()
    await home.do("restore f")
    assert await home.files() == {"f": "first"}


async def test_a_directory_can_be_restored_as_soon_as_it_has_lost_its_name():
    async for home in cut_off([*TREE, *BOTTOM_UP[:-1]], "rm d"):
        error = await home.run("restore d")
        assert (not error and await home.files() == FILES) or "d" in await home.entries()


async def test_a_tree_whose_unsharing_was_cut_off_comes_back_whole():
    async for home in cut_off(TREE, "unshare d"):
        await home.do("rm-r d", "mkdir d/sub", "restore d")
        assert await home.files() == FILES


@pytest.mark.parametrize("ahead_s", [-3600, 3600])
async def test_the_latest_removal_comes_back_whatever_the_removers_clocks(ahead_s):
    home = await Household.make("put report draft")
    await home.do("rm report", ahead_s=max(0, ahead_s))
    await home.do("put report final")
    await home.do("rm report", ahead_s=min(0, ahead_s))
    await home.do("restore report")
    assert await home.files() == {"report": "final"}


async def test_a_slow_clock_that_cannot_be_put_right_costs_no_days():
    async def unavailable(index):
        raise UnavailableError("the line has dropped")

    home = await Household.make("put f text")
    grid = home.session(ahead_s=-2 * KEPT_S)
    grid.servers_clock = SimpleNamespace(now_us=unavailable)
    assert await home.run("rm f", grid) is None
    assert await home.trash() == ["f"]
    home.world.now_s += KEPT_S - 60
    assert await home.trash() == ["f"]


async def test_nor_does_one_whose_device_dies_before_filing():
    async for home in cut_off(["put f text"], "rm f", ahead_s=-2 * KEPT_S):
        assert [*await home.files(), *await home.trash()] == ["f"]


async def test_tidying_after_lost_disks_misses_no_trash_that_was_never_made(capsys):
    home = await Household.make(*TREE, "rm d/f", "alias d d")
    home.world.era = 1
    await space._tidy(grid := home.session(), SimpleNamespace(paths=[]))
    await grid.chores.close()
    assert (capsys.readouterr().out, await home.trash()) == ("", ["d/f"])


async def test_the_servers_are_asked_the_time_again_after_an_outage_and_after_a_sleep():
    async def ask(*_):
        await asyncio.sleep(0)
        return Usage([0], date_s * 10**6) if is_online else None

    host = SimpleNamespace(now=lambda: 0.0, wall_us=lambda: date_s * 10**6)
    groups = SimpleNamespace(holders=lambda _: SimpleNamespace(servers=range(10)))
    identity = SimpleNamespace(admission=SimpleNamespace(key=b""))
    clock = ServersClock(SimpleNamespace(host=host, groups=groups, identity=identity, ask=ask))
    date_s, is_online = 1000, False
    with pytest.raises(UnavailableError):
        await clock.now_us(b"")
    is_online = True
    assert await clock.now_us(b"") == 1000 * 10**6
    date_s = 5000
    assert await clock.now_us(b"") == 5000 * 10**6


async def test_a_restore_that_loses_a_race_with_emptying_names_the_file_and_no_label():
    errors = []
    async for _, error, _ in at_each_step(("put f text", "rm f"), "restore f", lambda home: home.run("empty .")):
        errors += [str(error)] * bool(error)
    assert errors and not [error for error in errors if re.search("[0-9a-f]{18}", error)]
