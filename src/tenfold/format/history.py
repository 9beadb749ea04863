"""The section of a header that says which earlier versions to keep. `protocol/file/keeping.py` has the rules."""

import struct

import msgspec

from tenfold.format.refusal import Reason, Refusal

NAME_BYTES = 8
"""A version is named by the start of its id. Only the file's writers could make two alike."""
NO_NAME = bytes(NAME_BYTES)

WHOLE = 1
"""The file was saved as a whole, so this version is to be kept in its turn."""
AUTHOR_CHANGED = 2
"""In this version's minute, one has already been kept for a change of author."""
UNREFUSED = 4
"""It is of a directory or a restore, and is not refused for the sake of guarded versions."""
STEP = 8
"""The file is being written anew, in several saves. This one is to be kept unless the next is a further step."""

_FIELDS = struct.Struct(f">BBQ{NAME_BYTES}s")
_SINCE_BYTES = 8
_MAX_BYTES = 64
"""A later release may add fields, and flags."""


class History(msgspec.Struct, frozen=True, gc=False):
    flags: int
    days: int
    """For how long this version stays once it has been replaced, if it is kept. No later one can shorten that."""
    time_us: int
    """Of the save, by the writer's clock. A program can set the time of modification, but not this."""
    kept: bytes
    """The name of the newest ancestor that is to be kept."""
    since: int = 0
    """Versions with lower numbers are erased."""

    def pack(self) -> bytes:
        fields = _FIELDS.pack(self.flags, self.days, self.time_us, self.kept)
        return fields + self.since.to_bytes(_SINCE_BYTES) if self.since else fields

    @staticmethod
    def parse(raw: bytes) -> "History":
        if not _FIELDS.size <= len(raw) <= _MAX_BYTES:
            raise Refusal(Reason.MALFORMED, "the header's section on history has the wrong length")
        flags, days, time_us, kept = _FIELDS.unpack_from(raw)
        return History(flags, days, time_us, kept, int.from_bytes(raw[_FIELDS.size : _FIELDS.size + _SINCE_BYTES]))
