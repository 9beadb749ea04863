"""A stored grid as one file: a local grid's folder, with `expected.json` to say what is in it."""

import contextlib
import json
import subprocess
from pathlib import Path
from types import SimpleNamespace

from tenfold.server.membership import seat
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Store

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
FIRST, *LATER = ARCHIVES
EXPECTED_FILE = "expected.json"


def pack(folder, archive):
    options = "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=server.log"
    subprocess.run(["tar", *options, "-cJf", archive, "-C", folder, "."], check=True)


def unpack(archive, folder):
    """Returns what is expected of it."""
    folder.mkdir(parents=True)
    subprocess.run(["tar", "--no-same-owner", "-xpJf", archive, "-C", folder], check=True)
    return json.loads((folder / EXPECTED_FILE).read_bytes())


@contextlib.asynccontextmanager
async def store_of(folder, index):
    """One stopped server's store, with no others to refill it."""
    store = Store.open(FolderDisk(folder / "data" / str(index)))
    try:
        yield store
    finally:
        await store.close()


def stored_views(store):
    """What this release makes of each group's record."""
    views = {group: seat._record(SimpleNamespace(store=store), group).view for group in seat.stored_groups(store)}
    return {
        f"{group.bits}/{group.prefix}": {
            "stamp": view.stamp,
            "era": view.era,
            "generations": [*(holder.generation for holder in view.holders), view.councils[0].serial],
        }
        for group, view in views.items()
    }
