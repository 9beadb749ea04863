"""Which saves may use their owner's second quota: those that bring in nothing new. See `server/history/ceiling.py`.

Some are known by what they do (`client/write/author.py`). The others are made within `way_back()`. That covers the
caller's task and those that it starts, until the block ends. So other saves of the same process get no such room.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass


@dataclass(slots=True)
class _Block:
    is_way_back: bool


_block: ContextVar[_Block | None] = ContextVar("way_back", default=None)


def is_way_back() -> bool:
    return bool((block := _block.get()) and block.is_way_back)


@contextmanager
def way_back(*, is_one: bool = True) -> Iterator[None]:
    before = _block.get()
    _block.set(block := _Block(is_one))
    try:
        yield
    finally:
        block.is_way_back = False
        _block.set(before)  # A token could not be used if the coroutine is closed in another context.
