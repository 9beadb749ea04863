"""Usage, and that no command leaves space behind however it ends. On real servers, through the commands."""

import json
import os
import random
import signal
import subprocess
import time

import pytest

import tenfold
from tenfold.client.directory.removal import births
from tests.live_grid import TENFOLD, wait_for
from tests.operations.test_cooperative import Member

HEADER_BYTES = 5700
HOME_BYTES = HEADER_BYTES + 4096
"""With the page of its alias."""


def used(member):
    return json.loads(member("usage", "--json").stdout)["used_bytes"]


def test_usage_is_shown_and_the_refusal_has_numbers(shared_grid):
    member = Member(shared_grid, "counted", quota="5 MB")
    wait_for(lambda: member("usage").text == "15.5 kB of 5 MB used, 4.98 MB free")  # The aliases and home:.
    cap = member("put", "-", stdin=os.urandom(4_000_000)).text
    wait_for(lambda: 4_000_000 < used(member) < 4_015_000 + HOME_BYTES)
    assert member("usage").text.startswith("4.02 MB of 5 MB used, 97")
    refusal = member("put", "-", stdin=os.urandom(1_020_000), code=4).stderr.decode()
    assert "4.02 MB of 5 MB are used, and this needs 1.03 MB more" in refusal
    member("rm", cap)
    wait_for(lambda: used(member) <= HEADER_BYTES + HOME_BYTES)


@pytest.mark.parametrize("final", [False, True])
async def test_making_and_deleting_files_costs_nothing_lasting(shared_grid, final, monkeypatch):
    monkeypatch.setattr(births, "MOMENT_US", 3600 * 10**6)  # However busy the machine is, the files are temporary.
    member = Member(shared_grid, f"churning {final}", quota="1 MB")
    async with tenfold.connect(member.home) as grid:
        journal = grid.path((await grid.create(directory=True)).cap) / "journal"
        for _ in range(1_000_000 // HEADER_BYTES + 20):
            await journal.create(b"rollback")
            await journal.remove(final=final)
        await journal.parent.empty_trash()
    lists_bytes = 0 if final else 2 * (HEADER_BYTES + 4096)  # The trash, and the member's list of trashes.
    wait_for(lambda: used(member) <= 2 * HEADER_BYTES + 4096 + HOME_BYTES + lists_bytes)  # Each keeps a page.


def test_names_can_be_moved_and_removed_when_the_quota_is_full(shared_grid):
    member = Member(shared_grid, "full", quota="1 MB")
    with tenfold.connect_blocking(member.home) as grid:
        root = grid.path(grid.create(directory=True).cap)
        (root / "empty").mkdir()
        shared = (root / "small").create(b"small")
        (root / "large").create(data := os.urandom(900_000))
        with pytest.raises(tenfold.RefusedError, match="quota"):
            for number in range(100):
                (root / str(number)).create(b"x")
        (root / "large").rename(root / "empty" / ("long" * 60))
        (root / "empty" / ("long" * 60)).rename(root / "small")
        assert shared.read() == data
        (root / "small").remove(final=True)
    wait_for(lambda: used(member) < 100_000)


def test_commands_that_are_killed_at_any_moment_leave_nothing_behind(shared_grid, tmp_path, restart_timeout):
    rng, member = random.Random(0), Member(shared_grid, "killed")
    for number in range(60):
        (path := tmp_path / "tree" / f"d{number % 4}" / f"f{number}").parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(rng.randbytes(rng.randrange(20_000)))
    member("alias", "create", "work")
    member("put", tmp_path / "tree/d0/f0", "work:first")
    member("rm", "work:first")  # That begins the trash and the member's list of trashes, which stay.
    member("trash", "empty", "work:")
    wait_for(
        lambda: used(member) <= 4 * HEADER_BYTES + 3 * 4096 + HOME_BYTES
    )  # The directory, trash and list have pages.
    before = used(member)

    started = time.monotonic()
    member("usage")
    printed, starting_s = [], time.monotonic() - started
    for command in [
        ["cp", "-r", tmp_path / "tree", "work:"],
        ["put", tmp_path / "tree/d0/f0", "work:new"],
        ["ln", "work:new", "work:tree/d1/link"],
        ["mv", "-f", "work:tree/d2/f2", "work:tree/d3/f3"],
        ["mv", "work:tree/d0", "work:moved"],
        ["mkdir", "-p", "work:a/b/c"],
        ["put", tmp_path / "tree/d0/f0"],
        ["rm", "--final", "work:new", "work:a/b/c"],
        ["rm", "-r", "--final", "work:tree"],
    ]:
        delay_s = starting_s / 2
        while True:  # Each try lives a little longer, until one gets to its end.
            process = subprocess.Popen([*TENFOLD, *command, "--home", member.home], stdout=subprocess.PIPE)
            time.sleep(delay_s)
            process.send_signal(rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGINT]))
            printed += process.communicate()[0].decode().split()
            if process.returncode in (0, 2):  # An earlier try may have done it already.
                break
            delay_s *= rng.uniform(1.02, 1.12)
        member("ls", "-r", "-l", "work:")
        restart_timeout()  # A command's tries add up to about 15 times its last, so nine do not fit one limit.

    member("rm", "-r", "--final", *(f"work:{name}" for name in member("ls", "work:").text.split()))
    printed += [line.split()[0] for line in member("tidy").text.splitlines()]
    member("rm", *set(printed))
    wait_for(lambda: used(member) == before)
    assert member("tidy").text == ""
