"""When a former holder may free its share of an earlier version. `model/handing.py` checks this.

The *giver* names its versions, and the slot's holder gives a verdict on each. A version is freed only on proof:

1. The holder has that share, whole and on its disk, and has read it back.
2. The version has given way there, to its owner's allowance or to the limit on a file's versions. While the giver
   remembers a higher quota, of which the holder may not know, this means only that the holder has no room.
3. A saved header has erased it, or it has expired by the giver's own clock. Those are rules of `keeping.py`.
4. The giver has taken another slot of the group, and seven holders have different shares of the version whole.
   A shelf has one share of a file, so servers that have swapped slots would otherwise wait for each other.
   One that has yet to swap counts only for givers with lower keys, so no two count on each other.
   Four of those seven are honest, which is enough to vouch for the version and to rebuild it.

A holder that lies costs only its own share. Silence, an empty list, a full disk and any number of failed tries prove
nothing, so the giver keeps the version and says what it waits for. It stops waiting, and still keeps the version,
once fewer than three shares can be left: on those that list it, and on silent holders and former holders. Retired
ones that lost their slots before the giver do not count, so of those who have a version only the last two can misjudge.
"""

import enum
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tenfold.format.chunks import NEEDED_SHARES
from tenfold.protocol.file.quorums import WRITE_QUORUM


class Custody(enum.IntEnum):
    """A holder's verdict on one version."""

    WHOLE = 0
    GAVE_WAY = 1
    CURRENT = 2
    """It has the version, but not yet as an earlier one."""
    LACKING = 3
    NO_ROOM = 4
    SWAPPING = 5
    """Its shelf has another share, which it first has to hand over."""
    EARLY = 6
    """Its share of the current version has to come first."""


class Spread(NamedTuple):
    """Where a version is, by the word of every server that may have it."""

    firm: int
    """By `firm_shares`."""
    listed: int
    """How many servers have it at all, with the giver."""
    silent: int


class Fate(enum.Enum):
    FREED = enum.auto()
    OWED = enum.auto()
    LEFT_OVER = enum.auto()
    """It stays, but nobody waits for it."""


def firm_shares(giver: bytes, holders: Sequence[bytes], whole: Mapping[bytes, int]) -> int:
    """Rule 4, given the share of each server that lists the version whole."""
    return len({share for key, share in whole.items() if holders[share] == key or (key in holders and key > giver)})


def understood(custody: Custody, *, has_former_quota: bool) -> Custody:
    """Rule 2."""
    return Custody.NO_ROOM if custody is Custody.GAVE_WAY and has_former_quota else custody


def fate(custody: Custody, spread: Spread | None, *, is_current: bool, has_other_slot: bool) -> Fate:
    """A version that `is_current` on the giver is in the file's state. That has its own proof, in `surplus.py`."""
    if custody in (Custody.WHOLE, Custody.GAVE_WAY) or (is_current and custody is Custody.CURRENT):
        return Fate.FREED
    if spread and has_other_slot and spread.firm >= WRITE_QUORUM:
        return Fate.FREED
    if spread and custody is not Custody.CURRENT and spread.listed + spread.silent < NEEDED_SHARES:
        # Nobody can read it, and it must not keep the versions that can be read off the shelf.
        return Fate.FREED if has_other_slot else Fate.LEFT_OVER
    return Fate.OWED
