"""Which signatures prove a member's name once a keeper has been replaced.

A keeper can derive the key of everyone whom it invites, and sign any name for any key. So after a succession an author
is shown only with one of these proofs, and is otherwise unknown:

1. The present keeper has invited them: its badge, and the signature of the invitation's key.
2. The present keeper has rekeyed them: its badge, and the signature of the device key that the roster lists.
3. They were inherited: the signature of their own key, and a *listing*. That shows their id, own key and name to be in
   the successor's list of members, whose root is in the roster.
"""

from contextlib import suppress
from typing import Annotated, NamedTuple

import msgspec

from tenfold.format.authors import UNKNOWN, Member, credited, is_badge, make_credit, name_in, opened, padded
from tenfold.format.crypto import KEY_BYTES, is_signed
from tenfold.protocol.membership.enrolment import AUTHORS, Inherited, author_mark, root_of
from tenfold.protocol.membership.keepers import Key
from tenfold.protocol.membership.roster import Identity, Roster
from tenfold.protocol.wire.features import PROTOCOL_6

_LISTED = bytes(KEY_BYTES)
"""A listing takes a badge's place in a credit, and begins with this, as no signature does."""


class _Listing(msgspec.Struct, frozen=True, array_like=True):
    own_key: Key
    name: bytes
    """Padded, as in a badge."""
    position: Annotated[int, msgspec.Meta(ge=0)]
    path: bytes


class Credited(NamedTuple):
    member: Member
    """Without proof it has no name, and only its key's signature."""
    is_proved: bool

    def __str__(self) -> str:
        return str(self.member) if self.is_proved else UNKNOWN


def listing_for(identity: Identity, inherited: Inherited) -> bytes:
    """Empty if the list does not name this member as an author."""
    if identity.own and (found := inherited.path_to(author_mark(identity.key, identity.own.key, identity.name))):
        return _LISTED + msgspec.msgpack.encode(_Listing(identity.own.key, padded(identity.name), *found))
    return b""


def credit_by(identity: Identity, roster: Roster, read_key: bytes, digest: bytes) -> bytes:
    """With the best proof of the member's name that this device has."""
    signer, badge = identity.signer, identity.badge
    if roster.term and PROTOCOL_6 in roster.features:
        if identity.own and _listed(identity.listing, identity.key, roster):
            signer, badge = identity.own, identity.listing
        elif identity.device and is_badge(badge, identity.key, roster.keeper):
            signer = identity.device
    return make_credit(signer, badge, read_key, digest, identity.key)


def check_credit(credit: bytes, digest: bytes, read_key: bytes, roster: Roster) -> Credited | None:
    """None if no key of a member has signed it."""
    if not roster.term:
        member = credited(credit, read_key, digest, roster.keeper)
        return Credited(member, True) if member else None
    key, signature, badge = opened(credit, read_key, digest)
    if listing := _listed(badge, key, roster):
        name, signer = listing.name.rstrip(b"\0").decode(errors="replace"), listing.own_key
    elif is_badge(badge, key, roster.keeper):
        name, signer = name_in(badge), roster.device_keys.get(key, key)
    else:
        name, signer = "", None
    if signer and is_signed([signer], "credit", digest, signature):
        return Credited(Member(key, name), True)
    return Credited(Member(key, ""), False) if credited(credit, read_key, digest, *roster.keepers) else None


def _listed(raw: bytes, member: bytes, roster: Roster) -> _Listing | None:
    with suppress(msgspec.DecodeError, RecursionError):
        if raw.startswith(_LISTED):
            listing = msgspec.msgpack.decode(raw.removeprefix(_LISTED), type=_Listing)
            mark = author_mark(member, listing.own_key, listing.name.rstrip(b"\0").decode(errors="replace"))
            if root_of(mark, listing.position, listing.path) == roster.sections.get(AUTHORS):
                return listing
    return None
