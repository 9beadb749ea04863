"""Sending each part of a large save to one holder, its *coder*, from which the others fetch their shares of it."""

from typing import Annotated

import msgspec

from tenfold.format.chunks import MAX_CHUNKS, SEALED_BYTES
from tenfold.protocol.membership.roster import Key
from tenfold.protocol.membership.view import Slot
from tenfold.protocol.wire.message import Message

LEAST_STRIPE_CHUNKS = 32
"""A share of fewer could pass for a small message, which no volunteer's limit holds back."""
MOST_STRIPE_CHUNKS = 256
GATHER_S = 15.0
"""The longest that a holder waits for a coder."""

Chunk = Annotated[int, msgspec.Meta(ge=0, le=MAX_CHUNKS)]
Length = Annotated[int, msgspec.Meta(ge=LEAST_STRIPE_CHUNKS, le=MOST_STRIPE_CHUNKS)]
Sealed = Annotated[
    bytes, msgspec.Meta(min_length=LEAST_STRIPE_CHUNKS * SEALED_BYTES, max_length=MOST_STRIPE_CHUNKS * SEALED_BYTES)
]


class GetSpare(Message):
    """How fast would the server pass stripes on?"""


class Spare(Message):
    bytes_s: Annotated[int, msgspec.Meta(ge=0)]


class Stripe(Message):
    """Code these chunks. Take this share of them as a Part, and keep the others' for a while."""

    header: bytes
    share: Slot
    first: Chunk
    sealed: Sealed
    proof: bytes


class Gather(Message):
    """Fetch this share of a stripe from its coder, and take it as a Part of the sender's."""

    header: bytes
    share: Slot
    first: Chunk
    count: Length
    coder: Key


class TakeShare(Message):
    """A holder asks a coder for its own share of a stripe. It gets that once."""

    version: Key
    share: Slot
    first: Chunk
    count: Length


StripeRequest = GetSpare | Stripe | Gather | TakeShare
