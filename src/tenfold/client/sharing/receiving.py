"""Accepting a code, and keeping the aliases of what others share up to date.

Such an alias names its grant and its share, and each use reads that grant. So it follows fresh keys and changed rights
on every device, with no message. It also keeps the last cap, for older releases and for when the grant is out of reach.
"""

import logging
import re
from contextlib import suppress
from itertools import count
from typing import NamedTuple

from tenfold.client.directory.aliases import Aliases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.links.to_shares import replace_unless_changed
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.names import clean_alias
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.sharing.records import Accepted, Gift, Grant, Granted, People, Record, accepted_of
from tenfold.errors import BadInputError, BygoneError, DeletedError, RefusedError, UnavailableError
from tenfold.format.authors import UNKNOWN, credit_in
from tenfold.format.caps import Cap, ReadCap, parse_cap
from tenfold.format.deed import owner_of
from tenfold.protocol.membership.credits import check_credit

log = logging.getLogger(__name__)

MOST_SHARES = 1000
"""Of one grant. Whoever writes it could otherwise fill the member's list of aliases."""
_MOST_MOVES = 4
"""That one look at a share follows. Whoever writes its grant could otherwise keep the member looking."""
_NAME_LETTERS = 60
_NOT_IN_ALIAS = re.compile(r"[:/\\'\"]")


class NotSharedError(DeletedError):
    def __init__(self, alias: str) -> None:
        super().__init__(f"{alias}: is no longer shared with you")


class Offer(NamedTuple):
    """A grant as it was read."""

    cap: ReadCap
    owner: str
    owner_key: bytes
    shares: list[Gift]

    def tag(self, share: Granted) -> bytes:
        """What its alias has as `grant`."""
        return self.cap.body + bytes.fromhex(share.id) + self.owner_key


async def current_cap(session: Session, share: Granted) -> Cap:
    if share.next and await presence(session.file(share.cap)) is Presence.DELETED:
        return share.next
    return share.cap


async def living_cap(session: Session, share: Granted, source: Record[Grant] | Record[People]) -> Cap | None:
    """None if it has been deleted or unshared. One that is out of reach may come back.

    `share` was read from `source`. A fresh key gets there before the old file is closed, so "deleted" is believed only
    if `source`, read afterwards, has no other caps for it.
    """
    for _ in range(_MOST_MOVES):
        try:
            for cap in filter(None, (share.cap, share.next)):
                if await presence(session.file(cap)) is not Presence.DELETED:
                    return cap
        except UnavailableError:
            return share.cap
        try:
            now = next((one for one in (await source.read()).shares if one.id == share.id), None)
        except DeletedError:
            return None
        if not now or (now.cap, now.next) == (share.cap, share.next):
            return None
        share = now
    return share.cap


