"""Knowing a saved recovery code. A browser puts that wherever it puts downloads, which colleagues may share."""

from contextlib import suppress

from tenfold.config.invitations import Invitation
from tenfold.errors import BadInputError
from tenfold.format.deed import Role
from tenfold.frontends.sync.disk.content import open_file

MOST_BYTES = 64 << 10


def holds_recovery_code(place: str, size: int) -> bool:
    if size <= MOST_BYTES:
        with open_file(place) as file:
            parts = file.read(MOST_BYTES).replace(b"\0", b"").lower().split(b"tenfold1code")[1:]  # It may be UTF-16.
        for part in parts:
            with suppress(BadInputError):
                if Invitation.parse(f"tenfold1code{part.decode(errors='ignore')}", Role.MEMBER).keys.secret:
                    return True
    return False
