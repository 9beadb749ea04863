"""Messages that find and mend missing shares. Nothing in them is believed: they only say where to look."""

from typing import Annotated

import msgspec

from tenfold.format.chunks import MAX_CHUNKS, TOTAL_SHARES
from tenfold.protocol.file.state import DIGEST_BYTES
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Key
from tenfold.protocol.membership.view import Number, Record, Slot
from tenfold.protocol.wire.group_messages import Bucket
from tenfold.protocol.wire.message import Message

MAX_SUPPLY_CHUNKS = 256
MAX_TALLIES = 4096
MAX_BUCKET_RANGES = 1024
MAX_ITEMS = 1024
ID_BYTES = 8


class Tally(Record, frozen=True):
    group: Group
    digest: Annotated[bytes, msgspec.Meta(max_length=DIGEST_BYTES)]
    files: Number
    current: Number
    """How many of the files it holds a share of that is not known to be superseded."""


class Compare(Message):
    """The sender's tallies of groups that both servers hold. The answer has the receiver's."""

    tallies: Annotated[list[Tally], msgspec.Meta(max_length=MAX_TALLIES)]


class Inventory(Message):
    """The files held in these ranges of buckets whose indexes are above `after`. Answered by Stock."""

    buckets: Annotated[list[tuple[Bucket, Bucket]], msgspec.Meta(max_length=MAX_BUCKET_RANGES)]
    after: Annotated[bytes, msgspec.Meta(max_length=32)] = b""


class Item(Record, frozen=True):
    """The newest version held of a file, by its number and the start of its id, and the number known to be saved."""

    index: Key
    sequence: int
    version: Annotated[bytes, msgspec.Meta(min_length=ID_BYTES, max_length=ID_BYTES)]
    floor: int


class Stock(Message):
    items: Annotated[list[Item], msgspec.Meta(max_length=MAX_ITEMS)]
    more: bool


class Shelter(Message):
    """Keep spare copies of this share of a group's files, because its holder is away and cannot be replaced."""

    group: Group
    share: Slot
    absent: Annotated[list[Slot], msgspec.Meta(max_length=TOTAL_SHARES)]


class Supply(Message):
    """A server's Fetch. It waits its turn by `danger.rank`, within the bandwidth limit and after members' traffic."""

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


class Mending(Message):
    pass


class Hurry(Message):
    """Replace this file's absent holders now. Answered by Done once they are, or cannot be."""

    index: Key


RepairRequest = Compare | Inventory | Shelter | Supply | Mend | Hurry
RepairReply = Compare | Stock | Mending
