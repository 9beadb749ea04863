"""Getting the proof of an inherited member's name, in the background. See `protocol/membership/credits.py`."""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenfold.config.records import read_record, write_record
from tenfold.errors import BadInputError
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.credits import listing_for
from tenfold.protocol.membership.enrolment import AUTHORS, Inherited, registrars
from tenfold.protocol.wire.features import PROTOCOL_6
from tenfold.protocol.wire.keeper_messages import GetInherited, InheritedMarks

LISTING_FILE = "listing.json"
ANSWER_S = 30.0
RETRY_S = (1.0, 3600.0)
CLOSING_S = 1.0
"""How long a command that is done waits for the list."""


class _Kept(msgspec.Struct):
    root: bytes
    listing: bytes
    """Empty if the list with that root does not have this member."""


class Listing:
    def __init__(self, peers: Peers, folder: Path | None) -> None:
        self._peers, self._path = peers, folder / LISTING_FILE if folder else None
        self._task: asyncio.Task[None] | None = None
        self._root: bytes | None = None
        """That of the list which has been looked at."""

    def check(self) -> None:
        """Call it at the start, and with every new roster."""
        if self._path and self._is_due():
            with suppress(OSError, BadInputError):
                self._take(read_record(self._path, _Kept))
        if self._is_due() and (not self._task or self._task.done()):
            self._task = self._peers.groups.spawn(self._fetch())

    async def close(self) -> None:
        if self._task:
            await asyncio.wait([self._task], timeout=CLOSING_S)

    def _is_due(self) -> bool:
        """The present keeper's own members need none."""
        roster, admission = self._peers.groups.roster, self._peers.identity.admission
        is_new = PROTOCOL_6 in roster.features and roster.sections.get(AUTHORS) not in (None, self._root)
        return is_new and not admission.is_from(roster.keeper)

    def _take(self, kept: _Kept) -> None:
        self._root, self._peers.identity = kept.root, replace(self._peers.identity, listing=kept.listing)

    async def _fetch(self) -> None:
        peers, retry_s = self._peers, RETRY_S[0]
        while self._is_due():
            roster = peers.groups.roster
            for key in sorted(registrars(roster, peers.key), key=lambda key: not peers.link(key).answers):
                reply = await peers.ask(key, GetInherited((), roster.term), ANSWER_S)
                if isinstance(reply, InheritedMarks) and (found := Inherited(reply.marks)).digest == roster.inherited:
                    self._take(kept := _Kept(roster.sections[AUTHORS], listing_for(peers.identity, found)))
                    with suppress(OSError):  # A read-only folder only means asking again.
                        if self._path:
                            write_record(self._path, kept)
                    break
            else:
                await asyncio.sleep(retry_s)
                retry_s = min(4 * retry_s, RETRY_S[1])
