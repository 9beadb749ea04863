"""The packets that an introducer reads and writes. No I/O.

A *closed* server is one that nobody can call, because of its router. It keeps a *flow* open to each of its
*introducers*, which are open servers: datagrams from its listening port, so that its router lets theirs back in.

The two share a secret that follows from their keys in the roster, so either can restart and go on without a handshake.
Callers share none with the introducer. It passes their sessions' packets on as they are, by the session's id.
"""

import hashlib
import hmac
import ipaddress
import socket
from typing import NamedTuple, Self

from tenfold.format.crypto import KEY_BYTES, Signer, tagged_hash
from tenfold.net import packets
from tenfold.net.names import Endpoint
from tenfold.net.packets import CALLER, INTRODUCE, KEEP, OPENING, SESSION_ID

KEEP_S = 20.0
"""Routers may forget a flow after 30 s."""
TOKEN_BYTES = 16
COUNT_BYTES = 8
_PLACE_BYTES = 18
_TAG_BYTES = 16
_PADDING_BYTES = 48
"""So that an introduction is as long as the two datagrams that it causes."""


class Secret(NamedTuple):
    """Of one closed server and one introducer."""

    key: bytes

    @classmethod
    def of(cls, own: Signer, closed: bytes, introducer: bytes) -> Self:
        """Raises ValueError if nobody could have the other's key."""
        shared = packets.shared_secret(own, introducer if own.key == closed else closed)
        return cls(tagged_hash("introducer", shared + closed + introducer))

    def seal(self, kind: int, body: bytes) -> bytes:
        data = bytes([kind]) + body
        return data + hashlib.blake2s(data, digest_size=_TAG_BYTES, key=self.key).digest()

    def unseal(self, data: bytes) -> bytes | None:
        """The body. None unless one of the two sealed it."""
        body = data[1:-_TAG_BYTES]
        return body if hmac.compare_digest(self.seal(data[0], body), data) else None


def keep(secret: Secret, closed: bytes, count: int) -> bytes:
    return secret.seal(KEEP, closed + count.to_bytes(COUNT_BYTES))


def keeper_of(data: bytes) -> bytes:
    return data[1 : 1 + KEY_BYTES]


def introduce(opening: bytes, closed: bytes) -> bytes:
    return bytes([INTRODUCE]) + opening[SESSION_ID] + closed + bytes(_PADDING_BYTES) + opening[SESSION_ID.stop :]


def wanted_by(introduction: bytes) -> bytes:
    """The closed server's key."""
    return introduction[SESSION_ID.stop :][:KEY_BYTES]


def caller(secret: Secret, introduction: bytes, source: Endpoint) -> bytes:
    envelope = introduction[SESSION_ID.stop + KEY_BYTES + _PADDING_BYTES :]
    return secret.seal(CALLER, introduction[SESSION_ID] + envelope + pack_place(source))


def parse_caller(body: bytes) -> tuple[bytes, Endpoint]:
    """The opening, and where it came from. Raises ValueError."""
    return bytes([OPENING]) + body[:-_PLACE_BYTES], parse_place(body[-_PLACE_BYTES:])


def pack_place(place: Endpoint) -> bytes:
    host = ipaddress.ip_address(place.address[0]).packed
    return (bytes(10) + b"\xff\xff" + host)[-16:] + int(place.address[1]).to_bytes(2)


def parse_place(data: bytes) -> Endpoint:
    """Raises ValueError."""
    host, port = ipaddress.IPv6Address(data[:-2]), int.from_bytes(data[-2:])
    if host.ipv4_mapped:
        return Endpoint(socket.AF_INET, (str(host.ipv4_mapped), port))
    return Endpoint(socket.AF_INET6, (str(host), port, 0, 0))
