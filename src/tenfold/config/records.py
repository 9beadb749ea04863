"""Small JSON files that Tenfold writes for itself, each with a format number."""

from pathlib import Path
from typing import TypeVar

import msgspec

from tenfold.config.private import write_private
from tenfold.errors import BadInputError

FORMAT = 1

T = TypeVar("T")


class _Versioned(msgspec.Struct):
    format: int


def write_record(path: Path, record: msgspec.Struct) -> None:
    fields = {"format": FORMAT, **msgspec.to_builtins(record)}
    write_private(path, msgspec.json.format(msgspec.json.encode(fields)) + b"\n")


def read_record(path: Path, kind: type[T]) -> T:
    raw = path.read_bytes()
    try:
        if msgspec.json.decode(raw, type=_Versioned).format != FORMAT:
            raise BadInputError(f"{path} needs a newer release of Tenfold")
        return msgspec.json.decode(raw, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInputError(f"{path} is damaged: {error}") from None
