"""What the chores of a directory need of it. `upkeep.py` provides it, and starts them."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from typing import Protocol, TypeVar

from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Arrival, Change, Rows
from tenfold.client.directory.table import Table
from tenfold.format.caps import Cap

T = TypeVar("T")


class Holder(Protocol):
    session: Session
    cap: Cap
    table: Table

    async def get(self, name: str) -> Entry | None: ...

    async def edit(self, function: Callable[[Rows], Awaitable[T]], *, freeing: list[Chore] | None = None) -> T: ...

    def later(self, key: str, change: Change) -> Chore: ...

    def expecting(self, entry: Entry) -> AbstractAsyncContextManager[Arrival]: ...

    async def mend(self, entry: Entry) -> None: ...
