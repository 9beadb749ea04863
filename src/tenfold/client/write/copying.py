"""Giving a draft the content of a version, which may be another file's."""

from contextlib import aclosing

from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.peers.gathering import FetchError


async def copy_content(version: Snapshot, draft: Draft) -> None:
    """The draft gets the version's bytes and time, and seals them afresh. Long runs of zeros stay holes.

    If the version cannot be fetched, the save is tried again as for its own base.
    """
    await draft.truncate(0)
    try:
        async with aclosing(version.stream()) as parts:
            async for part in parts:
                await (draft.write(draft.size, part) if part.strip(b"\0") else draft.truncate(draft.size + len(part)))
    except FetchError as error:
        raise error.about(None) from None
    draft.take_time_of(version.header)
