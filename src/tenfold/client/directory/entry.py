"""What a directory keeps under a name, and how it hides a child's write cap from those who may only read."""

import enum
import struct
from stat import S_IFDIR, S_IFLNK, S_IFREG
from typing import Self

import msgspec

from tenfold.client.directory.errors import MalformedDirectoryError, NameTooLongError, PathError
from tenfold.client.read.snapshot import Stat
from tenfold.format.caps import Cap, ReadCap, VerifyCap, WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash

MAX_TARGET_BYTES = 1023
MODE_BITS = 0o7777

_FIELDS = struct.Struct(">c?HqQQ")


class Kind(enum.Enum):
    FILE = b"f"
    DIRECTORY = b"d"
    SYMLINK = b"l"


DEFAULT_MODES = {Kind.FILE: 0o644, Kind.DIRECTORY: 0o755, Kind.SYMLINK: 0o777}
FILE_TYPES = {Kind.FILE: S_IFREG, Kind.DIRECTORY: S_IFDIR, Kind.SYMLINK: S_IFLNK}


class Entry(msgspec.Struct, frozen=True):
    name: str
    kind: Kind
    mode: int
    cap: Cap | None = None
    """As strong as the directory's own cap allows. A symlink has none."""
    target: str = ""
    """Where a symlink points."""
    owned: bool = False
    """The file was made here and has no other name, so removing the entry deletes it."""
    mtime_ns: int = 0
    sequence: int = 0
    """The version of the file for which `mtime_ns` was set. Any other has the time of its save."""
    mover: int = 0
    """The token of a move to or from here that has not finished."""

    @classmethod
    def for_cap(cls, name: str, cap: Cap, mode: int | None = None, *, owned: bool = False) -> Self:
        kind = Kind.DIRECTORY if cap.directory else Kind.FILE
        return cls(name, kind, DEFAULT_MODES[kind] if mode is None else mode, cap, owned=owned)

    @property
    def sole_name(self) -> bool:
        return self.owned and not self.mover

    @property
    def owns_file(self) -> bool:
        """Whether removing the entry leaves a plain file with no name."""
        return self.sole_name and self.kind is Kind.FILE

    def names_same(self, other: "Entry") -> bool:
        return (self.cap, self.target) == (other.cap, other.target)

    def modified_ns(self, stat: Stat) -> int:
        return self.mtime_ns if self.sequence == stat.sequence else stat.modified_ns

    def but(self, **changes: object) -> Self:
        return msgspec.structs.replace(self, **changes)

    def pack(self, parent: WriteCap) -> bytes:
        if not -(1 << 63) <= self.mtime_ns < 1 << 63:
            raise PathError("a modification time must lie between the years 1678 and 2261")
        fields = self.kind.value, self.owned, self.mode & MODE_BITS, self.mtime_ns, self.sequence, self.mover
        if isinstance(self.cap, WriteCap):
            tail = self.cap.read_cap().body + _mask(parent, self.cap.index, self.cap.body)
        else:
            tail = self.cap.body if self.cap else _pack_target(self.target)
        return _FIELDS.pack(*fields) + tail

    @classmethod
    def parse(cls, name: str, raw: bytes, parent: Cap) -> Self:
        # Whoever wrote the directory chose this name, and `cp -r` joins it to a local path.
        if name in ("", ".", "..") or "/" in name or "\0" in name:
            raise MalformedDirectoryError(f"{name!r} is not a name")
        try:
            letter, owned, mode, mtime_ns, sequence, mover = _FIELDS.unpack_from(raw)
            kind, tail = Kind(letter), raw[_FIELDS.size :]
            cap, target = (None, tail.decode()) if kind is Kind.SYMLINK else (_parse_cap(tail, kind, parent), "")
            if not cap:
                _pack_target(target)
        except (struct.error, ValueError):
            raise MalformedDirectoryError(f"the entry {name!r} cannot be decoded") from None
        return cls(name, kind, mode & MODE_BITS, cap, target, owned, mtime_ns, sequence, mover)


def _mask(parent: WriteCap, index: bytes, seed: bytes) -> bytes:
    """Hides or reveals a seed. An index belongs to one seed only, so no mask is ever used for two."""
    mask = tagged_hash("child-mask", parent.body + index)
    return (int.from_bytes(mask) ^ int.from_bytes(seed)).to_bytes(KEY_BYTES)


def _parse_cap(tail: bytes, kind: Kind, parent: Cap) -> Cap:
    directory = kind is Kind.DIRECTORY
    index, readable, masked = tail[:KEY_BYTES], tail[: ReadCap.body_bytes], tail[ReadCap.body_bytes :]
    if len(tail) == VerifyCap.body_bytes:
        return VerifyCap(index, directory=directory)
    if len(readable) != ReadCap.body_bytes or len(masked) not in (0, WriteCap.body_bytes):
        raise ValueError
    if masked and isinstance(parent, WriteCap):
        return WriteCap(_mask(parent, index, masked), directory=directory)
    return ReadCap(readable, directory=directory)


def _pack_target(target: str) -> bytes:
    try:
        raw = target.encode()
    except UnicodeEncodeError:
        raise PathError(f"the symlink target {target!r} is not valid UTF-8") from None
    if len(raw) > MAX_TARGET_BYTES:
        raise NameTooLongError(f"a symlink's target holds at most {MAX_TARGET_BYTES} bytes")
    if not raw or b"\0" in raw:
        raise PathError("a symlink's target cannot be empty or contain a zero byte")
    return raw
