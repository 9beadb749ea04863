"""What a server says of itself, to `tenfold server status`, the status page and Prometheus."""

from collections.abc import Callable, Collection, Mapping
from functools import cache
from importlib.metadata import version

from msgspec.structs import replace

from tenfold.base.lateness import Lateness
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.net import names
from tenfold.net.knock import knock
from tenfold.peers.peers import Peers
from tenfold.protocol.file.summary import Summary, exists
from tenfold.protocol.membership.eras import ERA_SEQUENCES
from tenfold.protocol.wire.features import FEATURES
from tenfold.protocol.wire.messages import Done
from tenfold.protocol.wire.status_messages import (
    MAX_EXAMPLES,
    GetGroups,
    GetStatus,
    GroupStatus,
    GroupStatuses,
    HeldUp,
    Holdup,
    Leave,
    Reach,
    Reached,
    Status,
    Traffic,
)
from tenfold.server.audit.service import Audits
from tenfold.server.compare import table
from tenfold.server.keepers.service import Keepers
from tenfold.server.limits.pool import Pool
from tenfold.server.limits.quota import Quota
from tenfold.server.membership import Membership, Seat, doubts
from tenfold.server.repair.service import Repair
from tenfold.server.serving.connection import Connection, Connections
from tenfold.store.store import Store

MAX_KNOCKS = 64
"""Each holds sockets for seconds, and sends datagrams to a place that the caller chooses."""

_version = cache(version)


def _by_cause(holdups: Mapping[bytes, Holdup]) -> tuple[HeldUp, ...]:
    files: dict[Holdup, list[bytes]] = {}
    for index, cause in sorted(holdups.items()):
        files.setdefault(cause, []).append(index)
    return tuple(HeldUp(cause.value, len(some), tuple(some[:MAX_EXAMPLES])) for cause, some in sorted(files.items()))


