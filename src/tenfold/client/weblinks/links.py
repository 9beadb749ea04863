"""A member's links: making, listing, renewing and revoking them."""

import logging
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from tenfold.base.times import date_of
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.errors import PathError, finishing, preparing
from tenfold.client.directory.path import GridPath, Paths
from tenfold.client.directory.shortages.remnants import delete_even_if_lost, is_lost
from tenfold.client.weblinks import contents
from tenfold.client.weblinks.register import Register, Row
from tenfold.client.weblinks.renewing import Renewing
from tenfold.client.write.draft import Draft
from tenfold.config.gateway import sites_in
from tenfold.config.units import LARGEST, show_size
from tenfold.errors import (
    BadInputError,
    ConflictError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.sections import Tag
from tenfold.format.weblink import NONCE_BYTES, Code, Listed, Manifest, Record

log = logging.getLogger(__name__)

DEFAULT_DAYS, MAX_DAYS = 7, 3660
DEFAULT_BYTES, DEFAULT_DOWNLOADS = 10**9, 3
_ID = re.compile("[0-9a-f]{1,16}")
_DAY_S = 86_400
_COPIES_AT_ONCE = 8
_RENEWAL_ATTEMPTS = 8


class Member(Paths, Protocol):
    secret: bytes


@dataclass(frozen=True)
class Link:
    id: str
    """It opens nothing, and is enough to revoke the link."""
    address: str = field(repr=False)
    """Empty while the link is unfinished, or if the cooperative no longer has a gateway."""
    path: str
    name: str
    is_folder: bool
    follows: bool
    expires: datetime
    most_bytes: int
    is_ready: bool
    has_ended: bool
    """What it follows has been removed, or has got fresh keys. It opens nothing."""


class Links:
    def __init__(self, member: Member) -> None:
        self._member, self._register = member, Register(member, member.secret)
        self.renewing = Renewing(self.renew, member.peers.groups.spawn)

    async def create(
        self, place: GridPath | str, *, days: float = DEFAULT_DAYS, most_bytes: int | None = None, follow: bool = False
    ) -> Link:
        """It opens a copy, which is freed with it. With `follow` it opens the last save, and gives out the read cap.

        Without `most_bytes`, it allows 1 GB of downloads, or three of everything if that is more.
        """
        if not 0 < days <= MAX_DAYS:
            raise BadInputError(f"a link lasts for more than 0 days, and up to {MAX_DAYS}")
        if most_bytes is not None and not (isinstance(most_bytes, int) and 0 < most_bytes <= LARGEST):
            raise BadInputError("a link's allowance must be a whole number of bytes, above 0")
        member, place = self._member, self._member.path(place) if isinstance(place, str) else place
        if not (cap := (await place.entry()).cap):
            raise PathError(f"{place} is a symlink")
        cap.read_cap()
        await member.peers.groups.refresh(cap.index, is_repeat=False)  # That brings the newest roster.
        if not sites_in(member.peers.groups.roster):
            raise RefusedError(
                "this cooperative has no gateway for links; its keeper names one with 'tenfold coop gateway'"
            )
        found = await contents.files_under(place)
        sizes = await each(found.items(), partial(self._size, place, cap.directory))
        files = {path: entry for (path, entry), size in zip(found.items(), sizes, strict=True) if size is not None}
        total_bytes = sum(filter(None, sizes))
        most_bytes = most_bytes or max(DEFAULT_BYTES, DEFAULT_DOWNLOADS * total_bytes)
        if most_bytes < total_bytes:
            log.warning("the link allows %s of downloads, but has %s", show_size(most_bytes), show_size(total_bytes))
        secret, lasts_s = member.peers.host.random.randbytes(KEY_BYTES), max(1, round(days * _DAY_S))
        name = place.name or (place.root if isinstance(place.root, str) else "files" if cap.directory else "file")
        row = Row(secret, str(place), name, cap.directory, await self._now_s() + lasts_s + _DAY_S, most_bytes, follow)
        row = replace(row, copies=0 if follow else len(files))
        await self._free_expired(await self._register.read())
        try:
            with preparing():
                await self._register.add(row)
                ready, listed = await (self._follow if follow else self._copy)(place, files, row)
                ready = replace(ready, expires_s=await self._now_s() + lasts_s, is_ready=True)
                record = self._record(ready, Manifest(row.name, cap.directory, listed))
                await member.file(row.record).create(record, None, new_key=True, shared=True, history=False)
                if not await self._register.update(ready):
                    raise RefusedError("the link was revoked before it was finished")
        except BaseException:
            member.chores.start(row.record, "", partial(self._end, row))
            raise
        return self._link(ready)

    async def all(self) -> list[Link]:
        """Oldest first. It also frees those that have expired, and renews the lists of followed folders."""
        return [self._link(row) for row in await self.renew()]

    async def listed(self) -> list[Link]:
        """As `all`, but it changes nothing."""
        return [self._link(row) for row in await self._living()]

    async def get(self, link: str) -> Link:
        """By its address or its id."""
        return self._link(await self._row(link))

    async def revoke(self, link: Link | str) -> Link:
        """Takes a link's address or its id. Gateways refuse it within two seconds, even amid a download."""
        await self._end(row := await self._row(link.id if isinstance(link, Link) else link))
        return self._link(row)

    async def revoke_all(self) -> None:
        await each(await self._register.read(), self._end, _COPIES_AT_ONCE)

    async def revive(self) -> bool:
        """After lost disks. A link that was hit is ended: what is left of it may be from before it was revoked."""

        async def end_if_hit(row: Row) -> bool:
            if is_hit := any(await each(row.files if row.is_ready else (), partial(is_lost, self._member))):
                await self._end(row)
                log.warning("the link to %s was on lost disks, and has ended; make a new one", row.path)
            return is_hit

        is_revived = await self._register.revive()
        return any([await end_if_hit(row) for row in await self._register.read()]) or is_revived

    async def renew(self) -> list[Row]:
        """Returns the rows that have not expired."""
        rows = await self._free_expired(await self._register.read())
        for row in rows:
            if row.is_ready and row.follows and not row.has_ended:
                await _or_warn(partial(self._renew, row), f"the link to {row.path} may show an older list of files")
        return await self._living() if any(row.follows for row in rows) else rows

    # ---- Making ----

    async def _size(self, place: GridPath, may_skip: bool, item: tuple[str, Entry]) -> int | None:
        """None for a name in a folder whose file has been deleted."""
        with suppress(*[DeletedError] * may_skip):
            return (await (place / item[0]).info(item[1])).size
        return None

    async def _copy(self, place: GridPath, files: dict[str, Entry], row: Row) -> tuple[Row, tuple[Listed, ...]]:
        async def copy(item: tuple[int, tuple[str, Entry]]) -> Listed | None:
            async def copied(found: Entry) -> Listed:
                assert found.cap
                return await contents.copied(self._member, path, found.cap, row.copy(number))

            number, (path, entry) = item
            with suppress(*[NotFoundError] * (entry.state is State.NEW and row.is_folder)):  # It is not made yet.
                return await (place / path).using(copied, entry)
            return None

        return row, tuple(filter(None, await each(enumerate(files.items()), copy, _COPIES_AT_ONCE)))

    async def _follow(self, place: GridPath, files: dict[str, Entry], row: Row) -> tuple[Row, tuple[Listed, ...]]:
        member, cap, top = self._member, await place.read_cap(), (await place.entry()).cap
        await each(dict.fromkeys([top, *(entry.cap for entry in files.values())]), partial(contents.reopen, member))
        if not cap.directory:
            return row, (await contents.followed(member, "", cap),)
        await self._mark(top, row.expires_s)
        found = await contents.files_under(member.path(cap))
        return replace(row, folder=cap.body), await contents.followed_in(member, found)

    async def _mark(self, folder: Cap | None, until_s: int) -> None:
        """Has every device that changes the folder renew its member's links. See `renewing.py`."""

        async def mark(draft: Draft) -> None:
            draft.sections[Tag.LINKED] = max(draft.sections.get(Tag.LINKED, b""), until_s.to_bytes(8))
            draft.modified_us = draft.base.modified_ns // 1000

        if isinstance(folder, WriteCap):
            await self._member.file(folder).edit(mark)

    def _record(self, row: Row, manifest: Manifest) -> bytes:
        nonce = self._member.peers.host.random.randbytes(NONCE_BYTES)
        return Record.of(manifest, row.expires_s, row.most_bytes, row.code.key, nonce).pack()

    # ---- Renewing and ending ----

    async def _renew(self, row: Row) -> None:
        """It looks again after each save, since another device may have seen a later change and found no need.

        A link whose file or folder is gone ends for good. It never takes a fresh key, since whoever was removed may
        have its address, and it does not return from the trash, since its member has been told that it has ended.
        """
        member, file = self._member, self._member.file(row.record)
        for _ in range(_RENEWAL_ATTEMPTS):
            try:
                async with file.snapshot() as version:
                    old = Record.parse(await version.read()).manifest(row.code.key)
            except DeletedError:
                break
            if not await contents.is_served(member, (row.followed or old.files[0]).index):
                await file.delete(missing_ok=True)
                break
            if not row.followed:
                return
            with suppress(ConflictError, DeletedError):
                new, problem = await self._manifest_now(row, row.followed, old)
                if new == old:
                    if problem:
                        log.warning("the link to %s lacks the newer files: %s", row.path, problem)
                    return
                await file.replace(self._record(row, new), if_version=version.stat.version)
        else:
            return
        if await self._register.update(replace(row, has_ended=True)):
            log.warning("link %s to %s has ended, since that was removed or has fresh keys", _id(row), row.path)

    async def _manifest_now(self, row: Row, folder: Cap, old: Manifest) -> tuple[Manifest, TenfoldError | None]:
        """What has left the folder is dropped even if nothing can be added, in which case the reason comes too."""
        found = await contents.files_under(self._member.path(folder), is_limited=False)
        try:
            new = replace(old, files=await contents.followed_in(self._member, found, old.files), is_partial=False)
            self._record(row, new)  # That refuses a list which is too long.
            return new, None
        except TenfoldError as error:
            return replace(old, files=contents.still_in(found, old.files), is_partial=True), error

    async def _living(self) -> list[Row]:
        expired = await self._expired(rows := await self._register.read())
        return [row for row in rows if row not in expired]

    async def _expired(self, rows: list[Row]) -> list[Row]:
        with suppress(UnavailableError):
            now_s = await self._now_s() if rows else 0
            return [row for row in rows if row.expires_s <= now_s]
        return []

    async def _free_expired(self, rows: list[Row]) -> list[Row]:
        for row in (expired := await self._expired(rows)):
            await _or_warn(partial(self._end, row), f"the expired link to {row.path} is not freed yet")
        return [row for row in rows if row not in expired]

    async def _end(self, row: Row) -> None:
        async def delete(cap: WriteCap) -> None:
            await delete_even_if_lost(self._member, cap)
            self._member.chores.progress += 1

        await delete(row.record)
        with finishing("the link no longer opens, but is not freed yet; revoke it again"):
            await each(map(row.copy, range(row.copies)), delete)
            await self._register.drop(row)

    async def _row(self, text: str) -> Row:
        code = None if _ID.fullmatch(text := text.strip().lower()) else Code.parse(text)
        for row in await self._register.read():
            if text == _id(row) or code == row.code:
                return row
        raise BadInputError("that is not one of your links, or it has ended")

    def _link(self, row: Row) -> Link:
        sites = sites_in(self._member.peers.groups.roster)
        address = f"{sites.page}#{row.code}" if sites and row.is_ready else ""
        expires = date_of(row.expires_s * 10**6)
        terms = row.follows, expires, row.most_bytes
        return Link(_id(row), address, row.path, row.name, row.is_folder, *terms, row.is_ready, row.has_ended)

    async def _now_s(self) -> int:
        """By the servers, so that one device's wrong date frees no link."""
        return await self._member.servers_clock.now_us(self._register.file.cap.index) // 10**6


def _id(row: Row) -> str:
    return row.record.index[:5].hex()


async def _or_warn(work: Callable[[], Awaitable[None]], otherwise: str) -> None:
    try:
        await work()
    except TenfoldError as error:
        log.warning("%s: %s", otherwise, error)
