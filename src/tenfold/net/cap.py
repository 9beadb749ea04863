"""A volunteer's limit on the rate of large messages in one direction. Pure: the caller gives every time.

A sender obeys its own machine's cap, and that of each receiver. A receiver tells its cap in every echo, with how long
it will take to make up for what all its senders have sent. If it stopped reading instead, it would hold up the small
messages on the same stream, and make the stream seem dead.
"""

import math
import struct

LEAST_BYTES_S = 10_000
_PIECE_S = 0.01
_BURST_S = 0.1
_MOST_WAIT_S = 1.0
"""So no receiver can stop a sender, and none falls silent for long."""
_MOST_DEBT_S = 10.0
_TOLD = struct.Struct(">dd")


class Cap:
    burst_s = _BURST_S

    def __init__(self, bytes_s: float = math.inf) -> None:
        self.bytes_s = bytes_s
        self.free_at = -math.inf
        """When the next piece may go."""

    @property
    def piece_bytes(self) -> float:
        return self.bytes_s * _PIECE_S

    def charge(self, length: int, now: float) -> None:
        self.free_at = min(max(self.free_at, now - self.burst_s) + length / self.bytes_s, now + _MOST_DEBT_S)

    def tell(self, now: float) -> bytes:
        """The body of an echo."""
        return _TOLD.pack(self.bytes_s, self.free_at - now) if self.bytes_s < math.inf else b""

    def obey(self, told: bytes, now: float) -> None:
        if len(told) >= _TOLD.size:
            bytes_s, wait_s = _TOLD.unpack_from(told)
            self.bytes_s = bytes_s if bytes_s > LEAST_BYTES_S else LEAST_BYTES_S
            if wait_s > 0:
                self.free_at = max(self.free_at, now + min(wait_s, _MOST_WAIT_S))
