"""Counting the names of a file that has hard links.

The names may be in different directories, and no save spans two files. So they share a small third file, the
*register*, which lists a token for each. Adding or removing a token twice does no harm, so any step can be repeated.

The first name has the token 0, and a register that has not been made yet stands for just that name. A register is
deleted after its file, so a deleted one leaves nothing to do.

The token of a name that is being made is *pending*: it counts if the verdict of that `ln` says so (`links/linking.py`).
Whoever needs the count calls an open one off. So no token stands for a name that is not there.

A name in the trash may still be counted. So a name is also listed as *in use* until it is about to go there, and only
such a name makes another one spare. A spare name is then listed as *removed*, for `links/removed_links.py`.

A group that has lost its disks cannot tell a register that was never made from one that was on them. There, a register
is made before an entry names it, and lists just the first name.
"""

import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Annotated, TypeVar

import msgspec

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, Entry
from tenfold.client.directory.errors import MalformedDirectoryError, NoSuchEntryError, preparing
from tenfold.client.directory.legacy.registers import fields_of
from tenfold.client.directory.moves import tickets
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import making
from tenfold.client.directory.stored.asking import Presence, final_verdict_on, presence
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, DeletedError, NotFoundError, RefusedError, TenfoldError, UnvouchedError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.sections import Tag
from tenfold.format.verdict import Ticket, Verdict

log = logging.getLogger(__name__)

T = TypeVar("T")

FIRST = 0
_UNKNOWN = 1 << 64
"""Stands for the names that a register may have listed, if it may have been on disks that are lost."""

_FEW_REMOVED = 8
"""A list of removed names that is no longer than this is not worth pruning."""

_Token = Annotated[int, msgspec.Meta(ge=0)]
_Tokens = set[_Token]


class _Names(msgspec.Struct, omit_defaults=True):
    counted: _Tokens = msgspec.field(default_factory=set)
    in_use: _Tokens = msgspec.field(default_factory=set)
    pending: _Tokens = msgspec.field(default_factory=set)
    ending: _Tokens = msgspec.field(default_factory=set)
    """These names may have gone, and still be counted. See `links/stale_names.py`."""
    barred: _Tokens = msgspec.field(default_factory=set)
    """These are not added again, as by a session that wakes up late."""
    removed: list[_Token] = msgspec.field(default_factory=list)
    """Of names that have gone to a trash uncounted, oldest first."""
    last: _Token | None = None
    """Of the name that left none counted. Only its row ends the file, or keeps it if that has been saved to."""
    old: bool = False
    """An older release has made the register. See `legacy/moves.py`."""

    def drop(self, token: int) -> None:
        self.counted.discard(token)
        self.in_use.discard(token)
        self.ending.discard(token)

    @property
    def left_by_old_moves(self) -> set[int]:
        return self.counted - self.in_use if self.old else set()

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self, order="deterministic")


class _Unchanged(Exception):
    """Ends an edit without a save."""


