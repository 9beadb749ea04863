"""The two halves of a connection: ordered frames, each a request number and a body."""

from typing import Protocol


class Receiver(Protocol):
    def on_frame(self, number: int, body: bytes) -> None: ...

    def on_close(self) -> None:
        """Called once, and never from inside `Host.dial` or a method of the channel."""


class Caller(Receiver, Protocol):
    def on_open(self, round_trip_s: float) -> None:
        """The server has proved its key. The handshake measured one round trip."""


class Channel(Protocol):
    paced: bool
    """Bulk has left the kernel spreading its packets over time, for good."""

    def send(self, number: int, body: bytes) -> None:
        """Queue a frame. Does nothing once the channel is closed."""

    def close(self) -> None: ...

    def unsent_bytes(self) -> int: ...

    def limit_frames(self, max_bytes: int) -> None:
        """Close the connection if the peer announces a longer frame."""
