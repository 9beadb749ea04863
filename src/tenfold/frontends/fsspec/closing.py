"""Closing what a program leaves open when it ends."""

import atexit
import gc
import io
import os
from contextlib import ExitStack
from weakref import WeakSet

from tenfold.frontends.fsspec.writing import Compressing
from tenfold.frontends.streams import Replacement

_open_streams: WeakSet[io.BufferedIOBase] = WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_open_streams.clear)


def closed_at_exit(stream: io.BufferedIOBase) -> io.BufferedIOBase:
    _open_streams.add(stream)
    # Exit handlers run last to first, and this one needs every connection that has been made so far.
    atexit.unregister(_close_all)
    atexit.register(_close_all)
    return stream


def is_ours(file: object) -> bool:
    return isinstance(file, io.BufferedIOBase) and file in _open_streams


def _close_all() -> None:
    """A wrapper may still hold the end of a whole new content, so that must not replace the old.

    Text wrappers and then compressors come first, since they write their last bytes to other streams.
    """
    writing = [stream for stream in _open_streams if not stream.closed and stream.writable()]
    with ExitStack() as closing:  # One that fails does not keep the others from being saved.
        for stream in sorted(_open_streams, key=lambda stream: isinstance(stream, Compressing)):
            closing.callback(stream.abandon if isinstance(stream, Replacement | Compressing) else stream.close)
        for wrapper in gc.get_referrers(*filter(_saves_in_place, writing)):
            if isinstance(wrapper, io.TextIOWrapper):
                closing.callback(wrapper.close)


def _saves_in_place(stream: io.BufferedIOBase) -> bool:
    return not isinstance(stream.stream if isinstance(stream, Compressing) else stream, Replacement)
