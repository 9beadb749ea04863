"""Seeded random operations, done through a front end and on a local disk, which must agree after every one.

A *driver* has some of the methods of `Disk`, and raises `OSError` with the errno that its front end reported.
"""

import errno
import os
import random
import time
from pathlib import Path

NAMES = ["n", "n.bak", "n~", "n.tmp", "log", "log.1"]
"""Few, so that they meet often. The endings are those of editors, and must make no difference."""
FOLDERS = ["d", "e"]
WEIGHTS = {"write": 6, "append": 4, "overwrite": 2, "truncate": 1, "read": 2, "list": 1}
WEIGHTS |= {"rename": 8, "link": 3, "unlink": 2, "mkdir": 2, "rmdir": 1}
WEIGHTS |= {"hold": 3, "use_held": 2}
"""The last two are for drivers that can keep a file open."""
PAUSE_S = 1.2
"""Longer than a device puts off its background work."""


class Disk:
    """The operations as POSIX has them. The folder may also be a mount."""

    def __init__(self, folder):
        self.folder = Path(folder)

    def write(self, path, data):
        (self.folder / path).write_bytes(data)

    def append(self, path, data):
        with (self.folder / path).open("ab") as file:
            file.write(data)

    def overwrite(self, path, offset, data):
        with (self.folder / path).open("r+b") as file:
            file.seek(offset)
            file.write(data)

    def truncate(self, path, size):
        os.truncate(self.folder / path, size)

    def read(self, path):
        return (self.folder / path).read_bytes()

    def list(self, path):
        return sorted(os.listdir(self.folder / path))

    def rename(self, source, target):
        os.rename(self.folder / source, self.folder / target)

    def link(self, source, target):
        os.link(self.folder / source, self.folder / target)

    def unlink(self, path):
        os.unlink(self.folder / path)

    def mkdir(self, path):
        os.mkdir(self.folder / path)

    def rmdir(self, path):
        os.rmdir(self.folder / path)

    def tree(self):
        """Each path's content, or None for a directory."""
        paths = self.folder.rglob("*")
        return {str(path.relative_to(self.folder)): None if path.is_dir() else path.read_bytes() for path in paths}


def compare(seed, disk, drivers, tree, *, steps=60, pauses=False):
    """Each step goes through one of the drivers, drawn at random. `tree()` reads the grid as `disk.tree()` does."""
    rng, done = random.Random(seed), []
    kinds = [kind for kind in WEIGHTS if hasattr(drivers[0], kind)]
    for _ in range(steps):
        (kind,) = rng.choices(kinds, [WEIGHTS[kind] for kind in kinds])
        arguments, number = _arguments(rng, kind, disk.tree()), rng.randrange(len(drivers))
        if rng.random() < 0.1 and pauses:
            time.sleep(PAUSE_S)
        expected = _outcome(disk, kind, arguments)
        done.append(f"device {number}: {kind} {' '.join(map(_shown, arguments))} -> {_shown(expected)}")
        outcome = _outcome(drivers[number], kind, arguments)
        assert outcome == expected, "\n".join([*done, f"but the front end gave {_shown(outcome)}"])
        assert tree() == disk.tree(), "\n".join(done)


def _arguments(rng, kind, tree):
    """Mostly paths that suit the operation, and now and then any."""
    folders = sorted(path for path in tree if tree[path] is None)
    files = sorted(tree.keys() - folders)

    def new(names):
        return "/".join([*rng.choice([[], *(path.split("/") for path in folders)]), rng.choice(names)])

    def usually(path):
        return path if rng.random() < 0.85 else "/".join(rng.choices(NAMES[:2] + FOLDERS, k=rng.randint(1, 2)))

    def old(paths):
        return usually(rng.choice(paths or NAMES))

    data, place = rng.randbytes(rng.choice([1, 30, 5000, 20_000])), rng.choice([0, 7, 4096, 9000])
    match kind:
        case "write" | "append":
            return rng.choice([old(files), usually(new(NAMES))]), data
        case "overwrite":
            return old(files), place, data
        case "use_held":
            return place, data
        case "truncate":
            return old(files), place
        case "rename" if rng.random() < 0.2:
            return old(folders), usually(new(FOLDERS))
        case "rename":
            return old(files), rng.choice([old(files), usually(new(NAMES))])
        case "link":  # Tenfold can also link directories, which POSIX cannot.
            return rng.choice(files or NAMES[2:]), usually(new(NAMES))
        case "mkdir":
            return (usually(new(FOLDERS)),)
    return (old(folders if kind in ("list", "rmdir") else files),)


def _outcome(driver, kind, arguments):
    try:
        return getattr(driver, kind)(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def _shown(value):
    return f"<{len(value)} bytes>" if isinstance(value, bytes) else str(value)
