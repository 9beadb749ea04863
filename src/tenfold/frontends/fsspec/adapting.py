"""Wrapping the parts of fsspec that would leave a change unsaved, or its failure unheard.

They are not a file system's to override. Each does for other file systems what it did.
"""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

from fsspec.compression import compr, register_compression
from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile
from fsspec.mapping import FSMap

from tenfold.frontends.fsspec.archives import adapt_archives, is_on_grid, leads_to_grid
from tenfold.frontends.fsspec.closing import closed_at_exit, is_ours
from tenfold.frontends.fsspec.writing import Compressing
from tenfold.frontends.streams import close_after, is_orderly

_WRITING = ("w", "x", "a")


class _Compression(NamedTuple):
    plain: Callable[..., Any]

    def __call__(self, file: Any, *arguments: Any, **options: Any) -> Any:
        compressor = self.plain(file, *arguments, **options)
        writes = is_ours(file) and options.get("mode") in _WRITING
        return closed_at_exit(Compressing(compressor, file)) if writes else compressor


def close_through_compressors() -> None:
    """fsspec adds a compressor in several places, and all take it from its table."""
    for name, plain in list(compr.items()):
        if name and not isinstance(plain, _Compression):
            register_compression(name, _Compression(plain), [], force=True)


def _is_spoiled(file: Any, failure: BaseException | None) -> bool:
    """Whether this is a cache's file with part of a new content, which its `close` would send to the grid."""
    is_sent = isinstance(file, LocalTempFile) and file.autocommit and not file.closed and leads_to_grid(file.fs)
    return bool(is_sent and file.mode[0] in "wx" and failure and not is_orderly(failure))


@contextmanager
def _unless_failed(file: Any, failure: BaseException | None) -> Iterator[None]:
    """Around the end of a `with` block. A cache would send what its file has so far, and keep that for readers."""
    if not _is_spoiled(file, failure):
        yield
        return
    file.autocommit = False
    try:
        yield
    finally:
        with suppress(FileNotFoundError):
            file.discard()


@functools.cache
def adapt_classes() -> None:
    plain_clear, plain_exit, plain_cached_exit = FSMap.clear, OpenFile.__exit__, LocalTempFile.__exit__
    plain_exit_all, plain_get = OpenFiles.__exit__, CachingFileSystem.get

    @functools.wraps(plain_clear)
    def clear(mapping: FSMap) -> None:
        """fsspec removes the directory and makes it again, which an alias does not allow, and ignores any failure."""
        system, top = mapping.fs, mapping.root
        if system.protocol != "tenfold":
            plain_clear(mapping)
        elif "/" not in top:
            system.rm(system.ls(top, detail=False), recursive=True)
        elif system.exists(top):
            system.rm(top, recursive=True)
            system.mkdir(top)

    @functools.wraps(plain_get)
    def get(cache: CachingFileSystem, *arguments: Any, **options: Any) -> Any:
        """A cache keeps nothing of a `get`, but would plan it by itself, without our checks of names and symlinks."""
        if not leads_to_grid(cache):
            return plain_get(cache, *arguments, **options)
        return cache.fs.get(*arguments, **options)

    def leave(opener: OpenFile, *raised: Any) -> None:
        """A failure must reach the file below, also through an archive, which would otherwise be saved later."""
        failure, archive = raised[1] if raised else None, opener.fs
        if any(map(is_ours, opener.fobjects)):
            close_after(failure, opener.close)
            return
        with _unless_failed(next(iter(opener.fobjects), None), failure):
            plain_exit(opener, *raised)
        if failure and not is_orderly(failure) and is_on_grid(archive) and archive.mode == "w":
            with _unless_failed(archive.fo, failure):
                close_after(failure, archive.close)

    def leave_all(openers: OpenFiles, *raised: Any) -> None:
        """A cache sends all the files, whatever has happened, and before it has flushed them."""
        if any(_is_spoiled(file, raised[1] if raised else None) for file in openers.files):
            for file in openers.files:
                with _unless_failed(file, raised[1]):
                    file.close()
            return
        for file in openers.files:
            if isinstance(file, LocalTempFile) and not file.fh.closed and leads_to_grid(file.fs):
                file.flush()
        plain_exit_all(openers, *raised)

    def leave_cached(file: LocalTempFile, *raised: Any) -> None:
        with _unless_failed(file, raised[1]):
            plain_cached_exit(file, *raised)

    FSMap.clear, OpenFile.__exit__, LocalTempFile.__exit__ = clear, leave, leave_cached
    OpenFiles.__exit__, CachingFileSystem.get = leave_all, get
    adapt_archives()
