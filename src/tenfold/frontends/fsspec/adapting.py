"""Wrapping the parts of fsspec that would leave a change unsaved, or its failure unheard.

They are not a file system's to override. Each does for other file systems what it did.
"""

import asyncio
import functools
import inspect
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

import fsspec.generic
from fsspec.compression import compr, register_compression
from fsspec.core import OpenFile
from fsspec.mapping import FSMap

from tenfold.errors import TenfoldError
from tenfold.frontends.fsspec.archives import adapt_archives, is_on_grid, note_end_of_block, open_for
from tenfold.frontends.fsspec.caches import adapt_caches, is_cached, is_cached_replacement, layers, leads_to_grid
from tenfold.frontends.fsspec.cancelling import adapt_generic
from tenfold.frontends.fsspec.closing import closed_at_exit, finish_archives_at, is_ours, note_opener
from tenfold.frontends.fsspec.writing import Compressing
from tenfold.frontends.streams import close_after, is_orderly

_WRITING = ("w", "x", "a")
_FIRST_FIT, _FIRST_UNFIT = (2026, 7), (2027, 1)
"""As in pyproject.toml. Other releases of fsspec close some files past these wrappers, and lose or halve them."""


class _Compression(NamedTuple):
    plain: Callable[..., Any]

    def __call__(self, file: Any, *arguments: Any, **options: Any) -> Any:
        compressor = self.plain(file, *arguments, **options)
        writes = (is_ours(file) or is_cached(file)) and options.get("mode") in _WRITING
        return closed_at_exit(Compressing(compressor, file)) if writes else compressor


def close_through_compressors() -> None:
    """fsspec adds a compressor in several places, and all take it from its table."""
    for name, plain in list(compr.items()):
        if name and not isinstance(plain, _Compression):
            register_compression(name, _Compression(plain), [], force=True)


def check_release() -> None:
    """pip keeps to the bound only when it installs Tenfold's extra, and many programs bring an fsspec of their own."""
    if not _FIRST_FIT <= tuple(map(int, fsspec.__version__.split(".")[:2])) < _FIRST_UNFIT:
        raise TenfoldError(f'fsspec {fsspec.__version__} can lose changes here: pip install "fsspec>=2026.7,<2027"')


@functools.cache
def adapt_classes() -> None:
    plain_clear, plain_enter, plain_exit = FSMap.clear, OpenFile.__enter__, OpenFile.__exit__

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

    def enter(opener: OpenFile) -> Any:
        adds = opener.mode == "r+b"  # As an archive in mode `a` opens its file.
        if (adds or opener.mode == "wb") and leads_to_grid(opener.fs):
            if adds:
                finish_archives_at(opener)
            note_opener(opener)
            if (file := open_for(sys._getframe(1), opener)) is not None:
                opener.fobjects = [file]
                return file
        try:
            return plain_enter(opener)
        except BaseException as failure:  # As for an unknown encoding, when a member has been begun already.
            if opener.fobjects and any(map(is_on_grid, layers(opener.fs))):
                leave(opener, type(failure), failure, failure.__traceback__)
            raise

    def leave(opener: OpenFile, *raised: Any) -> None:
        """A failure must reach the file below, also through an archive, which would otherwise be saved later."""
        failure = raised[1] if raised else None
        if any(is_ours(file) or is_cached_replacement(file) for file in opener.fobjects):
            close_after(failure, opener.close)
            return
        for file in opener.fobjects:
            note_end_of_block(file, failure)
        plain_exit(opener, *raised)
        if failure and not is_orderly(failure):
            for archive in filter(is_on_grid, layers(opener.fs)):
                if archive.mode == "w":
                    close_after(failure, archive.close)

    FSMap.clear, OpenFile.__enter__, OpenFile.__exit__ = clear, enter, leave
    fsspec.generic.copy_file_op = _raising_failures(fsspec.generic.copy_file_op)
    close_through_compressors()
    adapt_archives()
    adapt_caches()
    adapt_generic()


def _raising_failures(plain_copy: Callable[..., Any]) -> Callable[..., Any]:
    """`fsspec.generic` would pass over a file that it has failed to copy, and its `rsync` go on to delete."""

    @functools.wraps(plain_copy)
    async def copy(*arguments: Any, **options: Any) -> Any:
        (call := inspect.signature(plain_copy).bind(*arguments, **options)).apply_defaults()
        source, paths, target = (call.arguments[name] for name in ("fs1", "url1", "fs2"))
        if call.arguments["on_error"] != "ignore" or not (leads_to_grid(source) or leads_to_grid(target)):
            return await plain_copy(*arguments, **options)
        outcomes = await plain_copy(**call.arguments | {"on_error": "return"})
        for path, outcome in zip(paths, outcomes, strict=False):
            # A directory is made, and then fails as its scratch copy is removed.
            if isinstance(outcome, Exception) and not await asyncio.to_thread(source.isdir, path):
                raise outcome
        return None

    return copy
