"""What an invitation or a recovery code holds: keys, and enough to find the grid."""

import hashlib

import msgspec

from tenfold.config.codes import decode_code, encode_code
from tenfold.config.keys import Keys
from tenfold.errors import BadInputError
from tenfold.format.deed import Role
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import Key, Roster

CONTACTS = 7
"""A grid with six of any seven servers down is still found."""


class Invitation(msgspec.Struct, frozen=True, array_like=True):
    keys: Keys
    contacts: tuple[tuple[Key, str], ...] = ()
    """A member's device asks these servers (key, address) for the roster, which is too long to paste."""
    roster: bytes = b""
    """A server gets the roster itself: the founders have nobody to ask, and a newcomer is the first to have it."""

    @classmethod
    def for_member(cls, keys: Keys, book: AddressBook) -> "Invitation":
        """With a device's keys, which include the member's secret, this is the recovery code."""
        salt = keys.identity().signer.key
        serving = (book.find(server.key) or server for server in book.roster.servers if not server.retired)
        chosen = sorted(serving, key=lambda server: hashlib.sha256(salt + server.key).digest())[:CONTACTS]
        return cls(keys, tuple((server.key, server.address) for server in chosen))

    @classmethod
    def parse(cls, text: str, role: Role) -> "Invitation":
        try:
            invitation = msgspec.msgpack.decode(decode_code(text), type=cls)
            admission = invitation.keys.identity().admission
            admission.verify(invitation.keys.cooperative)
            if admission.role == Role.SERVER:
                Roster.verify(invitation.roster, invitation.keys.cooperative)
        except (msgspec.DecodeError, Refusal) as error:
            raise BadInputError(f"this code was not made by a cooperative: {error}") from None
        if admission.role == role:
            return invitation
        if role == Role.MEMBER:
            raise BadInputError("this code is for a server; use it with 'tenfold server join'")
        raise BadInputError("this code is for a member; use it with 'tenfold join'")

    def code(self) -> str:
        return encode_code(msgspec.msgpack.encode(self))
