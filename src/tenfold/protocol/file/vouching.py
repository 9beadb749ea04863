"""How holds outlast repair and hand-overs. `holding.py` says what is held, and `model/holding.py` checks both.

Each server lists the midnights at which it had a version. A copy that has not been replaced counts for all that follow.

1. A holder adopts a version for the midnights that four others list. One of those is honest, so three liars cannot
   pass a thief's version off as an older one. A saved version is on four honest holders, so they cannot hide it either.
2. A copy that repair brings is dated today, whatever its header says, and then gets its true day by rule 1. Until then
   the holder would free it, so it does not count as caught up. It asks again while silent holders could make it older.
3. A former holder frees a version only once the slot's holder has it on disk for all the midnights that four may list.
   Silent servers may list any. No allowance and no full disk ends that wait, but the end of the hold does.
4. A holder that missed an edit has some of the new version's chunks only in an older copy, which fewer than four may
   list. So a former holder also keeps a copy until the slot's holder has each later version that four may list.
5. Nobody lists, adopts, owes or keeps a version for the midnights at which it was *outlived*: see `testimony.py`.
"""

from collections.abc import Collection

from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, SLACK_S, Nights, nights_held
from tenfold.protocol.file.quorums import LIARS

_NEVER = 1 << 31


def since(day: int) -> Nights:
    """The midnights of a copy that came on that day, and has not been replaced."""
    return Nights(day + 1, _NEVER)


def vouched(listed: Collection[Nights], silent: int = 0) -> Nights:
    """Rule 1, given what each server lists. With `silent` servers, the most that four may list."""
    spans = [*(one for one in listed if one.last), *[since(0)] * silent]
    if len(spans) <= LIARS:
        return NO_NIGHTS
    first, last = sorted(one.first for one in spans)[LIARS], sorted(one.last for one in spans)[-LIARS - 1]
    return Nights(max(1, first), last) if first <= last + 1 else NO_NIGHTS


def to_adopt(nights: Nights, now_s: int, *, is_saved: bool = False) -> Nights:
    """Unless a version `is_saved` and the newest that is, those who still have it may be about to free it.

    Around midnight, each version of a busy file would then be adopted. So only midnights that are surely past count.
    """
    is_decided = is_saved or nights.last <= (now_s + SLACK_S) // DAY_S
    return _until(nights, now_s, now_s + (SLACK_S if is_decided else -SLACK_S))


def _until(nights: Nights, now_s: int, until_s: int) -> Nights:
    """Nothing is left of a hold that has ended."""
    last = min(nights.last, until_s // DAY_S)
    is_held = nights.first <= last or last == nights.last
    return Nights(nights.first, last) if is_held and last >= nights_held(now_s).start else NO_NIGHTS


def falls_short(own: Nights, wanted: Nights, now_s: int) -> bool:
    """Whether a hold is wanted for a midnight that `own` lacks, and that still counts."""
    (first, last), earliest = _until(wanted, now_s, now_s + SLACK_S), nights_held(now_s).start
    if first > last:  # It saw no midnight, so any hold will do.
        return own.last < earliest
    return bool(last) and (own.last < last or max(first, earliest) < own.first)


def owed(own: Nights, others: Collection[Nights], silent: int) -> Nights:
    """Rule 3: the midnights that a former holder has to pass on."""
    most = vouched([own, *others], silent)
    first, last = max(own.first, most.first), min(own.last, most.last)
    return Nights(first, last) if first <= last or (last and own.first > own.last == last) else NO_NIGHTS
