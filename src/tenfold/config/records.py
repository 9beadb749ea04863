"""Small JSON files that Tenfold writes for itself, each with a format number and a checksum.

Files from before 0.3.0 have no checksum. An unknown field is therefore damage: it may be the checksum's own name.
"""

from pathlib import Path
from typing import Any, TypeVar

import msgspec

from tenfold.config.private import write_private
from tenfold.config.text import MAX_FILE_BYTES, read_bounded
from tenfold.errors import BadInputError
from tenfold.format.crypto import tagged_hash

FORMAT = 1

T = TypeVar("T", bound=msgspec.Struct)


def write_record(path: Path, record: msgspec.Struct) -> None:
    fields = {"format": FORMAT, **msgspec.to_builtins(record)}
    write_private(path, msgspec.json.format(msgspec.json.encode(fields | {"checksum": _checksum(fields)})) + b"\n")


def read_record(path: Path, kind: type[T], max_bytes: int = MAX_FILE_BYTES) -> T:
    fields = _fields(path, max_bytes)
    if "checksum" in fields and fields.pop("checksum") != _checksum(fields):
        raise damaged(path, "its checksum does not match")
    try:
        if msgspec.convert(fields.pop("format", None), int) != FORMAT:
            raise BadInputError(f"{path} needs a newer release of Tenfold")
        if fields.keys() - set(kind.__struct_fields__):
            raise damaged(path, "it has an unknown field")
        return msgspec.convert(fields, kind)
    except msgspec.ValidationError as error:
        raise damaged(path, error) from None


def has_checksum(path: Path) -> bool:
    return "checksum" in _fields(path, MAX_FILE_BYTES)


def damaged(path: Path, cause: object) -> BadInputError:
    return BadInputError(f"{path} is damaged: {cause}")


def _fields(path: Path, max_bytes: int) -> dict[str, Any]:
    try:
        return msgspec.json.decode(read_bounded(path, max_bytes), type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise damaged(path, error) from None


def _checksum(fields: dict[str, Any]) -> str:
    return tagged_hash("record", msgspec.json.encode(fields, order="sorted"))[:16].hex()
