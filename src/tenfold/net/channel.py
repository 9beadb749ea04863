"""The two ends of a session, as the rest of Tenfold sees them: numbered requests and their replies, in any order."""

import enum
from collections.abc import Callable
from typing import Protocol

from tenfold.net.names import Endpoint
from tenfold.net.round_trip import RoundTrip
from tenfold.net.tcp import Stream
from tenfold.protocol.membership.roster import Identity
from tenfold.protocol.wire.messages import Refused

IDLE_S = 45.0
"""A caller does not use a session again after so long a silence."""
KEPT_S = 60.0
"""A server keeps a session until it has been silent for this long."""


class Ending(enum.Enum):
    UNREACHABLE = enum.auto()
    FORGOTTEN = enum.auto()
    """The server is there, but has lost the session or a reply. A new session will work."""


class Acquaintance:
    """What a caller has learnt of the way to a server. It outlives any session."""

    def __init__(self) -> None:
        self.round_trip = RoundTrip()
        self.cookie = 0
        self.endpoint: Endpoint | None = None
        self.needs_stream = False
        """Datagrams do not get through."""


class Caller(Protocol):
    """None of these is called from inside `Host.dial` or a method of the channel."""

    identity: Identity
    known: Acquaintance

    def on_open(self, round_trip_s: float) -> None:
        """The server has proved its key, and accepted the caller."""

    def on_left(self, number: int, time_s: float) -> None:
        """A request that had to wait for the uplink has gone, or has gone again by the stream."""

    def on_frame(self, number: int, body: bytes, replayable: bool) -> None:
        """A reply. If its request was `replayable`, whoever recorded that could have it carried out again."""

    def on_silent(self) -> None:
        """Probes go unanswered. This is repeated for as long as they do."""

    def on_rejected(self, refusal: Refused) -> None:
        """The session has ended unopened. A copy of its opening may have been accepted before, or be accepted later."""

    def on_close(self, ending: Ending) -> None:
        """The session has ended. Requests without a reply may have been carried out."""


class Channel(Protocol):
    """The caller's end."""

    def send(self, number: int, body: bytes, reply_bytes: int = 0, after: int = 0) -> bool:
        """Whether the request left at once. It does not overtake the one numbered `after`, unless that is lost."""

    def is_refused(self) -> bool:
        """Whether the system has already said that the opening did not get there."""

    def stalled_s(self) -> float:
        """How long a request has been waiting to leave because of the server, and not of this machine's line."""

    def close(self) -> None:
        """End the session. The caller hears no more of it."""


class Accepted(Protocol):
    """The server's end."""

    waited_s: float
    """How long the request that is being delivered lay in the kernel."""

    @property
    def origin(self) -> str:
        """The IP address of the caller's last datagram, or else of its stream. It may be forged, or empty."""

    def send(self, number: int, body: bytes) -> None: ...

    def is_attached(self) -> bool:
        """Whether the caller has a stream open. One that dies during an upload has none."""

    def unsent_bytes(self) -> int: ...

    def close(self) -> None: ...


class Receiver(Protocol):
    protocol: int
    """The one that both ends understand."""

    def on_frame(self, number: int, body: bytes) -> None:
        """A request. Each is delivered once."""

    def on_onward(self, server_key: bytes, stream: Stream, joined: bytes) -> None:
        """Take the stream over, and join it to that server's. Then send it the packet `joined`."""

    def on_close(self) -> None:
        """Called once, and never from inside a method of the channel."""


Accept = Callable[[Accepted, bytes, bytes], Receiver]
"""Takes the channel, the caller's `Hello`, and what that must have signed. Raises a refusal to reject the caller."""
