"""The modification times that clients send, as nanoseconds since 1970."""

import re
from datetime import UTC
from decimal import Decimal
from email.utils import parsedate_to_datetime

from tenfold.errors import BadInputError


def parse_seconds(text: str) -> int:
    """As ownCloud's clients and rclone write a time."""
    if not re.fullmatch(r"-?[0-9]{1,20}(\.[0-9]+)?", text.strip()):
        raise BadInputError(f"{text!r} is not a number of seconds")
    return _checked(int(Decimal(text) * 10**9))


def parse_date(text: str) -> int:
    """As Windows writes a time."""
    try:
        moment = parsedate_to_datetime(text)
    except ValueError:
        raise BadInputError(f"{text!r} is not a date") from None
    return _checked(int(moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()) * 10**9)


def _checked(time_ns: int) -> int:
    if not -(1 << 63) <= time_ns < 1 << 63:
        raise BadInputError("a modification time must lie between the years 1678 and 2261")
    return time_ns
