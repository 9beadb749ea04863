"""The table of a cooperative's first servers, as a spreadsheet saves it."""

import csv
import io
from pathlib import Path

from tenfold.config.cooperative import Offer
from tenfold.config.settings import parse_disk
from tenfold.config.text import parse_address, parse_name, read_text
from tenfold.errors import BadInputError

COLUMNS = ("name", "address", "disk")
SEPARATORS = ",;\t|"


def read_offers(path: Path) -> list[Offer]:
    """Rows under a heading with `name`, `address`, `disk` and perhaps `zone`. Other columns are ignored."""
    text = read_text(path)
    for separator in SEPARATORS:
        rows = csv.reader(io.StringIO(text, newline=""), delimiter=separator, skipinitialspace=True)
        try:
            headings = ([cell.strip().lower() for cell in row] for row in rows)
            if heading := next((row for row in headings if set(COLUMNS) <= set(row)), None):
                return [_offer(heading, row) for row in rows if "".join(row).strip()]
        except (BadInputError, csv.Error) as error:
            raise BadInputError(f"{path}, line {rows.line_num}: {error}") from None
    raise BadInputError(f"{path} needs a heading row: name,address,disk,zone")


def _offer(heading: list[str], row: list[str]) -> Offer:
    if "".join(row[len(heading) :]).strip():
        raise BadInputError("it has more cells than the heading; put quotes around a cell with a comma in it")
    if twice := [column for column in (*COLUMNS, "zone") if heading.count(column) > 1]:
        raise BadInputError(f"the heading has two columns named {twice[0]}")
    cells = {column: cell.strip() for column, cell in zip(heading, row, strict=False)}
    for column in COLUMNS:
        if not cells.get(column):
            raise BadInputError(f"the {column} is missing")
    zone = parse_zone(cells.get("zone", ""))
    return Offer(parse_name(cells["name"]), parse_address(cells["address"]), parse_disk(cells["disk"]), zone)


def parse_zone(text: str) -> str:
    """`North` and `north` are one zone. An empty one is shared with nobody."""
    return parse_name(text).casefold() if text.strip() else ""
