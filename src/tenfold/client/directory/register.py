"""Counting the names of a file that has, or is about to have, more than one.

The names may be in different directories, and no save spans two files. So they share a small third file, the
*register*, which lists a token for each. Adding or removing a token twice does no harm, so any step can be repeated.

The first name has the token 0, and a register that has not been made yet stands for just that name. A register is
deleted after its file, or once its last name has become a sole name again, so a deleted one leaves nothing to do.
A token that is removed before it was added is listed as negative, so that it cannot be added later.

A group that has lost its disks cannot tell a register that was never made from one that was on them. There, a register
is made before an entry names it, and lists just the first name.

A move or link that is cut off leaves a token that stands for no name, and a name in the trash is still counted. So a
hard link that is known to be in use is also listed as `~token`, and only such a name makes another one spare.
"""

import enum
import logging
from contextlib import suppress

import msgspec

from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.errors import MalformedDirectoryError, NoSuchEntryError, preparing
from tenfold.client.directory.overdraft import Sections, making
from tenfold.client.directory.session import Session
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, DeletedError, NotFoundError, RefusedError, TenfoldError, UnvouchedError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.sections import Tag

log = logging.getLogger(__name__)

FIRST = 0
_UNKNOWN = 1 << 64
"""Stands for the names that a register may have listed, if it may have been on disks that are lost."""


class LastName(Exception):
    """The name is still counted, because the file has no other."""


class MustBegin(Exception):
    """The register may be named only after `begin`."""

    def __init__(self, register: "Register") -> None:
        self.register = register


class Use(enum.Enum):
    UNMADE = enum.auto()
    BEGUN = enum.auto()
    """It lists just the first name."""
    USED = enum.auto()


