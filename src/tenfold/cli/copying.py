"""`tenfold cp`: copies files and trees to, from and within the grid, many at once.

Modes, modification times and symlinks are kept. A file that is already on the grid gets only what changed, and one that
is still as the last copy left it is not sent or fetched at all.
"""

import argparse
import asyncio
import errno
import os
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import NamedTuple

from tenfold.base.database_files import LOG_INDEX, database_of
from tenfold.cli.ends import End, GridEnd, Item, LocalEnd
from tenfold.cli.places import PLACE, SALVAGE, on_grid, shown, source_at
from tenfold.cli.progress import progress_bar
from tenfold.cli.tree_part import TreePart
from tenfold.cli.unfinished_copies import UnfinishedCopy
from tenfold.client.api.grid import Grid
from tenfold.client.directory.adding.copier import CALLS_AT_ONCE, SMALL_BYTES, Copier
from tenfold.client.directory.adding.planting import Names
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.errors import NotDirectoryError, PathError
from tenfold.client.directory.names import fold, is_location
from tenfold.client.local.source import WINDOW_BYTES, Progress
from tenfold.errors import (
    BadInputError,
    NotFoundError,
    OutcomeUnknownError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)
from tenfold.format.caps import Cap

FILES_AT_ONCE = 64
LARGE_AT_ONCE = 1
"""A file longer than a window takes several windows of memory, and fills the link by itself."""
SKIPPED_SHOWN = 10
_IN_THE_WAY = "it would replace another source, which has not been copied"
PROBLEMS_OF_ALL_FILES = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EMFILE, errno.ENOMEM)


