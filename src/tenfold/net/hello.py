"""How a caller says who it is, and how a server checks that.

A keeper can derive the key of every invitation that they made. So a server also signs with its own key, which alone
counts once the roster puts it in force. After a succession a member does so too, and every caller names the term of its
roster. One of another term is only a guest: its session may be sealed to a key that a former keeper has, who could then
take the session over.
"""

import enum
import functools
import os

from tenfold.format.crypto import is_signed
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.net import packets
from tenfold.protocol.membership.enrolment import Inherited
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.features import OLDEST_PROTOCOL, PROTOCOL, oldest_protocol
from tenfold.protocol.wire.messages import Hello

NOT_INHERITED = (
    "this key is from a former keeper; ask the present one for a new invitation, or a new key if you have files"
)

_decode = messages.decoder(Hello)


class Welcome(enum.Enum):
    FULL = enum.auto()
    GUEST = enum.auto()
    """It may only swap rosters."""
    STRANGER = enum.auto()
    """It speaks of a keeper whom this server does not know, and may only bring the proof."""


def hello(identity: Identity, binding: bytes, term: int = 0, oldest: int = OLDEST_PROTOCOL) -> bytes:
    signed = _signed(binding, term)
    device, own = (
        (signer.key, signer.sign("hello", signed)) if signer else None
        for signer in (identity.device, identity.own if term or identity.admission.role == Role.SERVER else None)
    )
    signature = identity.signer.sign("hello", signed)
    return messages.encode(Hello(PROTOCOL, identity.admission.raw, signature, device, oldest, term, own))


def new_session(identity: Identity, server: ServerEntry, oldest: int = OLDEST_PROTOCOL) -> tuple[bytes, packets.Keys]:
    """An opening, and the caller's keys. Raises ValueError if nobody could have the server's key."""
    secret, key = os.urandom(packets.SECRET_BYTES), server.signing_key
    opening = packets.seal_opening(key, secret, hello(identity, packets.binding(key, secret), server.keys.term, oldest))
    return opening, packets.Keys(opening, secret, calling=True)


class Credentials:
    """What a `Hello` shows. Only `welcome` says what they are good for. Raises a refusal."""

    __slots__ = ("_hello", "_issuer", "_proved", "_signed", "admission", "device_key", "protocol")

    def __init__(self, body: bytes, binding: bytes) -> None:
        first = _decode(body)
        assert isinstance(first, Hello)
        self.protocol = min(first.protocol, PROTOCOL)
        if self.protocol < max(first.oldest, OLDEST_PROTOCOL):
            raise Refusal(Reason.UNKNOWN_FORMAT, f"this server speaks protocols {OLDEST_PROTOCOL} to {PROTOCOL}")
        try:
            self.admission = Pass.parse(first.admission)
        except Refusal as refusal:
            raise Refusal(Reason.NOT_ADMITTED, refusal.detail) from None
        self._hello, self._signed = first, _signed(binding, first.term)
        self._issuer = self._proved = b""
        self.device_key = first.device[0] if first.device else b""
        _require(not first.device or is_signed([self.device_key], "hello", self._signed, first.device[1]))

    @property
    def term(self) -> int:
        return self._hello.term

    def has(self, key: bytes) -> bool:
        """Whether the caller has signed with that key."""
        own = self._hello.own
        signature = own[1] if own and own[0] == key else self._hello.signature
        if key != self._proved and is_signed([key], "hello", self._signed, signature):
            self._proved = key
        return key == self._proved

    def welcome(self, roster: Roster, inherited: Inherited | None) -> Welcome:
        """`inherited` is the roster's list, unless the server has yet to fetch it. Raises a refusal."""
        admission, term, own = self.admission, self.term, self._hello.own
        if term > roster.term:
            return Welcome.STRANGER
        is_current = term == roster.term
        if self._issuer not in roster.keepers:
            self._issuer = _issuer_of(admission, roster.keepers)
        if admission.role == Role.SERVER and (server := roster.by_key.get(admission.key)):
            is_current = is_current and self.has(server.signing_key)
            _require(any(map(self.has, server.keys_for(0))))
        elif not is_current or self._issuer == roster.keeper:
            _require(admission.key not in roster.by_key and self.has(admission.key))
        elif admission.role != Role.MEMBER or admission.key in roster.by_key or not (own and self.has(own[0])):
            raise Refusal(Reason.NOT_ADMITTED, NOT_INHERITED)
        elif inherited:
            _require(inherited.has(admission.key, own[0]), NOT_INHERITED)
        else:
            return Welcome.STRANGER
        roster.check_admitted(admission, self.device_key)
        if self.protocol < oldest_protocol(roster.features):
            raise Refusal(Reason.UNKNOWN_FORMAT, "this grid needs release 0.8.0 or later; upgrade Tenfold")
        return Welcome.FULL if is_current else Welcome.GUEST


def _signed(binding: bytes, term: int) -> bytes:
    return binding + term.to_bytes(2) if term else binding


def _require(condition: object, detail: str = "the hello's signature is wrong") -> None:
    if not condition:
        raise Refusal(Reason.NOT_ADMITTED, detail)


@functools.lru_cache(4096)
def _issuer_of(admission: Pass, keepers: tuple[bytes, ...]) -> bytes:
    issuer = next(filter(admission.is_from, keepers), b"")
    _require(issuer, "the pass's signature is wrong")
    return issuer
