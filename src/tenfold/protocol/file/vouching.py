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
5. A holder that was away lists a version for midnights that it never saw. So what servers had instead counts too. A
   version is *outlived* from the midnight at which seven had one later version, and four had only later ones. One of
   those four is honest, and no thief's version was there by then. Nobody lists, adopts or owes it for those midnights.
"""

from collections.abc import Collection, Mapping

from tenfold.format.statements import Version
from tenfold.protocol.file.holding import DAY_S, NO_NIGHTS, SLACK_S, Nights, nights_held
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM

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


Testimony = Mapping[Version, Nights]
"""All that one server lists."""


def denials(version: Version, lists: Collection[Testimony]) -> list[int]:
    """Rule 5. In order, the midnight from which each server had only later versions than this."""

    def denial(listed: Testimony) -> int:
        spans = [(one > version, nights) for one, nights in listed.items() if 0 < nights.first <= nights.last]
        later = min((nights.first for is_later, nights in spans if is_later), default=_NEVER)
        return max([later, *(nights.last + 1 for is_later, nights in spans if not is_later)])

    return sorted(map(denial, lists))


def outlived(version: Version, lists: Collection[Testimony], by: Collection[Version] | None = None) -> int:
    """Rule 5: from which midnight. A holder frees its copy only for the sake of one that it has whole: see rule 4."""
    if len(lists) < WRITE_QUORUM or (denied := denials(version, lists)[LIARS]) >= _NEVER:
        return _NEVER + 1
    firsts: dict[Version, list[int]] = {}
    for one, nights in (item for listed in lists for item in listed.items()):
        if one > version and 0 < nights.first <= nights.last and (by is None or one in by):
            firsts.setdefault(one, []).append(nights.first)
    seventh = (sorted(its)[WRITE_QUORUM - 1] for its in firsts.values() if len(its) >= WRITE_QUORUM)
    return max(denied, min(seventh, default=_NEVER + 1))


def before(nights: Nights, night: int) -> Nights:
    """A hold that saw no midnight stays as it is."""
    if night > nights.last or nights.first > nights.last:
        return nights
    return Nights(nights.first, night - 1) if nights.first < night else NO_NIGHTS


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
