"""In front of the grid, fsspec's caches hand every file on.

Left to themselves, they send a local copy however its writer has ended, replace a file in modes `a` and `x`, fetch the
blocks of an open file by its name, and keep a whole file whatever becomes of it. A file that is handed on is one of
ours, with all their promises. Only documented methods are wrapped. In front of other file systems they do as before.
"""

import functools
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import fsspec
from fsspec.core import OpenFiles

from tenfold.errors import BadInputError
from tenfold.frontends.fsspec import local_copies

_WHOLE_FILE_CACHES = ("filecache", "simplecache")


def leads_to_grid(system: Any) -> bool:
    """Whether this is our file system, or one in front of it."""
    while isinstance(system, fsspec.AbstractFileSystem):
        if system.protocol == "tenfold":
            return True
        system = getattr(system, "fs", None)
    return False


def adapt_caches() -> None:
    methods: dict[str, Callable[..., Any]] = {
        "open": _open,
        "open_many": _open_many,
        "commit_many": _commit_many,
        "pipe_file": _pipe_file,
        "cat_file": _cat_file,
        "cat": fsspec.AbstractFileSystem.cat,
        "cat_ranges": fsspec.AbstractFileSystem.cat_ranges,
        "pop_from_cache": lambda cache, path: local_copies.remove(_place_of_copy(cache, path)),
    }
    # A cache would plan a `get` by itself, without our checks of names and symlinks.
    methods |= {name: functools.partial(_pass_on, name) for name in ("get", "_cat_file", "_cat_ranges")}
    for kind in map(fsspec.get_filesystem_class, ("simplecache", "filecache", "blockcache")):  # Subclasses first.
        for name, ours in methods.items():
            if hasattr(kind, name):
                setattr(kind, name, _on_grid(getattr(kind, name), ours))


def _on_grid(plain: Callable[..., Any], ours: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(plain)
    def call(cache: Any, /, *arguments: Any, **options: Any) -> Any:
        return (ours if leads_to_grid(cache) else plain)(cache, *arguments, **options)

    return call


def _open(cache: Any, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
    if cache.compression:
        raise BadInputError("give the compression to open, and not to the cache")
    if cache.protocol in _WHOLE_FILE_CACHES:
        options.setdefault("local_copy", _place_of_copy(cache, path))
    else:
        options["cache_type"] = "blockcache"  # In memory, and for this open file alone.
    return cache.fs.open(cache._strip_protocol(path), mode, *arguments, **options)


def _open_many(cache: Any, openers: OpenFiles, **_: Any) -> Any:
    with ExitStack() as opened:
        files = [opened.enter_context(opener) for opener in openers]
        opened.pop_all()
    return files


def _commit_many(cache: Any, files: list[Any]) -> None:
    for file in files:
        file.close()


def _pipe_file(cache: Any, path: str, value: Any = None, mode: str = "overwrite", **options: Any) -> None:
    with cache.open(path, "xb" if mode == "create" else "wb", **options) as file:
        file.write(value)


def _cat_file(cache: Any, path: str, *arguments: Any, **options: Any) -> Any:
    """`blockcache::` keeps nothing for a later call, so a whole block would be fetched in vain."""
    if cache.protocol in _WHOLE_FILE_CACHES:
        return fsspec.AbstractFileSystem.cat_file(cache, path, *arguments, **options)
    return cache.fs.cat_file(cache._strip_protocol(path), *arguments, **options)


def _pass_on(name: str, cache: Any, /, *arguments: Any, **options: Any) -> Any:
    return getattr(cache.fs, name)(*arguments, **options)


def _place_of_copy(cache: Any, path: str) -> Path:
    return Path(cache.storage[-1], cache.hash_name(cache._strip_protocol(path)))
