"""Asks many servers the same thing: how they are, for their roster, or to take a newer one."""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence

from tenfold.errors import RefusedError, UnavailableError
from tenfold.format.refusal import Reason, Refusal
from tenfold.net.host import Host
from tenfold.net.link import Links
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.messages import Message, Refused
from tenfold.protocol.wire.status_messages import GetStatus, Status

TIMEOUT_S = 3.0
AT_ONCE = 200
ENOUGH_FOR_NEWS = 32


class Census:
    """Use with `contextlib.closing`."""

    def __init__(self, identity: Identity) -> None:
        self._links = Links(Host(), identity)
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def ask(self, server: ServerEntry, request: Message) -> Message | None:
        """The reply, the reason why the server turned the connection away, or None."""
        async with self._turns:
            link = self._links.to(server)
            return await link.ask(request, TIMEOUT_S) or link.rejection

    async def ask_all(self, servers: Sequence[ServerEntry], request: Message) -> list[Message | None]:
        return await asyncio.gather(*(self.ask(server, request) for server in servers))

    async def statuses(self, servers: Sequence[ServerEntry]) -> list[Status | None]:
        return [reply if isinstance(reply, Status) else None for reply in await self.ask_all(servers, GetStatus())]

    async def exchange_news(self, book: AddressBook, *, offer: bool = False) -> int:
        """Brings the book up to date, and with `offer` the servers too. Returns how many of them have its roster."""
        request = News(book.roster.serial, book.roster_raw if offer else b"")
        servers = Host().random.sample(listed := listed_servers(book), len(listed))
        for start in range(0, len(servers), ENOUGH_FOR_NEWS):
            replies = await self.ask_all(servers[start : start + ENOUGH_FOR_NEWS], request)
            if news := _news(replies):
                for item in news:
                    with _ignoring_forgeries():
                        if item.roster:
                            book.take_roster(item.roster)
                    book.take_moves(item.moves)
                return sum(item.serial == book.roster.serial for item in news)
        raise UnavailableError(f"none of the {len(servers)} servers answered")

    async def fetch_roster(self, contacts: Sequence[ServerEntry], cooperative_key: bytes) -> bytes:
        """The newest roster that any of these servers has."""
        rosters = {}
        for item in _news(await self.ask_all(contacts, News())):
            with _ignoring_forgeries():
                rosters[Roster.verify(item.roster, cooperative_key).serial] = item.roster
        if not rosters:
            raise UnavailableError(
                f"none of the servers in this code answered ({', '.join(server.address for server in contacts)}); "
                "try again later, or get the cooperative's roster file and add --roster FILE"
            )
        return rosters[max(rosters)]

    def close(self) -> None:
        self._links.close()


def listed_servers(book: AddressBook) -> list[ServerEntry]:
    """Every server that is not revoked, at its present address."""
    return [server for entry in book.roster.servers if (server := book.find(entry.key))]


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
