"""A large document that changes a little at a time, with the patches that lead to it from its last few editions.

A patch is the new edition, compressed by Zstandard with the old one as its dictionary. One that was compressed with no
dictionary fits any edition, so the whole document is only the largest patch.

Patches are never trusted. Whoever applies some checks the result as if it had come whole, and then makes a patch of
their own to pass on. So a liar can neither change the document nor make honest servers send more than it takes.
"""

from collections.abc import Sequence
from functools import cached_property

import msgspec
import zstandard

from tenfold.format.crypto import tagged_hash
from tenfold.format.refusal import Reason, Refusal

NAME_BYTES = 8
MAX_STEPS = 64
MAX_EDITION_BYTES = 2 << 20
"""Each must fit one message."""
MAX_REBUILT_BYTES = 16 << 20
"""What one series of patches may unfold to in all, since a few bytes can unfold to many."""

_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(9, window_log=23, hash_log=20, write_checksum=1)
"""The window takes in two editions of the largest size. Higher levels gain a twentieth, in ten times the time."""


class Step(msgspec.Struct, frozen=True, array_like=True):
    base: bytes
    """The name of the edition that the patch applies to."""
    patch: bytes
    rebuilt_bytes: int


class Edition:
    def __init__(self, raw: bytes = b"", steps: tuple[Step, ...] = ()) -> None:
        self.raw = raw
        self.steps = steps

    @cached_property
    def name(self) -> bytes:
        return tagged_hash("edition", self.raw)[:NAME_BYTES]

    @cached_property
    def whole(self) -> bytes:
        return _patch(b"", self.raw)

    def then(self, raw: bytes) -> "Edition":
        """The next edition. The oldest steps are dropped once the whole document would cost about as little."""
        if not self.raw:
            return Edition(raw)
        steps = (*self.steps, Step(self.name, _patch(self.raw, raw), len(raw)))[-MAX_STEPS:]
        while (
            sum(step.rebuilt_bytes for step in steps) > MAX_REBUILT_BYTES
            or sum(len(step.patch) for step in steps) > len(raw) // 6
        ):
            steps = steps[1:]
        return Edition(raw, steps)

    def patches_from(self, name: bytes) -> tuple[bytes, ...]:
        """What makes this edition out of the one so named."""
        start = {step.base: at for at, step in enumerate(self.steps)}.get(name)
        return (self.whole,) if start is None else tuple(step.patch for step in self.steps[start:])


def rebuilt(raw: bytes, patches: Sequence[bytes]) -> bytes:
    """What the patches make of a document. Nothing vouches for it yet."""
    room = MAX_REBUILT_BYTES
    try:
        for patch in patches:
            if not 0 <= zstandard.frame_content_size(patch) <= min(room, MAX_EDITION_BYTES):
                raise Refusal(Reason.MALFORMED, "these changes unfold to too much")
            raw = zstandard.ZstdDecompressor(_dictionary(raw)).decompress(patch)
            room -= len(raw)
    except zstandard.ZstdError:
        raise Refusal(Reason.MALFORMED, "these changes are damaged, or were made to something else") from None
    return raw


def _patch(old: bytes, new: bytes) -> bytes:
    return zstandard.ZstdCompressor(dict_data=_dictionary(old), compression_params=_PARAMETERS).compress(new)


def _dictionary(raw: bytes) -> zstandard.ZstdCompressionDict | None:
    return zstandard.ZstdCompressionDict(raw, zstandard.DICT_TYPE_RAWCONTENT) if raw else None
