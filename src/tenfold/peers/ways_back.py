"""Which saves may use their owner's second quota: those that bring in nothing new. See `server/history/ceiling.py`.

Some are known by what they do (`client/write/author.py`). The others are made within `way_back()`. That covers the
caller's task and those that it starts, so other saves of the same process, such as a synced folder's, get no such room.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_is_way_back = ContextVar("is_way_back", default=False)
is_way_back = _is_way_back.get


@contextmanager
def way_back(*, is_one: bool = True) -> Iterator[None]:
    before = _is_way_back.get()
    _is_way_back.set(is_one)
    try:
        yield
    finally:
        _is_way_back.set(before)  # A token could not be used if the coroutine is closed in another context.
