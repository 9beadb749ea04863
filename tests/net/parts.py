"""What the modelled networks of packets are made of: a router's queue, and TCP connections. In virtual time."""

from collections import deque

QUEUE_S = 0.1
"""How much a line's router buffers."""
HEADER_BYTES = 40
SEGMENT_BYTES = 1448
RETRANSMIT_S = 0.2


class Queue:
    """One direction of a line."""

    def __init__(self, mbit_s):
        self.bytes_s = mbit_s * 1e6 / 8
        self.free_at = 0.0

    def carry(self, length, now, *, drops):
        """How long a packet takes to get through, or None if the queue is full."""
        wait_s = max(0.0, self.free_at - now)
        if drops and wait_s > QUEUE_S:
            return None
        self.free_at = now + wait_s + (length + HEADER_BYTES) / self.bytes_s
        return self.free_at - now


class Pipe:
    """The transport of one end of a TCP connection. A subclass says how long a segment takes, and whether it passes.

    `kernel` is a loop that never stops, and `loop` is that of the process.
    """

    segment_bytes = SEGMENT_BYTES

    def __init__(self, kernel, loop, stream, peer_address):
        self.loop, self.stream, self.other = loop, stream, None
        self.is_open = True
        self._kernel, self._peer_address = kernel, peer_address
        self._flying, self._unread = deque(), None
        self._retry_s = RETRANSMIT_S

    def delay_s(self, length):
        raise NotImplementedError

    def passes(self):
        raise NotImplementedError

    def join(self, other):
        self.other, other.other = other, self
        self.stream.connection_made(self)
        other.stream.connection_made(other)

    def writelines(self, pieces):
        data = b"".join(pieces)
        for at in range(0, len(data), self.segment_bytes):
            self._send(data[at : at + self.segment_bytes])

    def abort(self):
        if self.is_open:
            self.end()
            self._send(b"")

    def end(self):
        """Without a word to the other end."""
        self.is_open = False
        self.loop.call_soon(self.stream.connection_lost, None)

    def pause_reading(self):
        self._unread = self._unread or []

    def resume_reading(self):
        unread, self._unread = self._unread, None
        for segment in unread or ():
            self._take(segment)

    def get_extra_info(self, name):
        return None if name == "socket" else self._peer_address

    def get_write_buffer_size(self):
        return 0

    def set_write_buffer_limits(self, high, low):
        pass

    def is_closing(self):
        return not self.is_open

    def _send(self, segment):
        """An empty one is a reset."""
        self._flying.append((self._kernel.scheduler.now + self.delay_s(len(segment)), segment))
        if len(self._flying) == 1:
            self._kernel.post(self._flying[0][0], self._arrive)

    def _arrive(self):
        flying, now = self._flying, self._kernel.scheduler.now
        if not self.passes():
            if self.is_open:
                self._kernel.post(now + self._retry_s, self._arrive)
                self._retry_s *= 2
            return
        self._retry_s = RETRANSMIT_S
        while flying and flying[0][0] <= now:
            segment = flying.popleft()[1]
            if self.other.is_open:
                self.other.loop.call_soon(self.other._take, segment)
            elif segment:
                self.other._send(b"")
        if flying:
            self._kernel.post(flying[0][0], self._arrive)

    def _take(self, segment):
        if self._unread is not None:
            self._unread.append(segment)
        elif self.is_open:
            self.stream.data_received(segment) if segment else self.end()
