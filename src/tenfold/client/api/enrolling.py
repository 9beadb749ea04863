"""Giving the member's own key to their registrars, in the background. See `protocol/membership/enrolment.py`."""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec

from tenfold.client.api.listing import Listing
from tenfold.config.records import read_record, write_record
from tenfold.errors import BadInputError
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.enrolment import enough_of, registrars
from tenfold.protocol.wire.keeper_messages import Enrol
from tenfold.protocol.wire.messages import Done

ENROLLED_FILE = "enrolled.json"
ANSWER_S = 10.0
RETRY_S = (1.0, 3600.0)
CLOSING_S = 1.0
"""How long a command that is done waits for the answers."""


class _Enrolled(msgspec.Struct):
    term: int
    own_key: bytes
    servers: list[bytes]


class Enrolling:
    def __init__(self, peers: Peers, folder: Path | None) -> None:
        self._peers, self._path = peers, folder / ENROLLED_FILE if folder else None
        self._task: asyncio.Task[None] | None = None
        self._rests = asyncio.Event()
        self._done: _Enrolled | None = None
        self._listing = Listing(peers, folder)

    def check(self) -> None:
        """Call it at the start, and with every new roster."""
        self._listing.check()
        if (not self._task or self._task.done()) and self._lacking():
            self._rests.clear()
            self._task = self._peers.groups.spawn(self._run())

    async def close(self) -> None:
        await self._listing.close()
        if self._task and not self._task.done():
            with suppress(TimeoutError):
                await asyncio.wait_for(self._rests.wait(), CLOSING_S)
            self._keep()

    def _lacking(self) -> list[bytes]:
        """The registrars to ask, if too few have the key."""
        roster, own = self._peers.groups.roster, self._peers.identity.own
        if not (roster.successions and own):
            return []
        with suppress(OSError, BadInputError):
            self._done = self._done or (read_record(self._path, _Enrolled) if self._path else None)
        if not self._done or (self._done.term, self._done.own_key) != (roster.term, own.key):
            self._done = _Enrolled(roster.term, own.key, [])
        everyone = registrars(roster, self._peers.key)
        lacking = [key for key in everyone if key not in self._done.servers]
        return lacking if len(everyone) - len(lacking) < enough_of(len(everyone)) else []

    async def _run(self) -> None:
        retry_s = RETRY_S[0]
        while lacking := self._lacking():
            await asyncio.gather(*map(self._ask, lacking))
            self._keep()
            self._rests.set()
            if self._lacking():
                await asyncio.sleep(retry_s)
                retry_s = min(4 * retry_s, RETRY_S[1])

    async def _ask(self, key: bytes) -> None:
        assert self._done
        done, peers = self._done, self._peers
        if isinstance(await peers.ask(key, Enrol(done.own_key, peers.identity.badge), ANSWER_S), Done):
            done.servers.append(key)
            if not self._lacking():
                self._rests.set()

    def _keep(self) -> None:
        with suppress(OSError):  # A read-only folder only means asking again.
            if self._path and self._done and self._done.servers:
                write_record(self._path, self._done)
