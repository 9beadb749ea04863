"""Hearing from the operating system which local paths have changed."""

import asyncio
import logging
import os
from collections.abc import Callable, Iterable
from pathlib import Path

import watchfiles

from tenfold.client.directory.names import fold
from tenfold.frontends.sync.ignoring import OWN_FOLDER
from tenfold.frontends.sync.trees import TOP

log = logging.getLogger(__name__)

QUIET_MS, LONGEST_MS = 100, 1000
"""Changes are passed on after this much quiet, by when an editor has done its renaming, or else after this long."""
FLOOD = 4000
"""Among so many changes at once, the system may have dropped some."""
UNWATCHED_S = 10.0


async def watch(top: Path, on_changes: Callable[[Iterable[str]], None]) -> None:
    """For ever. While the folder cannot be watched, all of it is passed on every few seconds."""
    complained = ""
    while True:
        try:
            await _watch(top, on_changes)
        except (OSError, RuntimeError) as error:  # Such as the limit on watches, or a name that is not UTF-8.
            if complained != (complained := str(error)):
                log.warning("the folder cannot be watched, so it is scanned every %d s: %s", UNWATCHED_S, error)
        on_changes([TOP])
        await asyncio.sleep(UNWATCHED_S)


async def _watch(top: Path, on_changes: Callable[[Iterable[str]], None]) -> None:
    started, start = False, os.path.join(top, "")
    async for changes in watchfiles.awatch(
        top,
        watch_filter=None,
        debounce=LONGEST_MS,
        step=QUIET_MS,
        rust_timeout=LONGEST_MS,
        yield_on_timeout=True,
        ignore_permission_denied=True,
    ):
        if not started or len(changes) > FLOOD:
            started = True  # Only now is it certain that the watch has begun.
            on_changes([TOP])
            continue
        # A directory that a symlink leads to may be reported under the symlink's name.
        places = (os.path.join(os.path.realpath(os.path.dirname(at)), os.path.basename(at)) for _, at in changes)
        paths = {fold(place.removeprefix(start).replace(os.sep, "/")) for place in places if place.startswith(start)}
        if paths := {path for path in paths if not path.startswith(f"{OWN_FOLDER}/")}:
            on_changes(paths)
