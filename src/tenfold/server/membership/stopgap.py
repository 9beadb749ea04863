"""Change numbers for a store that does not count its changes itself."""

import asyncio
from contextlib import suppress
from typing import Any

from tenfold.protocol.file.state import FileState
from tenfold.store.store import DiskFullError, Store


class Counted:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.change_number = self.durable_change = int(store.get_meta(b"change") or b"0")
        self._changed: dict[bytes, int] = {}
        self._event = asyncio.Event()
        save = store.save

        def counting(index: bytes, state: FileState, *rest: Any, **options: Any) -> None:
            save(index, state, *rest, **options)
            self.change_number = self._changed[index] = self.change_number + 1
            with suppress(DiskFullError):
                store.put_meta(b"change", b"%d" % self.change_number)
                self._event.set()

        store.save = counting  # type: ignore[method-assign]

    async def durable_after(self, number: int) -> None:
        while self.durable_change <= number:
            await self._event.wait()
            self._event.clear()
            change = int(self._store.get_meta(b"change") or b"0")
            await self._store.sync()
            self.durable_change = change

    def changes(self, since: int, limit: int) -> list[tuple[int, bytes, bytes]]:
        return sorted((number, index, b"") for index, number in self._changed.items() if number > since)[:limit]
