"""Adding a session's saves to the change logs of the directories above them. See `change_log.py`.

The session remembers in which directory it has met each file, and which directories' headers say that they have logs.
So a save by path is announced whichever front end made it, and one by a bare cap is not. No save waits for its hint.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from tenfold.client.api.file import File
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.hints.change_log import FIRST_PAGE, HINT_BYTES, WRITER_BYTES, change_log_cap, extend
from tenfold.errors import NotFoundError, RefusedError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.peers.peers import Peers

GAP_S, BULK_GAP_S, RETRY_S = 0.3, 1.0, 3.0
"""From one save of a log to the next, so that a busy session's hints share one."""
CLOSING_S = 2.0
_BULK_HINTS = 1
_REMEMBERED = 1 << 15
"""At least so many of the files that were last met or saved."""


class Hints:
    def __init__(self, peers: Peers, opener: Callable[[Cap], File]) -> None:
        self._peers, self._open = peers, opener
        self.writer = bytes(WRITER_BYTES)
        self.is_automatic = True
        """A synced folder knows every file's place, and calls `announce` itself."""
        self.logged: set[Cap] = set()
        """The directories that are known to have logs."""
        self.linked: set[Cap] = set()
        """The directories that a link is known to follow. See `weblinks/renewing.py`."""
        self._entrances: set[Cap] = set()
        """The directories that were reached by an inner alias or a link, so that what lies above them is unknown."""
        self.on_linked_change: Callable[[], None] = lambda: None
        self._holders: dict[bytes, Cap] = {}
        self._holders_before: dict[bytes, Cap] = {}
        self._unsent: dict[WriteCap, set[bytes]] = {}
        self._sending: asyncio.Task[None] | None = None
        self._hurry = asyncio.Event()

    @property
    def is_sent(self) -> bool:
        return not (self._unsent or self._is_sending)

    @property
    def _is_sending(self) -> bool:
        return bool(self._sending and not self._sending.done())

    def note_read(self, directory: Cap, header: Header, entries: Iterable[Entry | None]) -> None:
        if header.section(Tag.CHANGE_LOG):
            self.logged.add(directory)
        if until := header.section(Tag.LINKED):
            is_linked = int.from_bytes(until) * 10**6 > self._peers.host.wall_us()
            (self.linked.add if is_linked else self.linked.discard)(directory)
        for entry in (one for one in entries if one and not one.hidden) if isinstance(directory, WriteCap) else ():
            if not (entry.counted or entry.token or entry.grant) and entry.cap and entry.cap.directory:
                self._entrances.add(entry.cap)
            for cap in entry.caps if self.is_automatic else ():
                self._remember(cap, directory)

    def note_saved(self, cap: Cap, *leading_to: Cap) -> None:
        """If the file is a pointer, folders may know it by either index."""
        above, at = set(), cap
        while (holder := self._holders.get(at.body) or self._holders_before.get(at.body)) and holder not in above:
            self._remember(at, holder)
            above.add(at := holder)
        if cap.directory and any(one in self.linked or one in self._entrances for one in (*above, cap)):
            self.on_linked_change()
        if directories := (above | {cap}) & self.logged:
            for saved in (cap, *leading_to):
                self.announce(saved.index, directories)

    def announce(self, index: bytes, directories: Iterable[Cap]) -> None:
        if (self.linked or self._entrances) and not self.is_automatic:
            self.on_linked_change()
        for directory in directories:
            if isinstance(directory, WriteCap):
                self._unsent.setdefault(directory, set()).add(index[:HINT_BYTES])
        if self._unsent and not self._is_sending:
            self._sending = self._peers.groups.spawn(self._keep_sending())

    async def flush(self, timeout_s: float | None = None) -> None:
        """Tries once more to send all that waits."""
        if self._sending and self._is_sending:
            self._hurry.set()
            try:
                await asyncio.wait([self._sending], timeout=timeout_s)
            finally:
                self._hurry.clear()

    async def _keep_sending(self) -> None:
        while self._unsent:
            is_bulk = any(len(hints) > _BULK_HINTS for hints in self._unsent.values())
            try:
                await each(list(self._unsent), self._send)
            except TenfoldError:
                if self._hurry.is_set():
                    return
                await self._pause(RETRY_S)
            else:
                await self._pause(BULK_GAP_S if is_bulk else GAP_S)

    async def _pause(self, pause_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(pause_s):
                await self._hurry.wait()

    async def _send(self, directory: WriteCap) -> None:
        hints, log = self._unsent.pop(directory), self._open(change_log_cap(directory))
        try:
            with suppress(NotFoundError, RefusedError):  # Trying again would not help, so the sweep has to.
                try:
                    await log.commit(partial(extend, self.writer, hints), FIRST_PAGE, keep_base=False)
                except RefusedError:  # The quota may have no room for another page.
                    await log.commit(partial(extend, self.writer, hints, archives=False), FIRST_PAGE, keep_base=False)
        except TenfoldError:
            self._unsent.setdefault(directory, set()).update(hints)
            raise

    def _remember(self, cap: Cap, holder: Cap) -> None:
        if len(self._holders) >= _REMEMBERED:
            self._holders_before, self._holders = self._holders, {}
        self._holders[cap.body] = holder
