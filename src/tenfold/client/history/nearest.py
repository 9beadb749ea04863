"""The times nearest to a given one at which a file or tree can be shown exactly as it was.

Each doubt says where it may end, before and after. A search leaps past all the doubts at one time, and asks again
there, since other files may then be in doubt. So a time is named only after it has been tried.
The last midnight is tried too, since its versions are held even if all that could lead there has been erased.
"""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

from tenfold.base.times import date_of, show_time
from tenfold.client.history.held import safe_midnight_us
from tenfold.client.history.revision import Doubt, NoSuchVersionError, Revision, UnlistedError, log
from tenfold.errors import TenfoldError

Doubts = Callable[[int], Awaitable[list[Doubt]]]
"""All that there are at a time."""

_MAX_LEAPS = 12


async def exact_times(doubts_at: Doubts, time_us: int) -> list[int]:
    """One before and one after, if it finds them."""
    before_us = after_us = None
    with suppress(TenfoldError):
        before_us = await _search(doubts_at, time_us, is_later=False)
    with suppress(TenfoldError):
        after_us = await _search(doubts_at, time_us, is_later=True)
    with suppress(TenfoldError):
        if (before_us or 0) < (midnight_us := safe_midnight_us(time_us)) and not await doubts_at(midnight_us):
            before_us = midnight_us
    return list(filter(None, [before_us, after_us]))


def shown(time_us: int) -> str:
    """With all the digits that it has."""
    return show_time(time_us, time_us + 1)


@asynccontextmanager
async def naming_exact_times(doubts_at: Doubts, time_us: int) -> AsyncIterator[None]:
    """Adds them to an error that says that the version from this time is not kept."""
    try:
        yield
    except (UnlistedError, NoSuchVersionError) as error:
        if times_us := await exact_times(doubts_at, time_us):
            words = "times that are kept are" if times_us[1:] else "time that is kept is"
            error.args = (f"{error}; the nearest {words} {' and '.join(map(shown, times_us))}",)
            error.nearest = tuple(map(date_of, times_us))
        raise


async def exact(find: Callable[[int], Awaitable[Revision]], time_us: int, *, partial: bool) -> Revision:
    """The version from a time. With `partial`, the last one before will do."""

    async def doubts_at(time_us: int) -> list[Doubt]:
        return list(filter(None, [(await find(time_us)).doubted]))

    async with naming_exact_times(doubts_at, time_us):
        if (found := await find(time_us)).doubt and not partial:
            raise UnlistedError(f"{found.doubt}; --partial takes the last one before, {found.version[:12]}")
    if found.doubt:
        log.warning("this may not be the version from that time: %s", found.doubt)
    return found


async def _search(doubts_at: Doubts, start_us: int, *, is_later: bool) -> int | None:
    time_us = start_us
    for _ in range(_MAX_LEAPS):
        if not (doubts := await doubts_at(time_us)):
            return None if time_us == start_us else await _rounded(doubts_at, time_us, is_later=is_later)
        if not (ends_us := [end for one in doubts if (end := one.after_us if is_later else one.before_us)]):
            break
        time_us = max(ends_us) if is_later else min(ends_us)
    return None


async def _rounded(doubts_at: Doubts, time_us: int, *, is_later: bool) -> int:
    """To a second or a millisecond, if that is exact too."""
    for step_us in 10**6, 10**3:
        round_us = time_us + -time_us % step_us if is_later else time_us - time_us % step_us
        with suppress(TenfoldError):
            if round_us == time_us or not await doubts_at(round_us):
                return round_us
    return time_us
