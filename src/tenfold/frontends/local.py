"""The local files that commands read and write. `-` is standard input or output."""

import asyncio
import io
import os
import stat
import sys
from collections import deque
from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing, contextmanager, nullcontext, suppress
from functools import partial
from typing import BinaryIO

from tenfold.base import system
from tenfold.base.threads import Threads
from tenfold.base.waiting import abandon
from tenfold.client.local.source import WINDOW_BYTES

STANDARD = "-"
POLL_S = 0.1
PIPE_BYTES = 1 << 16
_WRITES_BEHIND = 16


class _Pipe(io.FileIO):
    """Input that may never come. Closing it ends a read on another thread, which would hold up an interrupt."""

    _ended = False

    def read(self, size: int | None = -1, /) -> bytes:
        data = bytearray()
        while len(data) != size and not self._ended:
            if system.wait_for_input(self.fileno(), POLL_S):
                part = os.read(self.fileno(), PIPE_BYTES if size is None or size < 0 else size - len(data))
                data += part
                self._ended = not part
        return bytes(data)


@contextmanager
def open_input(path: str) -> Iterator[BinaryIO]:
    with (
        open(sys.stdin.fileno() if path == STANDARD else path, "rb", closefd=path != STANDARD) as file,
        nullcontext(file) if system.can_seek(file) else _Pipe(file.fileno(), closefd=False) as source,
    ):
        yield source


@contextmanager
def open_output(path: str, *, in_place: bool = False, mode: int = 0o666) -> Iterator[BinaryIO]:
    """Unless `in_place`, a regular file changes in one step at the end, and not at all if anything fails."""
    if path == STANDARD:
        # Under `python -u`, sys.stdout.buffer is a raw file, whose writes may stop short.
        with open(sys.stdout.fileno(), "wb", closefd=False) as file:
            yield file
        return
    try:
        old = None
        with suppress(FileNotFoundError):
            old = os.stat(path)
        # Behind /dev/stdout or /dev/fd/3 there may be a log that the caller holds open, and that must not be emptied.
        held = path.startswith(("/dev/std", "/dev/fd/", "/proc/"))
        direct = in_place or held or (old and not stat.S_ISREG(old.st_mode)) or path.endswith(("/", os.sep))
        with open(path, "ab" if held else "wb") if direct else _replacing(path, old, mode) as file:
            yield file
    except OSError as error:
        if error.strerror:
            error.filename, error.filename2 = path, None
        raise


async def pour(parts: AsyncGenerator[bytes], out: BinaryIO) -> None:
    """Writes the parts as they come. A pipe's reader may stall for ever, so an interrupt must not wait for a write.

    They run on a thread that nothing joins, with a descriptor of its own and none of the stream's locks.
    """

    whole = True

    def write(part: bytes) -> None:
        nonlocal whole
        if whole:  # Nothing may follow a part that failed.
            whole, left = False, memoryview(part)
            while left:
                left = left[os.write(descriptor, left) :]
            whole = True

    out.flush()
    descriptor = os.dup(out.fileno())
    thread = Threads(1)
    writes: deque[asyncio.Future[None]] = deque()
    try:
        async with aclosing(parts):
            async for part in parts:
                writes.append(thread.run(partial(write, part)))
                while len(writes) > (_WRITES_BEHIND if len(part) == WINDOW_BYTES else 0):
                    await writes.popleft()
        while writes:
            await writes.popleft()
    finally:
        abandon([*writes, thread.run(partial(os.close, descriptor))])
        thread.close(wait=False)


@contextmanager
def _replacing(path: str, old: os.stat_result | None, mode: int) -> Iterator[BinaryIO]:
    path = os.path.realpath(path)
    scratch = os.path.join(os.path.dirname(path), f".tenfold-{os.urandom(6).hex()}")
    if old:
        os.close(os.open(path, os.O_WRONLY))  # Renaming would get round a file's protection against writing.
    try:
        with open(os.open(scratch, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if old else mode), "wb") as file:
            if old:
                system.copy_permissions(path, scratch, file.fileno())
            yield file
            if old:
                file.flush()
                os.fsync(file.fileno())
        system.replace(scratch, path)
    except BaseException:
        with suppress(FileNotFoundError):
            os.unlink(scratch)
        raise
