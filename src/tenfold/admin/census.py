"""Asks many servers the same thing: how they are, for their roster, or to take a newer one."""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from tenfold.admin.groups import Blockage, find_blockage, is_hung, short_groups
from tenfold.errors import RefusedError, UnavailableError
from tenfold.format.refusal import Reason, Refusal
from tenfold.net.host import Host
from tenfold.net.knock import Ports, knock
from tenfold.net.link import Links
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry
from tenfold.protocol.wire.group_messages import News, Poll, Seen
from tenfold.protocol.wire.messages import Message, Refused
from tenfold.protocol.wire.status_messages import GetGroups, GetStatus, GroupStatuses, Status

TIMEOUT_S = 3.0
AT_ONCE = 200
ENOUGH_FOR_NEWS = 32


class Rival(NamedTuple):
    serial: int
    raw: bytes
    is_stray: bool
    """Fewer servers would take it than the roster that it was compared with."""


class Census:
    """Use with `contextlib.closing`."""

    def __init__(self, identity: Identity) -> None:
        self._identity = identity
        self._links = Links(Host(), identity)
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def ask(self, server: ServerEntry, request: Message) -> Message | None:
        """The reply, the reason why the server turned the connection away, or None."""
        async with self._turns:
            link = self._links.to(server)
            return await link.ask(request, TIMEOUT_S)

    async def knock(self, server: ServerEntry) -> Ports:
        async with self._turns:
            return await knock(server, self._identity)

    async def ask_all(self, servers: Sequence[ServerEntry], request: Message) -> list[Message | None]:
        return await asyncio.gather(*(self.ask(server, request) for server in servers))

    async def statuses(self, servers: Sequence[ServerEntry], silent: Sequence[bytes] = ()) -> list[Status | None]:
        replies = await self.ask_all(servers, GetStatus(tuple(silent)))
        return [reply if isinstance(reply, Status) else None for reply in replies]

    async def all_statuses(self, book: AddressBook) -> dict[ServerEntry, Status | None]:
        servers = listed_servers(book)
        return dict(zip(servers, await self.statuses(servers), strict=True))

    async def blockage(self, roster: Roster, statuses: Mapping[ServerEntry, Status | None]) -> Blockage:
        answering = {server: status for server, status in statuses.items() if status and not is_hung(status)}
        replies = zip(answering.items(), await self.ask_all(list(answering), GetGroups()), strict=True)
        answers = {
            server.key: (status, reply.groups)
            for (server, status), reply in replies
            if isinstance(reply, GroupStatuses)
        }
        if not (answers and roster.founded):
            return Blockage()
        servers, short = {server.key: server for server in answering}, short_groups(roster, answers)
        polls = await asyncio.gather(*(self.ask(servers[key], Poll(group)) for group, key in short.items()))
        views = {group: one.view for group, one in zip(short, polls, strict=True) if isinstance(one, Seen) and one.view}
        return find_blockage(roster, answers, views)

    async def exchange_news(self, book: AddressBook) -> None:
        """Brings the book up to date."""
        request = News(book.roster.serial)
        servers = Host().random.sample(listed := listed_servers(book), len(listed))
        for start in range(0, len(servers), ENOUGH_FOR_NEWS):
            replies = await self.ask_all(servers[start : start + ENOUGH_FOR_NEWS], request)
            if news := _news(replies):
                for item in news:
                    with _ignoring_forgeries():
                        if item.roster:
                            book.take_roster(item.roster)
                    book.take_moves(item.moves)
                return
        raise UnavailableError(f"none of the {len(servers)} servers answered")

    async def find_rival(self, roster: Roster, statuses: Mapping[ServerEntry, Status | None]) -> Rival | None:
        """Of servers' rosters that neither descend from this one nor lead up to it, the one that most would take."""
        found = [(roster, b"")]
        for server, status in statuses.items():
            if status and not any(_would_take(status, known) for known, _ in found):
                reply = await self.ask(server, News())
                with _ignoring_forgeries():
                    if isinstance(reply, News):
                        found.append((Roster.verify(reply.roster, roster.cooperative), reply.roster))

        def takers(one: Roster) -> int:
            return sum(_would_take(status, one) for status in statuses.values())

        rivals = [(takers(other), other.serial, raw) for other, raw in found if _are_rivals(roster, other)]
        if not rivals:
            return None
        count, serial, raw = max(rivals)
        return Rival(serial, raw, is_stray=count < takers(roster))

    async def fetch_roster(self, contacts: Sequence[ServerEntry], cooperative_key: bytes) -> AddressBook:
        """The roster that can replace those of the most servers, which is the newest unless some are rivals.

        It comes with the changes of address that they know.
        """
        rosters, news = [], _news(await self.ask_all(contacts, News()))
        for item in news:
            with _ignoring_forgeries():
                rosters.append((Roster.verify(item.roster, cooperative_key), item.roster))
        if not rosters:
            raise UnavailableError(
                f"none of the servers in this code answered ({', '.join(server.address for server in contacts)}); "
                "try again later"
            )
        book = AddressBook(*max(rosters, key=lambda one: sum(one[0].continues(other) for other, _ in rosters)))
        for item in news:
            book.take_moves(item.moves)
        return book

    def close(self) -> None:
        self._links.close()


def listed_servers(book: AddressBook) -> list[ServerEntry]:
    """Every server that is not revoked, at its present address."""
    return [server for entry in book.roster.servers if (server := book.find(entry.key))]


def _would_take(status: Status | None, roster: Roster) -> bool:
    """Whether a server has this roster, or one that it descends from."""
    return status is not None and (status.roster, status.roster_mark) in roster.line


def _are_rivals(one: Roster, other: Roster) -> bool:
    return not (one.continues(other) or other.continues(one))


@contextlib.contextmanager
def _ignoring_forgeries() -> Iterator[None]:
    try:
        yield
    except Refusal as refusal:
        if refusal.reason == Reason.UNKNOWN_FORMAT:  # The cooperative's signature has been checked.
            raise RefusedError(refusal.detail) from None


def _news(replies: Sequence[Message | None]) -> list[News]:
    news = [reply for reply in replies if isinstance(reply, News)]
    barred = [reply for reply in replies if isinstance(reply, Refused) and reply.reason == Reason.NOT_ADMITTED]
    if len(barred) > len(news):
        raise RefusedError("the cooperative has revoked this key; see 'tenfold rekey' if it sent you a new one")
    return news
