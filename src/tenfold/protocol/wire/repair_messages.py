"""Messages that find and mend missing shares. Nothing in them is believed: they only say where to look."""

from typing import Annotated

import msgspec

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.protocol.membership.roster import Key
from tenfold.protocol.membership.view import Number, Slot
from tenfold.protocol.wire.message import Message

MAX_SUPPLY_CHUNKS = 256


class Supply(Message):
    """A server's Fetch. It waits its turn by `danger.turn_at_source`, within the limit and after members' traffic."""

    index: Key
    version: Key
    share: Slot
    first: Annotated[int, msgspec.Meta(ge=0, le=MAX_CHUNKS)]
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SUPPLY_CHUNKS)]
    rank: Number


class Mend(Message):
    """Get this share of the newest recoverable version now: as its holder, or as a spare if nobody else has it.

    Answered by Done, by Mending if it takes a while, or by a refusal with the cause.
    """

    index: Key
    share: Slot
    awaited: bool = True
    """Otherwise it takes its turn among the other repairs, and a share that is there is not read for rot."""


class Verify(Message):
    """Read these chunks back, in each version of this share from that number on. Answered by Done if all are sound.

    Only the slot's holder may say so, and only of copies that would survive a power cut.
    """

    index: Key
    sequence: Number
    share: Slot
    first: Annotated[int, msgspec.Meta(ge=0, le=MAX_CHUNKS)]
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SUPPLY_CHUNKS)]


class Mending(Message):
    pass


class Hurry(Message):
    """Replace this file's absent holders now. Answered by Done once they are, or cannot be."""

    index: Key


RepairRequest = Supply | Mend | Verify | Hurry
RepairReply = Mending
