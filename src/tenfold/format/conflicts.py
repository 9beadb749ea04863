"""A header's list of the twins that a save displaced, and the files that keep their content.

Only a write cap leads to those files, since they may have text that the file's readers were never meant to see.
"""

from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash

NAME_BYTES = 8
"""A conflict's name is the start of the twin's id."""
MAX_CONFLICTS = 16
"""As many as fit in a header beside all its other sections at their longest."""
LIST_MARK = b"\xff\xff"


def names_in(section: bytes) -> list[bytes]:
    return [section[at : at + NAME_BYTES] for at in range(0, len(section), NAME_BYTES)]


def name_of_list(section: bytes) -> bytes:
    """A list that is full moves to a file of its own. That file's name then comes first in the next list."""
    return LIST_MARK + tagged_hash("conflict-list", section)[: NAME_BYTES - len(LIST_MARK)]


def cap_of(file: WriteCap, name: bytes) -> WriteCap:
    return WriteCap(tagged_hash("conflict", file.body + name))
