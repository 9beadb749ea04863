"""Keeping the content of a removed hard link when its file ends.

A hard link in the trash is not counted (`trash/filing.py`), so a save by renaming over the other name passes the caps
on, and ends the file. So does an unsharing or a deletion that `removed_links.py` allows.
**A file ends only once each of its removed names has a copy of its last content.**

The save of the register that stops counting a name lists its token as removed. The copy's key follows from that token,
and the entry in the trash has it from the start. So the one who ends the file need not reach that trash, and no copy
is ever without an owner. An entry that leaves the trash deletes its copy, made or not, and then none can be made.

A copy is trash, so no other trash gives way to it, and it leaves nobody over quota. If there is no room for one, the
file does not end. It may also live on because its ender died, so a copy says which version it has, and the next ender
brings it up to date.

Whoever could write the file can work out the copy's key. So once the file has ended, and before its row goes, a digest
of each copy is *recorded* in a verdict, which nobody can change. A restore takes no other content.
"""

import enum
import hashlib
import logging
from contextlib import ExitStack, aclosing, suppress
from functools import partial
from typing import IO

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import MOST_OWED_BYTES, Sections, making, may_owe
from tenfold.client.directory.trash.trashed import Label
from tenfold.client.history.revision import Revision
from tenfold.client.local.scratch import scratch_file
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, DeletedError, NotFoundError, RefusedError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.crypto import tagged_hash
from tenfold.format.deed import owner_of
from tenfold.format.refusal import Reason
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.format.verdict import NUMBER_BYTES, Verdict
from tenfold.protocol.file.accounting import file_bytes
from tenfold.protocol.file.state import FILE_OVERHEAD_BYTES

log = logging.getLogger(__name__)

_PART_BYTES = 1 << 20
_STAYS = (
    "a copy of %r stays in the trash, for a hard link that was removed earlier. Whoever can write that link's "
    "directory can restore it, until 'tenfold trash empty' is run on that directory"
)


class Ending(enum.Enum):
    REPLACED = "replaced"
    UNSHARED = "unshared"
    DELETED = "deleted"


class NoRoomError(RefusedError):
    reason = Reason.OVER_QUOTA

    def __init__(self, name: str, ending: Ending) -> None:
        by_cap = "; 'tenfold rm' of the file's cap deletes it for the link too" * (ending is Ending.DELETED)
        super().__init__(
            f"{name!r} is not {ending.value}, since a hard link in a trash would need a copy of it, which is over"
            f" quota; make room, or have 'tenfold trash empty' run on that link's directory{by_cap}"
        )


