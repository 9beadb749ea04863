"""What a server answers to members who enrol, to a keeper's successor, and to guests (see `net/hello.py`)."""

from contextlib import suppress

from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.net.hello import Welcome
from tenfold.protocol.membership.enrolment import Enrolment, Inherited
from tenfold.protocol.membership.keepers import Successions, first_serial, keeper_after, leads_on
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Identity
from tenfold.protocol.wire import keeper_messages as asked
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.messages import Done, Message, Refused
from tenfold.protocol.wire.status_messages import GetStatus, Status
from tenfold.server.keepers.enrolments import EnrolmentFile
from tenfold.server.keepers.handover import Handover
from tenfold.server.keepers.inheritance import Inheritance
from tenfold.server.membership import Membership
from tenfold.server.serving.connection import Connection, Connections
from tenfold.store.disk import Disk


class Keepers:
    def __init__(self, identity: Identity, membership: Membership, connections: Connections, keys: Disk) -> None:
        self._identity, self._membership, self._connections = identity, membership, connections
        self._enrolments = EnrolmentFile(keys)
        self._inheritance = inheritance = Inheritance(membership.contacts, identity.key, keys)
        connections.inherited = inheritance.present
        self._handover = Handover(identity.key, membership, self._enrolments, inheritance)
        membership.on_roster(lambda _: self._follow_roster())

    def start(self) -> None:
        """Call it once all other handlers are in place."""
        handlers, guest_handlers = self._connections.handlers, self._connections.guest_handlers
        handlers[asked.Enrol], handlers[asked.ShareEnrolments] = self._enrol, self._share_enrolments
        guest_handlers.update(dict.fromkeys(handlers, self._turn_away))
        guest_handlers[News], guest_handlers[GetStatus] = self._swap_news, self._show_serial
        for table in handlers, guest_handlers:
            table[asked.GetKeys], table[asked.GetNews] = self._get_keys, self._get_news
            table[asked.GetEnrolments] = self._get_enrolments
            table[asked.PutInherited], table[asked.GetInherited] = self._put_inherited, self._get_inherited
        self._follow_roster()

    @property
    def lacks_members(self) -> bool:
        return self._inheritance.present() is None

    def owed_groups(self) -> list[Group]:
        return self._handover.owed_groups()

    def _follow_roster(self) -> None:
        self._inheritance.present()
        self._handover.check()

    # ---- Guests ----

    async def _turn_away(self, peer: Connection, request: Message) -> Refused:
        """The serial has the caller swap rosters. A fellow that speaks of a later keeper is asked for its own."""
        contacts, roster, term = self._membership.contacts, self._membership.roster, peer.credentials.term
        if term > roster.term and peer.admission.key in roster.by_key:
            contacts.compare(peer.admission.key, first_serial(term), contacts.book.digest)
        return Refused(Reason.BUSY, "the cooperative's keeper has changed", roster=roster.serial)

    async def _swap_news(self, peer: Connection, request: News) -> Message:
        """A roster counts only if it comes whole. With patches, 500 bytes from anyone would be 16 MB to check."""
        if request.changes:
            request.changes = replace(request.changes, roster=(), quotas=())
        admission = peer.admission
        if peer.welcome is Welcome.STRANGER and admission.role == Role.MEMBER and not admission.is_from(admission.key):
            request.roster = b""  # `publish` of release 0.6.0 would begin a succession that `take-over` has not.
        reply = await self._connections.handlers[News](peer, request)
        return News(self._membership.roster.serial) if peer.welcome is Welcome.STRANGER else reply

    async def _show_serial(self, peer: Connection, request: GetStatus) -> Status:
        """It names a group, since `server leave` of release 0.6.0 would take none for all being handed over."""
        roster = self._membership.roster
        blank = Status(False, False, roster.serial, 0, 0, 0, 0, 0, 0, [0] * (TOTAL_SHARES + 1), 0, 0, 0, 0, 0)
        return replace(blank, groups=1, roster_mark=roster.mark, lacks_members=self.lacks_members)

    # ---- Members ----

    async def _enrol(self, peer: Connection, request: asked.Enrol) -> Done:
        if peer.admission.role != Role.MEMBER:
            raise Refusal(Reason.NOT_ADMITTED, "only members enrol")
        term, time_s = self._membership.roster.term, self._membership.contacts.host.wall_us() // 10**6
        if peer.is_revoked():  # The keeper may have changed since the request came.
            raise Refusal(Reason.BUSY, "the roster has changed")
        with suppress(OSError):
            await self._enrolments.add(Enrolment(peer.admission.raw, request.own_key, request.badge, term, time_s))
            return Done()
        raise Refusal(Reason.FAILED, "the server cannot write beside its keys")

    async def _share_enrolments(self, peer: Connection, request: asked.ShareEnrolments) -> asked.Enrolments:
        if peer.admission.key not in self._membership.roster.by_key:
            raise Refusal(Reason.NOT_ADMITTED, "only a server in the roster may ask that")
        with suppress(OSError):
            return await self._handover.share(peer.admission.key, request)
        raise Refusal(Reason.FAILED, "the server cannot read beside its keys")

    # ---- The keeper, or a successor ----

    def _check_keeper(self, peer: Connection, successions: Successions) -> None:
        roster = self._membership.roster
        if not peer.credentials.has(keeper_after(successions, roster.cooperative)):
            raise Refusal(Reason.NOT_ADMITTED, "only the keeper may ask that")
        if not leads_on(roster.successions, successions):
            raise Refusal(
                Reason.STALE,
                f"it knows the keeper of term {roster.term}, and only their trustees can name one of a higher term",
            )

    async def _get_keys(self, peer: Connection, request: asked.GetKeys) -> asked.OwnKeys:
        self._check_keeper(peer, request.successions)
        membership, own = self._membership, self._identity.own
        roster, in_views = membership.roster, tuple(membership.in_views())
        has_left = membership.leaving and not membership.held()
        return asked.OwnKeys(
            own.key if own else None, roster.serial, roster.mark, roster.placement.bits, in_views, has_left
        )

    async def _get_news(self, peer: Connection, request: asked.GetNews) -> News:
        self._check_keeper(peer, request.successions)
        book = self._membership.book
        if request.roster:
            return News(book.roster.serial, book.roster_raw)
        return News(book.roster.serial, moves=tuple(book.moves.values()))

    async def _get_enrolments(self, peer: Connection, request: asked.GetEnrolments) -> asked.Enrolments:
        self._check_keeper(peer, request.successions)
        with suppress(OSError):
            return asked.Enrolments(*await self._enrolments.page(request.start, request.count))
        raise Refusal(Reason.FAILED, "the server cannot read beside its keys")

    async def _put_inherited(self, peer: Connection, request: asked.PutInherited) -> Done:
        self._check_keeper(peer, request.successions)
        if request.successions and (term := request.successions[-1].term) > self._membership.roster.term:
            await self._inheritance.keep(term, Inherited(request.marks))
        elif (inherited := Inherited(request.marks)).digest == self._membership.roster.inherited:
            await self._inheritance.keep(self._membership.roster.term, inherited)
        return Done()

    async def _get_inherited(self, peer: Connection, request: asked.GetInherited) -> asked.InheritedMarks:
        if peer.welcome is not Welcome.FULL:
            self._check_keeper(peer, request.successions)
        return asked.InheritedMarks(await self._inheritance.marks_of(request.term))