def add_cp(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("sources", metavar="SOURCE", nargs="+", help=f"a local path, or {PLACE}")
    parser.add_argument("target", metavar="TARGET", help="the copy's name, or a directory to copy into")
    parser.add_argument("-r", "-R", "--recursive", action="store_true", help="copy directories and all that is in them")
    parser.add_argument("--salvage", action="store_true", help=SALVAGE)
    on_grid(parser, _cp)


def _is_on_grid(text: str) -> bool:
    """On Windows, one letter and a colon is a drive and not an alias."""
    return is_location(text) and not os.path.splitdrive(text)[0]


def _in_full(text: str) -> str:
    return text if _is_on_grid(text) else os.path.abspath(text)


async def _cp(grid: Grid, arguments: argparse.Namespace) -> None:
    async def end(text: str, *, salvage: bool = arguments.salvage) -> End:
        if not _is_on_grid(text):
            return LocalEnd(text, named=True)
        return await GridEnd.at(await source_at(grid, text, salvage=salvage))

    if not (_is_on_grid(arguments.target) or all(map(_is_on_grid, arguments.sources))):
        raise BadInputError("either the source or the target must be on the grid: a cap, or an alias with its colon")
    target = await end(arguments.target, salvage=False)
    sources = await each(arguments.sources, end)
    for source, text in zip(sources, arguments.sources, strict=True):
        if isinstance(source, GridEnd) and text.rstrip("/").endswith("/."):
            source.name = ""  # It stands for the directory's content.
    inside = await target.is_directory()
    if not inside and (len(sources) > 1 or (arguments.target.endswith("/") and not await sources[0].is_directory())):
        raise NotDirectoryError(f"{target.label} is not a directory")
    unfinished = None
    if arguments.recursive and grid.folder and len(sources) == 1 and await sources[0].is_directory():
        words = _in_full(arguments.sources[0]), _in_full(arguments.target)
        unfinished = UnfinishedCopy(grid.folder, *words, target, arguments.last_steps)
        inside = inside and not await unfinished.is_noted()
    if inside and isinstance(target, GridEnd):
        await target.load([source.name for source in sources])
    with progress_bar() as progress:
        await Copy(progress, recursive=arguments.recursive, salvage=arguments.salvage).run(
            sources, target, inside=inside, unfinished=None if inside else unfinished
        )


class Job(NamedTuple):
    source: End
    target: End
    above: tuple[object, ...] = ()
    """The directories that led here, on both sides. Meeting one again would never end."""
    merge: bool = False
    """Only the content is copied, into a directory that keeps its own mode."""


Sourced = tuple[End, Item]


class Step(NamedTuple):
    job: Job
    item: Item
    progress: Progress
    ends: object = None
    """The identity of another source, which loses its name by this step."""
    follows: object = None
    """For what may be a log, the identity of its database. It is copied only once that has been."""


async def _differ(first: Sourced, second: Sourced) -> bool:
    (one, item), (other, its) = first, second
    return item.identity != its.identity and (
        item.size != its.size or await one.digest(item) != await other.digest(its)
    )


def _with_logs_following(steps: list[Step]) -> list[Step]:
    def followed(label: str) -> object:
        log = label.endswith(LOG_INDEX) and by_label.get(database_of(label) + "-wal")
        return log or by_label.get(database_of(label))

    by_label = {step.job.target.label: step.item.identity for step in steps}
    return [step._replace(follows=followed(step.job.target.label)) for step in steps]


def _is_link(target: End) -> bool:
    """A file stays with its real name rather than with such a one."""
    return isinstance(target, GridEnd) and target.is_link


class Copy:
    """Walks the sources level by level, and then copies the files. A fault in one file does not stop the others."""

    def __init__(self, progress: Progress, *, recursive: bool, salvage: bool = False) -> None:
        self._progress = progress
        self._recursive = recursive
        self._of_one_file = (BadInputError, NotFoundError, OSError, *([UnavailableError] if salvage else []))
        self._done_bytes = self._total_bytes = 0
        self._large = asyncio.Semaphore(LARGE_AT_ONCE)
        self._files: list[tuple[Job, Item]] = []
        self._symlinks: list[tuple[Job, Item]] = []
        self._levels: list[list[tuple[Job, Item]]] = []
        self._unread: Counter[object] = Counter()
        """By identity, the sources that have not been copied yet."""
        self._small: dict[Directory, list[Step]] = {}
        self._copier = Copier(replace=True)
        self._may_plant = False
        """No two sources go to one directory."""
        self._copied = 0
        self._target: GridEnd | None = None
        """Unless it is local."""
        self._unfinished: UnfinishedCopy | None = None
        self._failure: TenfoldError | None = None
        self._skipped: list[tuple[End, Exception]] = []

    async def run(
        self, sources: list[End], target: End, *, inside: bool, unfinished: UnfinishedCopy | None = None
    ) -> None:
        self._target, self._unfinished = target if isinstance(target, GridEnd) else None, unfinished
        self._may_plant = not sources[1:] or len(sources) == len({fold(source.name) for source in sources} - {""})
        jobs = []
        for source in sources:
            with self._skipping(source):
                if inside and not source.name and not await source.is_directory():
                    await source.item()
                    raise BadInputError("a bare cap or alias has no name of its own, so end the target with a name")
                merge = inside and not source.name
                jobs.append(Job(source, target.child(source.name) if inside and not merge else target, merge=merge))
        while jobs:
            self._levels.append([])
            async with unfinished.making() if unfinished and len(self._levels) == 1 else nullcontext():
                jobs = [job for found in await each(jobs, self._visit, FILES_AT_ONCE) for job in found]
        await self._copy_files(await self._kept_apart())
        # Symlinks come late, so that nothing is written through one. A directory's time is set after its content.
        for late in (self._symlinks, *reversed(self._levels)):
            await each(late, self._finish, FILES_AT_ONCE)
        if unfinished and not any(isinstance(why, UnavailableError) for _, why in self._skipped):
            await unfinished.forget()
        if [end for end, _ in self._skipped] == sources[:1] == sources:
            raise self._skipped[0][1]
        if self._skipped:
            first = self._skipped[:SKIPPED_SHOWN]
            listed = "; ".join(f"{shown(end.label)} ({getattr(why, 'strerror', None) or why})" for end, why in first)
            unavailable = any(isinstance(why, UnavailableError) for _, why in self._skipped)
            raise (UnavailableError if unavailable else BadInputError)(
                f"all was copied but {len(self._skipped)}: {listed}"
            )

    async def _visit(self, job: Job) -> list[Job]:
        with self._skipping(job.source):
            item = await job.source.item()
            if item.kind is Kind.DIRECTORY:
                return await self._enter(job, item)
            (self._symlinks if item.kind is Kind.SYMLINK else self._files).append((job, item))
        return []

    async def _kept_apart(self) -> list[Step]:
        """The files to copy, such that no two contents go to one name, or to hard links of one file.

        A local target is always a new file. One on the grid is changed in place, so it may be another target or source.
        """
        slots: dict[object, Sourced] = {}
        contents: dict[object, Sourced] = {item.identity: (job.source, item) for job, item in self._files}
        sources, steps = set(contents), []
        targets = [job.target for job, _ in self._files if isinstance(job.target, GridEnd)]
        shown_now = dict(zip(targets, await each(targets, GridEnd.file_identity, FILES_AT_ONCE), strict=True))
        for job, item in sorted(self._files, key=lambda file: (_is_link(file[0].target), file[0].source.label)):
            with self._skipping(job.source):
                own, target, ends = (job.source, item), job.target, None
                if (first := slots.setdefault(target.slot, own)) is not own:
                    if await _differ(first, own):
                        raise PathError(f"{shown(first[0].label)} is copied to the same place")
                    continue
                if isinstance(target, GridEnd) and (identity := shown_now[target]):
                    first = contents.setdefault(identity, own)
                    if await _differ(first, own):
                        target.leave_file()
                        ends = identity if identity in sources else None
                self._unread[item.identity] += 1
                steps.append(Step(job, item, self._count(item.size), ends))
        return _with_logs_following(steps) if self._target else steps

    async def _copy_files(self, steps: list[Step]) -> None:
        """A source that is also a target is replaced only once it has been copied."""

        def is_ready(step: Step) -> bool:
            return not self._unread[step.ends] and (
                step.follows == step.item.identity or not self._unread[step.follows]
            )

        def is_plain(step: Step) -> bool:
            """A database comes late, so that its log follows soon."""
            return step.item.identity not in followed

        followed = {step.follows for step in steps if step.follows}
        while ready := [*filter(is_ready, steps)]:
            ready = [*filter(is_plain, ready)] or ready
            begun = {step.job.target for step in ready}
            steps = [step for step in steps if step.job.target not in begun]
            await each(ready, self._copy, FILES_AT_ONCE)
            small, self._small = [step for steps in self._small.values() for step in steps], {}
            await each(small, self._copy_small, CALLS_AT_ONCE)
        for step in steps:
            why = _IN_THE_WAY if self._unread[step.ends] else "its database has not been copied"
            self._skipped.append((step.job.source, PathError(why)))

    async def _copy(self, step: Step) -> None:
        job, item, progress, *_ = step
        with self._skipping(job.source):
            if isinstance(job.target, GridEnd) and job.target.new_in and item.size <= SMALL_BYTES:
                return self._small.setdefault(job.target.new_in, []).append(step)
            if not await job.target.is_copy_of(job.source, item):
                async with self._large if item.size > WINDOW_BYTES else nullcontext():
                    await job.target.make_file(job.source, item, progress)
            progress(item.size, item.size)
            self._copied += 1
            self._unread[item.identity] -= 1

    async def _copy_small(self, step: Step) -> None:
        (source, target, *_), item, progress, *_ = step
        assert isinstance(target, GridEnd) and target.new_in

        async def check() -> None:
            if self._failure:
                raise self._failure
            await target.check_place()

        with self._skipping(source):
            try:
                made = await target.make_small_file(self._copier, await target.upload_of(source, item, progress), check)
            except TenfoldError:
                await asyncio.sleep(0)  # The others of its batch are counted first.
                raise
            self._copied += 1
            self._unread[item.identity] -= 1
            await target.check_digest(source, item, made)
            progress(item.size, item.size)

    async def _enter(self, job: Job, item: Item) -> list[Job]:
        if not self._recursive:
            raise BadInputError(f"{job.source.label} is a directory; -r copies all that is in it")
        if item.identity in job.above:
            raise PathError("a directory cannot be copied into itself")
        if self._may_plant and (left := await self._plant(job, item)) is not None:
            return left
        children = await job.source.children()
        above = (*job.above, item.identity, await job.target.make_directory(item))
        if not job.merge:
            self._levels[-1].append((job, item))
        jobs = []
        for child in children:
            with self._skipping(child):
                jobs.append(Job(child, job.target.child(child.name), above=above))
        return jobs

    async def _plant(self, job: Job, item: Item) -> list[Job] | None:
        """Copies as much of a local tree to a free name as one step takes. Returns what is left, if it has."""

        def note(top: Cap) -> None:
            if self._unfinished and target is self._target:
                self._unfinished.note_coming(top)

        source, target, above, _ = job
        if not (isinstance(source, LocalEnd) and isinstance(target, GridEnd) and target.is_free):
            return None
        if not (part := await TreePart.of(source, item, above)):
            return None
        if not (planted := await target.plant(self._copier, part.new, part.size, note)):
            return None
        self._copied += len(planted)
        targets: dict[Names, GridEnd] = {(): target}
        jobs = []
        for names, (end, one) in part.taken.items():
            if names not in planted:
                continue
            if names:
                targets[names] = targets[names[:-1]].child(names[-1])
            targets[names].note_made(planted[names][0])
            if one.kind is Kind.FILE:
                self._count(one.size)(1, 1)
                await targets[names].check_digest(end, one, planted[names][0])
        for names, children in part.children.items():
            way = (*above, *(part.taken[names[:depth]][1].identity for depth in range(len(names) + 1)))
            if left := [child for child in children if (*names, child.name) not in planted]:
                self._levels[-1].append((Job(part.taken[names][0], targets[names]), part.taken[names][1]))
            for child in left:
                with self._skipping(child):
                    jobs.append(Job(child, targets[names].child(child.name), above=way))
        return jobs

    async def _finish(self, late: tuple[Job, Item]) -> None:
        job, item = late
        with self._skipping(job.source):
            replaces = (
                item.kind is Kind.SYMLINK and isinstance(job.target, GridEnd) and await job.target.file_identity()
            )
            if replaces and self._unread[replaces]:
                raise PathError(_IN_THE_WAY)
            if item.kind is not Kind.SYMLINK:
                return await job.target.finish(item)
            if await job.target.is_file_behind(job.source, item):
                raise PathError("a symlink cannot replace the file that it leads to")
            await job.target.make_symlink(item)

    def _count(self, size: int) -> Progress:
        self._total_bytes += size
        counted = 0

        def progress(done_bytes: int, total_bytes: int) -> None:
            nonlocal counted
            more = max(0, size * done_bytes // max(1, total_bytes) - counted)
            counted += more
            self._done_bytes += more
            self._progress(self._done_bytes, self._total_bytes)

        return progress

    @contextmanager
    def _skipping(self, source: End) -> Iterator[None]:
        try:
            yield
        except self._of_one_file as error:
            if isinstance(error, OSError) and error.errno in PROBLEMS_OF_ALL_FILES:
                raise
            self._skipped.append((source, error))
        except TenfoldError as error:
            if isinstance(error, RefusedError) and self._target and self._target.may_go_on_after(error):
                return self._skipped.append((source, error))
            self._failure = error
            if not (self._copied or len(self._levels) > 1):
                raise
            # Files that shared a save also share its error, so that is not changed.
            unknown = self._target and isinstance(error, UnavailableError)
            told = TenfoldError(f"{shown(source.label)}: {error}; some others were copied, and repeating skips those")
            told.exit_code = OutcomeUnknownError.exit_code if unknown else error.exit_code
            raise told from error
