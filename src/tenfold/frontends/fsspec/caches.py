"""fsspec's caches in front of the grid. They collect a new content in a local file, and send it however that ends."""

import functools
import hashlib
import os
import sys
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from typing import Any, NamedTuple

from fsspec.core import OpenFiles
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
    WriteCachedTransaction,
)
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.spec import AbstractFileSystem

from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.local.source import windows_of
from tenfold.errors import BadInputError
from tenfold.frontends.streams import NEVER_CLOSED, close_after, is_new_failure, refuse_to_save


def layers(system: Any) -> Iterator[Any]:
    """A file system and those that it wraps, as a cache does."""
    while isinstance(system, AbstractFileSystem):
        yield system
        system = getattr(system, "fs", None)


def grid_behind(system: Any) -> Any:
    return next((layer.grid for layer in layers(system) if layer.protocol == "tenfold"), None)


def leads_to_grid(system: Any) -> bool:
    """Whether this is our file system, or a cache in front of it."""
    return grid_behind(system) is not None


class Bypass(NamedTuple):
    """The way to a file past the caches in front of it."""

    system: Any
    path: str
    copies: list[str]

    def drop_copies(self) -> None:
        for copy in self.copies:
            with suppress(FileNotFoundError):
                os.remove(copy)


def bypass(system: Any, path: str) -> Bypass | None:
    """None in a transaction, and if a layer is of a kind that might do more than pass the bytes on."""
    copies: list[str] = []
    for layer in layers(system):
        if layer._intrans:
            break
        path = layer._strip_protocol(path)
        if layer.protocol == "tenfold":
            return Bypass(layer, path, copies)
        if type(layer) is DirFileSystem:
            path = layer._join(path)
        elif isinstance(layer, WholeFileCacheFileSystem):
            copies.append(os.path.join(layer.storage[-1], layer._mapper(path)))
        elif type(layer) is not CachingFileSystem:
            break
    return None


def is_cached(file: Any) -> bool:
    return isinstance(file, LocalTempFile) and leads_to_grid(file.fs)


def is_cached_replacement(file: Any) -> bool:
    return is_cached(file) and file.mode[0] in "wx"


def abandon_cached(file: LocalTempFile) -> None:
    """For one whose compressor has been given up. Closing it later must not send what that had written so far."""
    if not file.closed:
        file.closed = True
        with suppress(FileNotFoundError):
            file.discard()
        warnings.warn(NEVER_CLOSED, RuntimeWarning, stacklevel=1)


def adapt_caches() -> None:
    plain_start, plain_close, plain_exit = LocalTempFile.__init__, LocalTempFile.close, LocalTempFile.__exit__
    plain_enter_all, plain_exit_all, plain_get = OpenFiles.__enter__, OpenFiles.__exit__, CachingFileSystem.get

    def start(file: LocalTempFile, *arguments: Any, **options: Any) -> None:
        plain_start(file, *arguments, **options)
        if is_cached_replacement(file):
            file.earlier_exception = sys.exception()

    def is_spoiled(file: Any, failure: BaseException | None) -> bool:
        is_open = is_cached_replacement(file) and not file.closed
        return is_open and is_new_failure(failure, vars(file).get("earlier_exception"))

    def close(file: LocalTempFile) -> None:
        """As `Replacement`'s. The cache's readers must not get the part that was written either."""
        if (failure := sys.exception()) and is_spoiled(file, failure):
            file.closed = True
            with suppress(FileNotFoundError):
                file.discard()
            refuse_to_save(failure)
        try:
            plain_close(file)
        except BaseException:
            if is_cached(file):
                with suppress(FileNotFoundError):
                    file.discard()
            raise

    def leave(file: LocalTempFile, *raised: Any) -> None:
        if is_spoiled(file, raised[1]):
            close_after(raised[1], file.close)
        plain_exit(file, *raised)

    def enter_all(openers: OpenFiles) -> Any:
        """A cache would replace the files in modes `a` and `x`, send nothing in mode `r+`, and compress none."""
        return [opener.__enter__() for opener in openers] if _go_one_by_one(openers) else plain_enter_all(openers)

    def leave_all(openers: OpenFiles, *raised: Any) -> None:
        """A cache sends these files before it closes them."""
        if _go_one_by_one(openers):
            with ExitStack() as closing:
                for opener in openers:
                    closing.callback(opener.__exit__, *raised)
            return
        with ExitStack() as discarding:  # Each raises the failure again, so none is sent.
            for file in openers.files:
                if raised and is_spoiled(file, raised[1]):
                    discarding.callback(close_after, raised[1], file.close)
                elif is_cached_replacement(file) and not file.fh.closed:
                    file.flush()
        plain_exit_all(openers, *raised)

    def complete(transaction: WriteCachedTransaction, commit: bool = True) -> None:
        """`simplecache::` would go on showing what was never sent, and after a failure hold back all later files."""
        if not leads_to_grid(transaction.fs):
            plain_complete(transaction, commit)
            return
        if not commit:
            for file in transaction.files:
                with suppress(FileNotFoundError):
                    file.discard()
        try:
            if commit and not all(file.closed for file in transaction.files):
                raise BadInputError("a file of this transaction was not closed, so none was saved")
            plain_complete(transaction, commit)
        except BaseException:
            complete(transaction, commit=False)
            raise

    def cat_file(cache: CachingFileSystem, *arguments: Any, **options: Any) -> Any:
        """`blockcache::` keeps nothing for a later call, so a whole block would be fetched in vain."""
        if type(cache) is CachingFileSystem and leads_to_grid(cache):
            return cache.fs.cat_file(*arguments, **options)
        return plain_cat(cache, *arguments, **options)

    def pipe_file(cache: SimpleCacheFileSystem, path: str, value: Any = None, **options: Any) -> None:
        """`simplecache::` would pass over the mode."""
        if options.get("mode") != "create" or not leads_to_grid(cache):
            plain_pipe(cache, path, value, **options)
            return
        with cache.open(path, "xb") as file:
            file.write(value)

    @functools.wraps(plain_get)
    def get(cache: CachingFileSystem, *arguments: Any, **options: Any) -> Any:
        """A cache keeps nothing of a `get`, but would plan it by itself, without our checks of names and symlinks."""
        if not leads_to_grid(cache):
            return plain_get(cache, *arguments, **options)
        return cache.fs.get(*arguments, **options)

    LocalTempFile.__init__, LocalTempFile.close, LocalTempFile.__exit__ = start, close, leave
    OpenFiles.__enter__, OpenFiles.__exit__, CachingFileSystem.get = enter_all, leave_all, get
    plain_complete, WriteCachedTransaction.complete = WriteCachedTransaction.complete, complete
    plain_pipe, SimpleCacheFileSystem.pipe_file = SimpleCacheFileSystem.pipe_file, pipe_file
    plain_cat, CachingFileSystem.cat_file = CachingFileSystem.cat_file, cat_file
    CachingFileSystem._open = _reading_one_version(CachingFileSystem._open)
    for kind in (WholeFileCacheFileSystem, SimpleCacheFileSystem):
        kind._open = _keeping_modes(kind._open)


