"""The Python API without `await`. Each method only runs its async namesake on a background loop.

Any number of threads may share a connection, and it works inside a running loop, such as Jupyter's.
"""

import atexit
import functools
import os
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, ExitStack, contextmanager
from contextvars import copy_context
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, overload

from tenfold.base.times import Time
from tenfold.client.api import file, grid
from tenfold.client.api.loop_thread import LoopThread
from tenfold.client.directory import aliases, path
from tenfold.client.directory.entry import Entry
from tenfold.client.history import revision
from tenfold.client.local.source import Data
from tenfold.client.read import snapshot
from tenfold.client.read.snapshot import Stat
from tenfold.client.sharing import shares
from tenfold.client.weblinks import links
from tenfold.client.write import draft
from tenfold.errors import BadInputError
from tenfold.format.caps import Cap
from tenfold.peers.peers import DEFAULT_TIMEOUT_S

A = TypeVar("A")
B = TypeVar("B")
T = TypeVar("T")
H = TypeVar("H", file.File, path.GridPath)
P = ParamSpec("P")

_END = object()


class _Twin(Generic[A]):
    def __init__(self, thread: LoopThread, twin: A) -> None:
        self.thread = thread
        self.twin = twin
        """The async object, for use on `thread` only."""

    def __repr__(self) -> str:
        return repr(self.twin)

    def _twin_of(self, other: "_Twin[B]") -> B:
        if other.thread is not self.thread:
            raise BadInputError(f"that {type(other).__name__} is another connection's; get it again from this one")
        return other.twin

    def _iterate(self, items: AsyncGenerator[T]) -> Generator[T]:
        try:
            while (item := self.thread.run(lambda: anext(items, _END))) is not _END:
                yield item  # type: ignore[misc]
        finally:
            if self.thread.usable:
                self.thread.run(lambda: _close(items))


async def _close(items: AsyncGenerator[Any]) -> None:
    if not items.ag_running:  # type: ignore[attr-defined]  # An interrupted step is being cancelled, which closes it.
        await items.aclose()


@contextmanager
def _entered(thread: LoopThread, manager: AbstractAsyncContextManager[T]) -> Iterator[T]:
    value = thread.run(manager.__aenter__)
    try:
        yield value
    finally:
        thread.clean_up(lambda: manager.__aexit__(None, None, None))


