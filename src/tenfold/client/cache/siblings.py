"""Handing a small edit to another process of this device, which is saving that file already.

A command that claimed a file would overtake the mount or the program beside it, and both would wait for several rounds.
So a process that needs a claim first asks the others. One that has a claim saves the edit in line with its own.

    asker                                   taker
      │ ◄────────────── a nonce ───────────── │     at once, or it is passed over
      │ ── a nonce, and the edit ───────────► │
      │ ◄───────── "is it still wanted?" ──── │     each time that it is about to apply the edit to a base
      │ ── yes ─────────────────────────────► │
      │ ◄───────── saved, or not applied ──── │

Each attempt is thus made under a claim from before a moment at which the asker still waited, as its own would be. Any
save that begins after the asker has given up settles the edit. Until its first yes the asker may go on alone. After
that, a taker that is killed or hangs leaves the outcome unknown.

A program that runs its own event loop may block that between two calls. So it takes an edit only during a save of its
own to that file, which then returns only once the asker has its answer.

The sockets are in Linux's abstract namespace, so nothing is left behind. Anyone can connect to those, so every message
is sealed under a key that follows from the device's own.
"""

import asyncio
import os
import socket
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from tenfold.errors import OutcomeUnknownError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.crypto import tagged_hash
from tenfold.peers.timing import LATE_S

MAX_HANDED_BYTES = 64 << 10
SETTLED_S = 1.0
"""A process takes edits once it has run for so long. A command would only keep others waiting as it ends."""
TAKERS = 4
_GREETING_S = 0.02
_ANSWER_S = 0.25
_NONCE_BYTES = 16
_MAX_MESSAGE_BYTES = MAX_HANDED_BYTES + (16 << 10)


class PlainEdit(msgspec.Struct, tag=True):
    """A write, an append or a replacement, with no condition."""

    data: bytes
    offset: int | None = None
    """None appends, unless it `replaces`."""
    replaces: bool = False
    cap: str = ""
    """The saver fills that in, since it may be of the file that a pointer has led to."""


class Saved(msgspec.Struct, tag=True):
    header: bytes
    saved_in: bytes
    """As in `Stat`."""
    offset: int | None


class _Wanted(msgspec.Struct, tag=True):
    """The question and its answer."""


class _NotApplied(msgspec.Struct, tag=True):
    pass


_Message = PlainEdit | Saved | _Wanted | _NotApplied
IsWanted = Callable[[], Awaitable[bool]]
Take = Callable[[PlainEdit, IsWanted], Awaitable[Saved | None]]
"""Gives None, or raises any `TenfoldError` but `OutcomeUnknownError`, if the edit is not applied."""


class _Talk:
    def __init__(self, connection: socket.socket, key: bytes, *, asks: bool) -> None:
        self._connection, self._box, self._asks = connection, SecretBox(key), asks
        self._sent = self._received = 0

    def send(self, message: _Message, prefix: bytes = b"") -> None:
        """If the other end has gone, the next `receive` shows that."""
        self._sent += 1
        sealed = self._box.encrypt(msgspec.msgpack.encode(message), _nonce(self._sent, self._asks))
        with suppress(OSError):
            self._connection.send(prefix + sealed.ciphertext, socket.MSG_NOSIGNAL)

    async def receive(self, timeout_s: float) -> _Message | None:
        return self.open(await _receive(self._connection, timeout_s))

    def open(self, sealed: bytes) -> _Message | None:
        self._received += 1
        with suppress(CryptoError, msgspec.DecodeError):
            plain = self._box.decrypt(sealed, _nonce(self._received, not self._asks))
            message: _Message = msgspec.msgpack.decode(plain, type=_Message)
            return message
        return None


def _nonce(number: int, by_asker: bool) -> bytes:
    return (2 * number + by_asker).to_bytes(SecretBox.NONCE_SIZE)


async def _receive(connection: socket.socket, timeout_s: float) -> bytes:
    """Empty after a silence or an end. A message that has come is taken even if this process was late to look."""
    with suppress(OSError):
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await _readable(connection)
        return connection.recv(_MAX_MESSAGE_BYTES)
    return b""


async def _readable(connection: socket.socket) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(connection.fileno())


def _new_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)


