"""Servers that have lost their disks cannot tell a file that was never made from one that was on them.

So there a file is made before anything names it, where otherwise its absence would say enough.
"""

from contextlib import suppress

from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.errors import UnavailableError
from tenfold.format.caps import Cap


def knows_of_loss(session: Session, cap: Cap) -> bool:
    """Other groups count too: the file's may have lost the same disks, and not have been heard from since."""
    groups = session.peers.groups
    return any(view.era for view in (groups.view(cap.index), *groups.views().values()))


async def may_be_lost(session: Session, new: Cap, directory: Cap) -> bool:
    """For a file that is to be named there. Its group is asked, unless the directory's edit will hear those servers."""
    holders = session.peers.groups.holders
    if knows_of_loss(session, new):
        return True
    if {*holders(new.index).servers} == {*holders(directory.index).servers}:
        return False
    with suppress(UnavailableError):  # A group that has lost its disks answers no read until a save begins an era.
        return await presence(session.file(new)) is Presence.UNKNOWN
    return True
