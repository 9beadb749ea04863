"""What it takes to replace the keeper. See `membership/keepers.py` and `membership/enrolment.py`.

A request with `successions` is for their last keeper alone, whom the server need not have heard of yet.
"""

from typing import Annotated

import msgspec

from tenfold.protocol.membership.enrolment import Badge, Enrolment, Marks
from tenfold.protocol.membership.keepers import KeeperTerm, Key, Successions
from tenfold.protocol.membership.placement import BUCKET_BITS, Group
from tenfold.protocol.membership.view import Number
from tenfold.protocol.wire.message import Message

PAGE_ENROLMENTS = 1024


class Enrol(Message):
    """From a member. Done means that it is on disk."""

    own_key: Key
    badge: Badge


class GetKeys(Message):
    successions: Successions


class OwnKeys(Message):
    own_key: Key | None
    roster: Number
    roster_mark: bytes
    bits: Number
    in_views: tuple[Key, ...]
    """Every server that its groups' views and their certificates name."""
    has_left: bool = False


class GetNews(Message):
    """Answered with `News` that has the changes of address, or else the whole roster."""

    successions: Successions
    roster: bool


class GetEnrolments(Message):
    successions: Successions
    start: Number = 0
    count: Annotated[int, msgspec.Meta(ge=1, le=PAGE_ENROLMENTS)] = PAGE_ENROLMENTS


class ShareEnrolments(Message):
    """From a server, for those of members whose ids fall in these groups."""

    groups: Annotated[tuple[Group, ...], msgspec.Meta(max_length=1 << BUCKET_BITS)]
    start: Number
    leaving: bool
    """The receiver should see whether it lacks any of the sender's."""


class Enrolments(Message):
    enrolments: list[Enrolment]
    next: Number
    """Where to go on, or 0 at the end."""
    leaving: bool = False


class PutInherited(Message):
    """Ahead of the roster that names the list, so that no member has to wait for it."""

    successions: Successions
    marks: Marks


class GetInherited(Message):
    """A server or a member needs no successions to ask."""

    successions: Successions
    term: KeeperTerm


class InheritedMarks(Message):
    marks: Marks


KeeperRequest = Enrol | GetKeys | GetNews | GetEnrolments | ShareEnrolments | PutInherited | GetInherited
KeeperReply = OwnKeys | Enrolments | InheritedMarks