class Receiving:
    def __init__(self, aliases: Aliases, secret: bytes) -> None:
        self._aliases, self._session = aliases, aliases.directory.session
        self._accepted = accepted_of(self._session, secret)

    async def accept(self, cap: ReadCap) -> Offer:
        """Accepting it again brings back the aliases that were removed."""
        try:
            offer = await self.read(cap)
        except DeletedError:
            raise RefusedError("that code has been withdrawn; ask for a new one") from None
        if not offer.owner:
            raise BadInputError("that code leads to nothing on this cooperative's servers")
        await self._accepted.change(lambda accepted: accepted.grants.update({str(cap): []}))
        await self._receive(offer, [])
        return offer

    async def receive(self) -> list[Offer]:
        """Gives an alias to each share that has yet to get one."""

        async def receive(pair: tuple[str, list[str]]) -> Offer | None:
            try:
                await self._receive(offer := await self.read(parse_cap(pair[0]).read_cap()), pair[1])
                return offer
            except DeletedError:
                await self._accepted.change(lambda accepted: accepted.grants.pop(pair[0], None))
            except (RefusedError, BygoneError) as error:
                log.warning("what one member shares with you is left out: %s", error)
            return None

        with suppress(BygoneError):  # Where disks have been lost, so says a list that was never made.
            return list(filter(None, await each((await self._accepted.read()).grants.items(), receive)))
        return []

    async def follow(self, name: str, alias: Entry | None) -> Entry | None:
        """The alias as its grant has it now. One that does not exist may be of a share that has just arrived."""
        if not alias:
            has_any = any(offer.shares for offer in await self.receive()) and await self._aliases.all()
            return await self._aliases.directory.get(name) if has_any else None
        try:
            share = await self._share_of(alias)
        except NotSharedError:
            raise
        except (UnavailableError, RefusedError):
            return alias
        if (now := await current_cap(self._session, share)) == alias.cap:
            return alias
        await replace_unless_changed(self._aliases.directory, alias, followed := alias.leading_to(now))
        return followed

    async def read(self, cap: ReadCap) -> Offer:
        """It has no owner if the file has never been made."""
        grant = await (record := Record(self._session, cap, Grant)).read()
        if not (latest := record.file.latest):
            return Offer(cap, "", b"", [])
        credit = check_credit(*credit_in(latest.header), cap.read_key, self._session.peers.groups.roster)
        return Offer(cap, str(credit or UNKNOWN), owner_of(latest.header.deed).key, grant.shares[:MOST_SHARES])

    async def living_cap(self, grant: ReadCap, share: Granted) -> Cap | None:
        return await living_cap(self._session, share, Record(self._session, grant, Grant))

    async def _receive(self, offer: Offer, known: list[str]) -> None:
        def note(accepted: Accepted) -> None:
            if (ids := accepted.grants.get(str(offer.cap))) is not None:
                ids[:] = named

        named: list[str] = []
        for share in offer.shares:
            if share.receipt in known:
                named.append(share.receipt)
            elif cap := await self.living_cap(offer.cap, share):
                await self._give_alias(offer, share, cap)
                named.append(share.receipt)
        if known != named:
            await self._accepted.change(note)

    async def _give_alias(self, offer: Offer, share: Granted, cap: Cap) -> None:
        """It takes over a namesake that was added with this very cap, or that is left of the same member's share."""

        async def add(rows: Rows) -> None:
            for number in count(1):
                old = await rows.get(name := _alias_for(share.name, number))
                if old and old.grant == tag:
                    return
                if old and (old.grant in ended or (old.cap == cap and not (old.grant or old.token or old.own_use))):
                    ids = old.ids if old.cap == cap else ()  # Another share may be of another directory.
                    return await rows.set(name, old.leading_to(cap).but(grant=tag, ids=ids))
                if not old and name != HOME:
                    return await rows.set(name, Entry.for_cap(name, cap).but(grant=tag))

        tag, aliases = offer.tag(share), await self._aliases.entries()
        if not any(alias.grant == tag for alias in aliases):
            theirs = [alias for alias in aliases if alias.grant.endswith(offer.owner_key)]
            namesakes = [alias for alias in theirs if alias.name.startswith(_alias_for(share.name, 1))]
            ended = {alias.grant for alias in namesakes if await self._has_ended(alias)}
            await self._aliases.changing(lambda: self._aliases.directory.edit(add))

    async def _has_ended(self, alias: Entry) -> bool:
        with suppress(DeletedError):
            return not await self.living_cap(_grant_of(alias), await self._share_of(alias))
        return True

    async def _share_of(self, alias: Entry) -> Granted:
        with suppress(DeletedError):
            offer = await self.read(_grant_of(alias))
            for share in offer.shares:
                if offer.tag(share) == alias.grant:
                    return share
        raise NotSharedError(alias.name)


def _grant_of(alias: Entry) -> ReadCap:
    return ReadCap(alias.grant[: ReadCap.body_bytes])


def _alias_for(name: str, number: int) -> str:
    """The sharer chose the name, which may not be one word."""
    word = "-".join("".join(letter if letter.isprintable() else " " for letter in _NOT_IN_ALIAS.sub(" ", name)).split())
    word = word.lstrip("-")[:_NAME_LETTERS]
    try:
        word = clean_alias(word)
    except BadInputError:
        word = "share"
    return word if number == 1 else f"{word}-{number}"
