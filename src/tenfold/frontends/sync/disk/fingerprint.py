"""One number for all that a folder syncs, by which `--status` sees that it has changed since the last scan.

It is the sum of a number for each path.
"""

import os
import stat
import zlib
from collections.abc import Container, Iterator
from pathlib import Path

from tenfold.base.database_files import DUCKDB_LOGS
from tenfold.client.directory.names import fold
from tenfold.frontends.sync.disk import databases
from tenfold.frontends.sync.disk.content import stamp_of
from tenfold.frontends.sync.leaving_out.ignoring import Rules, read_lists
from tenfold.frontends.sync.reporting.health import printable
from tenfold.frontends.sync.trees import TOP, child_of


def of_disk(top: Path, left_out: Container[str]) -> int:
    """It reads no file but lists and side files. `left_out` has paths as the status shows them."""
    return of_one(TOP) + sum(_parts(str(top), left_out))


def _parts(top: str, left_out: Container[str]) -> Iterator[int]:
    waiting = [(TOP, top, Rules())]
    for directory, at, outer in waiting:
        lists = read_lists(directory, at, names := os.listdir(at))
        rules = Rules({**outer.lists, **lists}) if lists else outer
        for name in names:
            path, found = child_of(directory, fold(name)), os.lstat(place := os.path.join(at, name))
            if printable(path) in left_out or rules.rule_for(path, stat.S_ISDIR(found.st_mode)):
                continue
            if stat.S_ISDIR(found.st_mode):
                waiting.append((path, place, rules))
                yield of_one(path)
            elif stat.S_ISLNK(found.st_mode):
                yield of_one(path, content=os.fsencode(os.readlink(place)))
            elif stat.S_ISREG(found.st_mode) and (name.endswith(DUCKDB_LOGS) or not databases.is_companion(place)):
                # A `.wal` that the status has not left out is new, or synced (`databases.stays_synced`).
                logs = "-wal", *(ending for ending in DUCKDB_LOGS if printable(path + ending) in left_out)
                yield of_one(path, stamp_of(found)) + any(databases.is_live_log(place + ending) for ending in logs)


def of_one(path: str, stamp: str = "", content: bytes = b"") -> int:
    """Without the inode, which some disks change at each mount."""
    return zlib.crc32(os.fsencode(f"/{path}/{stamp.rpartition(':')[0]}") + (b"" if stamp else content))
