"""The conversation with the kernel, on the same event loop as the grid's connections."""

import asyncio
import contextlib
import errno
import mmap
import os
import signal
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from tenfold.errors import TenfoldError
from tenfold.frontends.mount import kernel
from tenfold.frontends.mount.errors import FAILURES, errno_of, log
from tenfold.frontends.mount.kernel import Feature, Op

_WANTED = Feature(sum(Feature))
_BACKGROUND_REQUESTS = 64
_MOST_NOTICES = 1024
_UNREADABLE_BYTE = memoryview(mmap.mmap(-1, 1, prot=0))


@dataclass(slots=True)
class Request:
    node: int
    caller: int
    body: bytes


Reply = bytes | memoryview | None
Handler = Callable[[Request], Awaitable[Reply]]


def process_of(thread: int) -> int:
    """0 if that cannot be told."""
    return int(_status(thread, b"Tgid"))


def capabilities_of(thread: int) -> int:
    return int(_status(thread, b"CapEff"), 16)


def _is_dying(thread: int) -> bool:
    """The kernel turns every fatal signal into SIGKILL. A program that lives on must hear how its save ends."""
    return bool(int(_status(thread, b"SigPnd"), 16) >> signal.SIGKILL - 1 & 1)


def _status(thread: int, field: bytes) -> bytes:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{thread}/status").read_bytes().partition(b"\n%s:" % field)[2].split()[0]
    return b"0"


