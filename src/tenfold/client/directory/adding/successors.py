"""What a copy under a fresh key needs in order to take its original's place."""

from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.client.write.once import rekeyed
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag


def take_place_of(version: Snapshot, old: Cap, new: Cap, draft: Draft) -> None:
    """For the draft that gets the version's content. It has no past of its own, and knows which edits were applied."""
    keys = old.read_cap().read_key, new.read_cap().read_key
    draft.forgets = True
    draft.sections[Tag.ONCE] = rekeyed(version.header.section(Tag.ONCE), *keys)
    draft.sections |= {tag: version.header.section(tag) for tag in (Tag.REVIVAL, Tag.SIDE)}
