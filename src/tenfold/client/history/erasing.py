"""Erasing the history of a file that was deleted only because another was renamed over it.

Such a deletion has a history section, so holders keep the file's versions. A later deletion without one ends that.
"""

from tenfold.client.read.finder import Finder
from tenfold.client.write.announcer import Announcer
from tenfold.client.write.author import Author
from tenfold.format.caps import WriteCap
from tenfold.format.statements import Header
from tenfold.protocol.file import twins


async def erase_if_deleted(cap: WriteCap, finder: Finder, announcer: Announcer) -> Header:
    """The file is deleted either way, so the later deletion may be called saved before seven have it."""
    header = (await finder.find())[0].header
    if header.deleted:
        if header.history:
            header = Author(finder, cap.signer).sign_deletion(header.sequence + twins.SPAN)
        await announcer.make_final(cap.signer, header)
    return header
