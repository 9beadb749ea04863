"""Erasing the history of a file that was deleted only because another was renamed over it, and what erasing leaves.

Such a deletion has a history section, so holders keep the file's versions. A later deletion without one ends that.
"""

from tenfold.base.times import show_time
from tenfold.client.read.finder import Finder
from tenfold.client.write.announcer import Announcer
from tenfold.client.write.author import Author
from tenfold.format.caps import WriteCap
from tenfold.format.statements import Header
from tenfold.peers.peers import Peers
from tenfold.protocol.file import holding, twins
from tenfold.protocol.wire.features import PROTOCOL_6


def still_held(peers: Peers) -> str:
    """A sentence for whoever erases something now, unless the grid holds nothing yet."""
    if PROTOCOL_6 not in peers.groups.roster.features:
        return ""
    ends = show_time(holding.last_copy_goes_s(peers.host.wall_us() // 10**6) * 10**6)
    return f"Those who could change it can still read what was there at midnight (UTC). The last copy goes on {ends}."


async def erase_if_deleted(cap: WriteCap, finder: Finder, announcer: Announcer) -> Header:
    """The file is deleted either way, so the later deletion may be called saved before seven have it."""
    header = (await finder.find())[0].header
    if header.deleted:
        if header.history:
            header = Author(finder, cap.signer).sign_deletion(header.sequence + twins.SPAN)
        await announcer.make_final(cap.signer, header)
    return header
