"""A roster as it lies in a file: the signed bytes, and what travels with them unsigned.

That is the list of quotas, for which the roster vouches by its hash, and the steps that led to both. A roster with
nothing to go with it lies bare. A server's own copy also has the limits that it has lately seen lowered.
"""

import zlib
from typing import Self

import msgspec

from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.editions import Step
from tenfold.protocol.membership.lowerings import Former

_FIRST_BYTE = b"\0"
"""No roster has the format 0."""
_CHECKSUM_BYTES = 4


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    roster: bytes
    roster_steps: tuple[Step, ...] = ()
    quotas: bytes = b""
    """Compressed."""
    quota_steps: tuple[Step, ...] = ()
    lowerings: dict[bytes, Former] = {}

    @classmethod
    def open(cls, raw: bytes) -> Self:
        if raw[:1] != _FIRST_BYTE:
            return cls(raw)
        body = raw[1:-_CHECKSUM_BYTES]
        if raw[-_CHECKSUM_BYTES:] != _checksum(body):
            raise Refusal(Reason.MALFORMED, "it is damaged or cut short")
        try:
            return msgspec.msgpack.decode(body, type=cls)
        except (msgspec.DecodeError, RecursionError):
            raise Refusal(Reason.MALFORMED, "it is not a roster") from None

    def closed(self) -> bytes:
        if not (self.roster_steps or self.quotas or self.lowerings):
            return self.roster
        body = msgspec.msgpack.encode(self)
        return _FIRST_BYTE + body + _checksum(body)


def _checksum(body: bytes) -> bytes:
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES)
