"""A successor's dealings with the servers: asking what there is to take over, and bringing them the first roster.

It needs nothing of the roster that they have, in which a thief may have revoked or moved everyone. It calls as a
stranger, and each request carries the successions.
"""

import asyncio
from collections import Counter
from collections.abc import Collection, Iterable
from contextlib import suppress

from msgspec.structs import replace

from tenfold.admin.census import ENOUGH_FOR_NEWS, Census
from tenfold.base.tasks import stop
from tenfold.errors import RefusedError, UnavailableError
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.membership.addresses import AddressBook, introducers_of
from tenfold.protocol.membership.enrolment import MAX_MEMBERS, Enrolment, Inherited, believed
from tenfold.protocol.membership.keepers import NO_TERM, Successions, term_of
from tenfold.protocol.membership.roster import Roster, ServerEntry, ServerKeys
from tenfold.protocol.membership.takeover import Estate, councils_of
from tenfold.protocol.wire import keeper_messages as asked
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.messages import Done, Message, Refused

LARGE_AT_ONCE = 8
STRAGGLERS_S = 60.0
"""How long the last servers get for their enrolments, once they are so few that all may be lying."""
_MOST_ENROLMENTS = 4 * MAX_MEMBERS
_SMALL_PAGE = 96
"""So many enrolments still travel in datagrams."""


