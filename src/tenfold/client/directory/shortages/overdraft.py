"""Letting names change when the quota is full, or the ceiling on history is reached.

A move needs a register, and perhaps another page in a directory. A member who is tidying up must not be refused those,
so servers let a version that asks for it pass the quota by a little. It asks only after a refusal, because asking
tells the servers what kind of file this is.
"""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from tenfold.client.directory.errors import preparing
from tenfold.errors import RefusedError
from tenfold.format.refusal import Reason
from tenfold.format.sections import Tag

T = TypeVar("T")

Sections = dict[int, bytes]
May = Callable[[RefusedError], bool]

MOST_OWED_BYTES = 1 << 19
"""On account of a copy for the trash. The rest of the overdraft is for pointers, moves and restores."""


async def overdrawing(save: Callable[[Sections], Awaitable[T]], may: May | None = None) -> T:
    """`save` must put the sections that it is given into its version."""
    try:
        return await save({Tag.OVERDRAFT: b""})
    except RefusedError as error:
        if error.reason not in (Reason.OVER_QUOTA, Reason.HISTORY_FULL) or (may and not may(error)):
            raise
    return await save({Tag.OVERDRAFT: b"\1"})


async def making(create: Callable[[Sections], Awaitable[T]], may: May | None = None) -> T:
    """The same for a first version. One that is refused may yet take effect, but is safe to repeat."""

    async def attempt(sections: Sections) -> T:
        with preparing():
            return await create(sections)

    return await overdrawing(attempt, may)


def may_owe(refusal: RefusedError, freed_bytes: int = 0) -> bool:
    """Whether a copy for the trash may pass the quota, if so much is about to be freed."""
    return refusal.short_bytes - freed_bytes <= MOST_OWED_BYTES


async def finding_room(create: Callable[[Sections | None], Awaitable[None]], may_overdraw: May) -> None:
    try:
        return await making(create, may_overdraw)
    except RefusedError as refusal:
        if not refusal.short_bytes:
            raise
    await create(None)  # An ordinary save, to which scraps give way.
