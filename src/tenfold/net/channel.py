"""The two halves of a connection: ordered frames, each a request number and a body."""

from typing import Protocol


class Receiver(Protocol):
    def on_frame(self, number: int, body: bytes) -> None: ...

    def on_close(self) -> None:
        """Called once, and never from inside `Host.dial` or a method of the channel."""


class Caller(Receiver, Protocol):
    def on_open(self, round_trip_s: float) -> None:
        """The server has proved its key, and frames may be sent. The handshake measured one round trip."""


class Channel(Protocol):
    arrivals: int
    """Rises whenever anything at all comes from the other end."""

    def send(self, number: int, body: bytes) -> None:
        """Queue a frame. Does nothing unless the channel is open. Others may overtake one whose number has `BULK`."""

    def ping(self) -> None:
        """Have the server send something, however busy its disk is."""

    def close(self) -> None: ...

    def unsent_bytes(self) -> int: ...

    def limit_frames(self, max_bytes: int) -> None:
        """Close the connection if the peer announces a longer frame."""

    def pause_reading(self) -> None:
        """Take no more from the network. Frames that have already come are still delivered."""

    def resume_reading(self) -> None: ...


class Accepted(Channel, Protocol):
    """A server's end."""

    def unwrap(self) -> Receiver | None:
        """Accept the connection that a relay carries in this one's frames. None if this one is itself carried."""
