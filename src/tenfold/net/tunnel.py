"""One TLS connection inside the frames of another. It runs from a device to a server, and a relay cannot read it."""

import asyncio

from tenfold.net.channel import Channel

DATA = 1
"""The number of every frame in a tunnel. A relay that turns the caller away uses 0."""
PIECE_BYTES = 64 << 10


class Tunnel:
    """A `Pipe` for the inner connection, and a `Receiver` for the outer one."""

    outer: Channel

    def __init__(self, inner: asyncio.Protocol) -> None:
        self._inner = inner

    def writelines(self, list_of_data: list[bytes]) -> None:
        data = b"".join(list_of_data)
        for at in range(0, len(data), PIECE_BYTES):
            self.outer.send(DATA, data[at : at + PIECE_BYTES])

    def get_write_buffer_size(self) -> int:
        return self.outer.unsent_bytes()

    def pause_reading(self) -> None:
        self.outer.pause_reading()

    def resume_reading(self) -> None:
        self.outer.resume_reading()

    def abort(self) -> None:
        self.outer.close()

    def on_frame(self, number: int, body: bytes) -> None:
        if number == DATA:
            self._inner.data_received(body)
        else:
            self.abort()

    def on_close(self) -> None:
        self._inner.connection_lost(None)
