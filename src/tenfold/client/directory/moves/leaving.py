"""Telling a member that a move has not taken something away from those with whom it was shared."""

import shlex
from collections.abc import Sequence

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.trees.nesting import is_on

HOME = "home"
"""The alias that joining makes for a member's own files."""


def share_left(source: Sequence[Entry], target: Sequence[Entry], *, from_home: bool = False) -> int | None:
    """The depth of a directory that is on the way to the source but not to the target, and whose cap others may have.

    That is one whose cap was asked for, or which is reached by a link, a bare cap or an alias other than `home:`.
    """
    return next(iter(shares_left(source, target, from_home=from_home)), None)


def shares_left(source: Sequence[Entry], target: Sequence[Entry], *, from_home: bool) -> list[int]:
    """The depths of all of them, the outermost first."""
    shared = (depth for depth, entry in enumerate(source) if (entry.may_be_shared if depth else not from_home))
    return [depth for depth in shared if not is_on(target, source[depth])]


def leaves_share(source: Sequence[Entry], target: Sequence[Entry], *, from_home: bool = False) -> bool | None:
    """None if it leaves a directory that may itself have left one."""
    if shares_left(source, target, from_home=from_home):
        return True
    return None if any(entry.may_have_left_share and not is_on(target, entry) for entry in source[1:]) else False


def still_shared(share: str, moved: str) -> str:
    """Anyone may have chosen the names, so they are kept from steering a terminal."""
    share, moved = (name if name.isprintable() else repr(name) for name in (share, shlex.quote(moved)))
    return (
        f"whoever was given a cap of {share} may have kept the keys of what was moved out;"
        f" to take them back, run: tenfold unshare {moved}"
    )
