"""A server whose roster lacks a feature that this release always uses. It leaves its data folder closed."""

from contextlib import closing, suppress

from tenfold.admin.census import Census
from tenfold.config.keys import ROSTER_FILE, keep_roster
from tenfold.config.server import ServerFolder, load_server
from tenfold.errors import RefusedError, UnavailableError
from tenfold.protocol.wire.features import REQUIRED


async def with_required_features(folder: ServerFolder) -> ServerFolder:
    """The folder, with a newer roster from the other servers if it needs one. Raises if they have none."""
    if REQUIRED.issubset(folder.roster.features):
        return folder
    book = folder.book()
    book.needs_quotas = True
    with closing(Census(folder.identity)) as census, suppress(UnavailableError):
        await census.exchange_news(book)
    if lacking := ", ".join(sorted(REQUIRED.difference(book.roster.features))):
        raise RefusedError(
            f"the roster lacks {lacking}, which this release needs, so the data folder was left untouched. The keeper"
            " must run 'tenfold coop enable', with --stopped if the servers are. Then copy the new roster to"
            f" {folder.path / ROSTER_FILE}, or start this server once another runs with it"
        )
    keep_roster(folder.path, book.roster, book.file())
    return load_server(folder.path)