@overload
def _blocking(method: Callable[Concatenate[A, P], Awaitable[file.File]]) -> Callable[Concatenate[Any, P], "File"]: ...
@overload
def _blocking(method: Callable[Concatenate[A, P], Awaitable[T]]) -> Callable[Concatenate[Any, P], T]: ...
def _blocking(method: Callable[..., Awaitable[Any]]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(self: _Twin[Any], /, *arguments: Any, **options: Any) -> Any:
        result = self.thread.run(lambda: method(self.twin, *arguments, **options))
        return File(self.thread, result) if isinstance(result, file.File) else result

    return call


def _iterating(method: Callable[Concatenate[A, P], AsyncGenerator[T]]) -> Callable[Concatenate[Any, P], Generator[T]]:
    @functools.wraps(method)
    def call(self: _Twin[A], /, *arguments: P.args, **options: P.kwargs) -> Generator[T]:
        return self._iterate(method(self.twin, *arguments, **options))

    return call


class Snapshot(_Twin[snapshot.Snapshot]):
    read = _blocking(snapshot.Snapshot.read)
    stream = _iterating(snapshot.Snapshot.stream)

    @property
    def size(self) -> int:
        return self.twin.size

    @property
    def stat(self) -> Stat:
        return self.twin.stat


class Draft(_Twin[draft.Draft]):
    read = _blocking(draft.Draft.read)
    write = _blocking(draft.Draft.write)
    splice = _blocking(draft.Draft.splice)
    truncate = _blocking(draft.Draft.truncate)

    @property
    def size(self) -> int:
        return self.twin.size

    @property
    def base(self) -> Stat:
        return self.twin.base


class Revision(_Twin[revision.Revision]):
    read = _blocking(revision.Revision.read)
    stream = _iterating(revision.Revision.stream)

    def __init__(self, thread: LoopThread, twin: revision.Revision) -> None:
        super().__init__(thread, twin)
        self.version, self.time, self.size = twin.version, twin.time, twin.size
        self.author, self.authors, self.doubt = twin.author, twin.authors, twin.doubt
        self.held_until = twin.held_until


def _history(self: _Twin[H]) -> list[Revision]:
    return [Revision(self.thread, one) for one in self.thread.run(self.twin.history)]


def _revision(self: _Twin[H], *, at: Time | None = None, version: str | None = None, partial: bool = False) -> Revision:
    return Revision(self.thread, self.thread.run(lambda: self.twin.revision(at=at, version=version, partial=partial)))


class File(_Twin[file.File]):
    stat = _blocking(file.File.stat)
    read = _blocking(file.File.read)
    stream = _iterating(file.File.stream)
    watch = _iterating(file.File.watch)
    follow = _iterating(file.File.follow)
    write = _blocking(file.File.write)
    append = _blocking(file.File.append)
    splice = _blocking(file.File.splice)
    truncate = _blocking(file.File.truncate)
    replace = _blocking(file.File.replace)
    update = _blocking(file.File.update)
    delete = _blocking(file.File.delete)
    revive = _blocking(file.File.revive)
    conflicts = _blocking(file.File.conflicts)
    clear_conflicts = _blocking(file.File.clear_conflicts)
    drain = _blocking(file.File.drain)
    history, revision = _history, _revision
    start_history = _blocking(file.File.start_history)
    forget_history = _blocking(file.File.forget_history)

    def restore(
        self,
        revision: Revision | None = None,
        *,
        at: Time | None = None,
        version: str | None = None,
        if_version: str | None = None,
    ) -> Stat:
        old = self._twin_of(revision) if revision else None
        return self.thread.run(lambda: self.twin.restore(old, at=at, version=version, if_version=if_version))

    @property
    def cap(self) -> Cap:
        return self.twin.cap

    @contextmanager
    def snapshot(self, near: tuple[int, int] | None = None) -> Iterator[Snapshot]:
        with _entered(self.thread, self.twin.snapshot(near)) as version:
            yield Snapshot(self.thread, version)

    def expect_edit(self, offset: int | None = 0, length: int = 0) -> None:
        async def expect() -> None:
            self.twin.expect_edit(offset, length)

        self.thread.run(expect)

    def look(self, function: Callable[[Snapshot], T]) -> T:
        with self._on_helper(function, Snapshot) as read:
            return self.thread.run(lambda: self.twin.look(read))

    def edit(self, function: Callable[[Draft], T]) -> T:
        """`function` runs on another thread, and again whenever another device got in first."""
        with self._on_helper(function, Draft) as apply:
            return self.thread.run(lambda: self.twin.edit(apply))

    def commit(
        self, function: Callable[[Draft], object], near: tuple[int, int] | None = None, *, once: str | None = None
    ) -> Stat:
        with self._on_helper(function, Draft) as apply:
            return self.thread.run(lambda: self.twin.commit(apply, near, once=once))

    def replace_in(self, changes: Draft, data: Data) -> None:
        self.thread.run(lambda: self.twin.replace_in(self._twin_of(changes), data))

    @contextmanager
    def _on_helper(
        self, function: Callable[[B], T], wrap: Callable[[LoopThread, A], B]
    ) -> Iterator[Callable[[A], Awaitable[T]]]:
        """A blocking callback, as one that the loop can await."""

        def call(twin: A) -> T:
            try:
                return function(wrap(self.thread, twin))
            except StopIteration as stop:  # A future cannot hold one.
                raise RuntimeError("the function raised StopIteration") from stop

        with ThreadPoolExecutor(1) as helper:
            yield lambda twin: self.thread.loop.run_in_executor(helper, copy_context().run, call, twin)


class GridPath(_Twin[path.GridPath]):
    entry = _blocking(path.GridPath.entry)
    find = _blocking(path.GridPath.find)
    trail = _blocking(path.GridPath.trail)
    cap = _blocking(path.GridPath.cap)
    read_cap = _blocking(path.GridPath.read_cap)
    open = _blocking(path.GridPath.open)
    expect_edit = _blocking(path.GridPath.expect_edit)
    entries = _blocking(path.GridPath.entries)
    info = _blocking(path.GridPath.info)
    create = _blocking(path.GridPath.create)
    put = _blocking(path.GridPath.put)
    mkdir = _blocking(path.GridPath.mkdir)
    symlink = _blocking(path.GridPath.symlink)
    set_attributes = _blocking(path.GridPath.set_attributes)
    remove = _blocking(path.GridPath.remove)
    unshare = _blocking(path.GridPath.unshare)
    trash = _blocking(path.GridPath.trash)
    restore = _blocking(path.GridPath.restore)
    restore_as = _blocking(path.GridPath.restore_as)
    empty_trash = _blocking(path.GridPath.empty_trash)
    restore_to = _blocking(path.GridPath.restore_to)
    restore_version = _blocking(path.GridPath.restore_version)
    history, revision = _history, _revision
    start_history = _blocking(path.GridPath.start_history)
    forget_history = _blocking(path.GridPath.forget_history)

    def __truediv__(self, names: str) -> "GridPath":
        return GridPath(self.thread, self.twin / names)

    def __str__(self) -> str:
        return str(self.twin)

    @property
    def name(self) -> str:
        return self.twin.name

    @property
    def parent(self) -> "GridPath":
        return GridPath(self.thread, self.twin.parent)

    def walk(self) -> Iterator[tuple["GridPath", Entry]]:
        return ((GridPath(self.thread, place), entry) for place, entry in self._iterate(self.twin.walk()))

    def link(self, source: "GridPath") -> Entry:
        place = self._here(source)
        return self.thread.run(lambda: self.twin.link(place))

    def rename(self, target: "GridPath", *, replace: bool = True, keep_cap: bool = True) -> Entry | None:
        place = self._here(target)
        return self.thread.run(lambda: self.twin.rename(place, replace=replace, keep_cap=keep_cap))

    def _here(self, other: "GridPath") -> path.GridPath:
        """The same place through this connection. Another one's alias may be another member's."""
        if other.thread is self.thread:
            return other.twin
        root = other.twin.root
        cap = root if isinstance(root, Cap) else Aliases(other.thread, other.twin.grid.aliases).get(root)
        return path.GridPath(self.twin.grid, cap, other.twin.names)


class Aliases(_Twin[aliases.Aliases]):
    get = _blocking(aliases.Aliases.get)
    all = _blocking(aliases.Aliases.all)
    create = _blocking(aliases.Aliases.create)
    add = _blocking(aliases.Aliases.add)
    remove = _blocking(aliases.Aliases.remove)
    revive = _blocking(aliases.Aliases.revive)


class Links(_Twin[links.Links]):
    all = _blocking(links.Links.all)
    revoke = _blocking(links.Links.revoke)

    def create(
        self,
        place: GridPath | str,
        *,
        days: float = links.DEFAULT_DAYS,
        most_bytes: int | None = None,
        follow: bool = False,
    ) -> links.Link:
        at = place if isinstance(place, str) else self._twin_of(place)
        return self.thread.run(lambda: self.twin.create(at, days=days, most_bytes=most_bytes, follow=follow))


class Shares(_Twin[shares.Shares]):
    """Places are given as text."""

    add = _blocking(shares.Shares.add)
    accept = _blocking(shares.Shares.accept)
    remove = _blocking(shares.Shares.remove)
    given = _blocking(shares.Shares.given)
    received = _blocking(shares.Shares.received)
    people = _blocking(shares.Shares.people)
    code = _blocking(shares.Shares.code)
    forget = _blocking(shares.Shares.forget)


class Grid(_Twin[grid.Grid]):
    """Use it in a `with` block, or call `close`. One that is still open is closed when the program ends."""

    create = _blocking(grid.Grid.create)
    open = _blocking(grid.Grid.open)
    usage = _blocking(grid.Grid.usage)

    def __init__(self, home: str | os.PathLike[str] | None, timeout_s: float) -> None:
        with ExitStack() as stack:
            thread = LoopThread()
            stack.callback(thread.close)
            super().__init__(thread, stack.enter_context(_entered(thread, grid.connect(home, timeout_s=timeout_s))))
            self.twin.cache.take_edits_while_idle()
            self._stack = stack.pop_all()
        atexit.register(self.close)

    def path(self, place: str | Cap) -> GridPath:
        return GridPath(self.thread, self.twin.path(place))

    @property
    def aliases(self) -> Aliases:
        return Aliases(self.thread, self.twin.aliases)

    @property
    def links(self) -> Links:
        return Links(self.thread, self.twin.links)

    @property
    def shares(self) -> Shares:
        return Shares(self.thread, self.twin.shares)

    def close(self) -> None:
        atexit.unregister(self.close)
        self._stack.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def connect_blocking(home: str | os.PathLike[str] | None = None, *, timeout_s: float = DEFAULT_TIMEOUT_S) -> Grid:
    """As `connect`, for programs that do not use asyncio."""
    return Grid(home, timeout_s)
