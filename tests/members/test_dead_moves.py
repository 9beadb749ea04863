"""A move that dies after dropping the old name leaves the new one with the same cap."""

import pytest

from tests.members.household import cut_off

FIRST = ["mkdir a", "mkdir b", "put a/f draft", "save a/f text", "alias cap a/f"]


async def moved():
    """Gives the households in which the file has one name, and that name."""
    async for home in cut_off(FIRST, "mv a/f b/f"):
        if len(names := [*await home.files()]) == 1:
            yield home, names[0]


@pytest.mark.parametrize("saves", [0, 2])
async def test_the_name_gives_the_cap_that_it_gave(saves):
    async for home, name in moved():
        await home.do(*(f"save {name} text{number}" for number in range(saves)))
        assert await home.cap(name) == (cap := await home.session().aliases.get("cap"))
        await home.do(f"save {name} last")
        assert await home.shown(cap) == "last"
        await home.do(f"final {name}")
        assert await home.shown(cap) is None


async def test_so_does_one_that_it_has_replaced():
    async for home in cut_off([*FIRST, "put b/f other", "alias other b/f"], "mv-f a/f b/f"):
        if [*await home.files()] == ["b/f"]:
            assert await home.cap("b/f") == await home.session().aliases.get("other")
            await home.do("save b/f last")
            assert {await home.shown(cap) for cap in (await home.session().aliases.all()).values()} == {"last"}


async def test_unsharing_ends_that_cap_and_mends_its_alias():
    async for home, name in moved():
        old = await home.session().aliases.get("cap")
        await home.do(f"unshare {name}")
        assert (await home.shown(old), await home.shown(await home.session().aliases.get("cap"))) == (None, "text")
