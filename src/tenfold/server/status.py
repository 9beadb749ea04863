"""What a server says of itself, to `tenfold server status`, the status page and Prometheus."""

from contextlib import closing
from typing import TYPE_CHECKING

from tenfold.format.refusal import Reason, Refusal
from tenfold.net.link import Link
from tenfold.protocol.wire.messages import Done
from tenfold.protocol.wire.status_messages import GetStatus, Leave, Reach, Reached, Status
from tenfold.server.serving.connection import Connection

if TYPE_CHECKING:
    from tenfold.server.server import Server

REACH_S = 2.0


class Reporter:
    def __init__(self, server: "Server") -> None:
        self._server = server
        self._started = server.peers.host.now()

    def status(self) -> Status:
        server = self._server
        store, membership = server.store, server.membership
        repair = server.repair.stats()
        return Status(
            ready=membership.ready,
            leaving=membership.leaving,
            roster=membership.roster.serial,
            uptime_s=int(server.peers.host.now() - self._started),
            used_bytes=store.used_bytes,
            disk_bytes=store.used_bytes + store.free_bytes,
            disk_stalled_ms=int(store.stalled_s * 1000),
            groups=len(membership.seats()),
            connections=len(server.connections.admitted),
            files_by_shares=repair.files_by_shares,
            repairs_waiting=repair.waiting,
            repairs_done=repair.done,
            repair_bytes=repair.fetched_bytes,
            scrubbed_bytes=repair.scrubbed_bytes,
            damage_found=repair.damage_found,
            bereft_groups=tuple(group.prefix for group in membership.bereft_groups),
        )

    async def get_status(self, peer: Connection, request: GetStatus) -> Status:
        return self.status()

    async def leave(self, peer: Connection, request: Leave) -> Done:
        if peer.admission.key != self._server.peers.key:
            raise Refusal(Reason.NOT_ADMITTED, "only a server's own volunteer may tell it to leave")
        await self._server.membership.leave()
        return Done()

    async def reach(self, peer: Connection, request: Reach) -> Reached:
        """On a connection of its own, because one that is already open proves nothing about the port."""
        peers = self._server.peers
        entry = self._server.membership.book.find(peer.admission.key)
        if not entry:
            raise Refusal(Reason.NOT_ADMITTED, "only a server in the roster may ask that")
        with closing(Link(peers.host, peers.identity, entry)) as link:
            return Reached(entry.address, isinstance(await link.ask(GetStatus(), REACH_S), Status))
