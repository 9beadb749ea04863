"""Stores a grid in which commands were killed after each of their saves, with the release that runs this:

    OLD/bin/python -m tests.frozen.make_half_done tests/frozen/half_done/RELEASE.tar.xz

Each kill has a small tree of its own, which no alias leads to, so that no later command tidies it.
"""

import asyncio
import itertools
import json
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import NamedTuple

import tenfold
from tenfold.client.write.saver import Saver
from tests.frozen.archive import EXPECTED_FILE, pack
from tests.live_grid import LiveGrid

LATE = "+late"
QUIET_S = 40


class Story(NamedTuple):
    """A file's text is the path that it was made under."""

    before: list[str]
    killed: str
    after: dict[str, str]
    """The files once the command has ended."""
    watched: str
    """The name whose cap was given out beforehand."""
    is_edited_late: bool = False
    """Someone with that cap appends after the kill."""


STORIES = {
    "rename": Story(["put f", "put g"], "mv g f", {"f": "g"}, "f", is_edited_late=True),
    "second rename": Story(["put f", "put g", "mv g f", "put h"], "mv h f", {"f": "h"}, "f"),
    "rename over counts": Story(["put f", "count f", "put g"], "mv g f", {"f": "g"}, "f"),
    "move": Story(["mkdir d", "put f", "put g", "mv g f"], "mv f d/f", {"d/f": "g"}, "f"),
    "move onto a file": Story(["mkdir d", "put d/f", "put g"], "mv g d/f", {"d/f": "g"}, "d/f", is_edited_late=True),
    "move of a directory": Story(["mkdir d", "mkdir e", "put e/f"], "mv e d/e", {"d/e/f": "e/f"}, "e/f"),
    "hard link": Story(["put f"], "ln f g", {"f": "f", "g": "f"}, "f"),
    "unshare": Story(["mkdir d", "put d/f"], "unshare d", {"d/f": "d/f"}, "d/f"),
    "removal": Story(["put f"], "rm f", {}, "f"),
    "removal of a directory": Story(["mkdir d", "put d/f", "rm d/f"], "rmdir d", {}, "d/f"),
    "second name": Story(["mkdir d", "put d/f"], "ln d e", {"d/f": "d/f", "e/f": "d/f"}, "d/f"),
}


async def perform(root, command):
    verb, name, other = [*command.split(), ""][:3]
    path = root / name

    async def count():
        await (await path.open()).append(b"+1", once="till:1")

    await {
        "put": lambda: path.put(name.encode()),
        "count": count,
        "mkdir": path.mkdir,
        "mv": lambda: path.rename(root / other),
        "ln": lambda: (root / other).link(path),
        "unshare": path.unshare,
        "rm": lambda: path.remove(recursive=True),
        "rmdir": path.remove,
    }[verb]()


async def files_under(path):
    """The text of each, by its path. A directory is entered under each of its names."""
    files = {}
    for entry in await path.entries():
        below = path / entry.name
        if entry.cap.directory:
            files |= await files_under(below)
        else:
            files["/".join(below.names)] = (await (await below.open()).read()).decode()
    return files


async def _prepare(home, story):
    async with tenfold.connect(home) as grid:
        root, cap = (await grid.create(directory=True)).cap, None
    for command in story.before:
        async with tenfold.connect(home) as grid:  # What the same session has just made would skip the trash.
            await perform(grid.path(root), command)
            if not cap and await (watched := grid.path(root) / story.watched).find():
                cap = await watched.cap()
    return root, cap


def _die_after(saves, home, root, command):
    begin, counts = Saver.__init__, itertools.count(1)

    def begin_counting(saver, *arguments):
        begin(saver, *arguments)
        saver.save = partial(counted, saver.save)

    async def counted(save, edit):
        result = await save(edit)
        if next(counts) == saves:
            os.kill(os.getpid(), signal.SIGKILL)
        return result

    async def run():
        async with tenfold.connect(home) as grid:
            await perform(grid.path(root), command)

    Saver.__init__ = begin_counting
    asyncio.run(run())


async def _describe(home, story, root, cap):
    """A read cap finishes nothing."""
    async with tenfold.connect(home) as grid:
        if story.is_edited_late:
            await grid.file(cap).append(LATE.encode())
        return {"root": str(root), "cap": str(cap), "files": await files_under(grid.path(root.read_cap()))}


def _trees(home, story):
    """The last is that of a command which was left to end."""
    for saves in itertools.count(1):
        root, cap = asyncio.run(_prepare(home, story))
        arguments = saves, home, str(root), story.killed
        process = multiprocessing.get_context("spawn").Process(target=_die_after, args=arguments)
        process.start()
        process.join()
        assert process.exitcode in (0, -signal.SIGKILL)
        yield asyncio.run(_describe(home, story, root, cap))
        if not process.exitcode:
            return


def main(archive):
    assert not archive.exists(), "an archive is never replaced"
    with tempfile.TemporaryDirectory() as scratch:
        with LiveGrid(Path(scratch, "grid")) as servers:
            trees = {name: list(_trees(servers.home, story)) for name, story in STORIES.items()}
            servers.forget()
            time.sleep(QUIET_S)
        (servers.folder / EXPECTED_FILE).write_text(json.dumps(trees, indent=2))
        pack(servers.folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
