"""`mv` and `rm`. fsspec's own would copy where a rename will do, and delete files that have their names elsewhere."""

import asyncio
import posixpath
from itertools import compress, groupby

from fsspec.asyn import AsyncFileSystem

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.errors import IntoItselfError
from tenfold.client.directory.nesting import lies_in
from tenfold.client.directory.path import GridPath
from tenfold.errors import BadInputError
from tenfold.frontends.fsspec import patterns
from tenfold.frontends.fsspec.patterns import Match, Pair, Paths
from tenfold.frontends.links import leads_through_a_link


async def remove(system: AsyncFileSystem, path: Paths, recursive: bool, maxdepth: int | None) -> None:
    if not (paths := patterns.listed(path)):
        return
    found = await patterns.descend(system, await _own_matches(system, paths, maxdepth), False, None)
    deepest_first = sorted(patterns.outermost(found) if recursive else found, key=lambda one: -one.count("/"))
    for _depth, level in groupby(deepest_first, lambda one: one.count("/")):
        await each(level, lambda one: system._rm_file(one, recursive))


async def move(system: AsyncFileSystem, paths: Paths, to: Paths, recursive: bool, maxdepth: int | None) -> None:
    pairs = [pair for pair in await _plan(system, paths, to, recursive, maxdepth) if pair[0] != pair[1]]
    patterns.check_independent(pairs)
    sources = await each(pairs, lambda pair: system._at(pair[0]))
    await each(sources, GridPath.entry)  # None moves if one is missing.
    await each(pairs, lambda pair: system._mv_file(*pair))


async def rename(source: GridPath, target: GridPath) -> None:
    """A directory that meets another is merged into it, as copying and removing would do."""
    entry, old = await asyncio.gather(source.entry(), target.find())
    if not (old and entry.sole_name and old.kind is entry.kind is Kind.DIRECTORY and old.cap != entry.cap):
        await source.rename(target)
        return
    if await lies_in(source.grid, await target.trail(), entry):
        raise IntoItselfError(source.name)
    await each(await source.entries(), lambda child: rename(source / child.name, target / child.name))
    await source.remove()


async def _plan(system: AsyncFileSystem, given: Paths, to: Paths, recursive: bool, maxdepth: int | None) -> list[Pair]:
    """Things go where `copy` would put them, but a directory that a pattern matches alone keeps its name."""
    paths, places = system._strip_protocol(patterns.listed(given)), system._strip_protocol(patterns.listed(to))
    if paths == places or not (patterns.is_one(given) or patterns.is_one(to)):
        return patterns.one_for_one(paths, system, places)
    matches = await _own_matches(system, paths, maxdepth)
    found = await patterns.descend(system, matches, False, None)
    base = matches[0].base if patterns.is_one(given) else None
    if base is not None and not recursive:
        found = await patterns.only_files(system, found)
    found = patterns.outermost(found)
    if found == [base] and patterns.is_one(to):  # `directory/**` matches the directory too, but means its contents.
        return [(found[0], places[0])]
    return await patterns.send(given, matches, found, system, to)


async def _own_matches(system: AsyncFileSystem, paths: list[str], maxdepth: int | None) -> list[Match]:
    """A wildcard never leads into a linked directory here."""
    if maxdepth is not None:
        raise BadInputError("mv and rm take no maxdepth; name the files with a pattern")

    async def own(path: str) -> Match:
        found, base = await patterns.match(system, path)
        if base is None:
            return Match(found)
        parents = sorted({posixpath.dirname(one) for one in found} - {""})

        async def is_linked(parent: str) -> bool:
            trail = await (await system._at(parent)).trail()
            return await leads_through_a_link(system.grid.twin, trail[base.count("/") :])

        linked = set(compress(parents, await each(parents, is_linked)))
        return Match([one for one in found if posixpath.dirname(one) not in linked], base)

    return await each(paths, own)
