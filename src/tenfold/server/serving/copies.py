"""Parts of an upload that a server takes from its own share of another file, instead of being sent them."""

from tenfold.protocol.wire.messages import CopyPart, Message, Part
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares
from tenfold.server.serving.writes import Writes


async def copy_part(shares: Shares, writes: Writes, peer: Connection, request: CopyPart) -> Message:
    """The records are then checked and charged like any that are sent. Any member could have fetched and sent them."""
    shares.header(request.header)
    async with peer.room_for_bulk():
        lender = await shares.readable(request.index, request.version, request.share)
        records, _ = await shares.records(lender, request.first, request.count)
        return await writes.part(peer, Part(request.header, request.share, request.first, records, request.proof))
