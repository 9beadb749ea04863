"""Telling a member that a move has not taken something away from those with whom it was shared."""

import shlex
import sys
from contextlib import suppress
from dataclasses import replace

from tenfold.cli.places import shown
from tenfold.client.directory.nesting import is_on
from tenfold.client.directory.path import GridPath
from tenfold.errors import TenfoldError

HOME = "home"
"""The alias that the guide has a member make for their own files."""


async def share_left(source: GridPath, target: GridPath) -> GridPath | None:
    """A directory whose cap others may have, and which holds the source but not the target.

    That is one whose cap was asked for, or which is reached by a link, a bare cap or an alias other than `home:`.
    """
    if source.parent != target.parent:
        with suppress(TenfoldError):  # The move will say what is wrong.
            *above, moved = await source.trail()
            staying = await target.parent.trail()
            for depth, entry in enumerate(above if moved.cap else []):
                known = entry.given or not entry.counted if depth else source.root != HOME
                if known and not is_on(staying, entry):
                    return replace(source, names=source.names[:depth])
    return None


def say_still_shared(share: GridPath, target: GridPath) -> None:
    print(
        f"tenfold: whoever was given a cap of {shown(str(share))} may have kept the keys of what was moved out;"
        f" to take them back, run: tenfold unshare {shown(shlex.quote(str(target)))}",
        file=sys.stderr,
    )
