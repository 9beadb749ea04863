"""Telling the repeat of a `cp -r SOURCE NEW` from a copy into a directory that was there before.

The first run makes NEW, so the same words would then mean NEW/SOURCE. A note in the device folder says otherwise, from
before NEW is made until a run has got to its end.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tenfold.client.local.tickets import ticket_name
from tenfold.errors import BadInputError


@contextmanager
def copying(folder: Path, places: list[str], *, target_exists: bool) -> Iterator[bool]:
    """Gives whether this is a repeat. `places` are the source and the target."""
    note = folder / (ticket_name(folder, b"\0".join(map(os.fsencode, places))) + ".copying")
    with suppress(OSError):  # The folder may be read-only.
        if not target_exists:
            note.touch(0o600)
    try:
        yield target_exists and note.exists()
    except BadInputError:  # It got to its end, and has named what it could not copy.
        _forget(note)
        raise
    _forget(note)


def _forget(note: Path) -> None:
    with suppress(OSError):
        note.unlink()
