"""The directories that one was made from by `unshare`. This lets a synced folder tell its own from a stranger's.

A section of the header has a hash of each one's index, the latest first. It is masked, so servers cannot link them.
"""

from tenfold.format.caps import Cap
from tenfold.format.crypto import tagged_hash, xor

MOST_ANCESTORS = 16
_HASH_BYTES = 16


def for_copy(section: bytes, old: Cap, new: Cap) -> bytes:
    """The section for `new`, given that of `old`."""
    return b"".join(_masked([_hash(old.index), *_opened(section, old)][:MOST_ANCESTORS], new))


def descends(section: bytes, directory: Cap, index: bytes) -> bool:
    """Whether the directory that has this section was made from the one with that index."""
    return _hash(index) in _opened(section, directory)


def _hash(index: bytes) -> bytes:
    return tagged_hash("ancestor", index)[:_HASH_BYTES]


def _opened(section: bytes, directory: Cap) -> list[bytes]:
    starts = range(0, len(section) - _HASH_BYTES + 1, _HASH_BYTES)
    return _masked([section[at : at + _HASH_BYTES] for at in starts], directory)


def _masked(hashes: list[bytes], directory: Cap) -> list[bytes]:
    key = directory.read_cap().read_key
    return [xor(one, tagged_hash("ancestor-mask", key + bytes([at]))[:_HASH_BYTES]) for at, one in enumerate(hashes)]
