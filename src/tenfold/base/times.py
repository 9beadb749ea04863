"""The times that members type and are shown. Whatever is shown reads back as that moment, or one just after it.

A text that could mean two moments is refused. `datetime.fromisoformat` alone would guess: it takes `14.30` for 14:00,
any character for the one between date and time, and the first of the two runs of an hour that clocks repeat.
"""

import re
import sys
import time
from datetime import UTC, datetime, timedelta

from tenfold.errors import BadInputError

Time = datetime | str
"""A string is in ISO 8601. Without a zone, either is local time."""

_EPOCH = datetime.fromtimestamp(0, UTC)
_LATEST_US = 250_000_000_000 * 10**6
"""A writer may sign any time, and a date ends with the year 9999."""
_FORM = re.compile(r"\d{4}-?\d\d-?\d\d([T ]\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)? ?(Z|[+-]\d\d(:?\d\d){0,2})?)?", re.ASCII)


def microseconds(moment: Time) -> int:
    """Since 1970."""
    _read_zone()
    try:
        if isinstance(moment, str):
            if not _FORM.fullmatch(text := moment.strip().upper()):
                raise ValueError
            readings = _readings(datetime.fromisoformat(text))
        else:
            readings = [moment.astimezone(UTC)]
    except (ValueError, OverflowError, OSError, AttributeError):
        raise BadInputError(f"{str(moment)[:40]!r} is not a time, such as 2027-01-08T14:30 or 2027-01-08") from None
    if readings[1:]:
        choices = " or ".join(one.astimezone().isoformat() for one in readings)
        raise BadInputError(f"the clocks changed around {moment}, so say which is meant: {choices}")
    return (readings[0] - _EPOCH) // timedelta(microseconds=1)


def date_of(time_us: int) -> datetime:
    return _EPOCH + timedelta(microseconds=min(max(0, time_us), _LATEST_US))


def local(moment: datetime) -> datetime:
    """In the zone that the machine has now."""
    _read_zone()
    return moment.astimezone()


def show_time(time_us: int, before_us: int | None = None) -> str:
    """In local time, with its offset if that is needed. It is rounded up, but only so far that it stays `before_us`."""
    rounded = (time_us + -time_us % step_us for step_us in (10**6, 10**3))
    moment = local(date_of(next((one for one in rounded if before_us is None or one < before_us), time_us)))
    plain = moment.replace(tzinfo=None)
    digits = "milliseconds" if moment.microsecond and not moment.microsecond % 1000 else "auto"
    return (moment if _readings(plain)[1:] else plain).isoformat(timespec=digits)


def _readings(moment: datetime) -> list[datetime]:
    """A local time has two if it comes twice, or never."""
    return sorted({moment.replace(fold=fold).astimezone(UTC) for fold in (0, 1)})


def _read_zone() -> None:
    """The C library reads it only once, and a laptop travels while its programs run."""
    if sys.platform != "win32":
        time.tzset()
