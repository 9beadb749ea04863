"""Amounts of data as people write them: `3 TB`, `500GiB`, `20 Mbit/s`."""

import re
from decimal import Decimal

from tenfold.errors import BadInputError

AMOUNT = re.compile(r"([0-9]{1,20}(?:[.,][0-9]+)?) ?([kmgtp]i?)?(bits?|bytes?|b)?(/s|ps)?", re.IGNORECASE)
THOUSANDS_OR_DECIMALS = re.compile(r"([1-9][0-9]{0,2})[.,]([0-9]{3})")
PREFIXES = "kmgtp"
LARGEST = 1 << 62


def parse_size(text: str) -> int:
    """Bytes. A bare `b` in a size means bytes in either case."""
    match = AMOUNT.fullmatch(" ".join(text.split()))
    if not match or match[4] or (match[3] or "").lower().startswith("bit"):
        raise _not_an_amount(text, "a size such as 500 GB or 1.5 TB")
    if not (match[2] or match[1].isdigit()):
        raise _not_an_amount(text, "a whole number of bytes")
    return _amount(match)


def parse_rate(text: str) -> int:
    """Bytes a second. `Mb` is bits and `MB` is bytes; a rate without a unit could be either, and is refused."""
    match = AMOUNT.fullmatch(" ".join(text.split()))
    if not match or not match[3]:
        raise _not_an_amount(text, "a rate such as 20 Mbit/s or 2.5 MB/s")
    in_bits = match[3] == "b" or match[3].lower().startswith("bit")
    return _amount(match) // (8 if in_bits else 1)


def show_size(size_bytes: float) -> str:
    for unit in ("B", "kB", "MB", "GB", "TB", "PB"):
        if size_bytes < 999.5 or unit == "PB":
            break
        size_bytes /= 1000
    return f"{size_bytes:.3g} {unit}"


def show_duration(seconds: int) -> str:
    """Roughly, such as "3 hours"."""
    unit_s, unit = (86_400, "day") if seconds > 86_400 else (3600, "hour") if seconds > 5400 else (60, "minute")
    count = max(1, round(seconds / unit_s))
    return f"{count:,} {unit}{'' if count == 1 else 's'}"


def _amount(match: re.Match[str]) -> int:
    if doubt := THOUSANDS_OR_DECIMALS.fullmatch(match[1]):
        unit, decimals = match[0].removeprefix(match[1]), doubt[2].rstrip("0")
        small = f"{doubt[1]}.{decimals}{'0' * (len(decimals) == 3)}".removesuffix(".")
        raise BadInputError(f"{match[0]!r} can be read in two ways; write {doubt[1]}{doubt[2]}{unit} or {small}{unit}")
    prefix = (match[2] or "").lower()
    scale = (1024 if prefix.endswith("i") else 1000) ** (PREFIXES.index(prefix[0]) + 1) if prefix else 1
    amount = int(Decimal(match[1].replace(",", ".")) * scale)
    if amount > LARGEST:
        raise BadInputError(f"{match[0]!r} is too large")
    return amount


def _not_an_amount(text: str, wanted: str) -> BadInputError:
    hint = "; leave out the thousands separators" if re.search(r"\d\D\d{3}\b", text) else ""
    return BadInputError(f"{text!r} is not {wanted}{hint}")
