"""What `get` makes in a local folder. Others choose the names and symlinks, and neither may lead out of it."""

import os
from pathlib import PurePath

from tenfold.base import system
from tenfold.client.directory.errors import PathError
from tenfold.errors import BadInputError
from tenfold.frontends.local_names import LocalNames


def check_inside(top: str, targets: list[str]) -> None:
    """On Windows, a name may hold a path of its own."""
    if not all(PurePath(os.path.abspath(target)).is_relative_to(top) for target in targets):
        raise BadInputError("a name on the grid would lead out of the target folder; nothing was copied")
    names = LocalNames()
    for target in map(PurePath, targets):
        for step in (target, *target.parents):
            if len(step.parts) > len(PurePath(top).parts):
                names.take(str(step.parent), step.name)
                if step != target:
                    check_no_symlink(str(step))


def check_no_symlink(path: str) -> None:
    """An earlier copy may have made it."""
    if os.path.islink(path):
        raise PathError(f"{path} is a symlink, and nothing is written through one")


def make_symlink(path: str, destination: str) -> None:
    """In one step, so that what has the name stays if that fails."""
    scratch = os.path.join(os.path.dirname(path), f".tenfold-{os.urandom(6).hex()}")
    os.symlink(destination, scratch)
    try:
        system.replace(scratch, path)
    except OSError:
        os.unlink(scratch)
        raise
