"""A volunteer's settings: lines of `name = value`, read as forgivingly as is safe."""

import contextlib
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from tenfold.config.text import is_loopback, parse_address, read_text
from tenfold.config.units import parse_rate, parse_size, show_size
from tenfold.errors import BadInputError

SETTINGS_FILE = "server.conf"
SMALLEST_DISK_BYTES = 10**6
SMALLEST_BANDWIDTH_BYTES_S = 10**4
NEEDED_BANDWIDTH_BYTES_S = 125_000
"""A new server must give this much. One that was set up with less still starts, since its shares are needed."""
SMALLEST_TRAFFIC_BYTES = 100 * 10**9
"""Upkeep, and repair that is slowed as far as it can be, take two thirds of that."""
LAST_RENEWAL_DAY = 28


class Settings(msgspec.Struct, frozen=True):
    data: Path
    listen: str
    address: str | None = None
    disk_bytes: int | None = None
    bandwidth_bytes_s: int | None = None
    mount: Path | None = None
    metrics: str | None = None
    asks_router: bool = True
    traffic_bytes: int | None = None
    renewal_day: int = 1
    is_log_apart: bool = False


class Setting(NamedTuple):
    field: str
    parse: Callable[[str], object]
    meaning: str

    def check(self, text: str) -> str:
        """The text as it was, if it is a good value."""
        self.parse(text)
        return " ".join(text.split())


def parse_disk(text: str) -> int:
    if (size := parse_size(text)) < SMALLEST_DISK_BYTES:
        raise BadInputError(f"{text!r} is only {size} bytes; give a unit, as in 500 GB")
    return size


def _parse_bandwidth(text: str) -> int | None:
    if text.lower() == "unlimited":
        return None
    if (rate := parse_rate(text)) < SMALLEST_BANDWIDTH_BYTES_S:
        raise _too_slow(text)
    return rate


def check_new_bandwidth(text: str) -> None:
    if 0 < (_parse_bandwidth(text) or 0) < NEEDED_BANDWIDTH_BYTES_S:
        raise _too_slow(text)


def _too_slow(text: str) -> BadInputError:
    return BadInputError(
        f"{text!r} is too slow: a grid needs at least {NEEDED_BANDWIDTH_BYTES_S * 8e-6:g} Mbit/s of each server, since"
        " large saves wait for it and small ones cannot be slowed; to bound a month's total, set 'traffic'"
    )


def _parse_traffic(text: str) -> int | None:
    if text.lower() == "unlimited":
        return None
    if (size := parse_size(re.sub(r"(?i)(/ ?| a | per )month$", "", text))) < SMALLEST_TRAFFIC_BYTES:
        raise BadInputError(
            f"{text!r} is too little: a server needs {show_size(SMALLEST_TRAFFIC_BYTES)} a month in the quietest grid;"
            " write 'unlimited' for no limit"
        )
    return size


def _parse_day(text: str) -> int:
    if not (re.fullmatch("[0-9]{1,2}", text) and 1 <= int(text) <= LAST_RENEWAL_DAY):
        raise BadInputError(f"{text!r} is not a day that every month has; give a number from 1 to {LAST_RENEWAL_DAY}")
    return int(text)


def _parse_router(text: str) -> bool:
    if text.lower() not in ("ask", "off"):
        raise BadInputError(f"{text!r} is neither 'ask' nor 'off'")
    return text.lower() == "ask"


def _parse_log(text: str) -> bool:
    if text.lower() not in ("here", "data"):
        raise BadInputError(f"{text!r} is neither 'here' nor 'data'")
    return text.lower() == "here"


def _parse_path(text: str) -> Path:
    if text.startswith("~") and text[1:2] not in ("", "/"):
        raise BadInputError(f"write out {text!r} in full")
    return Path(text).expanduser()


