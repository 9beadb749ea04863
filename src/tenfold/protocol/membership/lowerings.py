"""The quotas and disks that rosters have lately lowered, as one server remembers them.

Earlier versions give way when a quota or a disk is short, and the keeper's key alone can lower both. So where there are
trustees, a server goes on giving history the former amount until every version that it had then has expired anyway.
A lower quota still stops growth at once, and a smaller disk still loses its part of the groups.

A newcomer has not seen the earlier rosters, so it asks the servers that have been there longest what they remember.
Until enough have answered, and at most for as long, it takes every quota to have been lowered from any size.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self

from tenfold.protocol.file.quorums import LIARS

MOST_LOWERINGS = 4096
"""Further ones share an entry, which counts for every member and disk. So a thief cannot crowd one out."""
_ALL = b""
_UNSEEN = b"?"


class Former(NamedTuple):
    size_bytes: int
    until_s: int | None = None
    """None until the server has read its clock."""

    def counts_at(self, now_s: float) -> bool:
        return self.until_s is None or now_s < self.until_s

    def joined(self, other: Self) -> "Former":
        until_s = None if self.until_s is None or other.until_s is None else max(self.until_s, other.until_s)
        return Former(max(self.size_bytes, other.size_bytes), until_s)


Lowerings = Mapping[bytes, Former]
"""By a member's id or a server's key."""


FOR_A_NEWCOMER: Lowerings = {_UNSEEN: Former(1 << 60)}


def unseen_bytes(lowerings: Lowerings, now_s: float) -> int:
    """What any quota may have been before this server came."""
    return former.size_bytes if (former := lowerings.get(_UNSEEN)) and former.counts_at(now_s) else 0


def learned(own: Lowerings, answers: Sequence[Lowerings | None], latest_s: int) -> Lowerings:
    """What a newcomer remembers once it has asked. None stands for a server that was silent, or could not tell.

    Four must know, so that one of them is honest. If fewer do, as in a new grid, nearly all must have answered.
    Of each further one that knows, up to three, the highest word is left out. So among seven, liars can neither hide a
    lowering nor make one up.
    """
    heard = [one for one in answers if one is not None]
    knowing = [one for one in heard if _UNSEEN not in one]
    if len(knowing) <= LIARS < len(answers) - len(heard):
        return own
    asked, doubted = (knowing, min(LIARS, len(knowing) - LIARS - 1)) if len(knowing) > LIARS else (heard, 0)
    found = {}
    for key in {key for one in asked for key in one} - {_UNSEEN}:
        said = [both for one in asked if (both := [one[place] for place in (key, _ALL) if place in one])]
        sizes = sorted(max(former.size_bytes for former in both) for both in said)
        ends_s = sorted(max(former.until_s or latest_s for former in both) for both in said)
        if len(said) > doubted:
            found[key] = Former(sizes[-doubted - 1], min(latest_s, ends_s[-doubted - 1]))
    return joined({key: former for key, former in own.items() if key != _UNSEEN}, found)


def between(before: Mapping[bytes, int], after: Mapping[bytes, int]) -> Lowerings:
    """A member who is not listed has the quota in their pass, which may be any. So coming and going count too."""
    lowered = {key: Former(size) for key, size in before.items() if after.get(key, -1) < size}
    return lowered | dict.fromkeys(after.keys() - before.keys(), Former(0))


def joined(known: Lowerings, more: Lowerings) -> Lowerings:
    both = dict(known)
    for key, former in sorted(more.items()):
        place = key if key in both or len(both) < MOST_LOWERINGS else _ALL
        both[place] = both.get(place, former).joined(former)
    return both


def dated(lowerings: Lowerings, now_s: int, lasting_s: int) -> Lowerings:
    """Starts the time of the new ones, and forgets those that are over."""
    return {
        key: Former(former.size_bytes, former.until_s or now_s + lasting_s)
        for key, former in lowerings.items()
        if former.counts_at(now_s)
    }


def former_bytes(lowerings: Lowerings, key: bytes, now_s: float) -> int | None:
    """None unless it has lately been lowered."""
    found = (lowerings.get(key), lowerings.get(_ALL))
    return max((one.size_bytes for one in found if one and one.counts_at(now_s)), default=None)
