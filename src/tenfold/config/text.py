"""Text that people write: files, names and addresses."""

import errno
import ipaddress
import re
import unicodedata
from pathlib import Path

from tenfold.errors import BadInputError

MAX_NAME_LENGTH = 80

_ADDRESS = re.compile(r"(\[[0-9a-fA-F:.]+\]|[A-Za-z0-9_][A-Za-z0-9._-]{0,252}) ?: ?([0-9]{1,5})")


def read_text(path: Path) -> str:
    return decode_text(path.read_bytes(), str(path))


def decode_text(data: bytes, source: str) -> str:
    try:
        if b"\0" not in data:
            return data.decode("utf-8-sig")
    except UnicodeDecodeError:
        pass
    raise BadInputError(f"{source} is not UTF-8 text; save it with the encoding UTF-8")


def parse_name(text: str) -> str:
    """The name of a member, a server or a zone, with its spaces and its Unicode form made regular."""
    name = " ".join(unicodedata.normalize("NFC", text).split())
    if not 0 < len(name) <= MAX_NAME_LENGTH or any(unicodedata.category(letter) in ("Cc", "Cs") for letter in name):
        raise BadInputError(f"{text!r} is not a name: that is 1 to {MAX_NAME_LENGTH} printable characters")
    return name


def parse_address(text: str) -> str:
    match = _ADDRESS.fullmatch(text.strip())
    if not match or not 0 < int(match[2]) < 1 << 16:
        raise BadInputError(f"{text!r} is not HOST:PORT, such as barn.example.org:7310 or [2001:db8::1]:7310")
    return f"{match[1].lower()}:{int(match[2])}"


def is_loopback(host: str) -> bool:
    try:
        return host.lower() == "localhost" or ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return False


def cannot_listen(address: str, error: OSError) -> str:
    causes: dict[int | None, str] = {
        errno.EADDRINUSE: "the port is in use by another program",
        errno.EADDRNOTAVAIL: "that is not an address of this machine",
        errno.EACCES: "that port needs privileges; choose one above 1023",
    }
    return f"cannot listen on {address}: {causes.get(error.errno, error.strerror or error)}"
