"""How a caller says who it is."""

from tenfold.protocol.membership.roster import Identity
from tenfold.protocol.wire import messages


def hello(identity: Identity, server_key: bytes) -> messages.Hello:
    device = (identity.device.key, identity.device.sign("hello", server_key)) if identity.device else None
    return messages.Hello(messages.PROTOCOL, identity.admission.raw, identity.signer.sign("hello", server_key), device)
