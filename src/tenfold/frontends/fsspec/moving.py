"""`mv` and `rm`. fsspec's own would copy where a rename will do, and delete files that have their names elsewhere."""

import asyncio
import posixpath
from collections import Counter
from collections.abc import Container
from contextlib import nullcontext
from itertools import compress, groupby
from typing import NamedTuple

from fsspec.asyn import AsyncFileSystem

from tenfold.client.directory import databases
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import IntoItselfError
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.trees.nesting import lies_in
from tenfold.errors import BadInputError
from tenfold.format.caps import Cap
from tenfold.frontends.fsspec import patterns
from tenfold.frontends.fsspec.addresses import Slot, Targets, slots
from tenfold.frontends.fsspec.patterns import Match, Pair, Paths
from tenfold.frontends.links import leads_through_a_link


async def remove(system: AsyncFileSystem, path: Paths, recursive: bool, maxdepth: int | None) -> None:
    if not (paths := patterns.listed(path)):
        return
    matches = await _own_matches(system, paths, maxdepth)
    found = set(await patterns.descend(system, matches, False, None))
    # Removing a bare cap deletes it for good, with its trash. So a directory that has no name here is only emptied.
    for given, (matched, base) in zip(paths, matches, strict=True):
        for top in [one for one in matched if "/" not in one]:
            if base is not None:
                found.discard(top)
            elif given.endswith("/"):
                raise BadInputError("a name is missing after the slash; nothing was removed")
            elif recursive and not top.endswith(":") and await system._isdir(top):
                found = found - {top} | set(await system._ls(top, detail=False))
    deepest_first = sorted(patterns.outermost(found) if recursive else found, key=lambda one: -one.count("/"))
    for _depth, level in groupby(deepest_first, lambda one: one.count("/")):
        await each(level, lambda one: system._rm_file(one, recursive))


async def move(system: AsyncFileSystem, paths: Paths, to: Paths, recursive: bool, maxdepth: int | None) -> None:
    pairs = [pair for pair in await _plan(system, paths, to, recursive, maxdepth) if pair[0] != pair[1]]
    patterns.check_independent(pairs)
    places = await each(pairs, lambda pair: asyncio.gather(*map(system._at, pair)))
    _check_apart([step for steps in await each(places, lambda pair: _steps(*pair)) for step in steps])
    targets = Targets(target for _, target in pairs)
    await databases.in_pairs(
        [target for _, target in pairs],
        lambda turn: each(turn, lambda at: system._mv_file(*pairs[at], targets=targets)),
    )


async def rename(source: GridPath, target: GridPath, also: Container[str] = ()) -> None:
    """A directory that meets another is merged into it, as copying and removing would do."""
    entry, old = await asyncio.gather(source.entry(), target.find())
    if not _merges(entry, old):
        holder = await target.holder() if old else None
        async with databases.replacing(target.grid, holder, old, old.name, also) if old else nullcontext():
            await source.rename(target)
        return
    if await lies_in(source.grid, await target.trail(), entry):
        raise IntoItselfError(source.name)
    names = [child.name for child in await source.entries()]
    moving = set(map(fold, names))
    await databases.in_pairs(
        names, lambda turn: each(turn, lambda at: rename(source / names[at], target / names[at], moving))
    )
    await source.remove()


def _merges(entry: Entry, old: Entry | None) -> bool:
    return bool(old and entry.sole_name and old.kind is entry.kind is Kind.DIRECTORY and old.cap != entry.cap)


class _Step(NamedTuple):
    """One name that moves, or one directory that is merged into another."""

    entry: Entry
    source: Slot
    way: list[Slot]
    """To the target, which is the last."""
    through: list[Cap | None]
    """What lies on that way now."""
    merges: bool


async def _steps(source: GridPath, target: GridPath) -> list[_Step]:
    """Raises if the source is missing."""

    async def down(entry: Entry, slot: Slot, old: Entry | None, way: list[Slot], caps: list[Cap | None]) -> list[_Step]:
        steps = [_Step(entry, slot, way, caps, _merges(entry, old))]
        if entry.cap and old and old.cap and steps[0].merges:
            children = await source.grid.path(entry.cap).entries()
            met = await Directory(source.grid, old.cap).get_each([child.name for child in children])
            for child, other in zip(children, met, strict=True):
                here, there = ((cap.index, (fold(child.name),)) for cap in (entry.cap, old.cap))
                steps += await down(child, here, other, [*way, there], [*caps, other.cap if other else None])
        return steps

    trail, reached = await asyncio.gather(source.trail(), target.known_trail())
    if not source.names:
        await source.holder()  # It has no name to move, and this says so.
    old = reached[-1] if len(reached) > len(target.names) else None
    slot, way = slots(trail, source.names)[-1], slots(reached, target.names)
    return [] if way[-1:] == [slot] else await down(trail[-1], slot, old, way, [entry.cap for entry in reached])


def _check_apart(steps: list[_Step]) -> None:
    """The steps are done side by side, so none may end in, or on the way through, a place that another changes."""
    sources = {step.source for step in steps}
    merged = {step.entry.cap for step in steps if step.merges}
    targets = Counter(step.way[-1] for step in steps if step.way and not step.merges)
    for step in steps:
        name = step.entry.name
        if step.source in step.way or (step.merges and step.entry.cap in step.through):
            raise IntoItselfError(name)
        if not (sources.isdisjoint(step.way) and merged.isdisjoint(step.through)):
            raise BadInputError(f"{name!r} would go to a place that is itself being moved; nothing was changed")
        if sum(targets[slot] for slot in step.way) > (not step.merges):
            raise BadInputError(f"{name!r} and another source would go to one place; nothing was changed")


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