class LinkCopies:
    """For the removed names of an entry's file, which has no other name left and is about to end."""

    def __init__(self, session: Session, entry: Entry, ending: Ending) -> None:
        self._session, self._entry, self._ending = session, entry, ending
        name = entry.name.partition(HIDDEN)[0]
        self._name = labelled[1] if (labelled := Label.split(name)) else name
        self._has_told = ending is Ending.REPLACED

    async def make(self, version: Snapshot | None = None) -> None:
        """Makes those that are missing or out of date, or raises `RefusedError`.

        A name may be restored and removed again, so a save that ends the file repeats this with its `version`.
        """

        async def fetch(version: Snapshot) -> tuple[int, Stat]:
            return await download(entry, content, version), version.stat

        session, entry = self._session, self._entry
        if not (entry.register and (listed := await Register(session, entry).copies())):
            return
        found = await each(listed, self._version_in)
        copies = {cap: sequence for cap, sequence in zip(listed, found, strict=True) if sequence is not None}
        if not copies:
            return
        with ExitStack() as stack, suppress(NotFoundError, BygoneError):  # Then there is nothing to copy.
            file = session.file(entry.write_cap)
            header = version.header if version else await file.own_header()
            if header.section(Tag.SUCCESSOR):
                return
            stat = version.stat if version else await file.stat()
            if due := [cap for cap, sequence in copies.items() if not (sequence and stat.unchanged_since(sequence))]:
                if self._ending is Ending.REPLACED:
                    await self._check_room(sum(not copies[cap] for cap in due), charge_for(header))
                content = stack.enter_context(scratch_file(session.folder))
                mtime_ns, stat = await (fetch(version) if version else file.look(fetch))
                frees_room = is_own(session, header) and self._ending is not Ending.UNSHARED
                for cap in due:
                    await self._make_one(cap, content, mtime_ns, stat.sequence, is_repaid=frees_room and cap == due[-1])
            if not self._has_told:
                self._has_told = True
                log.warning(_STAYS, self._name)

    async def record(self) -> None:
        """For a file that has ended."""

        async def record(cap: WriteCap) -> None:
            with suppress(NotFoundError, BygoneError):
                digest = await session.file(cap).look(partial(_digest, cap))
                await (judge := session.file(_record_cap(cap))).decide(digest, done=True)
                await judge.delete(missing_ok=True, itself=True)  # That makes it final.

        session = self._session
        with suppress(BygoneError):
            await each(await Register(session, self._entry).copies(), record)

    async def _version_in(self, cap: WriteCap) -> int | None:
        """The number of the one that a copy has, or 0 if it is not made. None if its link has left the trash."""
        try:
            return _copied(await self._session.file(cap).own_header())
        except NotFoundError as error:
            return None if isinstance(error, DeletedError) else 0

    async def _check_room(self, count: int, each_bytes: int) -> None:
        """So that a refusal leaves no large copies behind. Asking is slow, and the servers judge a single one."""
        with suppress(UnavailableError):
            if (count - 1) * each_bytes > MOST_OWED_BYTES and await self._session.free_bytes() < count * each_bytes:
                raise NoRoomError(self._name, self._ending)

    async def _make_one(
        self, cap: WriteCap, content: IO[bytes], mtime_ns: int, sequence: int, *, is_repaid: bool
    ) -> None:
        """It may pass the quota only if it `is_repaid` by the end of the file."""

        async def renew(sections: Sections, draft: Draft) -> None:
            if not (draft.snapshot and (has := _copied(draft.snapshot.header)) and has < sequence):
                raise _Needless
            await draft.truncate(0)
            content.seek(0)
            while part := content.read(_PART_BYTES):
                await draft.write(draft.size, part)
            draft.sections |= sections
            draft.modified_us = max(0, mtime_ns // 1000)

        async def save(sections: Sections) -> None:
            sections |= {Tag.COPIED: sequence.to_bytes(8)}
            if not await upload(self._session, cap, content, mtime_ns, sections):
                await self._session.file(cap).edit(partial(renew, sections), itself=True)

        try:
            with suppress(DeletedError, _Needless):  # Its entry has just left the trash, or another ender came first.
                await making(save, lambda refusal: is_repaid and may_owe(refusal))
        except RefusedError as refusal:
            if refusal.reason != Reason.OVER_QUOTA:
                raise
            raise NoRoomError(self._name, self._ending) from None


class _Needless(Exception):
    """Ends an edit without a save."""


def _copied(header: Header) -> int | None:
    return int.from_bytes(header.section(Tag.COPIED)) or None


def charge_for(header: Header) -> int:
    return header.chunks * CHUNK_BYTES + file_bytes(FILE_OVERHEAD_BYTES)


def is_own(session: Session, header: Header) -> bool:
    return owner_of(header.deed).key == session.peers.identity.admission.key


def _record_cap(copy: WriteCap) -> WriteCap:
    return WriteCap(tagged_hash("link-record", copy.body))


async def _digest(cap: WriteCap, version: Snapshot | Revision) -> bytes:
    """Servers see it, so it takes the secret."""
    digest = hashlib.sha256(tagged_hash("link-digest", cap.body))
    async with aclosing(version.stream()) as parts:
        async for part in parts:
            digest.update(part)
    return digest.digest()[:NUMBER_BYTES]


async def undo_changes(session: Session, copy: Entry) -> bool:
    """Gives a copy its recorded content back. Returns False if that is gone."""
    file, judge = session.file(cap := copy.write_cap), session.file(_record_cap(copy.write_cap))
    with suppress(NotFoundError, BygoneError):  # A record that is lost must not cost the copy.
        if await judge.verdict(None) is Verdict.OPEN:
            return True
        if (recorded := await judge.number_shown()) == await file.look(partial(_digest, cap)):
            return True
        for old in await file.history() if (await file.own_header()).history else ():
            if await _digest(cap, old) == recorded:
                await file.restore(old)
                return True
        log.warning("someone who could write the other name of a removed hard link has spoilt its copy")
        return False
    return True


async def adopt(session: Session, cap: WriteCap) -> None:
    """A copy is about to get a name under its own key. No ender may write to it after this."""

    async def unmark(draft: Draft) -> None:
        draft.sections[Tag.COPIED] = b""
        draft.modified_us = draft.base.modified_ns // 1000

    await session.file(cap).edit(unmark)


async def download(entry: Entry, content: IO[bytes], version: Snapshot) -> int:
    """Returns the modification time. Raises `DeletedError` if the version is that of the file's heir."""
    if not entry.cap or version.header.index != entry.cap.index or version.header.section(Tag.SUCCESSOR):
        raise DeletedError("the file has been replaced")
    content.seek(0)
    content.truncate()
    async with aclosing(version.stream()) as parts:
        async for part in parts:
            content.write(part)
    return entry.modified_ns(version.stat)


async def upload(session: Session, cap: WriteCap, content: IO[bytes], mtime_ns: int, sections: Sections | None) -> bool:
    """The first version has all the content, so a copy that exists is whole. Returns whether this made it."""

    async def finish(draft: Draft) -> None:
        draft.sections[Tag.OVERDRAFT] = b""
        draft.modified_us = max(0, mtime_ns // 1000)

    content.seek(0)
    with preparing():
        if is_new := await session.file(cap).create(content, None, new_key=False, sections=sections, history=True):
            await session.file(cap).edit(finish)
    return is_new
