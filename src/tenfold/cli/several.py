"""Doing one thing to each of a command's paths."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from tenfold.cli.places import shown
from tenfold.client.directory.concurrency import NAMES_AT_ONCE, each
from tenfold.client.directory.path import GridPath
from tenfold.errors import BadInputError, TenfoldError


async def for_each(paths: list[GridPath], change: Callable[[GridPath], Awaitable[object]]) -> None:
    """Side by side, unless one could lie under another. An error is about one path, and says how the rest did."""
    failures: dict[GridPath, TenfoldError] = {}
    done = 0

    async def attempt(path: GridPath) -> None:
        nonlocal done
        try:
            await change(path)
            done += 1
        except TenfoldError as error:
            failures[path] = error
            if not isinstance(error, BadInputError):
                raise  # The others would most likely wait as long, and fail too.

    side_by_side = len({(path.root, len(path.names)) for path in paths}) == 1
    with suppress(TenfoldError):
        await each(paths, attempt, NAMES_AT_ONCE if side_by_side else 1)
    if failures:
        path, error = max(failures.items(), key=lambda failure: failure[1].exit_code)
        if len(paths) > 1:
            error.args = (f"{shown(str(path))}: {error}; {done} of the {len(paths)} were done",)
        raise error
