"""Messages that find and mend missing shares. Nothing in them is believed: they only say where to look."""

from typing import Annotated

import msgspec

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.protocol.message import Message
from tenfold.protocol.roster import Key
from tenfold.protocol.view import Slot

MAX_SUPPLY_CHUNKS = 256


class Supply(Message):
    """A server's Fetch. It keeps to the sender's bandwidth limit and, unless `pressing`, waits for members' traffic."""

    index: Key
    version: Key
    share: Slot
    first: Annotated[int, msgspec.Meta(ge=0, le=MAX_CHUNKS)]
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SUPPLY_CHUNKS)]
    pressing: bool


class Mend(Message):
    """Get this share of the newest recoverable version now: as its holder, or as a spare if nobody else has it.

    Answered by Done, by Mending if it takes a while, or by a refusal with the cause.
    """

    index: Key
    share: Slot


class Mending(Message):
    pass


class Hurry(Message):
    """Replace this file's absent holders now. Answered by Done once they are, or cannot be."""

    index: Key


RepairRequest = Supply | Mend | Hurry
RepairReply = Mending
