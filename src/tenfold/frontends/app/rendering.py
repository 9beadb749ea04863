"""Templates, and how addresses, places, times and errors are written in them. Every value is escaped."""

import hashlib
import re
from urllib.parse import urlencode

import jinja2

from tenfold.base.secrets import without_secrets
from tenfold.base.times import local, show_time
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.names import MAX_NAME_BYTES
from tenfold.client.directory.path import GridPath
from tenfold.config.units import show_size
from tenfold.errors import TenfoldError
from tenfold.frontends.app.wording import for_the_app
from tenfold.frontends.sync.reporting.health import printable

_ENDING = re.compile(r"(\.tar)?\.(?!\d+\Z)\w{1,16}\Z")


def render(template: str, /, **values: object) -> str:
    return printable(_templates.get_template(f"{template}.html").render(values))


def link(page: str, /, **query: object) -> str:
    """Relative, so that it keeps the secret. Names travel here and not in forms, which would alter their line ends.

    A page may be days old. So a pinned place takes its pin along, to every page but the one that only looks at it.
    """
    if isinstance(place := query.get("at"), GridPath) and page != "files":
        query["meant"] = place.pin
    given = {name: str(value) for name, value in query.items() if value}
    return f"./{page}?{urlencode(given, errors='backslashreplace')}".removesuffix("?")


def mark_of(shown: object) -> str:
    """For an address, so that the answer to a question holds only for what that showed."""
    return hashlib.sha256(ascii(shown).encode()).hexdigest()[:16]


def explained(error: Exception) -> str:
    if isinstance(error, OSError) and not isinstance(error, TenfoldError):
        return without_secrets(f"{error.filename or 'this computer'}: {error.strerror or error}")
    return without_secrets(str(error) or type(error).__name__)


def sentence(text: str) -> str:
    text = for_the_app(text)
    return text and text[0].upper() + text[1:].removesuffix(".") + "."


def name_of(place: GridPath) -> str:
    return place.name or ("My files" if place.root == HOME else str(place).removesuffix(":"))


def marked(name: str, words: str) -> str:
    """The name with these words before its ending, and cut short if need be. `v1.2` has no ending."""
    ending = found[0] if (found := _ENDING.search(name, 1)) else ""
    tail = f" ({words}){ending}"
    return name.removesuffix(ending).encode()[: MAX_NAME_BYTES - len(tail.encode())].decode(errors="ignore") + tail


def _way_to(place: GridPath) -> list[GridPath]:
    return [GridPath(place.grid, place.root, place.names[:depth]) for depth in range(len(place.names) + 1)]


_templates = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__), autoescape=True, undefined=jinja2.StrictUndefined, auto_reload=False
)
_templates.globals["link"] = link
_templates.filters |= {
    "size": show_size,
    "sentence": sentence,
    "name": name_of,
    "way": _way_to,
    "whereabouts": lambda place: " / ".join(map(name_of, _way_to(place))),
    "time": lambda time_us: show_time(time_us).replace("T", " "),
    "date": lambda moment: f"{local(moment):%Y-%m-%d %H:%M}",
    "counted": lambda count, noun: f"{count:,} {noun}{'s' * (count != 1)}",
}
