"""How a caller says who it is, and how a server checks that."""

import functools
import os

from tenfold.format import crypto
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.net import packets
from tenfold.protocol.membership.roster import Identity, Roster
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.features import oldest_device_protocol
from tenfold.protocol.wire.messages import OLDEST_PROTOCOL, PROTOCOL, Hello

_decode = messages.Decoder(Hello)


def hello(identity: Identity, binding: bytes) -> bytes:
    device = (identity.device.key, identity.device.sign("hello", binding)) if identity.device else None
    signature = identity.signer.sign("hello", binding)
    return messages.encode(Hello(PROTOCOL, identity.admission.raw, signature, device, OLDEST_PROTOCOL))


def new_session(identity: Identity, server_key: bytes) -> tuple[bytes, packets.Keys]:
    """An opening, and the caller's keys. Raises ValueError if nobody could have the server's key."""
    secret = os.urandom(packets.SECRET_BYTES)
    opening = packets.seal_opening(server_key, secret, hello(identity, packets.binding(server_key, secret)))
    return opening, packets.Keys(opening, secret, calling=True)


def check(body: bytes, binding: bytes, roster: Roster) -> tuple[Pass, bytes, int]:
    """The caller's pass and device key, and the newest protocol that both understand. Raises a refusal."""
    first = _decode(body)
    assert isinstance(first, Hello)
    protocol = min(first.protocol, PROTOCOL)
    if protocol < max(first.oldest, OLDEST_PROTOCOL):
        raise Refusal(Reason.UNKNOWN_FORMAT, f"this server speaks protocols {OLDEST_PROTOCOL} to {PROTOCOL}")
    try:
        admission = _verified(first.admission, roster.cooperative)
        crypto.verify(admission.key, "hello", binding, first.signature)
        if first.device:
            crypto.verify(first.device[0], "hello", binding, first.device[1])
    except Refusal as refusal:
        raise Refusal(Reason.NOT_ADMITTED, refusal.detail) from None
    device_key = first.device[0] if first.device else b""
    check_admitted(roster, admission, device_key, protocol)
    return admission, device_key, protocol


def check_admitted(roster: Roster, admission: Pass, device_key: bytes, protocol: int) -> None:
    """Whether a caller whose `Hello` was accepted may go on under this roster."""
    roster.check_admitted(admission, device_key)
    if admission.role == Role.MEMBER and protocol < (oldest := oldest_device_protocol(roster.features)):
        raise Refusal(Reason.UNKNOWN_FORMAT, f"this grid's devices must speak protocol {oldest}; upgrade Tenfold")


@functools.lru_cache(4096)
def _verified(raw: bytes, cooperative: bytes) -> Pass:
    admission = Pass.parse(raw)
    admission.verify(cooperative)
    return admission
