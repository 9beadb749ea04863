"""A command on a hard link dies, and later the file's last name goes."""

import pytest

from tests.members.household import cut_off

LINKED = "mkdir a", "mkdir b", "put a/f old", "ln a/f b/l", "put n n"
REMOVED = *LINKED, "rm b/l"


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def look(home, name):
    """Through the read cap, which finishes nobody's work."""
    return await (home.session().path(home.top.read_cap()) / name).find()


COUNTED = known("the link is still counted")


@pytest.mark.parametrize(
    ("first", "killed", "then"),
    [
        (LINKED, "rm b/l", ["final a"]),
        (LINKED, "final b/l", ["final a"]),
        pytest.param(LINKED, "rm b/l", ["rm a/f", "empty a"], marks=COUNTED),
        pytest.param(LINKED, "final b/l", ["rm a/f", "empty a"], marks=COUNTED),
        pytest.param(REMOVED, "restore b/l", ["final a/f"], marks=COUNTED),
    ],
)
async def test_its_caps_end_or_the_member_is_told_that_they_work(first, killed, then, caplog):
    gone = 0
    async for home in cut_off(first, killed):
        cap = (await look(home, "a/f")).cap
        if not await look(home, "b/l"):
            gone += 1
            caplog.clear()
            await home.do(*then)
            assert await home.shown(cap) is None or "caps" in caplog.text
    assert gone > 2


@known("a copy that is there is never made again")
@pytest.mark.parametrize("killed", ["mv-f n a/f", "unshare a/f"])
async def test_a_removed_link_comes_back_with_what_was_saved_after_an_ending_that_died(killed):
    edited = 0
    async for home in cut_off(REMOVED, killed):
        if (entry := await look(home, "a/f")).register and await home.shown(entry.cap) == "old":
            edited += 1
            await home.do("put a/f newer", "final a/f", "restore b/l")
            assert (await home.files())["b/l"] == "newer"
    assert edited > 2


@known("only whoever makes the copy says so")
async def test_a_repeated_unshare_says_that_a_copy_stays(caplog):
    async for home in cut_off(REMOVED, "unshare a/f"):
        if (await look(home, "a/f")).register:
            caplog.clear()
            await home.do("unshare a/f")
            assert "a copy of 'f' stays" in caplog.text
