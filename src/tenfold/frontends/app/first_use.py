"""Which of two devices that have joined with one invitation is the member's.

Each makes a secret of its own, so neither could see the other's files. Before its first saves, a device therefore
makes a *claim*: a small file whose cap follows from the invitation alone, and which only one of them can make. Once
those saves are made it deletes the claim, since the member's usage then shows that the invitation is used.
"""

from contextlib import suppress
from pathlib import Path

from tenfold.client.api.grid import Grid
from tenfold.client.api.joining import begin_as_member
from tenfold.client.api.usage import own_usage
from tenfold.client.directory.stored.asking import is_unmade
from tenfold.config.keys import Keys, read_keys
from tenfold.errors import DeletedError, TenfoldError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.deed import Role


async def finish_joining(grid: Grid, home: Path, *, anew: bool) -> bool:
    """Makes a new member's first saves, unless they are made. Returns False if another device has come first.

    With `anew`, the member does without what that other device has.
    """
    aliases, keys = grid.aliases.directory.file, read_keys(home, Role.MEMBER)
    if not await is_unmade(aliases):
        return True
    if not (anew or await _claim(grid, keys)):
        return not await is_unmade(aliases)  # A command on this device may have finished it meanwhile.
    if not await begin_as_member(home):
        raise UnavailableError("joining is not finished, because the servers do not answer")
    with suppress(TenfoldError):
        await grid.file(_claim_cap(keys)).delete()
    return True


async def _claim(grid: Grid, keys: Keys) -> bool:
    file, mine = grid.file(_claim_cap(keys)), tagged_hash("joining-claim", keys.secret)
    try:
        if await is_unmade(file):
            if (await own_usage(grid.peers)).used_bytes:
                return False
            await grid.create(mine, cap=_claim_cap(keys), history=False)
        return await file.read() == mine
    except DeletedError:
        return False


def _claim_cap(keys: Keys) -> WriteCap:
    return WriteCap(tagged_hash("joining", keys.seed))
