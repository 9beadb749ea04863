"""Which paths a call means, and where each of them goes.

These are fsspec's rules, with two more that keep files from being lost. A name that exists is never a pattern, so
`scan[1].txt` does not stand for `scan1.txt`. And a call that would send two files to one place changes nothing.
"""

import glob
import os
import posixpath
import unicodedata
from collections.abc import Iterable, Sequence
from itertools import takewhile
from pathlib import PurePosixPath
from typing import NamedTuple

from fsspec.asyn import AsyncFileSystem
from fsspec.utils import stringify_path

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.errors import NoSuchEntryError
from tenfold.errors import BadInputError

Paths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]
Pair = tuple[str, str]
_SLASHES = ("/", os.sep)


class Match(NamedTuple):
    paths: list[str]
    base: str | None = None
    """For a pattern, the directory that it starts from. None for a plain name."""


def is_one(paths: Paths) -> bool:
    return isinstance(paths, str | os.PathLike)


def listed(paths: Paths) -> list[str]:
    return [stringify_path(path) for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)]


async def match(system: AsyncFileSystem, path: str, maxdepth: int | None = None) -> Match:
    """The longest start of the path that exists is taken as it is written, and the rest may be a pattern."""
    base = path = system._strip_protocol(path)
    while glob.has_magic(base) and not await system._exists(base):
        base = posixpath.dirname(base)
    if base == path:
        return Match([path])
    return Match(await system._glob(glob.escape(base) + path.removeprefix(base), maxdepth=maxdepth), base)


async def expand(system: AsyncFileSystem, paths: Paths, recursive: bool, maxdepth: int | None) -> list[str]:
    return await descend(
        system, await each(listed(paths), lambda one: match(system, one, maxdepth)), recursive, maxdepth
    )


async def descend(system: AsyncFileSystem, matches: list[Match], recursive: bool, maxdepth: int | None) -> list[str]:
    """The paths that matched, and with `recursive` all that is under them."""
    if maxdepth is not None and maxdepth < 1:
        raise BadInputError("maxdepth must be at least 1")
    found: set[str] = set()
    for paths, base in matches:
        depth = maxdepth - 1 if maxdepth and base is not None else maxdepth
        if not recursive or depth == 0:
            found.update(paths)
            continue
        for path in paths if depth else outermost(paths):
            found.update(await system._find(path, maxdepth=depth, withdirs=True))
    if not found:
        raise NoSuchEntryError("nothing matches the path")  # fsspec's own error would show the cap.
    return sorted(found)


def outermost(paths: Iterable[str]) -> list[str]:
    """Those that do not lie under another."""
    every = set(paths)
    return sorted(path for path in every if every.isdisjoint(map(str, PurePosixPath(path).parents)))


async def only_files(system: AsyncFileSystem, paths: list[str]) -> list[str]:
    return [
        path for path, is_directory in zip(paths, await each(paths, system._isdir), strict=True) if not is_directory
    ]


async def plan_copy(
    source: AsyncFileSystem, paths: Paths, target: AsyncFileSystem, to: Paths, recursive: bool, maxdepth: int | None
) -> tuple[list[str], list[str]]:
    """The sources and their targets, one for one, as fsspec's `copy`, `get` and `put` take them."""
    if not is_one(paths) and not is_one(to):
        pairs = one_for_one([source._strip_protocol(path) for path in listed(paths)], target, to)
    else:
        matches = await each(listed(paths), lambda one: match(source, one, maxdepth))
        found = await descend(source, matches, recursive, maxdepth)
        if is_one(paths) and (not recursive or maxdepth is not None):
            found = await only_files(source, found)
        pairs = await send(paths, matches, found, target, to)
    return [pair[0] for pair in pairs], [pair[1] for pair in pairs]


async def send(paths: Paths, matches: list[Match], found: list[str], target: AsyncFileSystem, to: Paths) -> list[Pair]:
    """Gives each path in `found` its place in `to`. `matches` has what each of `paths` stood for."""
    if not is_one(to):
        return one_for_one(found, target, to)
    (given,) = listed(to)
    place = target._strip_protocol(given).rstrip("/")
    if not is_one(paths):  # Each goes into the directory under its own name, with whatever is under it.
        tops = set(outermost(found))
        if any("/" not in top and not top.endswith(":") for top in tops):
            raise BadInputError("a bare cap has no name to give its copy; list a target for each source")
        places = [f"{place}/{PurePosixPath(path).relative_to(_top(path, tops).parent)}" for path in found]
    elif not found:
        places = []
    elif matches[0].base is not None:
        places = _places(found, place, inside=len(found) == 1)
    else:
        inside = not listed(paths)[0].endswith(_SLASHES) and (given.endswith(_SLASHES) or await target._isdir(place))
        places = _places(found, place, inside=inside)
    return one_for_one(found, target, places)


def one_for_one(sources: list[str], target: AsyncFileSystem, to: Paths) -> list[Pair]:
    places = [target._strip_protocol(place) for place in listed(to)]
    if len(sources) != len(places):
        raise BadInputError(f"there are {len(sources)} sources and {len(places)} targets")
    senders: dict[str, str] = {}
    for source, place in zip(sources, places, strict=True):
        if senders.setdefault(unicodedata.normalize("NFC", place), source) != source:
            raise BadInputError(f"two sources would both become {posixpath.basename(place)!r}; nothing was changed")
    return list(dict.fromkeys(zip(sources, places, strict=True)))


def check_independent(pairs: Iterable[Pair]) -> None:
    """Pairs are done side by side, so none may replace what another has yet to read."""
    moving = [pair for pair in pairs if pair[0] != pair[1]]
    sources = {unicodedata.normalize("NFC", source) for source, _ in moving}
    for _, place in moving:
        if unicodedata.normalize("NFC", place) in sources:
            raise BadInputError(f"{posixpath.basename(place)!r} is both a source and a target; nothing was changed")


def _places(found: list[str], place: str, *, inside: bool) -> list[str]:
    """What the paths have in common becomes `place`, or goes `inside` it. A cap or an alias never becomes a name."""
    levels = zip(*(path.split("/") for path in found), strict=False)
    common = [names[0] for names in takewhile(lambda names: len(set(names)) == 1, levels)]
    top = "/".join(common[:-1] if inside and len(common) > 1 else common)
    return [place + path.removeprefix(top) for path in found]


def _top(path: str, tops: set[str]) -> PurePosixPath:
    return next(above for above in (PurePosixPath(path), *PurePosixPath(path).parents) if str(above) in tops)
