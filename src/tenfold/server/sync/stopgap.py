"""The table of heads, kept beside the store until the store has its own."""

from bisect import bisect_left, insort
from typing import Any

from tenfold.protocol.file.state import FileState
from tenfold.protocol.file.summary import summarize
from tenfold.store.store import Delta


async def add_heads(store: Any) -> None:
    states: dict[bytes, FileState] = dict(await store.scan(0, 1 << 16, b"", 1 << 30))
    summaries = {index: summarize(state) for index, state in states.items()}
    order, save = sorted(states), store.save
    numbers: dict[bytes, int] = {}

    def saving(index: bytes, state: FileState, delta: Delta | None = None, **options: Any) -> None:
        save(index, state, delta, **options)
        if index not in states:
            insort(order, index)
        states[index], summaries[index] = state, summarize(state)
        store.change_number += 1
        numbers.pop(index, None)
        numbers[index] = store.change_number

    def heads(lo: bytes, hi: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        start = bisect_left(order, lo)
        found = order[start : min(bisect_left(order, hi), start + limit)]
        return [(index, summaries[index]) for index in found if summaries[index]]

    def changes(since: int, limit: int) -> list[tuple[int, bytes, bytes]]:
        return [(number, index, summaries[index]) for index, number in numbers.items() if number > since][:limit]

    store.save, store.heads, store.changes, store.change_number = saving, heads, changes, 0
    store.head = lambda index: states.get(index, FileState())
