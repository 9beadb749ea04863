"""Where a folder left off, so that its next start need not ask about every file.

The bookmark says: when the change logs stood at these positions, the grid had what the record has, except at the
*unsettled* paths. The record adds each path whose grid's side it changes to those, in the same commit. So the claim
holds whenever the process dies, and a start reads only those paths, and what the logs have named since.

It is only as good as the hints. What nobody announced is found by the sweep, and no step relies on it meanwhile.
"""

from typing import NamedTuple

import msgspec

from tenfold.frontends.sync.grid.changes import Position
from tenfold.frontends.sync.memory.record import Record

LEAST_PATHS = 1000
"""A smaller folder checks every file within seconds, which also finds what nobody announced."""
_NOTE = "bookmark"


class Bookmark(NamedTuple):
    positions: dict[bytes, Position]
    unsettled: dict[str, bool]
    """With whether the record has changed it since. Its hint may then not have been sent."""


def read_bookmark(record: Record) -> Bookmark | None:
    if len(record.synced) < LEAST_PATHS or _NOTE not in record.notes:
        return None
    return Bookmark(msgspec.msgpack.decode(record.notes[_NOTE], type=dict[bytes, Position]), dict(record.unsettled))


def move_bookmark(record: Record, positions: dict[bytes, Position], unsettled: set[str]) -> None:
    """Every hint up to these positions must have been followed, and all of this device's own be sent."""
    if len(record.synced) >= LEAST_PATHS:
        record.settle_all_but(unsettled, _NOTE, msgspec.msgpack.encode(dict(sorted(positions.items()))))
    elif len(record.unsettled) > LEAST_PATHS:
        record.settle_all_but(set(), _NOTE, msgspec.msgpack.encode({}))
