"""Closing what a program leaves open: everything when it ends, and an archive when it adds to that file anew."""

import atexit
import gc
import io
import os
import sys
from contextlib import ExitStack
from typing import Any
from weakref import WeakSet, WeakValueDictionary

from fsspec.core import OpenFile

from tenfold.frontends.fsspec.archives import Member, finish_late, is_on_grid, wait_for_late_saves
from tenfold.frontends.fsspec.caches import grid_behind
from tenfold.frontends.fsspec.writing import Compressing, replaces
from tenfold.frontends.streams import Replacement

_open_streams: WeakSet[io.BufferedIOBase] = WeakSet()
_openers: WeakValueDictionary[int, OpenFile] = WeakValueDictionary()
"""Those for writing. Any may be an archive's."""
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_open_streams.clear)
    os.register_at_fork(after_in_child=_openers.clear)


def closed_at_exit(stream: io.BufferedIOBase) -> io.BufferedIOBase:
    _open_streams.add(stream)
    # Exit handlers run last to first, and this one needs every connection that has been made so far.
    atexit.unregister(_close_all)
    atexit.register(_close_all)
    return stream


def note_opener(opener: OpenFile) -> None:
    _openers[id(opener)] = opener


def finish_archives_at(opener: OpenFile) -> None:
    """One that adds to a file must come after the members that this program has already written for it."""
    place = (grid_behind(opener.fs), opener.path)
    if earlier := [other for other in _busy_openers() if (grid_behind(other.fs), other.path) == place]:
        for archive in filter(is_on_grid, gc.get_objects()):
            if archive.of in earlier:
                finish_late(archive)


def _busy_openers() -> list[OpenFile]:
    """`valuerefs` is a copy, so other threads may open files meanwhile."""
    return [opener for reference in _openers.valuerefs() if (opener := reference()) and opener.fobjects]


def is_ours(file: object) -> bool:
    return isinstance(file, io.BufferedIOBase) and file in _open_streams


def _close_all() -> None:
    """A wrapper may still hold the end of a whole new content, so that must not replace the old.

    Archives, text wrappers and then compressors come first, since they write their last bytes to other streams.
    """
    wait_for_late_saves()
    writing = [stream for stream in _open_streams if not stream.closed and stream.writable()]
    with ExitStack() as closing:  # One that fails does not keep the others from being saved.
        for stream in sorted(_open_streams, key=lambda stream: isinstance(stream, Compressing)):
            closing.callback(stream.abandon if isinstance(stream, Replacement | Compressing) else stream.close)
        for wrapper in gc.get_referrers(*filter(_saves_in_place, writing)):
            if isinstance(wrapper, io.TextIOWrapper):
                closing.callback(wrapper.close)
        objects = gc.get_objects() if writing else []
        for archive in filter(_is_due, objects):
            closing.callback(finish_late, archive)
        for member in filter(_is_being_added, objects):  # An open one would keep its archive from being finished.
            closing.callback(member.close)
        for text in objects:
            if issubclass(type(text), io.TextIOWrapper) and _is_being_added(_buffer_of(text)):
                closing.callback(text.close)


def _is_being_added(member: Any) -> bool:
    return type(member) is Member and not member.closed and member.archive.mode == "a"


def _buffer_of(text: io.TextIOWrapper) -> object:
    """Whatever a subclass does, and also if it is detached."""
    return vars(io.TextIOWrapper)["buffer"].__get__(text)


def _saves_in_place(stream: io.BufferedIOBase) -> bool:
    return not replaces(stream.stream if isinstance(stream, Compressing) else stream)


def _is_due(archive: Any) -> bool:
    """Whether this is an archive that fsspec would finish later, when nothing can be saved any more.

    A program that writes to `zip://name::tenfold://...` has no archive to close. One that has crashed keeps the old
    file, unless it was only adding members to that.
    """
    if not (is_on_grid(archive) and is_ours(archive.fo)):
        return False
    has_crashed = hasattr(sys, "last_value") and not hasattr(sys, "ps1")  # At a prompt, an error ends nothing.
    return archive.mode == "a" or not has_crashed
