"""Asks many servers the same thing: how they are, for their roster, or to take a newer one.

A server that does not answer is reported as down, so the asker must not fill its own line. A roster has hundreds of
kilobytes, so only its changes are fetched, from one server at a time.
The time for an answer runs from the last sign of progress.
"""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from tenfold.admin.clocks import WrongClocks
from tenfold.admin.groups import Blockage, find_blockage, holders_to_name, is_hung, short_groups, unpolled_groups
from tenfold.admin.pacing import FEWEST, Pacing
from tenfold.admin.traffic import is_resting
from tenfold.base.tasks import stop
from tenfold.config.running import running_pid
from tenfold.config.server import ServerFolder
from tenfold.errors import RefusedError, UnavailableError
from tenfold.format.refusal import Reason, Refusal
from tenfold.net import lag, names, udp
from tenfold.net.hello import NOT_INHERITED
from tenfold.net.host import Host
from tenfold.net.knock import Ports, knock
from tenfold.net.link import Links
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.membership import spreading
from tenfold.protocol.membership.addresses import AddressBook, Move, introducers_of
from tenfold.protocol.membership.envelope import Envelope
from tenfold.protocol.membership.keepers import term_of
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry
from tenfold.protocol.wire.features import shuts_out
from tenfold.protocol.wire.group_messages import News, Poll, Seen
from tenfold.protocol.wire.messages import Message, Refused
from tenfold.protocol.wire.status_messages import (
    GetGroups,
    GetStatus,
    GetUsage,
    GroupStatus,
    GroupStatuses,
    Status,
    Usage,
)

TIMEOUT_S = 3.0
ROSTER_TIMEOUT_S = 30.0
"""A server on a fast line sends a whole roster as one piece, which shows no progress until it is all there."""
LONGEST_FETCH_S = 120.0
"""A server that trickles its roster is given up after this."""
ENOUGH_FOR_NEWS = 32
LACK_MEMBERS = (
    "lack the list of the former keeper's members, and turn those away. If that lasts, the new keeper must run"
    " 'tenfold coop take-over' again"
)
_NO_ROSTER = 1 << 62
"""A serial above any roster's, so that none is sent."""


class NamelessError(UnavailableError):
    """So many servers cannot be looked up that any account of the grid would mislead."""


class Rival(NamedTuple):
    serial: int
    raw: bytes
    is_stray: bool
    """Fewer servers would take it than the roster that it was compared with."""


