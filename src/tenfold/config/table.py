"""A table with a heading row, as a spreadsheet saves it. What could be read in two ways is refused."""

import csv
import io
import re
import unicodedata
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from tenfold.config.text import MAX_LIST_BYTES, decode_text, read_bounded
from tenfold.errors import BadInputError

T = TypeVar("T")

SEPARATORS = ",;\t|"

_WORKBOOKS = b"PK\3\4", b"\xd0\xcf\x11\xe0"
"""How .xlsx and .ods files start, and .xls files."""
_TICKS = {"yes", "no", "y", "n", "true", "false", "x"}
_MARK = rf"[^\w{SEPARATORS}]"
"""A separator beside a heading means that the line was split by the wrong one."""
_HEADING = re.compile(rf"{_MARK}*(?P<column>[a-z]+)[^\w(\[{SEPARATORS}]*(?:[(\[](?P<note>[^()]*)[)\]]{_MARK}*)?")
_MAIL = re.compile(r"\b(e-?)?mail([ _-]?address(es)?)?")


class Table:
    """A heading may have capitals, a plural and a note in brackets, as in `Zones (optional)`."""

    def __init__(self, path: Path, required: Sequence[str], optional: Sequence[str] = ()) -> None:
        self._path = path
        self._required = required
        self._known = (*required, *optional)
        if (data := read_bounded(path, MAX_LIST_BYTES)).startswith(_WORKBOOKS):
            raise BadInputError(f"{path} is a workbook; save its sheet as CSV, with the encoding UTF-8")
        self._text = decode_text(data, str(path))
        self._separator, self._heading_line, self._heading = self._find_heading()
        self._columns = [self._column_of(cell) for cell in self._heading]
        self._rows = [(line, row) for line, row in self._read(self._separator) if line > self._heading_line]
        with self._on_line(self._heading_line):
            if twice := [column for column in self._known if self._columns.count(column) > 1]:
                raise BadInputError(f"the heading has two columns named {twice[0]}; rename one")
            if not self._rows:
                raise BadInputError("there are no rows under the heading")

    def parse(self, parse_row: Callable[[dict[str, str]], T]) -> list[T]:
        """`parse_row` gets the cell of each known column. Its errors are given the line."""
        parsed = []
        for line, row in self._rows:
            with self._on_line(line):
                if "".join(row[len(self._heading) :]).strip():
                    raise BadInputError("it has more cells than the heading; put quotes around a cell with a comma")
                cells = dict.fromkeys(self._known, "") | dict(zip(self._columns, map(str.strip, row), strict=False))
                if missing := [column for column in self._required if not cells[column]]:
                    raise BadInputError(f"the {missing[0]} is missing")
                parsed.append(parse_row(cells))
        return parsed

    def note(self, column: str) -> str:
        """What the column's heading says in brackets."""
        match = _match(self._heading[self._columns.index(column)]) if column in self._columns else None
        return (match and match["note"]) or ""

    def check_not_misnamed(self, column: str, otherwise: str, fits: Callable[[str], object] = bool) -> None:
        """An optional column that is missing may be there under another heading, and must not be dropped.

        `fits` is given a heading and a cell under it, joined by a space, and says whether that could be the column.
        """
        unknown = [
            repr(heading)
            for at, heading in enumerate(self._heading)
            if not self._columns[at]
            and any(row[at:] and row[at].strip() and fits(f"{heading} {row[at]}") for _, row in self._rows)
        ]
        if unknown and column not in self._columns:
            with self._on_line(self._heading_line):
                raise BadInputError(f"if {' or '.join(unknown)} is the {column}, name it {column}; if not, {otherwise}")

    def check_not_split(self, column: str, is_part: Callable[[str], object]) -> None:
        """`is_part` says whether a heading is that of a part of the column."""
        if part := next(filter(is_part, (one for one in self._heading if not self._column_of(one))), None):
            with self._on_line(self._heading_line):
                raise BadInputError(f"put the whole {column} under {column}, and remove the column {part!r}")

    def check_all_meant(self, verb: str) -> None:
        """A column of yes and no may be meant to pick some rows, or to say how to treat them."""
        for at, heading in enumerate(self._heading):
            cells = {cell for _, row in self._rows if row[at:] and (cell := row[at].strip().casefold())}
            if cells and cells <= _TICKS and not self._columns[at]:
                with self._on_line(self._heading_line):
                    raise BadInputError(
                        f"this would {verb} every row, and ignore the yes or no under {heading!r}. Keep only the rows"
                        f" that are meant, and remove that column; the columns that count are {','.join(self._known)}"
                    )

    def with_column(self, heading: str, cells: Sequence[str | None]) -> str:
        """The table as text, with one more column. Rows whose cell is None are left out."""
        text, width = io.StringIO(), len(self._heading)
        pairs = zip(self._rows, cells, strict=True)
        rows = ([*[*row, *[""] * width][:width], cell] for (_, row), cell in pairs if cell is not None)
        csv.writer(text, delimiter=self._separator, lineterminator="\n").writerows([[*self._heading, heading], *rows])
        return text.getvalue()

    def _find_heading(self) -> tuple[str, int, list[str]]:
        for separator in SEPARATORS:
            for line, row in self._read(separator, strict=False):
                if set(self._required) <= set(map(self._column_of, row)):
                    return separator, line, row
        raise BadInputError(f"{self._path} needs a heading row: {','.join(self._known)}")

    def _column_of(self, heading: str) -> str:
        match = _match(heading)
        return next((name for name in self._known if match and match["column"] in (name, f"{name}s", f"{name}es")), "")

    def _read(self, separator: str, *, strict: bool = True) -> Iterator[tuple[int, list[str]]]:
        """The rows that are not blank, each with the line on which it starts."""
        rows = csv.reader(
            io.StringIO(self._text, newline=""), delimiter=separator, skipinitialspace=True, strict=strict
        )
        line = 1
        try:
            for row in rows:
                if "".join(row).strip():
                    yield line, row
                line = rows.line_num + 1
        except csv.Error as error:
            raise BadInputError(f"{self._path}, line {line}: check its quotation marks ({error})") from None

    @contextmanager
    def _on_line(self, line: int) -> Iterator[None]:
        try:
            yield
        except BadInputError as error:
            raise BadInputError(f"{self._path}, line {line}: {error}") from None


def _match(heading: str) -> re.Match[str] | None:
    return _HEADING.fullmatch(_MAIL.sub("mail", unicodedata.normalize("NFKC", heading).casefold()))
