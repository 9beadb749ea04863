"""Stores shares, links and a hold: `python -m tests.frozen.make_sharing tests/frozen/sharing/RELEASE.tar.xz`.

It is apart from `make.py`'s, whose disks were lost: release 0.8.0 could neither share nor link after that.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

from tests.frozen.archive import EXPECTED_FILE, pack
from tests.frozen.make import QUIET_S
from tests.live_grid import LiveGrid
from tests.operations.test_cooperative import Member, coop, publish
from tests.shared_clock import shared_clock


def fill(grid, clock):
    coop(grid, "gateway", "https://gateway.example.org", "--page", "https://example.org/links")
    publish(grid)
    olga, jun, sam = (Member(grid, name) for name in ("olga", "jun", "sam"))
    for name in "team", "public":
        olga("mkdir", f"home:{name}")
        olga("put", "-", f"home:{name}/plan", stdin=b"first plan")
    olga("put", "-", "home:held", stdin=b"at midnight")
    for name, other in ("jun", jun), ("sam", sam):
        other("share", "accept", olga("share", "add", "--write", "home:team", name).text.splitlines()[-1])
    clock.set(34)
    olga("put", "-", "home:held", stdin=b"afterwards")
    olga("history", "home:held", "--forget")
    jun("put", "-", "team:plan", stdin=b"second plan")
    sams_cap = sam("cap", "write", "team:").text
    olga("share", "remove", "home:team", "sam")
    links = [olga("link", "create", "home:public", *options).text for options in ([], ["--follow"])]
    olga("repair", "-r", "home:")
    time.sleep(QUIET_S)
    return {"midnight": clock.at(24), "sams_cap": sams_cap, "links": links}


def main(archive):
    assert not archive.exists(), "an archive is never replaced"
    with tempfile.TemporaryDirectory() as scratch, shared_clock(Path(scratch, "clock"), 12) as clock:
        with LiveGrid(Path(scratch, "grid")) as grid:
            expected = fill(grid, clock)
        (grid.folder / EXPECTED_FILE).write_text(json.dumps(expected, indent=2))
        pack(grid.folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
