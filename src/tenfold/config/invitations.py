"""What an invitation or a recovery code holds: keys, and enough to find the grid."""

import hashlib
import re
from collections.abc import Container

import msgspec

from tenfold.config.codes import decode_code, encode_code
from tenfold.config.keys import Keys
from tenfold.errors import BadInputError
from tenfold.format.deed import Role
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook, Move, introducers_of
from tenfold.protocol.membership.handicaps import CLOSED
from tenfold.protocol.membership.keepers import KeeperTerm, leads_on
from tenfold.protocol.membership.roster import Key, Roster, ServerEntry, ServerKeys

CONTACTS = 7
"""A grid with six of any seven servers down is still found."""
BLIND_CONTACTS = 10
"""If no server has answered, any of them may be closed. On the smallest grid this is all of them."""
_NUMERIC = re.compile(r"([\d.]+|\[.*\]):\d+")


class Invitation(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    keys: Keys
    contacts: tuple[tuple[Key, str], ...] = ()
    """A member's device asks these servers (key, address) for the roster, which is too long to paste."""
    roster: bytes = b""
    """A server gets the roster itself: the founders have nobody to ask, and a newcomer is the first to have it."""
    moves: tuple[Move, ...] = ()
    """For a server, where some of the others are now."""
    succession: tuple[KeeperTerm, Key] | None = None
    """For a member, the term and digest of the last. A former keeper could show a new device trustees of their own."""

    @classmethod
    def for_server(cls, keys: Keys, book: AddressBook) -> "Invitation":
        moves = tuple(book.moves[server.key] for server in _contacts(keys, book) if server.key in book.moves)
        return cls(keys, roster=book.file(), moves=moves)

    @classmethod
    def for_member(cls, keys: Keys, book: AddressBook, reached: Container[bytes] | None = ()) -> "Invitation":
        """With a device's keys, which include the member's secret, this is the recovery code."""
        contacts = tuple((server.signing_key, server.address) for server in _contacts(keys, book, reached))
        roster = book.roster
        return cls(
            keys, contacts, succession=(roster.term, roster.successions[-1].digest) if roster.successions else None
        )

    @property
    def term(self) -> int:
        return self.succession[0] if self.succession else 0

    def servers(self) -> list[ServerEntry]:
        return [ServerEntry(key, address, 0, "", keys=ServerKeys(self.term)) for key, address in self.contacts]

    def leads_to(self, roster: Roster) -> bool:
        """Whether a verified roster is from the keeper whom this code knows of, or from a rightful successor."""
        if not self.succession:
            return True
        known = tuple(one for one in roster.successions if one.digest == self.succession[1])
        return bool(known) and leads_on(known, roster.successions)

    @classmethod
    def parse(cls, text: str, role: Role) -> "Invitation":
        try:
            invitation = msgspec.msgpack.decode(decode_code(text), type=cls)
            admission = invitation.keys.identity().admission
            admission.verify(invitation.keys.keeper or invitation.keys.cooperative)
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


def _contacts(keys: Keys, book: AddressBook, reached: Container[bytes] | None = ()) -> list[ServerEntry]:
    """Open servers, and first the likeliest to stay: those that have never moved, by name. Each key has its own.

    Those that have been `reached` are known to be open, since a new server takes seconds to find out that it is closed.
    None says that they were asked, and none answered.
    """

    def rank(server: ServerEntry) -> tuple[tuple[bool, bool], tuple[bool, bool], bytes]:
        is_closed = bool(introducers_of(server)) or CLOSED in server.handicaps
        has_moved = server.address != book.roster.by_key[server.key].address
        return (
            (is_closed, server.key not in (reached or ())),
            (has_moved, bool(_NUMERIC.fullmatch(server.address))),
            hashlib.sha256(salt + server.key).digest(),
        )

    salt = keys.identity().signer.key
    serving = sorted((book.find(one.key) or one for one in book.roster.servers if not one.retired), key=rank)
    count = BLIND_CONTACTS if reached is None and not book.moves else CONTACTS
    steady = serving[: CONTACTS // 2]  # A server that is long dead has not moved either, so the rest are any.
    return steady + sorted(serving[len(steady) :], key=lambda server: rank(server)[::2])[: count - len(steady)]
