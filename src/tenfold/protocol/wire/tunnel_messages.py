"""First frames that take the place of a plain `Hello`, on connections whose later frames hold another connection."""

from tenfold.protocol.membership.roster import Key
from tenfold.protocol.wire.message import Message
from tenfold.protocol.wire.messages import Decoder, Hello


class Onward(Message):
    """From a device to a relay: pass the frames on to that server."""

    hello: Hello
    server: Key


class Carried(Message):
    """From a relay to that server: accept the device's connection."""

    hello: Hello


decode_first = Decoder(Hello | Onward | Carried)