class Census:
    """Use with `contextlib.closing`."""

    def __init__(self, identity: Identity, host: Host | None = None) -> None:
        self._identity, self._host = identity, host or Host()
        self._links = Links(self._host, identity)
        self._pacing, self._knocking = Pacing(), Pacing(FEWEST)
        self._answered_at, self._began_at = 0.0, self._host.now()
        self.few_reached: set[bytes] = set()
        """The servers that answered `newer_moves`, if only a few did."""
        self.nameless: set[bytes] = set()
        """The servers that could not be asked, for want of a name server. They may well be up."""
        self.resting: set[bytes] = set()
        """Those whose last answer was that they have used up the month's traffic."""
        self.too_old: dict[bytes, Status] = {}
        """Those that `all_statuses` last counted as down, because the roster shuts their release out."""
        self._heard: set[bytes] = set()
        """The servers that have answered anything, however late."""
        self._slow: set[bytes] = set()
        """Those that have left a question unanswered for half of its time."""

    async def ask(
        self, server: ServerEntry, request: Message, *, for_roster: bool = False, as_guest: bool = False
    ) -> Message | None:
        """The reply, the reason why the server turned the connection away, or None.

        The wait goes on while other servers' replies are arriving, or the pieces of a roster.
        """
        reply = await self._pacing.run(partial(self._ask, server, request, for_roster=for_roster))
        if isinstance(reply, Status) and reply.is_for_guest and not as_guest:
            return Refused(Reason.BUSY, "the keeper or a server's key has changed; run this again", roster=reply.roster)
        return reply

    async def _ask_serial(self, server: ServerEntry) -> Message | None:
        """A status, which may be only a guest's."""
        return await self.ask(server, GetStatus(), as_guest=True)

    async def all_serials(self, book: AddressBook) -> dict[ServerEntry, Status | None]:
        """As `all_statuses`, for a caller that needs only to know who answers, and with which roster."""
        replies = await asyncio.gather(*map(self._ask_serial, servers := listed_servers(book)))
        self._check_names()
        return {one: reply if isinstance(reply, Status) else None for one, reply in zip(servers, replies, strict=True)}

    async def _ask(self, server: ServerEntry, request: Message, *, for_roster: bool) -> Message | None:
        def on_reply(reply: Message | None) -> None:
            answer.set_result(reply)
            if reply is not None and not is_resting(reply):
                self._answered_at = now()
                self._heard.add(server.key)

        def left_s() -> float:
            if for_roster:
                return min(max(began_at, asked.heard_at) + ROSTER_TIMEOUT_S, began_at + LONGEST_FETCH_S) - now()
            last_at = max(
                link.owed_since(asked), found_at, self._answered_at or self._began_at + lag.MOST_S - TIMEOUT_S
            )
            return last_at + TIMEOUT_S + 2 * self._host.lag.trip_s - now()

        answer: asyncio.Future[Message | None] = asyncio.get_running_loop().create_future()
        link, now = self._links.to(server), self._host.now
        asked, found_at = link.send(request, on_reply), 0.0
        if names.is_awaited(server.address):
            if await names.is_unanswered(server.address):
                self.nameless.add(server.key)
                return None
            found_at = now()
        self.nameless.discard(server.key)
        began_at = now()
        while not answer.done() and left_s() > 0.01:
            await asyncio.wait([answer], timeout=left_s())
        if for_roster and not answer.done():
            link.reset()  # Or the rest of it would go on filling the line.
        elif not for_roster and now() - began_at > TIMEOUT_S / 2:
            self._slow.add(server.key)
        reply = answer.result() if answer.done() else None
        (self.resting.add if is_resting(reply) else self.resting.discard)(server.key)
        return reply

    async def knock(self, server: ServerEntry) -> Ports:
        """Only a few at once, since a knock that the asker's own line drops would be blamed on the server."""
        return await self._knocking.run(partial(knock, server, self._identity))

    async def ask_all(self, servers: Sequence[ServerEntry], request: Message) -> list[Message | None]:
        return await asyncio.gather(*(self.ask(server, request) for server in servers))

    async def statuses(
        self, servers: Sequence[ServerEntry], silent: Sequence[bytes] = (), heard: Sequence[bytes] = ()
    ) -> list[Status | None]:
        replies = await self.ask_all(servers, GetStatus(tuple(silent), tuple(heard)))
        return [reply if isinstance(reply, Status) else None for reply in replies]

    async def all_statuses(self, book: AddressBook) -> dict[ServerEntry, Status | None]:
        servers = listed_servers(book)
        statuses = await self.statuses(servers)
        self._check_names()
        found = dict(zip(servers, statuses, strict=True))
        self.too_old = {server.key: one for server, one in found.items() if one and is_too_old(one, book.roster)}
        return {server: None if server.key in self.too_old else one for server, one in found.items()}

    async def blockage(self, roster: Roster, statuses: Mapping[ServerEntry, Status | None]) -> Blockage:
        answering = {server: status for server, status in statuses.items() if status and not is_hung(status)}
        answers = await self._groups(answering, GetGroups(is_brief=True))
        if not (answers and roster.founded):
            return Blockage()
        again = holders_to_name(roster, answers) | {server.key for server in answering if server.key not in answers}
        answers |= await self._groups(
            {one: status for one, status in answering.items() if one.key in again}, GetGroups()
        )
        servers, short = {server.key: server for server in answering}, short_groups(roster, answers)
        seen = await asyncio.gather(*(self.ask(servers[key], Poll(group)) for group, key in short.items()))
        views = {group: one.view for group, one in zip(short, seen, strict=True) if isinstance(one, Seen) and one.view}

        async def poll(group: Group) -> tuple[Group, dict[bytes, Seen]]:
            council = [servers[key] for key in views[group].everyone if key in servers]
            told = zip(council, await self.ask_all(council, Poll(group, 0, views[group].mark)), strict=True)
            return group, {server.key: one for server, one in told if isinstance(one, Seen)}

        polls = await asyncio.gather(*(poll(group) for group in unpolled_groups(roster, answers) if group in views))
        found = find_blockage(roster, answers, views, dict(polls))
        hung = {server.key for server, status in statuses.items() if status and is_hung(status)}
        answered_before = (self._heard | self.nameless) & {*found.servers, *found.councillors} - {*hung, *self.too_old}
        most_were_slow = 2 * len(self._slow & self._heard) > len(self._heard)
        return found._replace(doubtful=bool(answered_before) or most_were_slow)

    async def _groups(
        self, statuses: Mapping[ServerEntry, Status], request: GetGroups
    ) -> dict[bytes, tuple[Status, list[GroupStatus]]]:
        replies = zip(statuses.items(), await self.ask_all(list(statuses), request), strict=True)
        return {
            server.key: (status, reply.groups)
            for (server, status), reply in replies
            if isinstance(reply, GroupStatuses)
        }

    async def wrong_clocks(self, statuses: Mapping[ServerEntry, Status | None]) -> WrongClocks:
        async def compare(server: ServerEntry) -> None:
            reply = await self.ask(server, GetUsage([self._identity.admission.key]))
            if isinstance(reply, Usage):
                ahead_s[server] = round((reply.time_us - self._host.wall_us()) / 10**6)

        ahead_s: dict[ServerEntry, int] = {}
        await asyncio.gather(*(compare(one) for one, status in statuses.items() if status and not is_hung(status)))
        return WrongClocks.of({server: ahead_s[server] for server in statuses if server in ahead_s})

    async def exchange_news(self, book: AddressBook) -> None:
        """Brings the book up to date."""
        servers, term = self._open_first(book), book.roster.term
        for start in range(0, len(servers), ENOUGH_FOR_NEWS):
            if statuses := await self._newest_first(servers[start : start + ENOUGH_FOR_NEWS]):
                await self._catch_up(book, statuses)
                await self._take_moves(book, statuses)
                if book.roster.term > term:  # So far it was a guest, and may yet be turned away.
                    await self._newest_first(self._open_first(book)[:ENOUGH_FOR_NEWS])
                return
            self._check_names()
        raise UnavailableError(f"none of the {len(servers)} servers answered")

    def _check_names(self) -> None:
        if len(self.nameless) > max(LIARS, len(self._heard) // 3):
            raise NamelessError(
                f"{names.UNANSWERED}, so {len(self.nameless)} servers cannot be asked; they may well be up"
            )

    async def newer_moves(self, book: AddressBook) -> list[Move] | None:
        """The book's changes of address, or newer ones, from the first few servers to answer. None if none does."""

        async def greet(server: ServerEntry) -> None:
            if isinstance(status := await self._ask_serial(server), Status):
                answering.append(server)
                terms.append(term_of(status.roster))

        terms: list[int] = []
        answering: list[ServerEntry] = []
        servers = [server for server in self._open_first(book)[:ENOUGH_FOR_NEWS] if not _is_elsewhere(server)]
        asking = {asyncio.create_task(greet(server)) for server in servers}
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TIMEOUT_S):
                    while asking and len(answering) <= LIARS:
                        _, asking = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
        finally:
            await stop(asking)
        self.few_reached = {server.key for server in answering} if len(answering) <= LIARS else set()
        if sum(term > book.roster.term for term in terms) > LIARS:
            raise RefusedError(
                "nothing was changed: the servers follow a later keeper, so this folder's key is of no use"
            )
        await self.take_moves(found := book.copy(), answering[: LIARS + 1])
        return list(found.moves.values()) if answering else None

    def _open_first(self, book: AddressBook) -> list[ServerEntry]:
        servers = self._host.random.sample(listed := listed_servers(book), len(listed))
        return sorted(servers, key=lambda server: server.retired or bool(introducers_of(server) or server.handicaps))

    async def offer(self, book: AddressBook, server: ServerEntry, room_bytes: int = spreading.MOST_BYTES) -> bool:
        """Sends a server what it lacks of the book, unless that is more than this. Whether it then has it all."""
        theirs = await self.ask(server, spreading.question(book, 0))
        for _ in "roster", "quotas":  # One message may have no room for both.
            if not isinstance(theirs, News):
                break
            if not 0 < spreading.carried_bytes(news := spreading.answer(book, theirs, room_bytes)) <= room_bytes:
                break
            theirs = await self.ask(server, news, for_roster=spreading.carried_bytes(news) > spreading.FEW_BYTES)
        return isinstance(theirs, News) and not spreading.carried_bytes(spreading.answer(book, theirs))

    async def find_rival(
        self, roster: Roster, statuses: Mapping[ServerEntry, Status | None], *, with_quotas: bool = False
    ) -> Rival | None:
        """Of servers' rosters that neither descend from this one nor lead up to it, the one that most would take."""
        found = await self._other_rosters(statuses, roster.cooperative, [roster], with_quotas=with_quotas)
        rivals = [
            (_takers(statuses, one.roster), one.roster.serial, one.file())
            for one in found
            if _are_rivals(roster, one.roster)
        ]
        if not rivals:
            return None
        count, serial, raw = max(rivals)
        return Rival(serial, raw, is_stray=count < _takers(statuses, roster))

    async def fetch_roster(
        self, contacts: Sequence[ServerEntry], cooperative_key: bytes, *, with_quotas: bool = False
    ) -> AddressBook:
        """The roster that can replace those of the most servers, which is the newest unless some are rivals.

        It comes with the changes of address that they know.
        """
        statuses = await self._newest_first(contacts)
        rosters = await self._other_rosters(statuses, cooperative_key, with_quotas=with_quotas)
        if not rosters:
            self._check_names()
            raise UnavailableError(
                f"none of the servers in this code answered ({', '.join(server.address for server in contacts)}); "
                "try again later"
            )
        book = max(rosters, key=lambda one: _takers(statuses, one.roster))
        await self._take_moves(book, statuses)
        return book

    def close(self) -> None:
        self._links.close()

    async def _newest_first(self, servers: Sequence[ServerEntry]) -> dict[ServerEntry, Status]:
        """The servers that answer, by the serials of their rosters."""
        replies = await asyncio.gather(*map(self._ask_serial, servers))
        heard = [(server, reply) for server, reply in zip(servers, replies, strict=True) if isinstance(reply, Status)]
        if sum(isinstance(reply, Refused) and reply.reason == Reason.NOT_ADMITTED for reply in replies) > len(heard):
            if any(isinstance(reply, Refused) and reply.detail == NOT_INHERITED for reply in replies):
                raise RefusedError(f"{NOT_INHERITED}. This member's id is {self._identity.key.hex()}")
            raise RefusedError("the cooperative has revoked this key; see 'tenfold rekey' if it sent you a new one")
        if 2 * sum(status.lacks_members and status.is_for_guest for _, status in heard) > len(heard):
            raise RefusedError(f"the servers {LACK_MEMBERS}")  # They tell this member nothing else.
        return dict(sorted(heard, key=lambda pair: (is_hung(pair[1]), -pair[1].roster)))

    async def _catch_up(self, book: AddressBook, statuses: Mapping[ServerEntry, Status]) -> None:
        """From one server after another. A few are asked for small patches, before any is asked for large ones."""
        ahead = [server for server, status in statuses.items() if spreading.wants(book, status.roster)]
        for room_bytes, servers in (spreading.FEW_BYTES, ahead[: LIARS + 1]), (spreading.MOST_BYTES, ahead):
            for server in servers:
                is_large = room_bytes == spreading.MOST_BYTES
                if spreading.wants(book, statuses[server].roster):
                    reply = await self.ask(server, spreading.question(book, room_bytes), for_roster=is_large)
                    if isinstance(reply, News):
                        with _ignoring_forgeries():
                            spreading.take(book, reply)

    async def _copy_from(self, server: ServerEntry, cooperative_key: bytes) -> AddressBook | None:
        """Its roster, whatever that descends from."""
        nothing = AddressBook(Roster(cooperative_key, 0, ()))
        reply = await self.ask(server, spreading.question(nothing, spreading.MOST_BYTES), for_roster=True)
        if isinstance(reply, News):
            with _ignoring_forgeries():
                raw = spreading.roster_in(reply, nothing)
                book = AddressBook(Roster.verify(raw, cooperative_key), Envelope.open(raw).roster)
                book.take_moves(reply.moves)
                return book
        return None

    async def _other_rosters(
        self,
        statuses: Mapping[ServerEntry, Status | None],
        cooperative_key: bytes,
        known: Sequence[Roster] = (),
        *,
        with_quotas: bool,
    ) -> list[AddressBook]:
        """The servers' rosters, but for those that lead up to one that is known or has been fetched."""
        found: list[AddressBook] = []
        for server, status in statuses.items():
            rosters = (*known, *(book.roster for book in found))
            is_other = status and not any(_would_take(status, roster) for roster in rosters)
            if is_other and (book := await self._copy_from(server, cooperative_key)):
                book.needs_quotas, mark = with_quotas, book.roster.mark
                await self._catch_up(
                    book, {one: its for one, its in statuses.items() if its and its.roster_mark == mark}
                )
                found.append(book)
        return found

    async def book_of(self, server: ServerFolder) -> AddressBook:
        """With the changes of address that the server on this machine knows, if it runs."""
        book = server.book()
        await self.take_moves(book, [server.local_entry] if running_pid(server.path) else [])
        return book

    async def take_moves(self, book: AddressBook, servers: Sequence[ServerEntry]) -> None:
        for reply in await self.ask_all(servers, News(_NO_ROSTER, digests=book.digests)):
            if isinstance(reply, News):
                book.take_moves(reply.moves)

    async def _take_moves(self, book: AddressBook, statuses: Mapping[ServerEntry, Status]) -> None:
        """From enough servers that one is honest, and first from those that have caught up."""
        asked = sorted(statuses, key=lambda server: not statuses[server].ready)[: LIARS + 1]
        await self.take_moves(book, asked[:1])  # The others then send only what that one lacked.
        await self.take_moves(book, asked[1:])


