"""Every method raises ConnectionError when the connection is over. A stream belongs to one thread."""

from collections.abc import Callable

def context(certificate: bytes = ..., seed: bytes = ..., /) -> object:
    """Settings for streams: a server's with its certificate and key, or else a client's."""

class Stream:
    socket: int
    """Set it to -1 before closing the socket."""
    max_bytes: int
    """A longer frame ends the connection."""

    def __new__(cls, context: object, socket: int, certificate: bytes, /) -> Stream:
        """A client gives the certificate that the server must show. A server gives none."""

    @property
    def ready(self) -> bool:
        """The handshake is over, and the server has proved its key."""

    @property
    def awaited_bytes(self) -> int:
        """The length of a frame that has only partly arrived, or 0."""

    @property
    def unsent_bytes(self) -> int: ...
    def send(self, number: int, body: bytes, /) -> int:
        """Returns `unsent_bytes`. Unless that is 0, call `flush` when the socket can take more."""

    def flush(self) -> int: ...
    def receive(self, on_frame: Callable[[int, bytes], object], /) -> None:
        """Take what the socket has, and go on with the handshake or deliver whole frames."""
