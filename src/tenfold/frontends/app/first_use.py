"""Finishing a joining, which the app does whenever the servers next answer."""

from pathlib import Path

from tenfold.client.api.grid import Grid
from tenfold.client.api.joining import UsedInvitationError, begin_as_member
from tenfold.client.directory.stored.asking import is_unmade
from tenfold.errors import UnavailableError


async def finish_joining(grid: Grid, home: Path, *, anew: bool) -> bool:
    """Makes a new member's first saves, unless they are made. Returns False if another device has come first.

    With `anew`, the member does without what that other device has.
    """
    try:
        if await is_unmade(grid.aliases.directory.file) and not await begin_as_member(home, anew=anew):
            raise UnavailableError("joining is not finished, because the servers do not answer")
    except UsedInvitationError:
        return False
    return True
