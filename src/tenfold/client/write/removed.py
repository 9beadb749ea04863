"""Refusing a save that would land in a trash, where nobody would look for it.

A cap does not lead to its file's name, so the file's own header has to say that it is in a trash. Two sections do:

- `REMOVED` is the notice that follows a removal. See `directory/removal/notices.py`.
- `MOVED_OUT` holds the key of a verdict. The file is in the trash if that says "done". While it is open, an edit calls
  the move off, so every edit that is confirmed is also in the copy. See `directory/moves/copying_out.py`.

A restore takes both off.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING

from tenfold.client.directory.errors import preparing
from tenfold.client.write.draft import Draft
from tenfold.errors import UnvouchedError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash, xor
from tenfold.format.sections import Tag
from tenfold.format.verdict import Verdict

if TYPE_CHECKING:
    from tenfold.client.api.file import File

TRASHED, ENDING = b"\1", b"\2"
"""The two notices: it is in a trash, or it is a directory whose names are being freed."""
_PAUSES_FOR_MOVER_S = 0, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6
"""Without them, a busy appender would call off every attempt of a mover on a slower line."""


def moved_out_section(cap: WriteCap, verdict: WriteCap) -> bytes:
    return _masked(verdict.body, cap)


async def is_moved_out(cap: Cap, draft: Draft, opener: Callable[[Cap], "File"]) -> bool:
    """If not, the draft loses the section of a move that has been called off."""
    section = draft.sections.get(Tag.MOVED_OUT, b"")
    if len(section) == KEY_BYTES and await call_off(opener(WriteCap(_masked(section, cap.write_cap())))):
        return True
    draft.sections.pop(Tag.MOVED_OUT, None)
    return False


async def is_in_trash(cap: Cap, draft: Draft, opener: Callable[[Cap], "File"]) -> bool:
    return await is_moved_out(cap, draft, opener) or draft.sections.get(Tag.REMOVED) == TRASHED


async def call_off(judge: "File") -> bool:
    """Calls a move off, unless its mover gives the verdict soon. Returns whether it is done after all."""
    for pause_s in _PAUSES_FOR_MOVER_S:
        with suppress(UnvouchedError):
            if await judge.verdict(None) is not Verdict.OPEN:
                break
        await asyncio.sleep(pause_s)
    with preparing():
        await judge.decide(b"", done=False)
        return await judge.verdict(None) is Verdict.DONE


def _masked(secret: bytes, cap: WriteCap) -> bytes:
    """Hides or reveals it. Only the file's writers may call the move off."""
    return xor(secret, tagged_hash("moved-out-mask", cap.body))
