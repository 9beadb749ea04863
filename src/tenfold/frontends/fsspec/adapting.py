"""Wrapping the parts of fsspec that would leave a change unsaved, or its failure unheard.

A file is saved by its `close`, unless its writer has failed. fsspec's compressors do not pass a `close` on, and its
openers do not pass a failure on. Neither is a file system's to override, so both are wrapped, by their public names.
Each does for other file systems what it did.
"""

import functools
from collections.abc import Callable
from typing import Any, NamedTuple

from fsspec.compression import compr, register_compression
from fsspec.core import OpenFile, OpenFiles
from fsspec.mapping import FSMap

from tenfold.frontends.fsspec.caches import adapt_caches, leads_to_grid
from tenfold.frontends.fsspec.cancelling import adapt_generic
from tenfold.frontends.fsspec.closing import closed_at_exit, is_ours
from tenfold.frontends.fsspec.transactions import refuse_transactions_in_front
from tenfold.frontends.fsspec.writing import Compressing
from tenfold.frontends.streams import close_after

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


@functools.cache
def adapt_classes() -> None:
    for opener in (OpenFile, OpenFiles):
        opener.__exit__ = _passing_failures_on(opener.__exit__)
    FSMap.clear = _keeping_the_top(FSMap.clear)
    close_through_compressors()
    adapt_caches()
    adapt_generic()
    refuse_transactions_in_front()


def _passing_failures_on(plain_exit: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(plain_exit)
    def leave(opener: OpenFile | OpenFiles, *raised: Any) -> None:
        failure = raised[1] if raised and leads_to_grid(opener.fs) else None
        close_after(failure, lambda: plain_exit(opener, *raised))

    return leave


def _keeping_the_top(plain_clear: Callable[[FSMap], None]) -> Callable[[FSMap], None]:
    """fsspec removes the directory and makes it again, which an alias does not allow."""

    @functools.wraps(plain_clear)
    def clear(mapping: FSMap) -> None:
        system, top = mapping.fs, mapping.root
        if system.protocol != "tenfold":
            plain_clear(mapping)
        elif "/" not in top:
            system.rm(system.ls(top, detail=False), recursive=True)
        elif system.exists(top):
            system.rm(top, recursive=True)
            system.mkdir(top)

    return clear
