"""Making a volunteer's monthly traffic last the month. Pure: the caller gives every time, in seconds since 1970.

Small saves, small reads and upkeep go by datagrams, and cannot be slowed without making members wait. The server
*needs* what those come to. The rest of the limit is for streams: repair, large transfers and relaying.

Those run freely while each day that remains would still get three quarters of an even part. Otherwise they are held to
the rate at which the rest lasts, with a day's need to spare.

If small traffic alone is too much, the server *rests*, but only until midnight in UTC: a quarter of an even part is
held back for each later day. Servers with like limits run out together, so they also wake together, and for some hours
of every day their files can be read and saved.
"""

from datetime import UTC, datetime
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from tenfold.net.cap import LEAST_BYTES_S
from tenfold.protocol.wire.status_messages import Count

IDLE_BYTES_S = 5000
"""What upkeep alone takes."""
_CALLED_BYTES_S, _CALLED_PART = 2000, 0.25
_MARGIN = 0.01
"""Of the limit, for what the meter misses: repeated segments, the last second, and what a crash forgets."""
_HEAD_START = 0.25
_EVERY_DAY = 0.25
_OTHER_MONTHS = 6
DAY_S = 86400


class Month(NamedTuple):
    start_s: int
    end_s: int

    @classmethod
    def around(cls, time_s: float, first_day: int) -> Self:
        date = datetime.fromtimestamp(time_s, UTC)
        number = date.year * 12 + date.month - 1 - (date.day < first_day)
        return cls(
            *(int(datetime(n // 12, n % 12 + 1, first_day, tzinfo=UTC).timestamp()) for n in (number, number + 1))
        )


class Used(msgspec.Struct):
    """In one month."""

    counted_s: float = 0
    """When it was last added to."""
    running_s: float = 0
    datagram_bytes: Count = 0
    stream_bytes: Count = 0
    others: "tuple[Used, ...]" = ()
    """The last few months that the clock has shown. It may have been wrong, and return to one."""
    left_s: float = 0
    """If the clock has since gone back to an earlier month, when it was last added to in its own."""

    def in_month(self, month: Month, now_s: float) -> "Used":
        """The count to go on with. Only a later month than the last can begin at zero."""
        if month.start_s <= self.counted_s < month.end_s:
            return self
        counts = [one for one in (*self.others, replace(self, others=())) if one.total_bytes or one.counted_s]
        if own := [one for one in counts if month.start_s <= (one.left_s or one.counted_s) <= now_s]:
            count = replace(max(own, key=lambda one: one.total_bytes), left_s=0)
        else:
            count = replace(self, left_s=self.left_s or self.counted_s) if now_s < self.counted_s else Used()
        return replace(count, others=tuple(one for one in counts if one not in own)[-_OTHER_MONTHS:])

    @property
    def total_bytes(self) -> int:
        return self.datagram_bytes + self.stream_bytes

    @property
    def needed_bytes_s(self) -> float:
        return self.small_bytes_s(DAY_S)

    @property
    def resting_bytes_s(self) -> float:
        """Fellows go on calling a server that rests, and so do devices. This is held back for the rest of the month."""
        return _CALLED_BYTES_S + _CALLED_PART * self.small_bytes_s(5 * DAY_S)

    def small_bytes_s(self, least_sample_s: float) -> float:
        """One busy hour says little of a month."""
        return max(IDLE_BYTES_S, self.datagram_bytes / max(self.running_s, least_sample_s))


class Plan(NamedTuple):
    is_spent: bool = False
    """For today."""
    bulk_bytes_s: int | None = None
    """The limit for streams, each way. None while there is traffic to spare."""


def plan(limit_bytes: int, used: Used, month: Month, now_s: float) -> Plan:
    usable_bytes, month_s, left_s = limit_bytes * (1 - _MARGIN), month.end_s - month.start_s, month.end_s - now_s
    left_bytes, even_bytes_s = usable_bytes - used.total_bytes, usable_bytes / month_s
    needed_bytes_s = used.small_bytes_s(60)  # Streams can spend their head start in a month's first hour.
    lasting_bytes_s = (left_bytes - needed_bytes_s * (left_s + DAY_S)) / left_s
    if lasting_bytes_s > max(2 * LEAST_BYTES_S, (1 - _HEAD_START) * (even_bytes_s - needed_bytes_s)):
        return Plan()
    later_days_s = month.end_s - next_midnight_s(now_s)
    held_bytes = used.resting_bytes_s * left_s + _EVERY_DAY * even_bytes_s * later_days_s
    return Plan(left_bytes <= held_bytes, max(LEAST_BYTES_S, int(lasting_bytes_s / 2)))


def next_midnight_s(now_s: float) -> float:
    return (now_s // DAY_S + 1) * DAY_S
