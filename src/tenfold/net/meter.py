"""All that this process sends and receives, as a provider would count it: both ways, with the packets' headers."""

from tenfold.net import _sockets

_UDP_HEADER_BYTES = 48
_TCP_HEADER_BYTES = 108
"""Those of IPv6, the larger ones. A segment's include half an acknowledgement."""
_SEGMENT_BYTES = 1400


class Meter:
    """Streams add to it as they go. Datagrams are counted in `_sockets.c`, and so only on Linux."""

    __slots__ = ("stream_bytes", "stream_pieces")

    def __init__(self) -> None:
        self.stream_bytes = self.stream_pieces = 0

    def take(self) -> tuple[int, int]:
        """The bytes of datagrams and of streams since the last call."""
        datagram_bytes, datagrams = _sockets.take_counts()
        stream_bytes, segments = self.stream_bytes, self.stream_pieces + self.stream_bytes // _SEGMENT_BYTES
        self.stream_bytes = self.stream_pieces = 0
        return datagram_bytes + datagrams * _UDP_HEADER_BYTES, stream_bytes + segments * _TCP_HEADER_BYTES


meter = Meter()