class Reporter:
    def __init__(
        self,
        peers: Peers,
        store: Store,
        quota: Quota,
        membership: Membership,
        connections: Connections,
        repair: Repair,
        audits: Audits,
        keepers: Keepers,
    ) -> None:
        self._peers = peers
        self._store = store
        self._quota = quota
        self._membership = membership
        self._connections = connections
        self._repair = repair
        self._audits = audits
        self._keepers = keepers
        self.traffic: Callable[[], Traffic | None] = lambda: None
        self._knocks = Pool(MAX_KNOCKS)
        self._started = peers.host.now()
        self._release = _version("tenfold")  # Now, since an upgrade replaces the files before the restart.

    async def status(self, silent: Collection[bytes] = (), heard: Collection[bytes] = ()) -> Status:
        store, membership, repair = self._store, self._membership, self._repair.stats(silent, heard)
        held = membership.held()
        old_files = [(seat.group.prefix, await self._old_files(seat)) for seat in held if seat.witness and seat.since]
        groups, surplus = {seat.group for seat in membership.seats()}, self._repair.surplus
        councils = {*membership.needed_on_councils(), *self._keepers.owed_groups()} if membership.departing else set()
        if membership.departing:
            groups.update(councils, surplus.owed_groups())
        owed_files, access = surplus.owed_files(), membership.access
        audits, complaints = self._audits.findings()
        status = Status(
            ready=membership.ready,
            leaving=membership.leaving,
            roster=membership.roster.serial,
            lacks_quotas=membership.book.lacks_quotas,
            lacks_members=self._keepers.lacks_members,
            roster_mark=membership.roster.mark,
            uptime_s=int(self._peers.host.now() - self._started),
            used_bytes=store.used_bytes,
            disk_bytes=store.offered_bytes,
            list_bytes=store.row_bytes,
            list_limit_bytes=self._quota.max_row_bytes,
            disk_stalled_ms=int(max(store.stalled_s, membership.guard.stalled_s) * 1000),
            groups=len(groups),
            connections=len(self._connections.admitted),
            files_by_shares=repair.files_by_shares,
            repairs_waiting=repair.waiting,
            repairs_done=repair.done,
            repair_bytes=repair.fetched_bytes,
            scrubbed_bytes=repair.scrubbed_bytes,
            damage_found=repair.damage_found,
            bereft_groups=tuple(seat.group.prefix for seat in held if seat.awaits_disks),
            old_files=tuple(old_files),
            address=membership.address,
            release=self._release,
            features=tuple(sorted(FEATURES)),
            silent_s=tuple(membership.silent_s().items()),
            departing=membership.departing,
            uncarried_bytes=membership.carried.waiting_bytes,
            unrecoverable=tuple(self._repair.unrecoverable().items()),
            undecided=tuple(self._repair.undecided().items()),
            twin_address=membership.twin_address,
            unreachable=membership.unreachable,
            failing_disk=membership.has_failing_disk,
            councils=len(councils),
            owed_files=len(owed_files),
            absent=tuple(filter(membership.is_absent, sorted({key for seat in held for key in seat.holders}))),
            unreached=tuple(membership.unreached()[:TOTAL_SHARES]),
            owed_examples=tuple(owed_files)[:MAX_EXAMPLES],
            owed=_by_cause(owed_files),
            missed=_by_cause(repair.missed),
            audits=audits,
            complaints=complaints,
            traffic=self.traffic(),
            kept_bytes=store.archive.size,
            lacks_history=repair.lacks_history,
            repair_files_left=repair.left.files,
            repair_bytes_left=repair.left.share_bytes,
            put_off_files=repair.put_off.files,
            put_off_bytes=repair.put_off.share_bytes,
            put_off_s=repair.put_off_s,
            repair_time_s=self._repair.forecast.time_s(repair.left.files),
        )
        return access.described(status) if access else status

    async def _old_files(self, seat: Seat) -> int:
        count = 0
        async for index, summary in table.scan(self._store, seat.group):
            if exists(summary):
                known = Summary.unpack(summary)
                newest = max(known.floor, known.sequence) or max(
                    h.sequence for h in (await self._store.peek(index)).headers()
                )
                count += newest < seat.since * ERA_SEQUENCES
        return count

    async def get_groups(self, peer: Connection, request: GetGroups) -> GroupStatuses:
        held = self._membership.held()
        return GroupStatuses(
            [
                GroupStatus(
                    s.group,
                    s.witness,
                    () if request.is_brief else s.holders,
                    tuple(s.awaited),
                    not s.unpolled,
                    doubts.has_cases(s) or s.has_lost_states,
                )
                for s in held
            ]
        )

    async def get_status(self, peer: Connection, request: GetStatus) -> Status:
        return await self.status(frozenset(request.silent), frozenset(request.heard))

    async def leave(self, peer: Connection, request: Leave) -> Done:
        if peer.admission.key != self._peers.key:
            raise Refusal(Reason.NOT_ADMITTED, "only a server's own volunteer may tell it to leave")
        await self._membership.leave()
        return Done()

    async def reach(self, peer: Connection, request: Reach) -> Reached | Done:
        """On a connection of its own, because one that is already open proves nothing about the port."""
        peers = self._peers
        entry = self._membership.book.find(peer.admission.key)
        if not entry:
            raise Refusal(Reason.NOT_ADMITTED, "only a server in the roster may ask that")
        if entry.key == peers.key and self._membership.access:
            self._membership.access.look_again()
            return Done()
        if not self._knocks.has_room(entry.key):
            raise Refusal(Reason.BUSY, "too many addresses are being tried")
        entry = replace(entry, address=request.address or entry.address)
        through = self._membership.book.find(request.through) if request.through else None
        self._knocks.take(entry.key)
        try:
            if await names.is_unanswered((through or entry).address):
                raise Refusal(Reason.BUSY, "this server's name server does not answer")
            with Lateness() as lateness:
                ports = await knock(entry, peers.identity, through)
                if lateness.is_behind and not all(ports):
                    raise Refusal(Reason.BUSY, "this server is too busy to tell")
            return Reached(entry.address, *ports, through.key if through else None)
        finally:
            self._knocks.take(entry.key, -1)
