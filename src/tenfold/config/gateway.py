"""The roster's entry for links that open in a browser. It is a section, which every release keeps, known or not."""

import re
from collections.abc import Mapping
from contextlib import suppress

import msgspec

from tenfold.config.text import is_loopback
from tenfold.errors import BadInputError
from tenfold.protocol.membership.roster import Roster

SECTION = "gateway"
_URL = re.compile(r"(https?)://([a-z0-9.-]+|\[[0-9a-f:]+\])(?::([0-9]{1,5}))?((?:/[\w.~-]+)*)/?", re.I | re.ASCII)
_MAX_URL = 200


class Sites(msgspec.Struct, frozen=True):
    """Later releases may add fields."""

    gateway: str
    page: str


def parse_url(text: str) -> str:
    """It ends with a slash, and has nothing that would need quoting in a page or a header."""
    if not (match := _URL.fullmatch(text.strip())) or len(text) > _MAX_URL or int(match[3] or 0) >= 1 << 16:
        raise BadInputError(f"{text[:_MAX_URL]!r} is not the address of a site or folder, such as https://example.org/")
    scheme, host, port = match[1].lower(), match[2].lower(), f":{match[3]}" if match[3] else ""
    if scheme == "http" and not is_loopback(host):
        raise BadInputError(f"browsers check and decrypt files only over https, so {text!r} would not work")
    return f"{scheme}://{host}{port}{match[4].removesuffix('/index.html')}/"


def sites_in(roster: Roster) -> Sites | None:
    with suppress(msgspec.DecodeError, BadInputError):
        sites = msgspec.msgpack.decode(roster.sections.get(SECTION, b""), type=Sites)
        return Sites(parse_url(sites.gateway), parse_url(sites.page))
    return None


def naming(sections: Mapping[str, bytes], sites: Sites | None) -> dict[str, bytes]:
    """None leaves an empty section, so that merging with another copy of the cooperative's folder has one to keep."""
    return {**sections, SECTION: msgspec.msgpack.encode(sites) if sites else b""}