class Heir:
    """`census` calls with the key of the last keeper in `successions`. That may be the present one, who only asks."""

    def __init__(self, census: Census, book: AddressBook, successions: Successions) -> None:
        self._census, self._book, self._successions = census, book.copy(), successions
        self._found: dict[bytes, ServerEntry] = {}
        """How each server was reached."""
        self._answers: dict[bytes, asked.OwnKeys] = {}
        self._objections: dict[bytes, str] = {}
        self._turns = asyncio.Semaphore(LARGE_AT_ONCE)

    async def own_keys(self, *, trusting: bool) -> dict[bytes, bytes]:
        """Finds the servers. Unless it is `trusting`, it speaks only to those that prove the own key in the roster."""
        await self._find(by_own_key=True)
        if trusting:
            await self._find(by_own_key=False)
        for server in self._open()[: LIARS + 1]:
            if isinstance(news := await self._ask_large(server, asked.GetNews(self._successions, roster=False)), News):
                self._book.take_moves(news.moves)
        for by_own_key in (True, False)[: 1 + trusting]:
            await self._find(by_own_key=by_own_key, moved=True)
        if self._one_is_honest(self._objections):
            [(why, _)] = Counter(self._objections.values()).most_common(1)
            raise RefusedError(f"nothing was changed: {len(self._objections)} servers refuse this keeper: {why!r}")
        return {key: answer.own_key for key, answer in self._answers.items() if answer.own_key}

    async def estate(self, stolen_at_s: int | None) -> Estate:
        own_keys, roster = await self.own_keys(trusting=stolen_at_s is None), self._book.roster
        if len(self._answers) <= LIARS and not (stolen_at_s and self._answers and self._are_rest_closed()):
            raise UnavailableError(f"only {len(self._answers)} servers answered; nothing was changed")
        reports = await self._reports()
        return Estate(
            own_keys=own_keys,
            addresses={key: server.address for key, server in self._found.items()},
            registrars=frozenset(reports),
            enrolments=believed(reports, roster, await self._inherited(), stolen_at_s),
            undone=await self.later_rosters(trusting=stolen_at_s is None),
            in_views=frozenset(key for answer in self._answers.values() for key in answer.in_views),
            bits=self.bits,
            left=frozenset(key for key, answer in self._answers.items() if answer.has_left),
            keepers=roster.keepers,
        )

    @property
    def bits(self) -> int:
        """How far the groups have split, by more servers than can be lying."""
        told = {key: answer.bits for key, answer in self._answers.items()}
        claims = sorted({*told.values()}, reverse=True)
        return next((bits for bits in claims if self._one_is_honest({key for key in told if told[key] >= bits})), 0)

    async def deliver(self, inherited: Inherited) -> None:
        """The list of members, also to servers that have the roster already. Without it they turn every member away."""

        async def put(servers: Iterable[ServerEntry]) -> int:
            request = asked.PutInherited(self._successions, inherited.marks)
            replies = await asyncio.gather(*(self._ask_large(server, request) for server in servers))
            return sum(isinstance(reply, Done) for reply in replies)

        if (count := await put(self._open())) <= LIARS:
            count += await put(server for server in self._found.values() if introducers_of(server))
        if count < max(1, min(LIARS + 1, len(self._open()))):
            raise UnavailableError(f"only {count} servers took the list of members; run this again")

    async def publish(self, book: AddressBook) -> list[bytes]:
        """After `deliver`. Returns the servers that have the roster. They pass it on faster than this does."""

        def lacking(servers: Iterable[ServerEntry]) -> list[ServerEntry]:
            return [server for server in servers if self._answers[server.key].roster < book.roster.serial]

        async def send(servers: Iterable[ServerEntry], request: Message) -> None:
            await asyncio.gather(*(self._ask_large(server, request) for server in lacking(servers)))

        servers = self._open()
        for start in range(0, len(servers), ENOUGH_FOR_NEWS):
            await asyncio.gather(*map(self._greet, batch := servers[start : start + ENOUGH_FOR_NEWS]))
            await send(batch, News(book.roster.serial, book.roster_raw))
        await asyncio.gather(*map(self._greet, lacking(self._found.values())))
        takers = [key for key, server in self._found.items() if not lacking([server])]
        first = [book.roster.by_key[server.key] for server in servers if server.key in takers][: LIARS + 1]
        await asyncio.gather(*(self._census.offer(book, server) for server in first))  # For the list of quotas.
        return takers

    def _one_is_honest(self, servers: Collection[bytes]) -> bool:
        """Three may lie in every council, and so many more than three in a large grid."""
        return any(sum(key in servers for key in keys) > LIARS for keys in councils_of(self._book.roster))

    def _are_rest_closed(self) -> bool:
        """A thief's roster can end their introductions, and they then come back only once others have the new one."""
        rest = (one for one in self._book.roster.placement.servers if one.key not in self._answers)
        return all(introducers_of(self._book.find(one.key) or one) for one in rest)

    def _open(self) -> list[ServerEntry]:
        """A large message to a closed server may need a relay, which a stranger does not get."""
        return [server for server in self._found.values() if not introducers_of(server)]

    async def _find(self, *, by_own_key: bool, moved: bool = False) -> None:
        book = self._book
        keys = [key for key in (book.moves if moved else book.roster.by_key) if key not in self._found]
        servers = [server if moved else book.roster.by_key[key] for key in keys if (server := book.find(key))]
        sealed = ((server, server.keys.own if by_own_key else server.signing_key) for server in servers)
        await asyncio.gather(
            *(self._greet(replace(server, keys=ServerKeys(NO_TERM, ((0, key),)))) for server, key in sealed if key)
        )

    async def _greet(self, server: ServerEntry) -> None:
        reply = await self._census.ask(server, asked.GetKeys(self._successions))
        if isinstance(reply, asked.OwnKeys):
            self._found[server.key], self._answers[server.key] = server, reply
        elif isinstance(reply, Refused) and reply.reason == Reason.STALE:
            self._objections[server.key] = reply.detail

    async def _ask_large(self, server: ServerEntry, request: Message) -> Message | None:
        async with self._turns:
            return await self._census.ask(server, request, for_roster=True)

    async def _reports(self) -> dict[bytes, list[Enrolment]]:
        tasks = {key: asyncio.create_task(self._enrolments(server)) for key, server in self._found.items()}
        try:
            while self._one_is_honest(awaited := {key: task for key, task in tasks.items() if not task.done()}):
                await asyncio.wait(awaited.values(), return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait(tasks.values(), timeout=STRAGGLERS_S)
            return {key: found for key, task in tasks.items() if task.done() and (found := task.result()) is not None}
        finally:
            await stop(tasks.values())

    async def _enrolments(self, server: ServerEntry) -> list[Enrolment] | None:
        found: list[Enrolment] = []
        start, count = 0, _SMALL_PAGE if introducers_of(server) else asked.PAGE_ENROLMENTS
        for _ in range(_MOST_ENROLMENTS // count):
            page = await self._ask_large(server, asked.GetEnrolments(self._successions, start, count))
            if not isinstance(page, asked.Enrolments):
                break
            found += page.enrolments
            if not (start := page.next):
                return found
        return None

    async def _inherited(self) -> Inherited | None:
        """None if no server has it."""
        roster = self._book.roster
        if not roster.inherited:
            return Inherited()
        for server in self._open():
            reply = await self._ask_large(server, asked.GetInherited(self._successions, roster.term))
            if isinstance(reply, asked.InheritedMarks) and (found := Inherited(reply.marks)).digest == roster.inherited:
                return found
        return None

    async def later_rosters(self, *, trusting: bool) -> tuple[Roster, ...]:
        """Those that the servers have now, and that do not lead up to the book's.

        With a thief's help one liar could show any, so unless it is `trusting` that takes four, or this keeper's key.
        """
        await asyncio.gather(*map(self._greet, self._found.values()))
        base, keeper, found = self._book.roster, self._successions[-1], {}
        counts = Counter((answer.roster, answer.roster_mark) for answer in self._answers.values())
        for server in self._open():
            name = self._answers[server.key].roster, self._answers[server.key].roster_mark
            is_believed = trusting or counts[name] > LIARS
            if (is_believed or term_of(name[0]) == keeper.term) and name not in base.line and name not in found:
                news = await self._ask_large(server, asked.GetNews(self._successions, roster=True))
                with suppress(Refusal):
                    roster = Roster.verify(news.roster if isinstance(news, News) else b"", base.cooperative)
                    if (roster.serial, roster.mark) == name and (is_believed or roster.keeper == keeper.keeper):
                        found[name] = roster
        unseen = {name for name, count in counts.items() if count > LIARS} - base.line - found.keys()
        if self._one_is_honest({key for key, one in self._answers.items() if (one.roster, one.roster_mark) in unseen}):
            raise UnavailableError(f"no server sent its roster {max(unseen)[0]}; nothing was changed")
        return tuple(found.values())
