"""What a killed move or link of release 0.5.0 has left loses nothing, and can be finished and freed."""

from functools import partial
from types import SimpleNamespace

import pytest

from tenfold.cli import dirs
from tenfold.client.directory.legacy.moves import lives_elsewhere
from tenfold.errors import UnavailableError
from tests.members.old_moves import left_by


async def by_alias(home, name="cap"):
    return await home.shown(await home.session().aliases.get(name))


@pytest.mark.parametrize(("kind", "command"), [("file", "mv a/f b/f"), ("onto a file", "mv-f a/f b/f")])
async def test_repeating_the_move_finishes_it_and_keeps_every_cap(kind, command):
    for home in left_by(kind):
        if "a/f" in await home.files():
            await home.do(command)
        assert await home.files() == {"b/f": "text"}
        await home.do("save b/f later")
        aliases = await home.session().aliases.all()
        assert {await by_alias(home, name) for name in aliases} == {"later"}
        await home.do("final b/f")
        assert {await by_alias(home, name) for name in aliases} == {None}


async def test_a_files_two_names_are_independent():
    homes = [home for home in left_by("file") if len(await home.files()) == 2]
    for home in homes:
        await home.do("save a/f private")
        assert await home.files() == {"a/f": "private", "b/f": "text"}
        assert {await home.shown(cap) for cap in (await home.entries())["b/f"].caps} == {"text"}
    assert homes


@pytest.mark.parametrize("kind", ["file", "hard link"])
async def test_a_file_lasts_as_long_as_its_last_name_wherever_that_is_moved(kind):
    for home in left_by(kind):
        *others, last = await home.files()
        await home.do(*(f"final {name}" for name in others), f"mv {last} f")
        assert await home.files() == {"f": "text"}
        assert kind == "hard link" or await by_alias(home) == "text"
        caps = (await home.entries())["f"].caps
        await home.do("final f")
        assert {await by_alias(home), *[await home.shown(cap) for cap in caps]} == {None}


async def shown_as_directory(home, grid, name):
    entry = (await home.entries()).get(name)
    shown = entry and entry.counted and not (entry.register and await lives_elsewhere(grid, entry))
    await grid.chores.close()
    return bool(shown)


@pytest.mark.parametrize("names", [["a/d", "b/d"], ["b/d", "a/d"]])
async def test_a_mount_shows_a_moved_directory_under_exactly_one_name(names):
    for home in left_by("directory"):
        await home.do("alias top .")
        (real,) = [name for name in names if await shown_as_directory(home, home.session(), name)]
        assert [name for name, entry in (await home.entries()).items() if name in names and entry.counted] == [real]
        cap = await home.cap(f"{real}/f")
        await home.do(f"final {real}")
        assert await home.shown(cap) is None


@pytest.mark.parametrize("name", ["a/d", "b/d"])
async def test_it_keeps_programs_out_of_one_whose_other_name_is_out_of_reach(name):
    homes = [home for home in left_by("directory") if {"a/d", "b/d"} <= {*await home.entries()}]
    assert {await shown_as_directory(home, home.session(secret=b"sam's"), name) for home in homes} == {False}


async def test_a_second_name_keeps_its_directory_alive():
    home = left_by("second name")[-1]
    assert [await shown_as_directory(home, home.session(), name) for name in ("a/d", "b/d")] == [True, False]
    await home.do("final a/d", "mv b/d d")
    assert await home.files() == {"d/f": "text"} and await shown_as_directory(home, home.session(), "d")
    cap = await home.cap("d/f")
    await home.do("final d")
    assert await home.shown(cap) is None


async def test_until_it_is_converted_to_a_link():
    home = left_by("second name")[-1]
    cap = await home.cap("a/d/f")
    await home.do("rm-r b/d", "ln a/d b/d")
    assert await home.cap("b/d/f") == cap and await shown_as_directory(home, home.session(), "a/d")
    await home.do("final a/d")
    assert await home.shown(cap) is None


async def test_a_search_that_too_few_servers_answer_does_not_pass_for_one_that_found_no_name(monkeypatch):
    async def fail(_):
        raise UnavailableError

    *_, home = [home for home in left_by("directory") if {"a/d", "b/d"} <= {*await home.entries()}]
    await home.do("alias top .")
    grid, entry = home.session(), (await home.entries())["b/d"]
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(grid.file(await home.cap("a")), "look", fail)
        await lives_elsewhere(grid, entry)
    assert await shown_as_directory(home, grid, "b/d")


@pytest.mark.parametrize("is_settled", [False, True])
async def test_the_command_takes_a_directorys_move_onto_its_own_other_name_for_a_repeat(is_settled):
    homes = [home for home in left_by("directory") if {"a/d", "b/d"} <= {*await home.entries()}]
    for home in homes:
        if is_settled:
            await home.do("alias top .")
            await shown_as_directory(home, home.session(), "a/d")
        grid = home.session()
        places = SimpleNamespace(path=partial(home.path, grid))
        await dirs._mv(places, SimpleNamespace(sources=["a/d"], target="b/d", force=False))
        await grid.chores.close()
        assert {"a/d", "b/d"} & {*await home.entries()} == {"b/d"}
    assert homes
