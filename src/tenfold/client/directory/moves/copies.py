"""What has taken the place of the files that a move took out of a share. `copying_out.py` makes these."""

from typing import NamedTuple

from tenfold.client.directory.entry import Entry
from tenfold.client.read.snapshot import Stat
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header


class Copied(NamedTuple):
    cap: WriteCap
    original_version: str
    version: str
    """The copy's, which has the content of that."""
    was_shared: bool


Copies = dict[bytes, Copied]
"""By the indexes of the originals and of their pointers."""


def may_have_moved_out(seen: Stat | None) -> bool:
    """What a share has left behind can still be read, in a trash. So whoever keeps its cap must look it up again."""
    header = Header.parse(seen.header) if seen and seen.header else None
    return bool(header and (header.section(Tag.MOVED_OUT) or header.section(Tag.REMOVED)))


def relinked(link: Entry, copies: Copies) -> Entry:
    """With a cap of the same strength for the copy of what it leads to, if that has one."""
    if not (link.cap and link.cap.index in copies):
        return link
    new = copies[link.cap.index].cap
    return link.rekeyed(next(cap for cap in (new, new.read_cap(), new.verify_cap()) if type(cap) is type(link.cap)))
