"""When a ZIP archive on the grid is saved.

fsspec finishes an archive that is collected, whether or not the program's work has failed. Here a new one replaces the
old only at its `close`. But fsspec makes the archive for a `zip://name::tenfold://...` address by itself, and the
program may see nothing but its members. So that one is saved if all the members that were begun have been closed:
with the last of them if `fsspec.open` or `open_files` has named them, and otherwise when it is collected, or at exit.
"""

import functools
import shutil
import warnings
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import IO, Any

from fsspec import core
from fsspec.core import OpenFile
from fsspec.implementations.zip import ZipFileSystem

from tenfold.frontends.streams import NEVER_CLOSED, Replacement


@dataclass
class _Members:
    """Those of an archive that fsspec has made for an address."""

    awaited: set[str] = field(default_factory=set)
    are_all_named: bool = False


def adapt_archives(closed_at_exit: Callable[[Replacement], object]) -> None:
    plain_make, plain_name = core.filesystem, OpenFile.__init__
    plain_open, plain_close, plain_collect = ZipFileSystem._open, ZipFileSystem.close, ZipFileSystem.__del__

    def make(*arguments: Any, **options: Any) -> Any:
        system = plain_make(*arguments, **options)
        if isinstance(system, ZipFileSystem) and system.mode != "r" and _system_under(system):
            system._tenfold_members = _Members()
        return system

    @functools.wraps(plain_name)
    def name(opener: OpenFile, *arguments: Any, **options: Any) -> None:
        plain_name(opener, *arguments, **options)
        if members := _members_of(opener.fs):
            members.awaited.add(opener.fs._strip_protocol(opener.path))
            members.are_all_named = True

    def open_member(archive: ZipFileSystem, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
        if not (mode == "wb" and (members := _members_of(archive))):
            return plain_open(archive, path, mode, *arguments, **options)

        def add(content: IO[bytes]) -> None:
            with plain_open(archive, path, mode, *arguments, **options) as member:
                shutil.copyfileobj(content, member)
            members.awaited.discard(path)
            if members.are_all_named and not members.awaited:
                archive.close()

        members.awaited.add(path := archive._strip_protocol(path))
        return closed_at_exit(Replacement(add, _system_under(archive).grid.twin.folder))

    @functools.wraps(plain_close)
    def close(archive: ZipFileSystem) -> None:
        """fsspec leaves the file that it has opened to the garbage collector."""
        plain_close(archive)
        if _system_under(archive):
            archive.of.close()

    def collect(archive: ZipFileSystem) -> None:
        if not _would_replace(archive) or (is_due(archive) and not archive.fo.closed):
            plain_collect(archive)
            return
        with suppress(ValueError):  # The file stays open, for a program that has it to close.
            archive.zip.close()
        if not isinstance(archive.fo, Replacement):  # It is a cache's, which says nothing itself.
            warnings.warn(NEVER_CLOSED, RuntimeWarning, stacklevel=1)

    core.filesystem, OpenFile.__init__ = make, name
    ZipFileSystem._open, ZipFileSystem.close, ZipFileSystem.__del__ = open_member, close, collect


def is_due(archive: Any) -> bool:
    """Whether this is an archive that must be saved although nobody has closed it.

    One that was being added to is unreadable until it is finished.
    """
    if not (issubclass(type(archive), ZipFileSystem) and hasattr(archive, "zip") and _system_under(archive)):
        return False
    members = _members_of(archive)
    return archive.mode == "a" or bool(members and not members.awaited)


def _would_replace(archive: ZipFileSystem) -> bool:
    is_unfinished = hasattr(archive, "zip") and archive.mode == "w" and archive.zip.fp
    return bool(is_unfinished and (isinstance(archive.fo, Replacement) or _system_under(archive)))


def _members_of(system: object) -> _Members | None:
    return vars(system).get("_tenfold_members") if isinstance(system, ZipFileSystem) else None


def _system_under(archive: ZipFileSystem) -> Any:
    """Ours, if the archive was given a file's address, perhaps behind a cache, and not an open file."""
    return ours_behind(archive.of.fs) if isinstance(archive.of, OpenFile) else None


def ours_behind(system: Any) -> Any:
    """Our file system, if it is this one or lies behind its caches."""
    while system and system.protocol != "tenfold":
        system = getattr(system, "fs", None)
    return system
