"""The cooperative's two tables: its first servers, and members to invite."""

import re
from pathlib import Path

from tenfold.config.cooperative import Applicant, Offer
from tenfold.config.settings import parse_disk
from tenfold.config.table import Table
from tenfold.config.text import parse_address, parse_name
from tenfold.errors import BadInputError

DEFAULT_QUOTA_BYTES = 15 * 10**9

_NOT_A_NAME = re.compile(
    r"#[\w/]+[!?]|#n/?[a-z]|#getting_data|err:\d+|(grand |sub[ -]?)?(totals?|sum) ?:?", re.IGNORECASE
)
"""What a spreadsheet writes by itself: a formula's error, or the label of a row that adds the others up."""
_UNIT = re.compile(r"\b[kmgtp]i?b\b")


def read_offers(path: Path) -> list[Offer]:
    table = Table(path, ["name", "address", "disk"], ["zone"])
    table.check_not_misnamed("zone", "add an empty column of that name")
    names: set[str] = set()

    def offer(cells: dict[str, str]) -> Offer:
        name, address = _new_name(cells["name"], names), parse_address(cells["address"])
        return Offer(name, address, _size(cells["disk"], table.note("disk")), parse_zone(cells["zone"]))

    return table.parse(offer)


def read_applicants(path: Path, quota_bytes: int | None) -> list[Applicant]:
    """`quota_bytes` is for those whose row names none."""
    table = Table(path, ["name"], ["quota"])
    if not quota_bytes:
        table.check_not_misnamed("quota", "give everyone's with --quota")
    names: set[str] = set()

    def applicant(cells: dict[str, str]) -> Applicant:
        own = cells["quota"] and _size(cells["quota"], table.note("quota"))
        return Applicant(_new_name(cells["name"], names), own or quota_bytes or DEFAULT_QUOTA_BYTES)

    return table.parse(applicant)


def parse_zone(text: str) -> str:
    """`North` and `north` are one zone. An empty one is shared with nobody."""
    return parse_name(text).casefold() if text.strip() else ""


def _new_name(cell: str, seen: set[str]) -> str:
    name = parse_name(cell)
    if not any(map(str.isalnum, name)) or _NOT_A_NAME.fullmatch(name):
        raise BadInputError(f"{name!r} is not a name; remove the row")
    if name.casefold() in seen:
        raise BadInputError(f"an earlier row is named {name!r} too; give each a name of its own")
    seen.add(name.casefold())
    return name


def _size(cell: str, note: str) -> int:
    """A bare number takes its unit from the heading, as in `Disk (GB)`."""
    units = _UNIT.findall(note)
    return parse_disk(f"{cell} {units[0].upper()}" if len(units) == 1 and cell[-1].isdigit() else cell)
