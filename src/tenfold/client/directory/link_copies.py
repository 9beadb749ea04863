"""Keeping the content of a removed hard link when its file ends.

A hard link in the trash is not counted (`filing.py`), so it does not keep its file from being replaced by a rename,
unshared or deleted. Instead, **whoever ends a file first copies it for each of its removed names.**

The save of the register that stops counting a name lists its token as removed. The copy's key follows from that token,
and the entry in the trash has it from the start. So the one who ends the file need not reach that trash, and no copy
is ever without an owner. An entry that leaves the trash deletes its copy, made or not, and then none can be made.

A copy is trash, so no other trash gives way to it, and it leaves nobody over quota. One for which there is no room is
left out, with a warning. The file ends all the same.
"""

import enum
import logging
from contextlib import ExitStack, aclosing, suppress
from functools import partial
from typing import IO

from tenfold.client.directory.asking import Presence, presence
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.overdraft import Sections, making, may_owe
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.trashed import Label
from tenfold.client.local.scratch import scratch_file
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, DeletedError, NotFoundError, RefusedError
from tenfold.format.caps import WriteCap
from tenfold.format.deed import owner_of
from tenfold.format.sections import Tag

log = logging.getLogger(__name__)

_MARGIN_BYTES = 1 << 16
"""More than a file's header and register add to its charge."""
_STAYS = (
    "a copy of %r stays in the trash, for a hard link that was removed earlier. Whoever can write that link's "
    "directory can restore it, until 'tenfold trash empty' is run on that directory"
)


class Ending(enum.Enum):
    REPLACED = enum.auto()
    UNSHARED = enum.auto()
    DELETED = enum.auto()


class LinkCopies:
    """For the removed names of an entry's file, which has no other name left and is about to end."""

    def __init__(self, session: Session, entry: Entry, ending: Ending) -> None:
        self._session, self._entry, self._ending = session, entry, ending
        name = entry.name.partition(HIDDEN)[0]
        self._name = labelled[1] if (labelled := Label.split(name)) else name
        self._seen: set[WriteCap] = set()

    async def make(self, version: Snapshot | None = None) -> None:
        """Makes those that are missing.

        A name may be restored and removed again, so a save that ends the file repeats this with its `version`.
        """
        session, entry = self._session, self._entry
        listed = await Register(session, entry).copies() if entry.register else []
        caps = [cap for cap in listed if cap not in self._seen]
        found = await each(caps, lambda cap: presence(session.file(cap)))
        if missing := [cap for cap, state in zip(caps, found, strict=True) if state is Presence.ABSENT]:
            with ExitStack() as stack, suppress(NotFoundError, BygoneError):  # Then there is nothing to copy.
                header = version.header if version else await session.file(entry.write_cap).own_header()
                if not version and await self._crowd_out_unsharing(len(missing), header.size):
                    return
                content = stack.enter_context(scratch_file(session.folder))
                fetch = partial(download, entry, content)
                mtime_ns = await (fetch(version) if version else session.file(entry.write_cap).look(fetch))
                is_own = owner_of(header.deed).key == session.peers.identity.admission.key
                frees_room = is_own and self._ending is not Ending.UNSHARED
                for cap in missing:
                    await self._make_one(cap, content, mtime_ns, is_repaid=frees_room and cap == missing[-1])
        self._seen.update(caps)

    async def _crowd_out_unsharing(self, count: int, size: int) -> bool:
        """Trash would then give way to the unsharing's own copy. So that is made first, and these get what is left."""
        needed_bytes = (count + 1) * (size + _MARGIN_BYTES)
        return self._ending is Ending.UNSHARED and await self._session.free_bytes() < needed_bytes

    async def _make_one(self, cap: WriteCap, content: IO[bytes], mtime_ns: int, *, is_repaid: bool) -> None:
        """It may pass the quota only if it `is_repaid` by the end of the file."""
        create = partial(upload, self._session, cap, content, mtime_ns)
        try:
            await making(create, lambda refusal: is_repaid and may_owe(refusal))
        except DeletedError:
            pass  # Its entry has just left the trash.
        except RefusedError as refusal:
            if not refusal.reason:
                raise
            log.warning("a removed hard link of %r gets no copy, and cannot be restored: %s", self._name, refusal)
        else:
            if self._ending is not Ending.REPLACED:
                log.warning(_STAYS, self._name)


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


async def upload(session: Session, cap: WriteCap, content: IO[bytes], mtime_ns: int, sections: Sections | None) -> None:
    """The first version has all the content, so a copy that exists is whole."""

    async def finish(draft: Draft) -> None:
        draft.sections[Tag.OVERDRAFT] = b""
        draft.modified_us = max(0, mtime_ns // 1000)

    content.seek(0)
    with preparing():
        if await session.file(cap).create(content, None, new_key=False, sections=sections):
            await session.file(cap).edit(finish)
