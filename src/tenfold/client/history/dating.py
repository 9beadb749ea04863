"""When a version was saved.

Its signed time counts, unless four holders saw the version before it end at another time. Holders that learnt of a save
late know only a bound. Their dates never overrule a signed time, but they cast doubt on one.
"""

from statistics import median_low
from typing import NamedTuple

from tenfold.format.statements import Header
from tenfold.peers.kept import Lists, Offer
from tenfold.protocol.file import keeping

SLACK_US = keeping.CLOCK_SLACK_S * 10**6
_SECOND_US = 10**6


class End(NamedTuple):
    """When a version was replaced, by the servers' clocks. For the current one, that is now."""

    id: bytes
    seen_us: int | None
    likely_us: int
    first_us: int
    """The earliest that any server gives. Three may have learnt of it late, and three may lie."""
    postdated_us: int = 0
    """The signed time of the version that replaced it, if that came from a fast clock."""
    arrival_us: int | None = None
    """When this one was saved, if its holders noted that because its own signed time was far behind."""


def signed_us(header: Header) -> int:
    return header.history.time_us if header.history else header.modified_us


def end_of(lists: Lists, header: Header, offer: Offer | None) -> End:
    arrival_s = keeping.arrival_date_s(list(lists.arrivals_s.get(signed_us(header), {}).values()), len(lists.clocks_s))
    arrival_us = None if arrival_s is None else arrival_s * _SECOND_US
    if not offer:
        now_us = median_low(lists.clocks_s.values()) * _SECOND_US
        if max(lists.clocks_s.values()) * _SECOND_US + SLACK_US >= (own_us := lists.peers.host.wall_us()):
            now_us = max(now_us, own_us)  # After an outage, most of the servers in reach may have an old date.
        return End(header.id, now_us, now_us, now_us, 0, arrival_us)
    dates_s = {key: lists.clocks_s[key] - listed.age_s for key, listed in offer.by_server.items()}
    seen_s = keeping.seen_date_s([dates_s[key] for key, listed in offer.by_server.items() if listed.is_seen])
    likely_us = (median_low(dates_s.values()) if seen_s is None else seen_s) * _SECOND_US
    first_us = min(dates_s.values()) * _SECOND_US
    postdated_us = keeping.postdated_s([listed.signed_s for listed in offer.by_server.values()]) * _SECOND_US
    return End(header.id, None if seen_s is None else likely_us, likely_us, first_us, postdated_us, arrival_us)


def dated(header: Header, before: End | None, end: End, *, is_directory: bool = False) -> tuple[int, int | None]:
    """Its time, given the end of the kept version `before` it. With the latest that it may be, if that is in doubt."""
    time_us = signed_us(header)
    if (
        before
        and end.arrival_us is not None
        and before.first_us - SLACK_US <= end.arrival_us <= end.likely_us + SLACK_US
    ):
        return end.arrival_us + _SECOND_US, None
    is_postdated = end.seen_us is not None and time_us > end.seen_us + SLACK_US
    if before and before.seen_us is not None:
        began_us = before.seen_us + _SECOND_US
        if header.parent == before.id:
            is_stale = not header.history and time_us < before.seen_us  # A save may keep the time of modification.
            return time_us if abs(time_us - before.seen_us) <= SLACK_US and not is_stale else began_us, None
        if before.postdated_us and 0 <= time_us - before.postdated_us <= SLACK_US and not is_postdated:
            return before.seen_us + time_us - before.postdated_us, time_us  # Most likely it is by the same clock.
        if time_us < before.seen_us - SLACK_US or (is_postdated and is_directory):  # Only an upload lies between.
            return began_us, end.likely_us
    elif before and before.postdated_us and 0 <= time_us - before.postdated_us <= SLACK_US:
        return min(before.likely_us + time_us - before.postdated_us, end.likely_us), time_us
    elif before and time_us < before.likely_us - SLACK_US:
        return time_us, before.likely_us if header.parent == before.id else end.likely_us
    return end.likely_us if is_postdated else time_us, None
