"""Enrolments pass from server to server as councils change, since their members may be away for years.

A server asks all that have sat in a group when it starts, when it joins the group's council, and when one of them
leaves. A leaver asks likewise, to see that those who stay have all that it has. See `membership/enrolment.py`.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Collection
from contextlib import suppress

from tenfold.format.crypto import KEY_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.membership.enrolment import MAX_MEMBERS, Enrolment, believed, copied, is_handed_over
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.keeper_messages import PAGE_ENROLMENTS, Enrolments, ShareEnrolments
from tenfold.protocol.wire.messages import Message, Refused
from tenfold.server.keepers.enrolments import KEYS_PER_MEMBER, EnrolmentFile
from tenfold.server.keepers.inheritance import FETCH_S, Inheritance
from tenfold.server.membership import Membership

log = logging.getLogger(__name__)

RETRY_S = (1.0, 86400.0)
LEAVERS_RETRY_S = 120.0
ASKED_AT_ONCE = 8
_MOST_PAGES = 4 * MAX_MEMBERS // PAGE_ENROLMENTS


class Handover:
    def __init__(self, key: bytes, membership: Membership, file: EnrolmentFile, inheritance: Inheritance) -> None:
        self._key, self._membership, self._file, self._inheritance = key, membership, file, inheritance
        self._groups: list[Group] = []
        self._done: set[Group] = set()
        self._is_departing = False
        self._placed_by: object = None
        """What the groups were worked out from. That takes a large grid's server tenths of a second."""
        self._prompted_at: dict[bytes, float] = {}
        self._too_old: set[bytes] = set()
        """Servers whose release takes no enrolments over."""
        self._wake = asyncio.Event()
        self._turns = asyncio.Semaphore(ASKED_AT_ONCE)
        self._task: asyncio.Task[None] | None = None

    def check(self) -> None:
        """Call it at the start, and with every new roster."""
        if self._membership.roster.successions:
            self._task = self._task or self._membership.contacts.spawn(self._run())
            if self._placed_by != self._placing():
                self._wake.set()

    def owed_groups(self) -> list[Group]:
        """For a departing server, those whose enrolments it has yet to see on the servers that stay."""
        self.check()
        return self._due() if self._is_departing or not self._task else [Group(0, 0)]

    async def share(self, asker: bytes, request: ShareEnrolments) -> Enrolments:
        """Raises OSError."""
        membership, now, groups = self._membership, self._membership.contacts.host.now(), {*request.groups}
        if request.leaving and not membership.departing and now >= self._prompted_at.get(asker, now):
            self._prompted_at[asker] = now + LEAVERS_RETRY_S
            self._done -= groups
            self._wake.set()
        page, rest = await self._file.page(request.start)
        sizes = {group.bits for group in groups}
        wanted = [one for one in page if any(Group.of(one.member, bits) in groups for bits in sizes)]
        return Enrolments(wanted, rest, membership.departing)

    def _due(self) -> list[Group]:
        return [group for group in self._groups if group not in self._done]

    def _placing(self) -> object:
        placement = self._membership.roster.placement
        return placement.servers, placement.bits, self._membership.departing

    async def _run(self) -> None:
        retry_s = RETRY_S[0]
        while True:
            await asyncio.sleep(RETRY_S[0])
            self._wake.clear()
            if self._placed_by != self._placing():
                await self._find_groups()
            try:
                if due := self._due():
                    await self._compare(due)
            except OSError as error:
                log.warning("cannot take over members' enrolments", extra={"cause": str(error)})
            retry_s = min(2 * retry_s, LEAVERS_RETRY_S if self._is_departing else RETRY_S[1])
            with suppress(TimeoutError):
                async with asyncio.timeout(retry_s if self._due() else None):
                    await self._wake.wait()
                retry_s = RETRY_S[0]

    async def _find_groups(self) -> None:
        roster, departing, placing, groups = self._membership.roster, self._membership.departing, self._placing(), []
        for group in Group(0, 0).at(roster.placement.bits):
            if roster.has_sat(self._key, group) if departing else self._key in roster.placement.councillors(group):
                groups.append(group)
            await asyncio.sleep(0)
        self._done &= {*groups} if departing == self._is_departing else set()
        self._groups, self._is_departing, self._placed_by = groups, departing, placing

    async def _compare(self, groups: list[Group]) -> None:
        roster, departing = self._membership.roster, self._is_departing
        if (inherited := self._inheritance.present()) is None:
            return
        shared: dict[bytes, list[Group]] = {}
        for key in roster.by_key:
            if key not in roster.barred and (sat := [group for group in groups if roster.has_sat(key, group)]):
                shared[key] = sat
            await asyncio.sleep(0)
        answers = await asyncio.gather(*(self._ask(key, sat) for key, sat in shared.items()))
        heard = {key: answer for key, answer in zip(shared, answers, strict=True) if answer}
        if self._key not in heard:
            return
        reports = {key: answer.enrolments for key, answer in heard.items()}
        counting = [one for own in believed(reports, roster, inherited, None).values() for one in own]
        held = {key: {one.pair for one in report if one.counts(roster, inherited)} for key, report in reports.items()}
        if departing:
            excused = self._too_old | {key for key, answer in heard.items() if answer.leaving}
            # A registrar has room for only so many keys of one member, so the rest could never be handed over.
            keys = Counter((key, pair[:KEY_BYTES]) for key, pairs in held.items() for pair in pairs)
            unfit = roster.barred | {member for (_, member), count in keys.items() if count >= KEYS_PER_MEMBER}
            owed = (one for one in counting if one.pair in held[self._key] and one.member not in unfit)
            lacking = (one for one in owed if not is_handed_over(one, roster, held, excused))
            unfinished = {Group.of(one.member, roster.placement.bits) for one in lacking}
        else:
            now_s, unfinished = self._membership.contacts.host.wall_us() // 10**6, set()
            copies = [copied(one, roster, now_s) for one in counting if one.pair not in held[self._key]]
            with suppress(Refusal):
                await self._file.add(*reversed(copies))  # A member's last key first.
        silent = [key for key in shared if key not in heard]
        for group in {*groups} - unfinished:
            council = roster.placement.councillors(group)
            most_answered = 2 * sum(key in heard or key in self._too_old for key in council) > len(council)
            if most_answered if departing else sum(group in shared[key] for key in silent) <= LIARS:
                self._done.add(group)

    async def _ask(self, key: bytes, groups: Collection[Group]) -> Enrolments | None:
        """All that a server has of these groups."""
        found: list[Enrolment] = []
        request = ShareEnrolments(tuple(groups), 0, self._membership.departing)
        for _ in range(_MOST_PAGES):
            reply = await self._page(key, request)
            is_too_old = isinstance(reply, Refused) and reply.reason == Reason.MALFORMED
            (self._too_old.add if is_too_old else self._too_old.discard)(key)
            if not isinstance(reply, Enrolments) or len(found) > MAX_MEMBERS:
                break
            found += reply.enrolments
            if not reply.next:
                return Enrolments(found, 0, reply.leaving)
            request = ShareEnrolments(request.groups, reply.next, request.leaving)
        return None

    async def _page(self, key: bytes, request: ShareEnrolments) -> Message | None:
        if key == self._key:
            return await self.share(key, request)
        if self._membership.is_absent(key):
            return None
        async with self._turns:
            return await self._membership.contacts.ask(key, request, Message, FETCH_S)
