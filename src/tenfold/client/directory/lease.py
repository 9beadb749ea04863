"""Which device's mount may hold locks on a file.

A small file beside it, whose key follows from the file's own, holds the token of that device. The holder saves it again
every few seconds. Another takes over once it has itself watched one version for the whole term, so no two clocks are
ever compared.

The device that takes over rewrites the locked file's first byte as it is, which refuses any save still on its way. A
lease that lost disks have left unavailable is revived with a token of nobody's, so the first lock afterwards waits a
term.

A lease is deleted with its file. It counts against whoever first locked the file, and may pass that member's quota by
the overdraft. Beyond that, the next member to lock the file takes it over.
"""

import asyncio
import contextlib
from collections.abc import Callable

from tenfold.client.api.file import File
from tenfold.client.directory.removal.removing import lease_cap
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.read.snapshot import Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import (
    BygoneError,
    ConflictError,
    NotFoundError,
    OutcomeUnknownError,
    RefusedError,
    TenfoldError,
)
from tenfold.format.caps import WriteCap
from tenfold.format.refusal import Reason
from tenfold.format.sections import Tag

TERM_S = 15.0
_TRUSTED_S = 8.0
"""For this long after a renewal began, the holder starts changes without asking again."""
_RENEW_S = 3.0
_FORMAT = b"TFL\x01"
_TOKEN_BYTES = len(_FORMAT) + 16
_MOST_TOKENS = 64
_OVERDRAFT: dict[int, bytes] = {Tag.OVERDRAFT: b"\1"}
"""A lease counts against whoever first locked the file, whose full quota must not keep anyone from locking it."""


class _Taken(Exception):
    def __init__(self, stat: Stat, tokens: list[bytes]) -> None:
        self.stat = stat
        self.tokens = tokens


async def _tokens(draft: Draft) -> list[bytes]:
    """The holder's, and then those that it waits for. None if the lease is free."""
    text = await draft.read(0, _MOST_TOKENS * _TOKEN_BYTES)
    return [text[at : at + _TOKEN_BYTES] for at in range(0, len(text), _TOKEN_BYTES)]


def _is_over_quota(error: TenfoldError) -> bool:
    refusal = error.__cause__ if isinstance(error, OutcomeUnknownError) else error
    return isinstance(refusal, RefusedError) and refusal.reason == Reason.OVER_QUOTA


