"""Ending a call's work when its caller gives up, as after Ctrl-C. fsspec would let it run on, over later saves."""

import asyncio
import functools
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any, TypeVar, cast

import fsspec.asyn
from fsspec.asyn import AsyncFileSystem, sync
from fsspec.generic import GenericFileSystem

from tenfold.errors import BadInputError

Method = TypeVar("Method", bound=Callable[..., Coroutine[Any, Any, Any]])


class _Call:
    """The tasks that work for one call. It belongs to one loop."""

    def __init__(self) -> None:
        self._tasks: list[asyncio.Task[Any]] = []
        self._has_ended = False

    @contextmanager
    def joined(self) -> Iterator[None]:
        if self._has_ended or not (task := asyncio.current_task()):
            raise asyncio.CancelledError
        self._tasks.append(task)
        try:
            yield
        finally:
            self._tasks.remove(task)

    def end(self) -> None:
        self._has_ended = True
        for task in set(self._tasks):
            task.cancel()


_batch: ContextVar[tuple[asyncio.AbstractEventLoop, _Call] | None] = ContextVar("batch", default=None)
_is_watched = ContextVar("is_watched", default=False)
"""Whether the task is cancelled if its blocking caller leaves."""


def run_blocking(system: AsyncFileSystem, method: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    """As fsspec's `sync`."""
    loop, call = system.loop, _Call()

    async def run(*arguments: Any, **options: Any) -> Any:
        _batch.set(None)  # The caller's thread may have inherited one.
        _is_watched.set(True)
        with call.joined():
            return await method(*arguments, **options)

    try:
        return sync(loop, run, *arguments, **options)
    except BaseException:
        with suppress(RuntimeError):  # The loop is closed.
            loop.call_soon_threadsafe(call.end)
        raise


def check_watched() -> None:
    """A generic call that has loaded this package is already waiting under fsspec's own `sync`."""
    if not _is_watched.get() and asyncio.get_running_loop() is fsspec.asyn.get_loop():
        raise BadInputError(
            'this change could not be stopped if it were interrupted; call fsspec.filesystem("tenfold") first'
        )


def adapt_generic() -> None:
    """`fsspec.generic`, with its `rsync`, awaits our coroutines under a `sync` of its own."""

    @functools.wraps(sync)
    def run(loop: asyncio.AbstractEventLoop, func: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(system := getattr(func, "__self__", None), GenericFileSystem) and system.loop is loop:
            return run_blocking(system, batch(func), *arguments, **options)
        return sync(loop, func, *arguments, **options)

    fsspec.asyn.sync = run


def batch(method: Method) -> Method:
    """For a call in which fsspec starts a task for each file. Those do not end with it by themselves."""

    @functools.wraps(method)
    async def run(*arguments: Any, **options: Any) -> Any:
        outer = _batch.set((asyncio.get_running_loop(), call := _Call()))
        try:
            return await method(*arguments, **options)
        finally:
            call.end()
            _batch.reset(outer)

    return cast(Method, run)


@contextmanager
def part_of_batch() -> Iterator[None]:
    loop, call = _batch.get() or (None, _Call())
    with (call if loop is asyncio.get_running_loop() else _Call()).joined():
        yield
