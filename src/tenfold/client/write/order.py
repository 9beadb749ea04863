"""Keeping edits in the order of their calls while each finds its own way through a pointer.

Within one file the line does that. But the pointer may move between two calls, and then leads the later edit past the
file at which the earlier one waits. So an edit goes on to a successor only behind the one before it.

An edit that may have to start again (see `first_edit.py`) leaves the line to do so. Later ones wait for its outcome.
"""

import asyncio


class Call:
    """One edit, from its call until its outcome."""

    def __init__(self, before: "Call | None", *, may_restart: bool = False) -> None:
        self._before = before
        self._may_restart = may_restart
        self._at: object = None
        self._ended = False
        self._moved: asyncio.Event | None = None

    async def go_to(self, file: object, *, is_successor: bool) -> None:
        while (before := self._unended_before()) and before._holds_up(file, is_successor):
            before._moved = before._moved or asyncio.Event()
            await before._moved.wait()
        self._at = file
        self._wake()

    def end(self) -> None:
        self._ended, self._at = True, None
        self._unended_before()
        self._wake()

    def _holds_up(self, file: object, is_successor: bool) -> bool:
        return self._may_restart or self._at is None or (is_successor and self._at is not file)

    def _unended_before(self) -> "Call | None":
        while self._before and self._before._ended:
            self._before = self._before._before
        return self._before

    def _wake(self) -> None:
        if moved := self._moved:
            self._moved = None
            moved.set()