class Lease:
    def __init__(
        self, grid: Session, guarded: File, awaited: Callable[[], list[bytes]], now: Callable[[], float]
    ) -> None:
        self.lost = False
        self.rivals: list[bytes] = []
        """While another device has it: that one's token, and the tokens that it waits for."""
        self.undisturbed = False
        """When it was last taken, nobody had had it since this device gave it back."""
        self.given_back: Stat | None = None
        self._awaited, self._now = awaited, now
        self._grid, self._host = grid, grid.peers.host
        self.index = guarded.content_cap.index
        """That of the one file whose locks it covers."""
        self._guarded = guarded
        self._file = grid.file(lease_cap(guarded.content_cap.write_cap()))
        self.token = _new_token(self._grid)
        self._renewing: asyncio.Task[None] | None = None
        self._renewed_at = 0.0
        self._rival: tuple[Stat, float] | None = None
        """Another device's version, and since when it has been watched."""

    @property
    def held(self) -> bool:
        return self._renewing is not None

    @property
    def seems_abandoned(self) -> bool:
        """A guess from the other device's clock, good only for deciding whether waiting is worthwhile."""
        return bool(self._rival and self._host.wall_us() / 1e6 - self._rival[0].modified_ns / 1e9 > _TRUSTED_S)

    async def take(self) -> bool:
        """Tries once."""
        started_at, pays = self._now(), False
        expired = self._rival[0] if self._rival and started_at - self._rival[1] > TERM_S else None

        async def take(draft: Draft) -> bool:
            draft.take_over = pays
            tokens = await _tokens(draft)
            rival = tokens[:1] not in ([], [self.token])
            if rival and draft.base != expired:
                raise _Taken(draft.base, tokens)
            self.undisturbed = draft.base == self.given_back
            await self._write(draft)
            return rival

        try:
            # A read does not interrupt the holder's run of saves.
            if self._rival and not expired and await self._file.stat() == self._rival[0]:
                return False
            try:
                took_over = await self._file.edit(take, keep_base=False)
            except NotFoundError:
                await self._file.create(b"", None, new_key=False, sections=_OVERDRAFT)
                took_over = await self._file.edit(take, keep_base=False)
            except TenfoldError as error:
                if not (pays := _is_over_quota(error)):  # Its owner is past even the overdraft.
                    raise
                took_over = await self._file.edit(take, keep_base=False)
        except _Taken as taken:
            self.rivals, self.given_back = taken.tokens, None
            if not self._rival or self._rival[0] != taken.stat:
                self._rival = taken.stat, self._now()
            return False
        except BygoneError:
            # Lost disks have hidden who holds it. A token of nobody's has everyone wait a term, and take over.
            await self._file.revive(_new_token(self._grid))
            return False
        if took_over:
            await _fence(self._guarded)
        self.lost, self.rivals, self._rival, self._renewed_at = False, [], None, started_at
        self._renewing = asyncio.create_task(self._keep())
        return True

    async def confirm(self) -> None:
        """Raises unless this device has had the lease without a break."""
        if not self.lost and self._now() - self._renewed_at > _TRUSTED_S:
            await self._renew()
        if self.lost:
            raise ConflictError("a lock was lost while this device was away, and another device has used the file")

    async def give_back(self) -> None:
        """If that fails, the others wait for the term."""

        async def give_back(draft: Draft) -> None:
            if (await _tokens(draft))[:1] == [self.token]:
                await draft.truncate(0)

        if self._renewing:
            self._renewing.cancel()
            self._renewing = self.given_back = None
            with contextlib.suppress(TenfoldError):
                self.given_back = await self._file.commit(give_back, keep_base=False)
                self.token = _new_token(self._grid)

    async def delete(self) -> None:
        """For a lease whose file turns out to be deleted. Whoever did that may have found no lease to delete."""
        with contextlib.suppress(TenfoldError):
            if await presence(self._guarded) is Presence.DELETED:
                await self._file.delete()

    async def _write(self, draft: Draft) -> None:
        await _write_tokens(draft, [self.token, *self._awaited()])

    async def _keep(self) -> None:
        while not self.lost:
            await asyncio.sleep(_RENEW_S)
            with contextlib.suppress(TenfoldError):
                await self._renew()

    async def _renew(self) -> None:
        async def renew(draft: Draft) -> None:
            if (tokens := await _tokens(draft))[:1] != [self.token]:
                raise _Taken(draft.base, tokens)
            await self._write(draft)

        started_at = self._now()
        try:
            await self._file.edit(renew, keep_base=False)
            self._renewed_at = max(self._renewed_at, started_at)
        except (_Taken, NotFoundError):
            self.lost = True


async def bar_copy(session: Session, old: WriteCap, new: WriteCap) -> None:
    """For a file that is moving to a fresh key. If it may be locked, both leases become nobody's.

    So everyone waits a term, in which the holder finds that it has lost the lock.
    """

    async def end(draft: Draft) -> None:
        await _write_tokens(draft, [_new_token(session)])

    lease = session.file(lease_cap(old))
    with contextlib.suppress(TenfoldError):
        # One that is in use is saved every few seconds, so it cannot be only on lost disks.
        if await presence(lease) is not Presence.EXISTS or not (await lease.stat()).size:
            return
        await lease.edit(end, keep_base=False)
    with contextlib.suppress(TenfoldError):  # Taking caps back comes first.
        await session.file(lease_cap(new)).create(_new_token(session), None, new_key=False, sections=_OVERDRAFT)


async def _write_tokens(draft: Draft, tokens: list[bytes]) -> None:
    draft.sections |= _OVERDRAFT
    await draft.truncate(0)
    await draft.write(0, b"".join(tokens[:_MOST_TOKENS]))


def _new_token(session: Session) -> bytes:
    return _FORMAT + session.peers.host.random.randbytes(_TOKEN_BYTES - len(_FORMAT))


async def _fence(file: File) -> None:
    """Seals the first chunk afresh, so that a save which the last holder still has on its way is refused."""

    async def seal(draft: Draft) -> None:
        await draft.write(0, await draft.read(0, 1))

    await file.commit(seal, (0, 1), keep_base=False)
