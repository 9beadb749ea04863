"""Who may use the grid, and who pays for a file."""

import enum
import functools
import struct
from typing import Self

import msgspec

from tenfold.format.crypto import SIGNATURE_BYTES, Signer, is_signed, verify
from tenfold.format.refusal import Reason, Refusal

_PASS = struct.Struct(">B32sQ")
PASS_BYTES = _PASS.size + SIGNATURE_BYTES
DEED_BYTES = PASS_BYTES + SIGNATURE_BYTES


class Role(enum.IntEnum):
    MEMBER = 1
    SERVER = 2


class Pass(msgspec.Struct, frozen=True):
    """The cooperative's signed word that a key belongs to a member or a server."""

    raw: bytes
    role: int
    key: bytes
    quota_bytes: int

    @classmethod
    def issue(cls, cooperative: Signer, role: Role, key: bytes, quota_bytes: int = 0) -> Self:
        signed = _PASS.pack(role, key, quota_bytes)
        return cls.parse(signed + cooperative.sign("pass", signed))

    @classmethod
    def parse(cls, raw: bytes) -> Self:
        if len(raw) != PASS_BYTES:
            raise Refusal(Reason.MALFORMED, "a pass has the wrong length")
        return cls(raw, *_PASS.unpack_from(raw))

    def verify(self, *keepers: bytes) -> None:
        if not self.is_from(*keepers):
            raise Refusal(Reason.BAD_SIGNATURE, "the pass's signature is wrong")

    def is_from(self, *keepers: bytes) -> bool:
        return is_signed(keepers, "pass", self.raw[: _PASS.size], self.raw[_PASS.size :])


def make_deed(member: Signer, admission: Pass, index: bytes) -> bytes:
    """A member's consent to be charged for one file. Headers carry it, so repair preserves it."""
    return admission.raw + member.sign("deed", index)


@functools.lru_cache(1024)
def owner_of(deed: bytes) -> Pass:
    return Pass.parse(deed[:PASS_BYTES])


def verify_deed(deed: bytes, index: bytes, *keepers: bytes) -> None:
    """A former keeper's pass will do, since a file keeps the deed that it was made with."""
    owner = owner_of(deed)
    try:
        owner.verify(*keepers)
        verify(owner.key, "deed", index, deed[PASS_BYTES:])
    except Refusal as refusal:
        raise Refusal(Reason.BAD_DEED, refusal.detail) from None
    if owner.role != Role.MEMBER:
        raise Refusal(Reason.BAD_DEED, "only members own files")
