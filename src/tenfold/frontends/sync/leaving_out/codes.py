"""Knowing a saved recovery code, or a copy of a device's keys.

A browser puts the code wherever it puts downloads, and a backup of a home folder has the keys. Colleagues may share
either place.
"""

from contextlib import suppress

import msgspec

from tenfold.config.invitations import Invitation
from tenfold.config.keys import Keys
from tenfold.errors import BadInputError
from tenfold.format.deed import Role
from tenfold.frontends.sync.disk.content import open_file
from tenfold.frontends.sync.trees import HOLDS_CODE, HOLDS_KEYS

MOST_BYTES = 64 << 10


def check_no_secret(place: str, size: int) -> None:
    if size > MOST_BYTES:
        return
    with open_file(place) as file:
        content = file.read(MOST_BYTES)
    if _has_code(content):
        raise BadInputError(HOLDS_CODE)
    with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        if msgspec.json.decode(content, type=Keys).secret:
            raise BadInputError(HOLDS_KEYS)


def _has_code(content: bytes) -> bool:
    for part in content.replace(b"\0", b"").lower().split(b"tenfold1code")[1:]:  # It may be UTF-16.
        with suppress(BadInputError):
            if Invitation.parse(f"tenfold1code{part.decode(errors='ignore')}", Role.MEMBER).keys.secret:
                return True
    return False
