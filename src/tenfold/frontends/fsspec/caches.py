"""In front of the grid, fsspec's caches only keep whole files for reading. They hand on everything else.

Left to themselves, they send a local copy however its writer has ended, replace a file in modes `a` and `x`, and fetch
the blocks of an open file by its name, from whichever version is current. A file that is handed on is one of ours,
with all their promises. Only public methods are wrapped, and in front of other file systems they do as they did.
"""

import functools
import os
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from typing import Any

import fsspec
from fsspec.core import OpenFiles

from tenfold.errors import BadInputError
from tenfold.frontends.fsspec.release import is_tested

Plain = Callable[..., Any]
"""fsspec's own method, bound to the cache."""
Hooks = Sequence[Callable[[], None]]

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
        "get": _get,
        "start_transaction": _refuse_transaction,
    }
    for kind in map(fsspec.get_filesystem_class, ("simplecache", "filecache", "blockcache")):  # Subclasses first.
        kind.transaction_type = type("Transaction", (_NotOnGrid, kind.transaction_type), {})
        for name, ours in methods.items():
            if hasattr(kind, name):
                setattr(kind, name, _on_grid(getattr(kind, name), ours))


def _on_grid(plain: Callable[..., Any], ours: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(plain)
    def call(cache: Any, /, *arguments: Any, **options: Any) -> Any:
        if leads_to_grid(cache):
            return ours(functools.partial(plain, cache), cache, *arguments, **options)
        return plain(cache, *arguments, **options)

    return call


def _open(plain: Plain, cache: Any, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
    if _writes(mode):
        options["after_save"] = _dropping_copy(cache, path, options.get("after_save", ()))
    elif cache.protocol in _WHOLE_FILE_CACHES:
        return plain(path, mode, *arguments, **options)
    else:
        options["cache_type"] = "blockcache"  # In memory, and for this open file alone.
    if cache.compression:
        raise BadInputError("give the compression to open, and not to the cache")
    return cache.fs.open(cache._strip_protocol(path), mode, *arguments, **options)


def _open_many(plain: Plain, cache: Any, openers: OpenFiles, **options: Any) -> Any:
    if not (_writes(openers.mode) or any(opener.compression for opener in openers)):
        return plain(openers, **options)
    with ExitStack() as opened:
        files = [opened.enter_context(opener) for opener in openers]
        opened.pop_all()
    return files


def _commit_many(plain: Plain, cache: Any, files: list[Any]) -> None:
    for file in files:
        file.close()


def _pipe_file(plain: Plain, cache: Any, path: str, value: Any = None, mode: str = "overwrite", **options: Any) -> None:
    with cache.open(path, "xb" if mode == "create" else "wb", **options) as file:
        file.write(value)


def _cat_file(plain: Plain, cache: Any, path: str, *arguments: Any, **options: Any) -> Any:
    """`blockcache::` keeps nothing for a later call, so a whole block would be fetched in vain."""
    read = plain if cache.protocol in _WHOLE_FILE_CACHES else cache.fs.cat_file
    return read(cache._strip_protocol(path), *arguments, **options)


def _get(plain: Plain, cache: Any, *arguments: Any, **options: Any) -> Any:
    """A cache keeps nothing of a `get`, but would plan it by itself, without our checks of names and symlinks."""
    return cache.fs.get(*arguments, **options)


def _refuse_transaction(*_: Any) -> None:
    raise BadInputError("a cache in front of the grid has no transactions; use that of the file system behind it")


class _NotOnGrid:
    fs: Any

    def start(self) -> None:
        if leads_to_grid(self.fs):
            _refuse_transaction()
        super().start()  # type: ignore[misc]


def _writes(mode: str) -> bool:
    return "r" not in mode or "+" in mode


def _dropping_copy(cache: Any, path: str, others: Hooks) -> Hooks:
    """What must follow a save, so that the cache shows it. fsspec has no public way to drop one file's copy."""
    if cache.protocol not in _WHOLE_FILE_CACHES:
        return others
    if not is_tested():
        raise BadInputError(
            f"with fsspec {fsspec.__version__}, {cache.protocol}:: can only read from the grid; write without it"
        )
    copy = os.path.join(cache.storage[-1], cache._mapper(cache._strip_protocol(path)))

    def drop() -> None:
        with suppress(FileNotFoundError):
            os.remove(copy)

    return [drop, *others]
