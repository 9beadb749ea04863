"""The cooperative's signed list of servers, and the identity with which a member or a server connects."""

from functools import cached_property
from typing import Annotated, Self

import msgspec

from tenfold.format.crypto import SIGNATURE_BYTES, Signer, verify
from tenfold.format.deed import Pass
from tenfold.format.refusal import Reason, Refusal

FORMAT = 1

Key = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class Identity(msgspec.Struct, frozen=True):
    signer: Signer
    admission: Pass


class ServerEntry(msgspec.Struct, frozen=True):
    key: Key
    """The server's public key, which is also its id."""
    address: str
    """HOST:PORT, with an IPv6 host in brackets."""
    capacity_bytes: int
    zone: str
    name: str = ""


class Roster(msgspec.Struct, frozen=True, dict=True):
    cooperative: Key
    serial: int
    """Higher is newer."""
    servers: tuple[ServerEntry, ...]
    revoked: tuple[Key, ...] = ()
    """Members and servers whose passes no longer count."""

    @cached_property
    def by_key(self) -> dict[bytes, ServerEntry]:
        return {server.key: server for server in self.servers}

    def sign(self, cooperative: Signer) -> bytes:
        signed = bytes([FORMAT]) + msgspec.msgpack.encode(self)
        return signed + cooperative.sign("roster", signed)

    @classmethod
    def verify(cls, raw: bytes, cooperative_key: bytes) -> Self:
        signed = raw[:-SIGNATURE_BYTES]
        verify(cooperative_key, "roster", signed, raw[-SIGNATURE_BYTES:])
        if signed[:1] != bytes([FORMAT]):
            raise Refusal(Reason.UNKNOWN_FORMAT, "this roster needs a newer release of Tenfold")
        return msgspec.msgpack.decode(signed[1:], type=cls)

    def check_admitted(self, admission: Pass) -> None:
        """Whether a pass, already verified, still counts."""
        if admission.key in self.revoked:
            raise Refusal(Reason.NOT_ADMITTED, "the cooperative has revoked this key")
