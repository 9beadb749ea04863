"""Directories that an earlier release wrote can be rearranged and removed."""

import json

import pytest

import tenfold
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
        assert servers.cli("ls", "home:").text.splitlines() == ["empty", "ledger", "link 03"]
        for place in ("home:sparse", "home:été/notes.txt"):
            with pytest.raises(tenfold.NotFoundError):
                grid.open(frozen.files[place]["caps"][1]).read()
        wait_for(lambda: used() < before - sparse_bytes)
