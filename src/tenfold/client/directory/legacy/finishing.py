"""When a directory finishes what an earlier release has left of a name. `marks.py` lists what that can be."""

from functools import partial

from tenfold.client.directory.background.chores import RIDE_S
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, State
from tenfold.client.directory.legacy import renames
from tenfold.client.directory.legacy.mending import needs_mending
from tenfold.client.directory.stored.rows import HOLD_S


def is_left(entry: Entry) -> bool:
    return entry.turning or needs_mending(entry)


def is_due(written: Entry) -> bool:
    """Whether a row that this session has just written is to be finished at once."""
    return written.turning and not (written.hidden or written.mover)


async def finish_soon(holder: Holder, entry: Entry) -> None:
    """A chore. A command that only looks is not kept waiting for a whole file to be sent."""
    pause = partial(holder.session.chores.pause, holder.cap)
    if entry.turning:
        # Its own session may be at it. A move must not be cut short by a session that cannot wait.
        if await pause(HOLD_S[State.DISCARDED]) or not entry.mover:
            await renames.turn(holder, entry)
    elif not entry.borrowed_key or await pause(RIDE_S):
        await holder.mend(entry)


async def finish_each(holder: Holder, entries: list[Entry]) -> None:
    await each([entry for entry in entries if entry.turning], partial(renames.turn, holder))
    await each([entry for entry in entries if entry.counted and needs_mending(entry)], holder.mend)