SETTINGS = {
    "data": Setting("data", _parse_path, "the folder for shares"),
    "mount": Setting("mount", _parse_path, "the server will not start unless a disk is mounted here"),
    "log": Setting(
        "is_log_apart",
        _parse_log,
        "where new saves go first: 'here', beside the settings, if that is an SSD, or 'data' (default: data)",
    ),
    "disk": Setting("disk_bytes", parse_disk, "how much disk to give, such as 2 TB (default: as in the roster)"),
    "bandwidth": Setting(
        "bandwidth_bytes_s", _parse_bandwidth, "the limit for bulk traffic each way, such as 10 Mbit/s"
    ),
    "traffic": Setting("traffic_bytes", _parse_traffic, "the limit for a month, both ways together, such as 500 GB"),
    "renewal": Setting("renewal_day", _parse_day, "the day on which a month of traffic begins, in UTC (default: 1)"),
    "listen": Setting("listen", parse_address, "HOST:PORT to listen on"),
    "address": Setting("address", parse_address, "HOST:PORT at which others reach it (default: as in the roster)"),
    "router": Setting(
        "asks_router", _parse_router, "'ask' a home's router to forward the port, or 'off' (default: ask)"
    ),
    "metrics": Setting("metrics", parse_address, "HOST:PORT for Prometheus, such as 127.0.0.1:9310 (default: off)"),
}
REQUIRED = ("data", "listen")

_QUOTES = "\"'\u201c\u201d\u2018\u2019"
_LINE = re.compile(
    rf"""(?P<name>[\w -]+?) \s* [=:] \s*
    (?: [{_QUOTES}] (?P<quoted>.*?) [{_QUOTES}] \s* (?:[#;].*)? | (?P<plain>.*?) (?:(?<=\s)[#;].*)? )""",
    re.VERBOSE,
)


def read_settings(folder: Path) -> Settings:
    path = folder / SETTINGS_FILE
    return parse_settings(read_text(path), path)


def parse_settings(text: str, path: Path) -> Settings:
    """Relative paths start from the folder of the settings file."""
    values: dict[str, Any] = {}
    seen: dict[str, int] = {}
    for number, line in enumerate(map(str.strip, text.splitlines()), 1):
        if not line or line[0] in "#;":
            continue
        try:
            name, value = _split(line)
            if value and seen.setdefault(name, number) != number:
                raise BadInputError(f"{name} is already set on line {seen[name]}")
            if value:
                parsed = SETTINGS[name].parse(value)
                values[SETTINGS[name].field] = path.parent / parsed if isinstance(parsed, Path) else parsed
        except BadInputError as error:
            raise BadInputError(f"{path}, line {number}: {error}") from None
    for name in REQUIRED:
        if name not in seen:
            raise BadInputError(f"{path} needs a line '{name} = ...': {SETTINGS[name].meaning}")
    return Settings(**values)


def format_settings(values: dict[str, str]) -> str:
    """A settings file that explains each line, with the unset ones commented out."""
    lines = ["# Settings of a Tenfold server. Restart it after a change."]
    for name, setting in SETTINGS.items():
        value = values.get(name)
        lines += ["", f"# {setting.meaning}", _line(name, value) if value else f"# {name} ="]
    return "\n".join(lines) + "\n"


def default_listen(address: str) -> str:
    """Every interface, because a home server's public address is its router's. A loopback address stays as it is."""
    host, _, port = address.rpartition(":")
    if is_loopback(host):
        return address
    is_ipv4 = host.replace(".", "").isdigit()  # A name may have addresses of either kind, and [::] takes both.
    return f"0.0.0.0:{port}" if is_ipv4 else f"[::]:{port}"


def _line(name: str, value: str) -> str:
    for line in (f"{name} = {value}", f'{name} = "{value}"'):
        with contextlib.suppress(BadInputError):
            if line.isprintable() and _split(line) == (name, value):
                return line
    raise BadInputError(f"{value!r} cannot be written in a settings file; choose a plainer name")


def _split(line: str) -> tuple[str, str]:
    match = _LINE.fullmatch(line)
    if not match:
        raise BadInputError("expected 'name = value'")
    name = match["name"].lower()
    if name not in SETTINGS:
        raise BadInputError(f"there is no setting {match['name']!r}; there are {', '.join(SETTINGS)}")
    if match["quoted"] is None and match["plain"].startswith(tuple(_QUOTES)):
        raise BadInputError("the quotation mark is not closed")
    return name, match["plain"].strip() if match["quoted"] is None else match["quoted"]