class Siblings:
    """`secret` is the same for the processes that may save for each other."""

    def __init__(self, secret: bytes, take: Take, now: Callable[[], float]) -> None:
        self.asking: set[str] = set()
        """The caps for which this process has asked. It takes no edit of those, or two could wait for each other."""
        self.never_blocks = False
        """Whether the loop is Tenfold's own, so that it can take edits at any time."""
        self._secret, self._take, self._now = secret, take, now
        name = tagged_hash("siblings-name", secret)[:16].hex()
        self._names = [f"\0tenfold-{name}-{slot}" for slot in range(TAKERS)] if sys.platform == "linux" else []
        self._listens_at = now() + SETTLED_S
        self._listener: socket.socket | None = None
        self._taking: dict[asyncio.Task[None], str] = {}
        """Each with its edit's cap, once that is known."""

    def listen(self) -> None:
        """For a process that is saving."""
        if self._listener or self._now() < self._listens_at:
            return
        self._listens_at = self._now() + SETTLED_S
        for name in self._names:
            with suppress(OSError):
                listener = _new_socket()
                try:
                    listener.bind(name)
                    listener.listen(16)
                except OSError:
                    listener.close()
                    raise
                asyncio.get_running_loop().add_reader(listener.fileno(), self._accept)
                self._listener = listener
                self._names.remove(name)
                return

    async def close(self) -> None:
        """Finishes the edits that it has taken."""
        self._listens_at = float("inf")
        if listener := self._listener:
            asyncio.get_running_loop().remove_reader(listener.fileno())
            listener.close()
            self._listener = None
        if self._taking:
            await asyncio.wait([*self._taking])

    async def finish_taking(self, cap: Cap) -> None:
        """Before the last save to a file returns to a program that may block."""
        tasks = [task for task, taken in self._taking.items() if taken in ("", str(cap))]
        if tasks and asyncio.current_task() not in self._taking:
            await asyncio.wait(tasks)

    async def hand_over(self, edit: PlainEdit, timeout_s: float) -> Saved | None:
        """None if no other process has applied it, or ever will."""
        self.asking.add(edit.cap)
        try:
            for name in self._names.copy():
                with suppress(OSError), _new_socket() as connection:
                    connection.connect(name)
                    if saved := await self._ask(connection, edit, timeout_s):
                        return saved
        finally:
            self.asking.discard(edit.cap)
        return None

    async def _ask(self, connection: socket.socket, edit: PlainEdit, timeout_s: float) -> Saved | None:
        if not (theirs := await _receive(connection, _GREETING_S)):
            return None
        talk = _Talk(connection, self._key(theirs, own := os.urandom(_NONCE_BYTES)), asks=True)
        talk.send(edit, own)
        if not isinstance(answer := await talk.receive(LATE_S), _Wanted):
            return None
        while isinstance(answer, _Wanted):
            talk.send(_Wanted())
            answer = await talk.receive(timeout_s)
        if not answer:
            raise OutcomeUnknownError(
                "another program on this device was saving the edit, and did not confirm it; it may yet take effect"
            )
        return answer if isinstance(answer, Saved) else None

    def _accept(self) -> None:
        assert self._listener
        with suppress(OSError):
            connection, _ = self._listener.accept()
            connection.setblocking(False)
            self._taking[task := asyncio.create_task(self._serve(connection))] = ""
            task.add_done_callback(self._taking.pop)
            task.add_done_callback(lambda _: connection.close())

    async def _serve(self, connection: socket.socket) -> None:
        has_answered = True

        async def is_wanted() -> bool:
            nonlocal has_answered
            if has_answered:  # A late answer must not pass for that to a later question.
                talk.send(_Wanted())
                has_answered = False
                has_answered = isinstance(await talk.receive(_ANSWER_S), _Wanted)
            return has_answered

        own = os.urandom(_NONCE_BYTES)
        with suppress(OSError):
            connection.send(own, socket.MSG_NOSIGNAL)
        first = await _receive(connection, _ANSWER_S)
        talk = _Talk(connection, self._key(own, first[:_NONCE_BYTES]), asks=False)
        if not isinstance(edit := talk.open(first[_NONCE_BYTES:]), PlainEdit) or edit.cap in self.asking:
            return
        if task := asyncio.current_task():
            self._taking[task] = edit.cap
        try:
            saved = await self._take(edit, is_wanted)
        except OutcomeUnknownError:
            return
        except TenfoldError:
            saved = None
        talk.send(saved or _NotApplied())
        if not has_answered:  # An answer that lay unread would make the kernel report an error before this message.
            await _receive(connection, _ANSWER_S)

    def _key(self, takers: bytes, askers: bytes) -> bytes:
        return tagged_hash("siblings-key", self._secret + takers + askers)
