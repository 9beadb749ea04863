"""The cooperative's tables: of servers to admit or retire, and of members and their quotas."""

import re
from collections.abc import Callable
from pathlib import Path

from tenfold.config.cooperative import DEFAULT_QUOTA_BYTES, Offer
from tenfold.config.members import Applicant, full_name
from tenfold.config.settings import parse_disk
from tenfold.config.table import Table
from tenfold.config.text import parse_address, parse_name
from tenfold.errors import BadInputError
from tenfold.protocol.membership.roster import ServerEntry

_NOT_A_NAME = re.compile(
    r"#[\w/]+[!?]|#n/?[a-z]|#getting_data|err:\d+|(grand |sub[ -]?)?(totals?|sum) ?:?", re.IGNORECASE
)
"""What a spreadsheet writes by itself: a formula's error, or the label of a row that adds the others up."""
_YES_OR_NO = dict.fromkeys(["yes", "y", "true", "1"], True) | dict.fromkeys(["no", "n", "false", "0"], False)
_MAIL_ADDRESS = re.compile(r"\S@\S+\.\w")
_PART_OF_NAME = re.compile(r"\b(sur|last|family|second|middle|first|given|fore|vor|nach)[ _-]?name", re.IGNORECASE)
_UNIT = re.compile(r"\b[kmgtp]i?b\b")
_SPEAKS_OF_SIZE = re.compile(r"quota|\b[kmgtp]i?b\W+[\d.,]+\s*$|\s[\d.,]+ ?([kmgtp]i?b|[gt])\s*$", re.IGNORECASE)
"""A heading and a cell, as in `Space (GB) 50` or `Space 50 GB`."""


def read_offers(path: Path) -> list[Offer]:
    table = Table(path, ["name", "address", "disk"], ["zone", "contact"])
    table.check_not_misnamed("zone", "add an empty column of that name")
    names: set[str] = set()

    def offer(cells: dict[str, str]) -> Offer:
        name, address = _unrepeated(_name(cells["name"]), names, "a name of its own"), parse_address(cells["address"])
        disk_bytes = _size(cells["disk"], table.note("disk"))
        return Offer(name, address, disk_bytes, parse_zone(cells["zone"]), parse_contact(cells["contact"]))

    return table.parse(offer)


def members_table(path: Path) -> Table:
    """A column that is passed over may be the one that tells a row from its namesake."""
    table = Table(path, ["name"], ["mail", "quota"])
    table.check_not_misnamed("mail", "add an empty column of that name", _MAIL_ADDRESS.search)
    table.check_not_split("name", _PART_OF_NAME.search)
    return table


def full_names(table: Table) -> list[str]:
    seen: set[str] = set()

    def row(cells: dict[str, str]) -> str:
        full = full_name(_name(cells["name"]), parse_contact(cells["mail"]).strip("<>"))
        return _unrepeated(full, seen, "a 'mail' of their own, if they are two people")

    return table.parse(row)


def read_applicants(table: Table, quota_bytes: int | None, usual_bytes: int = DEFAULT_QUOTA_BYTES) -> list[Applicant]:
    """`quota_bytes` is for those whose row names none, if the keeper has said so."""
    if not quota_bytes:
        table.check_not_misnamed("quota", "give everyone's with --quota", _SPEAKS_OF_SIZE.search)
    rows = zip(full_names(table), read_quotas(table), strict=True)
    return [Applicant(name, own or quota_bytes or usual_bytes) for name, own in rows]


def read_quotas(table: Table) -> list[int | None]:
    return table.parse(lambda cells: _size(cells["quota"], table.note("quota")) if cells["quota"] else None)


def read_leavers(path: Path, server: Callable[[str], ServerEntry], *, are_gone: bool) -> dict[ServerEntry, bool]:
    """The servers to retire, and whether each is gone. `are_gone` is for the rows that do not say."""
    names: set[str] = set()

    def row(cells: dict[str, str]) -> tuple[ServerEntry, bool]:
        is_gone = _YES_OR_NO.get(cells["gone"].casefold()) if cells["gone"] else are_gone
        if is_gone is None:
            raise BadInputError(f"under 'gone', write yes or no in place of {cells['gone']!r}")
        return server(_unrepeated(_name(cells["name"]), names, "server one row")), is_gone

    table = Table(path, ["name"], ["gone"])
    table.check_all_meant("retire")
    return dict(table.parse(row))


def parse_contact(text: str) -> str:
    return parse_name(text) if text.strip() else ""


def parse_zone(text: str) -> str:
    """`North` and `north` are one zone. An empty one is shared with nobody."""
    return parse_name(text).casefold() if text.strip() else ""


def _name(cell: str) -> str:
    name = parse_name(cell)
    if not any(map(str.isalnum, name)) or _NOT_A_NAME.fullmatch(name):
        raise BadInputError(f"{name!r} is not a name; remove the row")
    return name


def _unrepeated(name: str, seen: set[str], remedy: str) -> str:
    if name.casefold() in seen:
        raise BadInputError(f"an earlier row is named {name!r} too; give each {remedy}")
    seen.add(name.casefold())
    return name


def _size(cell: str, note: str) -> int:
    """A bare number takes its unit from the heading, as in `Disk (GB)`."""
    units = _UNIT.findall(note)
    return parse_disk(f"{cell} {units[0].upper()}" if len(units) == 1 and cell[-1].isdigit() else cell)