def listed_servers(book: AddressBook) -> list[ServerEntry]:
    """Every server that is not revoked, at its present address."""
    return [server for entry in book.roster.servers if (server := book.find(entry.key))]


def is_too_old(status: Status, roster: Roster) -> bool:
    """Such a server still tells the keeper's tools how it is, but no device or server under that roster uses it."""
    return not status.is_for_guest and shuts_out(roster.features, status.features)


def _is_elsewhere(server: ServerEntry) -> bool:
    """Whether it has a private address, and this machine is in no private network."""
    endpoint = names.numeric(server.address)
    return bool(endpoint and names.is_private(endpoint.address[0]) and not names.is_private(udp.source_host(endpoint)))


def _would_take(status: Status | None, roster: Roster) -> bool:
    """Whether a server has this roster, or one that it descends from."""
    return status is not None and (status.roster, status.roster_mark) in roster.line


def _takers(statuses: Mapping[ServerEntry, Status | None], roster: Roster) -> int:
    return sum(_would_take(status, roster) for status in statuses.values())


def _are_rivals(one: Roster, other: Roster) -> bool:
    return not (one.continues(other) or other.continues(one))


@contextlib.contextmanager
def _ignoring_forgeries() -> Iterator[None]:
    try:
        yield
    except Refusal as refusal:
        if refusal.reason == Reason.UNKNOWN_FORMAT:  # The cooperative's signature has been checked.
            raise RefusedError(refusal.detail) from None
