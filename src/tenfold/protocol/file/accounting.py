"""Quotas are in the bytes that members see, and servers count the bytes of their own shares. This converts."""

import re
from collections.abc import Sequence

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, TOTAL_SHARES
from tenfold.protocol.file.reading import LIARS

_NUMBERS = re.compile(r"([0-9]{1,19}) ([0-9]{1,19}) ([0-9]{1,19})")


def share_bytes(file_bytes: int) -> int:
    return file_bytes * RECORD_BYTES // CHUNK_BYTES


def file_bytes(share_bytes: float) -> int:
    return round(share_bytes * CHUNK_BYTES / RECORD_BYTES)


def grid_total(reports: Sequence[int], scale: float) -> float:
    """One share's bytes of all a member's files, from some servers' reports. The highest are cut down, as lies."""
    ceiling = sorted(reports)[-LIARS - 1]
    return scale * sum(min(report, ceiling) for report in reports) / TOTAL_SHARES


def over_quota_detail(used: float, limit: int, growth: int) -> str:
    """A refusal's detail, from bytes of one share."""
    return f"{file_bytes(used)} {file_bytes(limit)} {file_bytes(growth)}"


def over_quota_numbers(details: Sequence[str]) -> tuple[int, int, int] | None:
    """The bytes used, allowed and asked for, by the middle one of several refusals."""
    found = [(int(match[1]), int(match[2]), int(match[3])) for match in map(_NUMBERS.fullmatch, details) if match]
    return sorted(found)[len(found) // 2] if found else None
