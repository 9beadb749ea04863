"""When a deletion on the grid may be the end of a whole share, so that the folder has its member's last copies.

The notice of `client/directory/removal/notices.py` says so, but release 0.6.0 gives none, and it is lifted if one file
that was saved meanwhile brings the share back. Nothing else on the grid lasts: any reader drops the discarded rows, and
the share is deleted last, if its remover lives that long. What does last is that the share has been *swept*: it has
lost at least half of its files, or a good part of one batch of names.

The folder then marks those files in its record, before it adds or removes any other. It deletes a marked file only
while the grid still has it, in a trash or elsewhere.
"""

from collections.abc import Callable

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.removal.removing import BATCH_ENTRIES
from tenfold.frontends.sync.trees import Synced, Tree

DELETED_FOR_GOOD = (
    "it has been deleted for good, so this copy may be the last. Delete it here too, or rename it to have it saved"
)


def is_swept(share: str, synced: Tree[Synced], is_gone: Callable[[str], bool]) -> bool:
    files = [path for path in synced.under(share) if synced[path].remote.kind is Kind.FILE]
    names = sum(map(is_gone, synced.children(share)))
    return 2 * sum(map(is_gone, files)) >= len(files) or 2 * names >= BATCH_ENTRIES
