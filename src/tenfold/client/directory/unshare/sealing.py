"""The seal that keeps the part of a tree that an unsharing has been through apart from the rest.

An unsharing visits each directory once, from the top down. A file that moved from a directory still to come into one
that is done would keep its caps. A move the other way shows a fresh key to the old caps, even if it then fails. So
every fresh directory is born sealed, as is any that is made in a sealed one, and no name is moved or linked between a
sealed directory and any other.

A directory's header only names its seal. The seal itself is an empty file, and holds while that file exists. So one
deletion opens the whole tree, with the directories that were made in it meanwhile.

Whoever may write a sealed directory may lift the seal, and a restore and another unsharing do. The file belongs to a
held row beside the tree's name, so it is also freed some time after its session has died. Neither can cause a leak:
an unsharing reports success only if its seal still holds at the end. `model/unsharing.py` checks these rules.
"""

from contextlib import suppress
from typing import NamedTuple

from tenfold.client.directory.errors import SealedError, preparing
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import Sections
from tenfold.client.directory.table import Table
from tenfold.client.write.draft import Draft
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.statements import Header


class Seal(NamedTuple):
    secret: bytes

    @property
    def cap(self) -> WriteCap:
        """A hash, so that a forged section cannot have anyone delete a real file."""
        return WriteCap(tagged_hash("seal", self.secret))

    def section_for(self, directory: WriteCap) -> bytes:
        return _masked(self.secret, directory)

    async def holds(self, session: Session) -> bool:
        with suppress(NotFoundError):
            await session.file(self.cap).stat()
            return True
        return False

    async def lift(self, session: Session) -> None:
        with preparing():
            await session.file(self.cap).delete(missing_ok=True, itself=True)


async def seal_of(session: Session, directory: Cap) -> Seal | None:
    """The seal that a directory names, which may have been lifted. One that was seen without gains none later."""
    if not isinstance(directory, WriteCap):
        return None
    file, section = session.file(directory), b""
    seen = file.last_seen.header if file.last_seen else b""
    with suppress(NotFoundError):
        if not seen or Header.parse(seen).section(Tag.SEAL):
            section = (await file.own_header()).section(Tag.SEAL)
    return Seal(_masked(section, directory)) if len(section) == KEY_BYTES else None


async def check_open(session: Session, name: str, source: Cap, target: Cap) -> None:
    """Raises if the name may not be moved or linked between two directories. Not for use inside an edit."""

    async def forget(draft: Draft) -> None:
        draft.sections[Tag.SEAL] = b""

    for directory in (source, target) if source != target else ():
        if seal := await seal_of(session, directory):
            if await seal.holds(session):
                raise SealedError(name)
            with suppress(TenfoldError):  # This only spares later moves the question.
                await Table(session, directory).edit(lambda rows: rows.row(name), check=forget)


async def inherited(session: Session, parent: Cap, child: WriteCap) -> Sections:
    """What the first version of a new directory must have."""
    seal = await seal_of(session, parent)
    return {Tag.SEAL: seal.section_for(child)} if seal and await seal.holds(session) else {}


async def lift(session: Session, directory: Cap, *, but: Seal | None = None) -> None:
    """Opens a directory, and the rest of its tree. An unsharing that is still at work there has to be repeated."""
    seal = await seal_of(session, directory)
    if seal and seal != but and await seal.holds(session):
        await seal.lift(session)


def _masked(secret: bytes, directory: WriteCap) -> bytes:
    """Hides or reveals it. Neither a reader nor a server can lift a seal, or tell which directories share one."""
    return xor(secret, tagged_hash("seal-mask", directory.body))
