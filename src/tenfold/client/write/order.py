"""Keeping edits in the order of their calls while each finds its own way through a pointer.

Within one file the line does that. But the pointer may move between two calls, and then leads the later edit past the
file at which the earlier one waits. So an edit goes on to a successor only behind the one before it.
"""

import asyncio


class Call:
    """One edit, from its call until its outcome."""

    def __init__(self, before: "Call | None") -> None:
        self._before = before
        self._at: object = None
        self._ended = False
        self._moved: asyncio.Event | None = None

    async def go_to(self, file: object, *, is_successor: bool) -> None:
        while is_successor and (before := self._unended_before()) and before._at is not file:
            before._moved = before._moved or asyncio.Event()
            await before._moved.wait()
        self._at = file
        self._wake()

    def end(self) -> None:
        self._ended, self._at = True, None
        self._unended_before()
        self._wake()

    def _unended_before(self) -> "Call | None":
        while self._before and self._before._ended:
            self._before = self._before._before
        return self._before

    def _wake(self) -> None:
        if moved := self._moved:
            self._moved = None
            moved.set()