class Register:
    """That of an entry's file. "This name" is the entry's."""

    def __init__(self, session: Session, entry: Entry) -> None:
        self.file = session.file(WriteCap(tagged_hash("names", entry.write_cap.body + entry.register.to_bytes(8))))
        self._session, self._entry, self._token = session, entry, entry.token

    def ticket(self, token: int) -> Ticket:
        return tickets.for_link(self.file.cap.write_cap(), token)

    def copy_cap(self, token: int) -> WriteCap:
        return WriteCap(tagged_hash("link-copy", self.file.cap.body + token.to_bytes(8)))

    # ---- Reading ----

    async def copies(self) -> list[WriteCap]:
        """Those that the removed names are to get if the file ends."""
        return [self.copy_cap(token) for token in (await self._read()).removed]

    async def removed_links(self) -> list[WriteCap]:
        """The same for those that are still in a trash."""
        found = await each(caps := await self.copies(), lambda cap: presence(self._session.file(cap)))
        return [cap for cap, state in zip(caps, found, strict=True) if state is not Presence.DELETED]

    async def tokens(self) -> list[int]:
        return sorted((await self._read()).counted)

    async def confirmed(self) -> set[int]:
        """The tokens of the names that are known to be in use."""
        return (await self._read()).in_use

    async def left_by_old_moves(self) -> set[int]:
        """The other tokens that a killed move or link of an older release may have left."""
        return (await self._read()).left_by_old_moves - {self._token}

    async def unconfirmed(self) -> set[int]:
        """The other tokens whose names may be gone."""
        names = await self._read()
        return (names.left_by_old_moves | names.ending) - {self._token}

    async def was_used(self, *, since_us: int = 0) -> bool:
        """Whether it has ever listed a further name, unless it was deleted before this time.

        Raises `UnvouchedError` if nobody can say.
        """

        async def was_used(version: Snapshot) -> bool:
            names = _parse(await version.read(0, version.size))
            return names != _Names({FIRST}, old=names.old) or bool(version.header.section(Tag.REVIVAL))

        try:
            return await self.file.look(was_used)
        except BygoneError:
            return True
        except UnvouchedError:
            raise
        except NotFoundError as error:
            return isinstance(error, DeletedError) and error.deleted_us >= since_us

    # ---- Adding ----

    async def begin(self) -> bool:
        """Comes before a sole name is given this register. Returns False if it must take another."""
        try:
            return not await self.was_used()
        except UnvouchedError:
            with suppress(DeletedError):
                await self._create(_Names({FIRST}))
            return not await self.was_used()

    async def start(self, tokens: list[int], confirmed: set[int]) -> None:
        """For a file that does not have its names yet."""
        names = _Names({*tokens}, confirmed & {*tokens})
        if not await self._create(names):
            await self.file.edit(partial(_store, names), keep_base=False)

    async def expect(self, token: int) -> None:
        """Lists a further name as pending."""
        await self._add(lambda names: names.pending.add(token), _Names({FIRST}, in_use={FIRST}))

    async def add(self, token: int) -> None:
        """Counts a further name that is there already."""
        await self._add(lambda names: names.counted.add(token), _Names({FIRST}))

    async def settle(self) -> None:
        """Records the verdict on this name. It always saves."""
        await self._edit(lambda _: None, only_own=True)

    async def count_again(self) -> bool:
        """Counts the name of an entry that is to leave the trash. Returns False if its file has ended.

        A rename over the file's other name reads the register in the save that ends the file. This saves the file after
        changing the register, so one of the two sees the other.
        """

        def add(names: _Names) -> None:
            if self._token not in names.counted and (self._token in names.barred or not names.counted):
                raise _Unchanged
            names.counted.add(self._token)
            names.barred.add(self._token)

        async def touch(draft: Draft) -> None:
            if not (draft.snapshot and draft.snapshot.header.index == self._entry.write_cap.index):
                raise _Unchanged
            draft.stand_for_base()

        try:
            await self._edit(add)
            await self._session.file(self._entry.write_cap).edit(touch)
            return True
        except UnvouchedError:
            raise
        except (_Unchanged, NotFoundError):
            return False

    async def confirm(self) -> None:
        """This name is in use. If this fails, the file's other names only stay counted in the trash."""
        with suppress(TenfoldError):
            await self._edit(lambda names: names.in_use.update(names.counted & {self._token}), only_own=True)

    # ---- Removing ----

    async def doubt(self, *, for_good: bool = False) -> None:
        """This name is going to the trash, or for good."""

        def doubt(names: _Names) -> None:
            if for_good and {self._token} < names.counted and self._token not in names.ending:
                names.ending.add(self._token)
            elif self._token not in names.in_use:
                raise _Unchanged
            names.in_use.discard(self._token)

        with suppress(_Unchanged, NotFoundError):
            await self._edit(doubt, only_own=True)

    async def mark_ending(self) -> None:
        """This name is about to go to the trash. It stays in use, since that may not happen."""

        def mark(names: _Names) -> None:
            if self._token in names.ending or not {self._token} < names.counted:
                raise _Unchanged
            names.ending.add(self._token)

        with suppress(_Unchanged, NotFoundError, BygoneError, RefusedError, MalformedDirectoryError), preparing():
            await self._edit(mark, only_own=True)

    async def doubt_all(self) -> None:
        """Any of the names may lie in a removed tree. Each then keeps the file alive while it is in the trash."""
        with suppress(TenfoldError):
            await self._edit(lambda names: names.in_use.clear(), only_own=True)

    async def remove_if_spare(
        self, *, wants_copy: bool = False, is_removed: Callable[[], Awaitable[bool]] | None = None
    ) -> bool:
        """Stops counting this name, if the file has another in use. Returns whether so.

        `is_removed` is asked after the register is read. A restore changes its answer and then calls `settle`, so one
        of the two sees the other.
        """

        async def check() -> None:
            if is_removed and not await is_removed():
                raise _Unchanged

        def remove(names: _Names) -> bool:
            if self._token in names.counted and names.in_use <= {self._token}:
                raise _Unchanged
            if wants_copy and self._token in names.counted:
                names.removed.append(self._token)
            names.drop(self._token)
            return True

        try:
            return await self._edit(remove, prune=True, check=check)
        except DeletedError:  # The file has ended since an earlier call.
            return wants_copy
        except (_Unchanged, NotFoundError):
            return False

    async def remove(self) -> bool:
        """Stops counting this name. Returns whether the file is then to be deleted."""

        def remove(names: _Names) -> bool:
            names.barred |= {self._token} - names.counted - {FIRST}
            if names.counted == {self._token} and not self._entry.write_cap.directory:  # A ring's row ends others too.
                names.last = self._token
            names.drop(self._token)
            return not names.counted and names.last in (None, self._token)

        while True:
            try:
                return await self._edit(remove)
            except DeletedError:
                await self.file.delete(missing_ok=True)  # Servers free it only on a notice, which may not have left.
                return False
            except NotFoundError:
                if _UNKNOWN in await self.tokens():
                    name = self._entry.name.partition(HIDDEN)[0]
                    log.warning("%r is kept, and its caps work: the list of its names may be on lost disks", name)
                    return False
                if self._token == FIRST:
                    return True
            try:
                if await self._create(_Names({FIRST}, barred={self._token})):
                    return False
            except (NotFoundError, RefusedError):  # Then the token cannot be added either.
                return False

    # ---- Internals ----

    async def _add(self, change: Callable[[_Names], None], first: _Names) -> None:
        """Provided that this name still counts. `first` is what an unmade register starts from."""

        def add(names: _Names) -> None:
            if self._token not in names.counted:
                raise NotFoundError
            change(names)

        change(first)
        try:
            if not (self._token == FIRST and await self._create(first)):
                await self._edit(add, only_own=True)
        except NotFoundError:
            raise NoSuchEntryError(f"{self._entry.name!r} does not exist") from None

    async def _read(self) -> _Names:
        try:
            names = _parse(await self.file.read())
        except UnvouchedError:
            return _Names({FIRST, _UNKNOWN})
        except NotFoundError as error:
            return _Names() if isinstance(error, DeletedError) else _Names({FIRST})
        return await self._decided(names, names.pending)

    async def _edit(
        self,
        change: Callable[[_Names], T],
        *,
        only_own: bool = False,
        prune: bool = False,
        check: Callable[[], Awaitable[None]] | None = None,
    ) -> T:
        """With `only_own`, the change does not depend on the count, so other names that are being made are let be."""

        async def edit(draft: Draft) -> T:
            names = _parse(await draft.read(0, draft.size))
            result = change(await self._decided(names, {self._token} if only_own else names.pending))
            if check:
                await check()
            if prune:
                await self._prune(names.removed)
            await _store(names, draft)
            return result

        return await self.file.edit(edit, keep_base=False)

    async def _prune(self, removed: list[int]) -> None:
        """Drops the oldest while they have left the trash, so that years of snapshots do not pile up."""
        with suppress(TenfoldError):
            for token in removed[:-_FEW_REMOVED]:
                if await presence(self._session.file(self.copy_cap(token))) is not Presence.DELETED:
                    break
                removed.remove(token)

    async def _decided(self, names: _Names, tokens: set[int]) -> _Names:
        """A name whose verdict is lost may be there, so it counts."""
        for token in sorted(names.pending & tokens):
            verdict = await final_verdict_on(self._session, self.ticket(token))
            names.pending.remove(token)
            if verdict is not Verdict.OFF:
                names.counted.add(token)
            if verdict is Verdict.DONE:
                names.in_use.add(token)
        return names

    async def _create(self, names: _Names) -> bool:
        return await making(lambda sections: self.file.create(names.pack(), None, new_key=False, sections=sections))