class Channel:
    """Runs each request as a task. The kernel does without any operation that has no handler."""

    def __init__(self, descriptor: int) -> None:
        self.features = 0
        self.ready = asyncio.Event()
        self._descriptor = descriptor
        self._buffer = memoryview(bytearray(kernel.MAX_WRITE_BYTES + kernel.PAGE_BYTES))
        self._running: dict[int, asyncio.Task[None]] = {}
        self._waiting_for_locks: set[int] = set()
        self._saving_for: dict[int, int] = {}
        """The threads that wait in `close` or `fsync`, by request."""
        self._notifying = ThreadPoolExecutor(_MOST_NOTICES)
        """Each may wait for a request that needs a thread itself, so none must wait for a free one."""
        self._leaving = False
        self._ended: asyncio.Future[None] = asyncio.Future()

    async def serve(self, handlers: Mapping[int, Handler], forget: Callable[[int, int], None]) -> None:
        """Returns when the file system has been unmounted. Requests that have begun are finished first."""
        loop = asyncio.get_running_loop()
        os.set_blocking(self._descriptor, False)
        loop.add_reader(self._descriptor, self._receive, handlers, forget)
        try:
            await self._ended
        finally:
            self._leaving = True
            for number in self._waiting_for_locks:
                self._running[number].cancel()
            await asyncio.gather(*self._running.values(), return_exceptions=True)
            loop.remove_reader(self._descriptor)

    def stop(self) -> None:
        """Has `serve` return. Cancelling it could cut off a save, if it had already begun to end."""
        if not self._ended.done():
            self._ended.set_result(None)

    async def invalidate(self, node: int, offset: int = 0, length: int = 0) -> None:
        """Empties the kernel's cache of a file. It first sends us any dirty pages."""
        await self._notify(kernel.NOTIFY_INVALIDATE_INODE, kernel.INVALIDATE_INODE.pack(node, offset, length))

    async def extend(self, node: int, size: int) -> None:
        """Tells the kernel that a file has at least this size, without waiting for it to ask.

        FUSE has only one message that does so, which also stores bytes in the cache. Those could land on a newer write.
        So its one byte comes from memory that cannot be read: the kernel takes the size, and then gives up.
        """
        if size:
            await self._notify(kernel.NOTIFY_STORE, kernel.STORE.pack(node, size - 1, 1), _UNREADABLE_BYTE)

    async def _notify(self, code: int, *parts: bytes | memoryview) -> None:
        """The kernel may wait for a request to be answered, so this cannot be done on the loop."""
        if self._leaving:  # Nothing would answer it.
            return
        try:
            await asyncio.get_running_loop().run_in_executor(self._notifying, self._send, 0, code, *parts)
        except OSError as error:
            if error.errno not in (errno.EFAULT, errno.EINVAL, errno.ENODEV):  # The last two: it has been unmounted.
                raise

    def _receive(self, handlers: Mapping[int, Handler], forget: Callable[[int, int], None]) -> None:
        try:
            os.readv(self._descriptor, [self._buffer])
        except (BlockingIOError, FileNotFoundError):  # The request was withdrawn.
            return
        except OSError as error:
            self._end(None if error.errno in (errno.ENODEV, errno.ECONNABORTED) else error)
            return
        length, operation, number, node, caller = kernel.REQUEST.unpack_from(self._buffer)
        body = bytes(self._buffer[kernel.REQUEST.size : length])
        if self._leaving and operation in handlers:
            self._send(number, -errno.ENOTCONN)
        elif handler := handlers.get(operation):
            self._running[number] = asyncio.create_task(self._answer(handler, number, Request(node, caller, body)))
            if operation == Op.SETLKW:
                self._waiting_for_locks.add(number)
            elif operation in (Op.FLUSH, Op.FSYNC):
                self._saving_for[number] = caller
        elif operation == Op.FORGET:
            forget(node, *kernel.NUMBER.unpack(body))
        elif operation == Op.BATCH_FORGET:
            for node, lookups in kernel.FORGET_ONE.iter_unpack(body[8:]):
                forget(node, lookups)
        elif operation == Op.INTERRUPT:
            # Everything else ends by itself, and a save that was cut off would have an unknown outcome.
            if (interrupted := kernel.NUMBER.unpack(body)[0]) in self._waiting_for_locks:
                self._running[interrupted].cancel()
            elif interrupted in self._saving_for and _is_dying(self._saving_for[interrupted]):
                self._send(interrupted, -errno.EINTR)  # The save goes on, but Ctrl-C need not wait out an outage.
        elif operation == Op.INIT:
            self._greet(number, body)
        else:
            self._send(number, -errno.ENOSYS)

    async def _answer(self, handler: Handler, number: int, request: Request) -> None:
        reply, code = None, errno.EINTR
        try:
            reply, code = await handler(request), 0
        except FAILURES as error:
            code = errno_of(error)
            if not isinstance(error, OSError):
                log.warning("%s", error)
        except Exception:
            code = errno.EIO
            log.exception("a request failed")
        finally:
            del self._running[number]
            self._waiting_for_locks.discard(number)
            self._saving_for.pop(number, None)
            self._send(number, -code, reply or b"")

    def _greet(self, number: int, body: bytes) -> None:
        major, minor, readahead, offered = kernel.INIT_IN.unpack_from(body)
        if (major, minor) < (kernel.MAJOR, kernel.OLDEST_MINOR):
            self._send(number, -errno.EPROTO)
            self._end(TenfoldError("mounting needs Linux 4.20 or later"))
            return
        if offered & Feature.INIT_EXT:
            offered |= kernel.WORD.unpack_from(body, kernel.INIT_IN.size)[0] << 32
        self.features = int(offered & _WANTED)
        high, low = divmod(self.features, 1 << 32)
        pages = kernel.MAX_WRITE_BYTES // kernel.PAGE_BYTES
        limits = _BACKGROUND_REQUESTS, _BACKGROUND_REQUESTS, kernel.MAX_WRITE_BYTES, 1, pages
        self._send(number, 0, kernel.INIT_OUT.pack(kernel.MAJOR, kernel.MINOR, readahead, low, *limits, high))
        self.ready.set()

    def _send(self, number: int, code: int, *parts: bytes | memoryview) -> None:
        length = kernel.REPLY.size + sum(map(len, parts))
        with contextlib.suppress(FileNotFoundError):  # Nobody waits for it any longer.
            os.writev(self._descriptor, [kernel.REPLY.pack(length, code, number), *parts])

    def _end(self, error: Exception | None) -> None:
        asyncio.get_running_loop().remove_reader(self._descriptor)
        if not self._ended.done():
            self._ended.set_exception(error) if error else self._ended.set_result(None)
