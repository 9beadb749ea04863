"""Refusing a save that would land in a trash, where nobody would look for it.

A cap does not lead to its file's name, so the file's own header has to say that it is in a trash. Two sections do:

- `REMOVED` is the notice that follows a removal. See `directory/removal/notices.py`.
- `MOVED_OUT` holds the key of a verdict. The file is in the trash if that says "done". While it is open, an edit calls
  the move off, so every edit that is confirmed is also in the copy. See `directory/moves/copying_out.py`.

A restore takes both off. A revoked member's file keeps its owner meanwhile. Servers of 0.8.0 refuse that, so while
they may take part such a file gets no notice, and one that it has does not count.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import TYPE_CHECKING

from tenfold.client.directory.errors import InTrashError, preparing
from tenfold.client.write.draft import Draft
from tenfold.errors import UnvouchedError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash, xor
from tenfold.format.deed import owner_of
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.format.verdict import Verdict
from tenfold.net.host import Host
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.features import PROTOCOL_7

if TYPE_CHECKING:
    from tenfold.client.api.file import File

TRASHED, ENDING = b"\1", b"\2"
"""The two notices: it is in a trash, or it is a directory whose names are being freed."""
_PAUSES_FOR_MOVER_S = 0, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6
"""Without them, a busy appender would call off every attempt of a mover on a slower line.

Where a round trip is very short, so are the first pauses.
"""


def takes_no_notice(cap: Cap, header: Header, roster: Roster) -> bool:
    return not cap.directory and owner_of(header.deed).key in roster.barred and PROTOCOL_7 not in roster.features


def moved_out_section(cap: WriteCap, verdict: WriteCap, *, lives_on: bool = False) -> bytes:
    """A file that `lives_on` under another name takes edits again once the verdict is given."""
    return _masked(verdict.body, cap) + b"\1" * lives_on


async def is_moved_out(cap: Cap, draft: Draft, opener: Callable[[Cap], "File"], host: Host) -> bool:
    """If not, the draft loses the section of a move that has been called off."""
    section = draft.sections.get(Tag.MOVED_OUT, b"")
    if len(section) >= KEY_BYTES:
        is_done = await call_off(opener(WriteCap(_masked(section[:KEY_BYTES], cap.write_cap()))), host)
        if is_done and len(section) == KEY_BYTES:
            return True
    draft.sections.pop(Tag.MOVED_OUT, None)
    return False


async def has_moved_out(cap: Cap, section: bytes, opener: Callable[[Cap], "File"]) -> bool:
    """For a reader of the section, who calls no move off. Only the write cap can tell."""
    if not (isinstance(cap, WriteCap) and len(section) == KEY_BYTES):
        return False
    return await opener(WriteCap(_masked(section, cap))).verdict(None) is Verdict.DONE


async def is_in_trash(cap: Cap, draft: Draft, opener: Callable[[Cap], "File"], host: Host) -> bool:
    return await is_moved_out(cap, draft, opener, host) or draft.sections.get(Tag.REMOVED) == TRASHED


@asynccontextmanager
async def refusing(
    cap: Cap, draft: Draft, opener: Callable[[Cap], "File"], host: Host, *, has_data: bool = False
) -> AsyncIterator[None]:
    """Around an edit of a file. One that repeats or deletes its base is let through. For a directory, `Table` asks."""
    is_refused = not cap.directory and await is_in_trash(cap, draft, opener, host)
    if not (is_refused and has_data):
        yield
    if is_refused and (has_data or not (draft.deleted or Tag.UNCHANGED in draft.sections)):
        raise InTrashError


async def call_off(judge: "File", host: Host) -> bool:
    """Calls a move off, unless its mover gives the verdict soon. Returns whether it is done after all."""
    for looks, pause_s in enumerate(_PAUSES_FOR_MOVER_S):
        began_us = host.wall_us()
        with suppress(UnvouchedError):
            if await judge.verdict(None) is not Verdict.OPEN:
                break
        await asyncio.sleep(min(pause_s, (host.wall_us() - began_us) * 8**looks / 10**6))
    with preparing():
        await judge.decide(b"", done=False)
        return await judge.verdict(None) is Verdict.DONE


def _masked(secret: bytes, cap: WriteCap) -> bytes:
    """Hides or reveals it. Only the file's writers may call the move off."""
    return xor(secret, tagged_hash("moved-out-mask", cap.body))
