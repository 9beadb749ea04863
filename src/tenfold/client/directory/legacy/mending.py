"""Mending the entries of release 0.2.0 that give something away.

That release let a new file on a mount reuse chunks that were sealed under a neighbour's key, and kept that key in the
entry. Such a file can be read through its entry, but not by its own cap. So it is saved again under its own key, and
the other key is dropped. So is the plain hash of the content that `cp` left in an entry.
"""

from tenfold.client.directory.entry import DIGEST_BYTES, Entry
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Change
from tenfold.client.write.copying import copy_content
from tenfold.client.write.draft import Draft


def needs_mending(entry: Entry) -> bool:
    return bool(entry.borrowed_key) or len(entry.digest) not in (0, DIGEST_BYTES)


async def mended(session: Session, entry: Entry) -> Change:
    """Saves the file again if need be, and returns the change that its row still needs."""
    sequences: list[int] = []

    async def write_again(draft: Draft) -> None:
        sequences[:] = [draft.base.sequence]
        if draft.snapshot:
            await copy_content(draft.snapshot, draft)

    def mend(now: Entry | None) -> Entry | None:
        if not (now and now.cap == entry.cap):
            return now
        sequence = saved.sequence if saved and now.sequence in sequences else now.sequence
        return now.but(borrowed_key=b"", digest=b"", sequence=sequence)

    if entry.borrowed_key:
        session.peers.borrowed_keys[entry.write_cap.index] = entry.borrowed_key
    saved = await session.file(entry.write_cap).commit(write_again, keep_base=False) if entry.borrowed_key else None
    return mend