def _reading_one_version(plain_open: Callable[..., Any]) -> Callable[..., Any]:
    """`blockcache::` would fetch each block by the file's name, and keep those of different versions in one copy."""

    @functools.wraps(plain_open)
    def open_file(cache: CachingFileSystem, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
        if "r" not in mode or not leads_to_grid(cache):
            return plain_open(cache, path, mode, *arguments, **options)
        _check_not_in_transaction(cache, mode)
        if cache.compression:
            raise BadInputError("blockcache:: takes no compression; give it to open")
        return cache.fs.open(cache._strip_protocol(path), mode, *arguments, **options | {"cache_type": "blockcache"})

    return open_file


def _check_not_in_transaction(cache: CachingFileSystem, mode: str) -> None:
    """A transaction takes a file in mode `r+` for one that is only read."""
    if cache._intrans and {"r", "+"} <= set(mode):
        raise BadInputError("a file that is changed in place cannot be part of a transaction")


def _go_one_by_one(openers: OpenFiles) -> bool:
    mode, compressed = set(openers.mode), any(opener.compression for opener in openers)
    return leads_to_grid(openers.fs) and bool(mode & {"a", "x"} or {"r", "+"} <= mode or compressed)


class _Appended(LocalTempFile):  # type: ignore[misc]
    """A fresh local copy of its own, since callers expect a real file. Closing it appends what has been added.

    One that has been cut short, and perhaps written anew, replaces the content.
    """

    def __init__(self, cache: CachingFileSystem, path: str, mode: str, way: Bypass) -> None:
        name = os.path.join(cache.storage[-1], os.urandom(16).hex())
        self._existed = way.system.exists(way.path)
        if self._existed:
            way.system.get_file(way.path, name)
        super().__init__(cache, path, name, mode)
        self._way, self._old_size = way, os.path.getsize(name)
        self._old_digest, self._is_committed = self._digest(), False

    def _digest(self) -> bytes:
        """Of as many bytes as the file had."""
        digest = hashlib.sha256()
        with open(self.fn, "rb") as content:
            for _, length in windows_of(0, self._old_size):
                digest.update(content.read(length))
        return digest.digest()

    def commit(self) -> None:
        system, path = self._way.system, self._way.path
        if self._is_committed:
            return
        try:
            with open(self.fn, "rb") as content:
                if self._digest() != self._old_digest:
                    system.pipe_file(path, content)
                else:
                    if not self._existed:
                        with suppress(FileExistsError):
                            system.pipe_file(path, b"", "create")
                    content.seek(self._old_size)
                    system._blocking_at(path).open().append(content)
            self._is_committed = True
        finally:
            os.remove(self.fn)
            self._way.drop_copies()


def _created(cache: CachingFileSystem, path: str, open_copy: Callable[[], LocalTempFile]) -> LocalTempFile:
    if cache.fs.exists(cache._strip_protocol(path)):
        raise EntryExistsError("the file already exists")
    file = open_copy()
    file.kwargs["mode"] = "create"
    return file


def _keeping_modes(plain_open: Callable[..., Any]) -> Callable[..., Any]:
    """A cache would apply modes `a` and `x` to its own copy, and send that in place of what others have saved."""

    @functools.wraps(plain_open)
    def open_file(cache: CachingFileSystem, path: str, mode: str = "rb", **options: Any) -> Any:
        if leads_to_grid(cache):
            _check_not_in_transaction(cache, mode)
            if "x" in mode:
                return _created(cache, path, lambda: plain_open(cache, path, mode, **options))
        if "a" not in mode or not (way := bypass(cache, path)):
            return plain_open(cache, path, mode, **options)
        cache._mkcache()
        return _Appended(cache, path, mode, way)

    return open_file
