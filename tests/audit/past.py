"""What a file's history shows. It has only versions that were saved, in their order, and every save of a whole file.

A listing has `versions`, newest first: each an id and the names that reading it gave. It may be only the newest few.
"""

import itertools

from tests.audit.contents import FIRST

MOST_KEPT = 1024


def omissions(listings, writes, skew_s):
    """The listings of a page that lack a confirmed save. Its owner has room for all, up to the number that is kept."""
    for listing in listings:
        if sum(write.start < listing.end + skew_s for write in writes.values()) >= MOST_KEPT:
            continue
        listed = [names[0] for _, names in listing.versions]
        due = [write for write in writes.values() if write.outcome == "done" and write.end + skew_s < listing.start]
        if listing.is_complete:
            wanted = [FIRST, *(save.name for save in due)]
        else:
            oldest = writes.get(listed[-1])
            wanted = [save.name for save in due if oldest and _is_before(oldest, save, skew_s)]
        if missing := [name for name in wanted if name not in listed]:
            yield listing.name, f"the history of {listing.file} lacked {len(missing)} saves: {missing[:5]}"


def disorder(listings, writes, skew_s):
    """The listings of a page that show a save as newer than one which began after it had ended."""
    for listing in listings:
        listed = [writes[names[0]] for _, names in listing.versions if names[0] in writes]
        for newer, older in itertools.pairwise(listed):
            if _is_before(newer, older, skew_s):
                yield listing.name, f"the history of {listing.file} had {older.name} before {newer.name}"


def unsaved(listings, may_be_saved, ledger):
    """The listings with a content that the file never had. `ledger` is the last content of a file that only grows."""
    for listing in listings:
        for version, names in listing.versions:
            if not may_be_saved.issuperset(names) or (ledger is not None and names != ledger[: len(names)]):
                yield listing.name, f"{listing.file} never held what its version {version} showed"


def changed(listings, reads):
    """The listings in which a version reads otherwise than it did before."""
    contents = {read.version: read.names for read in reads if read.version}
    for listing in listings:
        for version, names in listing.versions:
            if contents.setdefault(version, names) != names:
                yield listing.name, f"version {version} of {listing.file} has changed"


def _is_before(first, second, skew_s):
    return first.outcome == "done" and first.end + skew_s < second.start
