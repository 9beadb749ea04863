"""What a holder remembers of the claims that it has granted: which versions it knew in time, and which only late.

A version is *late* at a holder that granted a higher claim before it heard of it. The grant denied the version, and the
claim has barred an acknowledgement ever since. A copy that comes by repair looks the same afterwards as one that was
acknowledged, so only this record tells them apart. `reading.py` decides by it.

The record holds for one tenure. It survives restarts, but a stand-in that had the slot meanwhile may have acknowledged
what this server could not. A holder with no record of a claim that it holds is *unsure* of the versions below it.
"""

from collections.abc import Iterable

import msgspec

from tenfold.format.statements import Header, Version
from tenfold.protocol.membership.view import Standing

WITH_VIEW = 0
"""No view has this stamp, so the standing that answers it has the view, which the functions here need."""


class Grant(msgspec.Struct, frozen=True, array_like=True, gc=False):
    slot: int
    tenure: int
    sequence: int
    """The highest number that it has granted as a witness in this tenure. Zero if it has only adopted a claim."""
    in_time: tuple[bytes, ...]
    """The ids of the unconfirmed versions that it knew then, and that were not late."""
    unsure: tuple[bytes, ...] = ()
    """Those of them that an earlier tenure may have got late."""


def noted(
    last: Grant | None, claimed: int, sequence: int, known: Iterable[Header], floor: Version, standing: Standing
) -> Grant | None:
    """The record after granting a claim. `claimed` is the number of the one that was held before."""
    if not (tenure := _tenure(standing)):
        return last
    unconfirmed = [header for header in known if header.version > floor]
    left_out = set(late(last, unconfirmed, floor, standing))
    in_time = tuple(header.id for header in unconfirmed if header.id not in left_out)
    return Grant(*tenure, sequence, in_time, tuple(unsure(last, claimed, unconfirmed, floor, standing)))


def late(grant: Grant | None, known: Iterable[Header], floor: Version, standing: Standing) -> list[bytes]:
    """The ids of the late ones among the versions that a holder knows."""
    if not (grant and is_current(grant, standing)):
        return []
    below = (header for header in known if floor < header.version and header.sequence < grant.sequence)
    return [header.id for header in below if header.id not in grant.in_time]


def unsure(
    grant: Grant | None, claimed: int, known: Iterable[Header], floor: Version, standing: Standing
) -> list[bytes]:
    """The ids of those that may have been in time or late."""
    below = [header.id for header in known if floor < header.version and header.sequence < claimed]
    return [one for one in below if one in grant.unsure] if grant and is_current(grant, standing) else below


def without_late(grant: Grant, header: Header) -> Grant:
    """Taking a denial back is always safe, as long as the holder does not pass for one that was in time."""
    if header.id in grant.in_time or header.sequence >= grant.sequence:
        return grant
    return msgspec.structs.replace(grant, in_time=(*grant.in_time, header.id), unsure=(*grant.unsure, header.id))


def is_current(grant: Grant | None, standing: Standing) -> bool:
    """Whether it is of this tenure. Then the holder's receipt counts under the present stamp too."""
    return grant is not None and (grant.slot, grant.tenure) == _tenure(standing)


def _tenure(standing: Standing) -> tuple[int, int] | None:
    """A server that has yet to catch up counts for no claim, and does not know what its slot has acknowledged."""
    if standing.witness and standing.view:
        return standing.slot, standing.view.bids[standing.slot].tenure.number
    return None