def first_register(holder: WriteCap, entry: Entry) -> int:
    """The register that a sole name gets when it is linked.

    Servers remember a deleted file, so a directory that has lost its last changes can tell which names had got one.
    """
    return int.from_bytes(tagged_hash("first-register", holder.body + entry.token.to_bytes(8))[:8]) >> 1 or 1


async def doubt_name(session: Session, entry: Entry, *, for_good: bool = True) -> None:
    """For a name that is about to go. Its token stays until its row is freed, and must make no other name spare."""
    if entry.register:
        with suppress(BygoneError, RefusedError, MalformedDirectoryError), preparing():  # Those would never end.
            await Register(session, entry).doubt(for_good=for_good)


async def has_other_names(session: Session, entry: Entry) -> bool:
    """Whether the file would outlive this entry."""
    if entry.register:
        return await Register(session, entry).tokens() != [entry.token]
    return not entry.owned


async def _store(names: _Names, draft: Draft) -> None:
    await draft.truncate(0)
    await draft.write(0, names.pack())


def _parse(raw: bytes) -> _Names:
    try:
        names: _Names | list[int] = msgspec.msgpack.decode(raw, type=_Names | list[int])
    except msgspec.DecodeError:
        raise MalformedDirectoryError("the list of a file's names cannot be decoded") from None
    return _Names(*fields_of(names), old=True) if isinstance(names, list) else names
