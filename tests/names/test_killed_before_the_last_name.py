"""A command on a hard link dies, and later the file's last name goes."""

import pytest

from tenfold.client.directory.links.removed_links import RemovedLinkError
from tests.members.household import cut_off

LINKED = "mkdir a", "mkdir b", "put a/f old", "ln a/f b/l", "put n n"
REMOVED = *LINKED, "rm b/l"


async def look(home, name):
    """Through the read cap, which finishes nobody's work."""
    return await (home.session().path(home.top.read_cap()) / name).find()


@pytest.mark.parametrize(
    ("first", "killed", "then"),
    [
        (LINKED, "rm b/l", ["final a"]),
        (LINKED, "final b/l", ["final a"]),
        (LINKED, "rm b/l", ["rm a/f", "empty a"]),
        (LINKED, "final b/l", ["rm a/f", "empty a"]),
        (REMOVED, "restore b/l", ["final a/f"]),
    ],
)
async def test_its_caps_end_or_the_member_is_told_that_they_work(first, killed, then, caplog):
    gone = 0
    async for home in cut_off(first, killed):
        cap = (await look(home, "a/f")).cap
        if not await look(home, "b/l"):
            gone += 1
            caplog.clear()
            await home.do(*then[:-1])
            if error := await home.run(then[-1]):
                assert isinstance(error, RemovedLinkError) and "'b/l'" in str(error)
                await home.do("empty b", then[-1])
            assert await home.shown(cap) is None or "caps" in caplog.text
    assert gone > 2