class Register:
    def __init__(self, session: Session, entry: Entry) -> None:
        self.file = session.file(WriteCap(tagged_hash("names", entry.write_cap.body + entry.register.to_bytes(8))))
        self._session, self._entry = session, entry

    async def tokens(self) -> list[int]:
        return [token for token in await self._listed() if token >= 0]

    async def use(self, *, since_us: int = 0) -> Use:
        """One that is deleted has been used, unless that was before this time. Raises `MustBegin` if nobody can say."""

        async def use(version: Snapshot) -> Use:
            is_bare = _decode(await version.read(0, version.size)) == [FIRST]
            return Use.BEGUN if is_bare and not version.header.section(Tag.REVIVAL) else Use.USED

        try:
            return await self.file.look(use)
        except BygoneError:
            return Use.USED
        except UnvouchedError:
            raise MustBegin(self) from None
        except NotFoundError as error:
            return Use.USED if isinstance(error, DeletedError) and error.deleted_us >= since_us else Use.UNMADE

    async def begin(self) -> None:
        with suppress(DeletedError):
            await self._create(msgspec.msgpack.encode([FIRST]))

    async def add(self, token: int, *, new_key: bool, stays: bool) -> int:
        """Counts a further name, provided that this entry's own still counts. That one either `stays` or is to go.

        Returns how many are counted then.
        """
        own, count = self._entry.token, 0

        def with_token(tokens: list[int]) -> bytes:
            nonlocal count
            count = 1 + sum(one >= 0 for one in tokens)
            return msgspec.msgpack.encode([*(one for one in tokens if one != ~own), token, *[~own] * stays])

        def add(raw: bytes) -> bytes:
            tokens = _decode(raw)
            if own not in tokens or -token in tokens:
                raise NotFoundError
            return with_token(tokens)

        async def create(sections: Sections) -> bool:
            both, first_try = with_token([FIRST]), not any(sections.values())
            return await self.file.create(both, None, new_key=new_key and first_try, shared=True, sections=sections)

        try:
            if not (own == FIRST and await making(create)):
                await self.file.update(add)
        except NotFoundError:
            raise NoSuchEntryError(f"{self._entry.name!r} does not exist") from None
        return count

    async def count_again(self) -> bool:
        """Counts the name of an entry that is to leave the trash. Returns False if its file has ended.

        The same save bars the token, so a session that wakes late cannot add it once more.
        """
        token = self._entry.token

        def add(raw: bytes) -> bytes:
            if token not in (tokens := _decode(raw)) and (-token in tokens or all(one < 0 for one in tokens)):
                raise NotFoundError
            return msgspec.msgpack.encode(sorted({*tokens, token, -token}))

        try:
            await self.file.update(add)
            return not (await self._session.file(self._entry.write_cap).own_header()).section(Tag.SUCCESSOR)
        except UnvouchedError:
            raise
        except NotFoundError:
            return False

    async def confirm(self) -> None:
        """The entry has its name. If this fails, the file's other names only go to the trash needlessly."""

        def confirm(raw: bytes) -> bytes:
            if self._entry.token not in (tokens := _decode(raw)):
                raise NotFoundError
            return msgspec.msgpack.encode(sorted({*tokens, ~self._entry.token}))

        with suppress(TenfoldError):
            await self.file.update(confirm)

    async def doubt(self) -> None:
        """The entry is going to the trash, or for good."""

        def doubt(raw: bytes) -> bytes:
            if ~self._entry.token not in (tokens := _decode(raw)):
                raise NotFoundError
            return msgspec.msgpack.encode([token for token in tokens if token != ~self._entry.token])

        with suppress(NotFoundError):
            await self.file.update(doubt)

    async def confirmed(self) -> set[int]:
        """The tokens of the names that are known to be in use."""
        tokens = await self._listed()
        return {token for token in tokens if token >= 0 and ~token in tokens}

    async def unconfirmed(self) -> set[int]:
        """The other names' tokens, if they are in the trash or may stand for an end of an unfinished move."""
        tokens = await self._listed()
        return {token for token in tokens if token >= 0 and ~token not in tokens} - {self._entry.token}

    async def start(self, tokens: list[int], confirmed: set[int]) -> None:
        """For a file that does not have its names yet."""
        raw = msgspec.msgpack.encode([*tokens, *(~token for token in tokens if token in confirmed)])
        if not await self._create(raw):
            await self.file.update(lambda _: raw)

    async def remove_if_spare(self) -> bool:
        """Stops counting this entry's name, if the file is known to have another. Returns whether so."""

        def remove(raw: bytes) -> bytes:
            tokens = _decode(raw)
            left = [token for token in tokens if self._entry.token not in (token, ~token)]
            if self._entry.token in tokens and not any(~token in left for token in left):
                raise NotFoundError
            return msgspec.msgpack.encode(left)

        try:
            await self.file.update(remove)
        except NotFoundError:
            return False
        return True

    async def remove(self, *, unless_last: bool = False) -> bool:
        """Stops counting this entry's name. Returns whether the file is then to be deleted."""

        token = self._entry.token

        async def remove(draft: Draft) -> bool:
            tokens = _decode(await draft.read(0, draft.size))
            left = sorted({*tokens, *([] if token in tokens else [-token])} - {token, ~token})
            if unless_last and [one for one in tokens if one >= 0] == [token]:
                raise LastName
            await draft.truncate(0)
            await draft.write(0, msgspec.msgpack.encode(left))
            return all(other < 0 for other in left)

        while True:
            try:
                return await self.file.edit(remove)
            except DeletedError:
                await self.file.delete(missing_ok=True)  # Servers free it only on a notice, which may not have left.
                return False
            except NotFoundError:
                if _UNKNOWN in await self._listed():
                    if unless_last:
                        raise LastName from None
                    name = self._entry.name.partition(HIDDEN)[0]
                    log.warning("%r is kept, and its caps work: the list of its names may be on lost disks", name)
                    return False
                if token == FIRST and unless_last:
                    raise LastName from None
                if token == FIRST:
                    return True
            try:
                if await self._create(msgspec.msgpack.encode([FIRST, -token])):
                    return False
            except (NotFoundError, RefusedError):  # Then the token cannot be added either.
                return False

    async def _listed(self) -> list[int]:
        try:
            return _decode(await self.file.read())
        except UnvouchedError:
            return [FIRST, _UNKNOWN]
        except NotFoundError as error:
            return [] if isinstance(error, DeletedError) else [FIRST]

    async def _create(self, raw: bytes) -> bool:
        return await making(lambda sections: self.file.create(raw, None, new_key=False, sections=sections))


def first_register(holder: WriteCap, entry: Entry) -> int:
    """The register that a sole name gets when it is moved or linked. Each move leaves the new name another token.

    Servers remember a deleted file, so a directory that has lost its last changes can tell which names had left it.
    """
    return int.from_bytes(tagged_hash("first-register", holder.body + entry.token.to_bytes(8))[:8]) >> 1 or 1


async def doubt_name(session: Session, entry: Entry) -> None:
    """For a name that is about to go. Its token stays until its row is freed, and must make no other name spare."""
    if entry.register:
        with suppress(BygoneError, RefusedError, MalformedDirectoryError), preparing():  # Those would never end.
            await Register(session, entry).doubt()


async def has_other_names(session: Session, entry: Entry) -> bool:
    """Whether the file would outlive this entry."""
    if entry.register:
        return await Register(session, entry).tokens() != [entry.token]
    return not entry.owned


def _decode(raw: bytes) -> list[int]:
    try:
        return msgspec.msgpack.decode(raw, type=list[int])
    except msgspec.DecodeError:
        raise MalformedDirectoryError("the list of a file's names cannot be decoded") from None
