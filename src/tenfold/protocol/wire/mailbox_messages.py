"""Passing offers of appends to the device that combines them: see `protocol/file/offers.py`."""

from typing import Annotated

import msgspec

from tenfold.protocol.membership.roster import Key
from tenfold.protocol.wire.message import Message

MAX_COLLECTED = 256
HELD_S = 2.0
"""The longest that a server sits on a `Post`."""

Small = Annotated[bytes, msgspec.Meta(max_length=16 << 10)]
Count = Annotated[int, msgspec.Meta(ge=0)]


class Writer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file's public key, and its signature of the sender's. Only a file's writers may use its mailbox."""

    key: Key
    signature: Annotated[bytes, msgspec.Meta(max_length=64)]


class Post(Message):
    """Keep this offer for a combiner. Without one, the sender only waits for a receipt."""

    writer: Writer
    base: tuple[Count, Key]
    offer: Small
    misses: Count
    """How many versions have gone without it. The highest are collected first."""


class Posted(Message):
    """Answers a Post with a combiner's version or base, or by making its sender the combiner, or with nothing."""

    header: Small = b""
    receipt: Small = b""
    combines: bool = False
    is_pending: bool = False
    """Instead of nothing: a combiner says that it is still at work, so post again."""


class Collect(Message):
    """Send the offers for this base. Ask for them again if they are for another, and wait while they keep coming."""

    writer: Writer
    base: Small
    quiet_ms: Count
    part: Count = 0
    parts: Annotated[int, msgspec.Meta(ge=1, le=8)] = 1
    """So many are sent together, and each gets its part of the offers. One long reply would first need a stream."""


class Collected(Message):
    offers: Annotated[list[Small], msgspec.Meta(max_length=MAX_COLLECTED)]


class Confirm(Message):
    """The combiner has finished. If it has saved a version, pass that on."""

    writer: Writer
    header: Small = b""
    receipt: Annotated[bytes, msgspec.Meta(max_length=32)] = b""
    is_pending: bool = False
    """It has not finished yet, and needs no successor."""


MailboxRequest = Post | Collect | Confirm
MailboxReply = Posted | Collected
