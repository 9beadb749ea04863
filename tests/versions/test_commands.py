"""The commands and the blocking API for earlier versions, on real servers."""

import io
import json
import os
import time
from datetime import UTC, datetime

import pytest

import tenfold
from tenfold.client.read.reuse import stream_like


def test_a_file_is_listed_read_and_restored_by_time_and_by_version(shared_grid):
    cli = shared_grid.cli
    cap = cli("put", "-", stdin=b"first").text
    cli("put", "-", cap, stdin=b"the second")
    new, old = json.loads(cli("history", cap, "--json").stdout)
    assert list(old) == ["version", "time", "author", "size"] and (old["size"], new["size"]) == (5, 10)
    assert new["version"] == json.loads(cli("stat", cap, "--json").stdout)["version"]
    assert old["version"][:12] in cli("history", cap).text
    assert (
        cli("get", cap, "--at", old["time"]).text == cli("get", cap, "--version", old["version"][:12]).text == "first"
    )
    for wrong in ("--at", "2001-01-01"), ("--at", "noonish"), ("--version", "0" * 64), ("--version", "x"):
        for command in "get", "restore":
            assert len(cli(command, cap, *wrong, code=2).stderr.splitlines()) == 1
    cli("get", cli("cap", "read", cap).text, "--at", old["time"], code=4)
    cli("restore", cap, "--at", old["time"])
    assert cli("get", cap).text == "first"
    cli("restore", cap, "--version", new["version"])
    cli("history", cap, "--forget")
    assert [one["size"] for one in json.loads(cli("history", cap, "--json").stdout)] == [10]


def test_a_time_whose_version_is_not_kept_fails_unless_partial_is_passed(shared_grid):
    cli = shared_grid.cli
    cap = cli("put", "-", stdin=b"one").text
    cli("append", cap, "-", stdin=b" two")
    time.sleep(2)  # Holders date the end of a version to the second.
    then = datetime.now(UTC).isoformat()
    cli("append", cap, "-", stdin=b" three")
    if len(json.loads(cli("history", cap, "--json").stdout)) == 3:
        pytest.skip("an hour ended between the appends, so both are kept")
    for command in "get", "restore":
        failed = cli(command, cap, "--at", then, code=3)
        nearest = failed.stderr.decode().strip().rpartition(" are ")[2].split(" and ")
        assert not failed.stdout and [cli("get", cap, "--at", one).text for one in nearest] == ["one", "one two three"]
    assert cli("get", cap, "--at", then, "--partial").text == "one"
    cli("get", cap, "--partial", code=2)


def test_a_tree_is_restored_after_a_dry_run(shared_grid):
    cli = shared_grid.cli
    top = cli("mkdir").text
    cli("put", "-", f"{top}/notes", stdin=b"text")
    before = datetime.now(UTC).isoformat()
    cli("put", "-", f"{top}/notes", stdin=b"noise")
    cli("mv", f"{top}/notes", f"{top}/notes.locked")
    cli("put", "-", f"{top}/README", stdin=b"pay")
    plan = cli("restore", top, "--at", before, "--dry-run").text
    assert [line.split()[0] for line in plan.splitlines()] == ["move", "revert", "trash"]
    assert cli("restore", top, "--at", before).text == plan
    assert (cli("ls", top).text, cli("get", f"{top}/notes").text) == ("notes", "text")


def test_the_blocking_api_has_history_and_a_read_cap_still_reuses_a_local_copy(shared_grid):
    async def updated(reader):
        async with reader.snapshot() as version:
            return b"".join([part async for part in stream_like(version, io.BytesIO(data))]), version.fetched_chunks

    with tenfold.connect_blocking(shared_grid.home) as grid:
        file = grid.create(data := os.urandom(2 << 20))
        file.write(0, b"new")
        assert grid.thread.run(lambda: updated(grid.twin.file(file.cap.read_cap())))[1] <= 1
        old = file.history()[1]
        assert file.revision(at=old.time).read() == data
        file.restore(old)
        assert file.read() == data
