"""A refusal on real servers leaves nothing that a command or a synced folder could take for a change."""

import json
import os

from tests.live_grid import wait_for


def set_disks(grid, size):
    for index in range(10):
        settings = grid.settings_folder(index) / "server.conf"
        kept = [line for line in settings.read_text().splitlines() if not line.startswith("disk")]
        settings.write_text("\n".join([*kept, f"disk = {size}", ""]))
    grid.restart(*range(10))


def test_refused_edits_are_applied_once_when_there_is_room_again(make_grid, tmp_path):
    grid, more = make_grid(), os.urandom(20_000)
    grid.cli("alias", "create", "home")
    (folder := tmp_path / "folder").mkdir()
    (folder / "notes").write_bytes(b"notes")
    grid.cli("sync", "home:", folder, "--once")
    ledger = grid.cli("put", "-", stdin=b"ledger").text
    large = grid.cli("put", "-", stdin=os.urandom(30 * 10**6)).text
    wait_for(lambda: len(grid.holders(large)) == 10)
    version = json.loads(grid.cli("stat", ledger, "--json").text)["version"]

    set_disks(grid, "12 MB")
    (folder / "notes").write_bytes(more)
    append = "append", ledger, "-", "--if-version", version, "--once", "till:1"
    failed = grid.cli(*append, stdin=more, code=None)
    assert failed.returncode == 4 and b"disks are full" in failed.stderr
    assert b"disks are full" in grid.cli("sync", "home:", folder, "--once", code=None).stderr

    set_disks(grid, "3 TB")
    wait_for(lambda: not grid.cli(*append, stdin=more, code=None).returncode)
    assert grid.cli("get", ledger).stdout == b"ledger" + more
    assert b"conflict" not in grid.cli("sync", "home:", folder, "--once").stderr
    assert grid.cli("ls", "home:").text == "notes" and grid.cli("get", "home:notes").stdout == more
