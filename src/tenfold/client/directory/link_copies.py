"""Keeping the content of a removed hard link when its file ends.

A hard link in the trash is not counted (`filing.py`), so it does not keep its file from being replaced by a rename,
unshared or deleted. Instead, **whoever ends a file first copies it for each of its removed names.**

The save of the register that stops counting a name lists its token as removed. The copy's key follows from that token,
and the entry in the trash has it from the start. So the one who ends the file need not reach that trash, and no copy
is ever without an owner. An entry that leaves the trash deletes its copy, made or not, and then none can be made.

A copy is trash, so one for which there is no room is left out, with a warning. The file ends all the same.
"""

import logging
from contextlib import ExitStack, aclosing, suppress
from functools import partial
from typing import IO

from tenfold.client.directory.asking import Presence, presence
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.overdraft import Sections, finding_room, making, may_owe
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.local.scratch import scratch_file
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, DeletedError, NotFoundError, RefusedError
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag

log = logging.getLogger(__name__)


class LinkCopies:
    """For the removed names of an entry's file, which has no other name left and is about to end."""

    def __init__(self, session: Session, entry: Entry) -> None:
        self._session, self._entry = session, entry
        self._seen: set[WriteCap] = set()

    async def make(self, version: Snapshot | None = None, *, make_room: bool = False) -> None:
        """Makes those that are missing. With `make_room`, older trash gives way to them.

        A name may be restored and removed again, so a save that ends the file repeats this with its `version`.
        """
        session, entry = self._session, self._entry
        listed = await Register(session, entry).copies() if entry.register else []
        caps = [cap for cap in listed if cap not in self._seen]
        found = await each(caps, lambda cap: presence(session.file(cap)))
        if missing := [cap for cap, state in zip(caps, found, strict=True) if state is Presence.ABSENT]:
            with ExitStack() as stack, suppress(NotFoundError, BygoneError):  # Then there is nothing to copy.
                content = stack.enter_context(scratch_file(session.folder))
                fetch = partial(download, entry, content)
                mtime_ns = await (fetch(version) if version else session.file(entry.write_cap).look(fetch))
                for cap in missing:
                    stack.enter_context(session.trash.sparing(cap))  # The next copy must not push it out.
                    await self._make_one(cap, content, mtime_ns, make_room=make_room)
        self._seen.update(caps)

    async def _make_one(self, cap: WriteCap, content: IO[bytes], mtime_ns: int, *, make_room: bool) -> None:
        create = partial(upload, self._session, cap, content, mtime_ns)
        try:
            await (finding_room if make_room else making)(create, may_owe)
        except DeletedError:
            pass  # Its entry has just left the trash.
        except RefusedError as refusal:
            if not refusal.reason:
                raise
            name = self._entry.name.partition(HIDDEN)[0]
            log.warning("a removed hard link of %r gets no copy, and cannot be restored: %s", name, refusal)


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
