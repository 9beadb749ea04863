"""The list of inherited members that the roster names. A server keeps each term's beside its keys.

The successor brings it ahead of the roster. A server that missed it, or has lost it, fetches it from any other.
"""

import asyncio
import logging
from contextlib import suppress
from functools import partial

from tenfold.peers.contacts import Contacts
from tenfold.protocol.membership.enrolment import Inherited
from tenfold.protocol.wire.keeper_messages import GetInherited, InheritedMarks
from tenfold.store.disk import Disk

log = logging.getLogger(__name__)

FETCH_S = 60.0
RETRY_S = 0.5
REWRITE_S = 2.0


class Inheritance:
    def __init__(self, contacts: Contacts, key: bytes, disk: Disk) -> None:
        self._contacts, self._key, self._disk = contacts, key, disk
        self._list = Inherited(self._read(term) if (term := contacts.book.roster.term) else b"")
        self._next = self._list
        self._fetching: asyncio.Task[None] | None = None
        self._unwritten: dict[int, Inherited] = {}
        self._retrying: asyncio.Task[None] | None = None

    def present(self) -> Inherited | None:
        """None while it has to be fetched."""
        wanted = self._contacts.book.roster.inherited
        if self._next.digest == wanted:
            self._list = self._next
        if wanted in (None, self._list.digest):
            return self._list
        if not self._fetching or self._fetching.done():
            self._fetching = self._contacts.spawn(self._fetch())
        return None

    async def marks_of(self, term: int) -> bytes:
        if term == self._contacts.book.roster.term and (present := self.present()):
            return present.marks
        return await self._disk.run(partial(self._read, term))

    async def keep(self, term: int, inherited: Inherited) -> None:
        """Without room it goes on trying: if all servers restarted without the list, every member would be shut out."""
        self._next = self._unwritten[term] = inherited
        try:
            await self._write_out(term)
        except OSError as error:
            log.warning("cannot keep the list of members yet", extra={"cause": str(error)})
            if not self._retrying or self._retrying.done():
                self._retrying = self._contacts.spawn(self._retry())

    async def _write_out(self, term: int) -> None:
        if inherited := self._unwritten.get(term):
            await self._disk.run(partial(self._write, term, inherited.marks))
            if self._unwritten.get(term) is inherited:
                del self._unwritten[term]

    async def _retry(self) -> None:
        while self._unwritten:
            await asyncio.sleep(REWRITE_S)
            with suppress(OSError):
                await self._write_out(max(self._unwritten, default=0))

    async def _fetch(self) -> None:
        contacts = self._contacts
        self._next = Inherited(await self._disk.run(partial(self._read, contacts.book.roster.term)))
        untried: list[bytes] = []
        while not self.present():
            roster = contacts.book.roster
            if not untried:
                untried = [key for key in roster.by_key if key != self._key and key not in roster.barred]
                contacts.host.random.shuffle(untried)
            untried.remove(key := next((key for key in untried if contacts.link(key).answers), untried[0]))
            reply = await contacts.ask(key, GetInherited((), roster.term), InheritedMarks, FETCH_S)
            if reply and (fetched := Inherited(reply.marks)).digest == roster.inherited:
                await self.keep(roster.term, fetched)
            else:
                await asyncio.sleep(RETRY_S)

    def _read(self, term: int) -> bytes:
        with suppress(OSError):
            return self._disk.read(_name(term), 0, self._disk.size(_name(term)))
        return b""

    def _write(self, term: int, marks: bytes) -> None:
        self._disk.write(_name(term), 0, marks)
        self._disk.truncate(_name(term), len(marks))
        self._disk.sync(_name(term))
        self._disk.sync_folder()


def _name(term: int) -> str:
    return f"inherited-{term}"
