"""An edit's function that edits its own file would wait for itself. So would a task or a thread that it waits for."""

from collections.abc import Awaitable, Callable, Iterable
from contextvars import ContextVar

from tenfold.client.read.finder import Finder
from tenfold.client.write.draft import Draft
from tenfold.errors import BadInputError

_held_up: ContextVar[tuple[set[Finder], ...]] = ContextVar("held_up", default=())
"""For each function that this code was started from, the open files whose edits wait for it while it runs."""


class NestedEditError(BadInputError):
    def __init__(self) -> None:
        super().__init__("inside an edit, change the draft and not the file")


async def holding_up(files: Iterable[Finder], function: Callable[[Draft], Awaitable[object]], draft: Draft) -> object:
    outer = _held_up.get()
    _held_up.set((*outer, held := set(files)))
    try:
        return await function(draft)
    finally:
        held.clear()
        _held_up.set(outer)


def check_not_nested(file: Finder) -> None:
    if any(file in held for held in _held_up.get()):
        raise NestedEditError
