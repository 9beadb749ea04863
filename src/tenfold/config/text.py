"""Text that people write: files, names and addresses."""

import errno
import ipaddress
import re
import unicodedata
from pathlib import Path
from typing import BinaryIO

from tenfold.errors import BadInputError

MAX_NAME_LENGTH = 80
MAX_FILE_BYTES = 8 * 10**6
"""Of keys, settings, a code or a roster."""
MAX_LIST_BYTES = 200 * 10**6
"""Of a file with a row for each member."""

_ADDRESS = re.compile(r"(\[[0-9a-fA-F:.]+\]|[A-Za-z0-9_][A-Za-z0-9._-]{0,252}) ?: ?([0-9]{1,5})")


def read_bounded(path: Path, max_bytes: int = MAX_FILE_BYTES) -> bytes:
    with path.open("rb") as file:
        return read_stream(file, str(path), max_bytes)


def read_stream(file: BinaryIO, source: str, max_bytes: int = MAX_FILE_BYTES) -> bytes:
    """All of it. Something endless or huge, given by mistake, is refused before it fills the memory."""
    if len(data := file.read(max_bytes + 1)) > max_bytes:
        raise BadInputError(f"{source} has more than {max_bytes // 10**6} MB, so it is not the right file")
    return data


def read_text(path: Path, max_bytes: int = MAX_FILE_BYTES) -> str:
    return decode_text(read_bounded(path, max_bytes), str(path))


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
