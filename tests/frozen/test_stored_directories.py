"""Directories that an earlier release wrote can be rearranged and removed."""

import json

import pytest

import tenfold
from tenfold.format.caps import parse_cap
from tenfold.format.deed import owner_of
from tests.frozen.archive import store_of
from tests.live_grid import LiveGrid, wait_for


def test_old_entries_are_moved_linked_and_freed(frozen):
    def used():
        return json.loads(servers.cli("usage", "--json").stdout)["used_bytes"]

    with LiveGrid(frozen.folder) as servers, tenfold.connect_blocking(servers.home) as grid:
        before, sparse_bytes = used(), grid.open("home:sparse").stat().size
        servers.cli("mv", "home:été/notes.txt", "home:été/many/link 03", "home:")
        servers.cli("ln", "home:sparse", "home:été/many/again")
        servers.cli("rm", "home:sparse")
        assert grid.open("home:notes.txt").read() == b"sow in May\n"
        assert grid.path("home:notes.txt").entry().mode == 0o640
        assert grid.open("home:été/many/again").stat().size == sparse_bytes
        servers.cli("rm", "-r", "home:été", "home:notes.txt")
        servers.cli("trash", "empty", "home:")
        assert servers.cli("ls", "home:").text.splitlines() == ["empty", "ledger", "link 03"]
        for place in ("home:sparse", "home:été/notes.txt"):
            with pytest.raises(tenfold.NotFoundError):
                grid.open(frozen.files[place]["caps"][1]).read()
        wait_for(lambda: used() < before - sparse_bytes)


async def test_a_file_that_an_earlier_release_deleted_is_no_longer_charged(frozen):
    deleted, seen = parse_cap(frozen.deleted).index, 0
    for holder in frozen.files["home:ledger"]["holders"]:
        async with store_of(frozen.folder, holder) as store:
            if not (head := (await store.load(deleted)).head):
                continue
            seen, owner = seen + 1, owner_of(head.deed).key
            others = [index for index, _ in store.heads(b"", b"\xff" * 33, 1000) if index != deleted]
            assert store.usage(owner) == sum([(await store.load(index)).charges().get(owner, 0) for index in others])
    assert seen
