"""Quotas are in the bytes that members see, and servers count the bytes of their own shares. This converts."""

import re
from collections.abc import Sequence

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, TOTAL_SHARES
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.file.holding import takes_back
from tenfold.protocol.file.reading import LIARS

OVERDRAFT_BYTES = 1 << 20
"""How far a version that asks for it may pass the quota. Devices ask for directories, so that names can still move."""

_NUMBERS = re.compile(r"([0-9]{1,19}) ([0-9]{1,19}) ([0-9]{1,19})")


def share_bytes(file_bytes: int) -> int:
    return file_bytes * RECORD_BYTES // CHUNK_BYTES


def file_bytes(share_bytes: float) -> int:
    return round(share_bytes * CHUNK_BYTES / RECORD_BYTES)


def limit_for(quota_bytes: int, head: Header | None, header: Header) -> int:
    """In bytes of one share, what the owner may store once `header` has followed `head`."""
    overdraws = header.section(Tag.OVERDRAFT) or (head and header.size < head.size)
    for_copy = quota_bytes if takes_back(header) else 0  # A file is copied before it is closed.
    return share_bytes(quota_bytes) + share_bytes(max(for_copy, OVERDRAFT_BYTES if overdraws else 0))


def grid_total(reports: Sequence[int], scale: float) -> float:
    """One share's bytes of all a member's files, from some servers' reports. The highest are cut down, as lies."""
    ceiling = sorted(reports)[-LIARS - 1]
    return scale * sum(min(report, ceiling) for report in reports) / TOTAL_SHARES


def over_quota_detail(used: float, limit: int, growth: int) -> str:
    """A refusal's detail, from bytes of one share."""
    return f"{file_bytes(used)} {file_bytes(limit)} {file_bytes(growth)}"


def over_quota_numbers(details: Sequence[str]) -> tuple[int, int, int] | None:
    """The bytes used, allowed and asked for. Trash is deleted by them, so three liars cannot make the lack larger."""
    if not (found := [tuple(map(int, match.groups())) for match in map(_NUMBERS.fullmatch, details) if match]):
        return None
    used, allowed, needed = (sorted(column) for column in zip(*found, strict=True))
    honest = min(LIARS, len(found) - 1)
    return used[-1 - honest], allowed[honest], needed[-1 - honest]
