"""Messages with which fellow holders find out where their files differ. `server/compare/` says how they are used."""

from typing import Annotated

import msgspec

from tenfold.format.chunks import HASH_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import MAX_SEQUENCE, Claim, Header, parse_statement
from tenfold.protocol.file.locks import Lock
from tenfold.protocol.file.state import Copy, Fence, FileState
from tenfold.protocol.file.summary import SUMMARY_BYTES
from tenfold.protocol.file.twins import Votes
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Key
from tenfold.protocol.membership.view import Number, Record, Slot
from tenfold.protocol.wire.message import Message

CELL_BITS = 6
CELLS = 1 << CELL_BITS
MAX_RANGE_BITS = 56
MAX_RANGE_FILES = 4096
MAX_STATES = 128
MAX_CHANGED = 512
MAX_TALLIES = 4096
DIGEST_BYTES = 16
HEAD_BYTES = HASH_BYTES + SUMMARY_BYTES
"""A head is a storage index and the packed `Summary` of that file. Lists of them are sent joined together."""

Digest = Annotated[bytes, msgspec.Meta(max_length=DIGEST_BYTES)]


def _edge(bits: int, part: int) -> bytes:
    return b"\xff" * (HASH_BYTES + 1) if part >> bits else (part << 64 - bits).to_bytes(8)


class Range(Record, frozen=True):
    """The storage indexes whose first `bits` bits are `prefix`."""

    bits: Annotated[int, msgspec.Meta(ge=0, le=MAX_RANGE_BITS)]
    prefix: Number

    def __post_init__(self) -> None:
        if self.prefix >> self.bits:
            raise ValueError("a range's prefix is longer than its bits")

    def edges(self, more_bits: int = 0) -> list[bytes]:
        """Where each of its equal parts starts, and where the last one ends."""
        bits, first = self.bits + more_bits, self.prefix << more_bits
        return [_edge(bits, part) for part in range(first, first + (1 << more_bits) + 1)]

    def cell_edges(self, cell: int) -> tuple[bytes, bytes]:
        bits, part = self.bits + CELL_BITS, self.prefix << CELL_BITS | cell
        return _edge(bits, part), _edge(bits, part + 1)

    def split(self, more_bits: int) -> list["Range"]:
        return [Range(self.bits + more_bits, self.prefix << more_bits | part) for part in range(1 << more_bits)]


class GetDigests(Message):
    """The digests of the heads in each of a range's 64 equal cells. `own` is the hash of the sender's digests."""

    range: Range
    own: Digest
    without_shares: bool = False
    """Of the heads as `summary.without_shares` leaves them. Only under `protocol-6`."""


class Digests(Message):
    boot: int
    files: Number
    """Counting stops just above `MAX_RANGE_FILES`, and such a range gets no digests."""
    cells: Annotated[list[Digest], msgspec.Meta(max_length=CELLS)]
    """Left out if they are the asker's own."""


class GetHeads(Message):
    range: Range
    cells: Annotated[list[Annotated[int, msgspec.Meta(ge=0, lt=CELLS)]], msgspec.Meta(max_length=CELLS)]
    without_shares: bool = False


class Heads(Message):
    boot: int
    cells: Annotated[list[bytes], msgspec.Meta(max_length=CELLS)]


class GetStates(Message):
    indexes: Annotated[list[Key], msgspec.Meta(max_length=MAX_STATES)]


class _Listed(Record, frozen=True):
    copies: list[tuple[bytes, Slot]]
    doubts: list[bytes]
    claim: bytes
    notice: bytes
    votes: Votes | None = None
    fenced: Annotated[int, msgspec.Meta(ge=0, le=MAX_SEQUENCE)] = 0
    locks: tuple[Lock, ...] = ()


def pack_state(state: FileState) -> bytes:
    """A file's signed statements, share numbers, votes, fence and locks, however a store keeps them."""
    copies = [(copy.header.raw, copy.share) for copy in state.copies]
    claim, notice = (statement.raw if statement else b"" for statement in (state.claim, state.notice))
    doubts, fenced = [doubt.raw for doubt in state.doubts], state.fence.sequence if state.fence else 0
    return msgspec.msgpack.encode(_Listed(copies, doubts, claim, notice, state.votes, fenced, state.locks))


def unpack_state(packed: bytes) -> FileState:
    """Raises a refusal if it is malformed. No signature is checked."""
    try:
        listed = msgspec.msgpack.decode(packed, type=_Listed)
    except (msgspec.DecodeError, RecursionError):
        raise Refusal(Reason.MALFORMED, "this is not a file's state") from None
    notice = parse_statement(listed.notice) if listed.notice else None
    return FileState(
        tuple(Copy(Header.parse(raw), share, 0) for raw, share in listed.copies),
        tuple(map(Header.parse, listed.doubts)),
        Claim.parse(listed.claim) if listed.claim else None,
        None if isinstance(notice, Claim) else notice,
        votes=listed.votes,
        fence=Fence(listed.fenced) if listed.fenced else None,
        locks=listed.locks,
    )


class States(Message):
    boot: int
    states: Annotated[list[bytes], msgspec.Meta(min_length=1, max_length=MAX_STATES)]
    """Packed, for as many of the first indexes as fit in one message."""


class Tally(Record, frozen=True):
    group: Group
    files: Number
    current: Number
    """How many of the files it holds a complete share of that is not known to be superseded."""


class Changed(Message):
    """The sender's heads that have changed since its last such message, in the groups that both hold."""

    heads: Annotated[bytes, msgspec.Meta(max_length=MAX_CHANGED * HEAD_BYTES)]
    tallies: Annotated[list[Tally], msgspec.Meta(max_length=MAX_TALLIES)]


class Noted(Message):
    will_compare: bool
    """It has yet to compare its files with the sender's, so it needs no word of any change so far."""


Question = GetDigests | GetHeads | GetStates
CompareRequest = Question | Changed
CompareReply = Digests | Heads | States | Noted
