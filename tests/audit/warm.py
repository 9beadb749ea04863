"""Short sessions on device folders that are kept, shared between processes, copied, restored and damaged.

So caches and standing claims pass from one process to the next, and to places where they must not count.
"""

import asyncio
import contextlib
import fcntl
import shutil

import tenfold
from tests.audit import contents, outside, ways
from tests.audit.record import kind_of

FOLDERS = 3
OWN = ("ledger-6", "sheet-4", "page-1")
"""Other devices seldom change these, so that a folder often has a claim that still stands."""
FILES = (*OWN, *OWN, "ledger-2", "folder-0")


class Folders:
    """All warm devices of one machine share these."""

    def __init__(self, path, unused_home, random):
        self.path, self.unused_home, self.random = path, unused_home, random
        path.mkdir(exist_ok=True)

    @contextlib.contextmanager
    def lock(self, number, kind):
        with (self.path / f"lock-{number}").open("w") as file:
            fcntl.flock(file, kind | fcntl.LOCK_NB)
            yield self.path / f"home-{number}"

    def tamper(self, log):
        """With a folder that no process has open. What is copied into it may be in use."""
        number, other = self.random.sample(range(FOLDERS), 2)
        with contextlib.suppress(BlockingIOError), self.lock(number, fcntl.LOCK_EX) as home:
            backup = self.path / f"backup-{number}"
            how = self.random.choice(["back up", "restore", "restore", "copy", "copy", "damage"])
            if not (self.path / f"made-{number}").exists():
                shutil.copytree(self.unused_home, home, dirs_exist_ok=True)
                (self.path / f"made-{number}").touch()
            elif how == "damage":
                for path in home.glob("device.db*"):
                    outside.flip_bits_in(path, self.random.choice([1, 30]), self.random)
            elif how == "back up":
                self._copy(home, backup)
            else:
                self._copy(backup if how == "restore" else self.path / f"home-{other}", home)
            log.end(log.begin("tamper", way="warm", note=f"{how} {number}"))

    def _copy(self, source, target):
        """What the device has learnt, with its times. Half of the time into the same inodes, as `cp -a` does."""
        target.mkdir(exist_ok=True)
        in_place = self.random.random() < 0.5
        for path in [*target.glob("device.db*"), *target.glob("device.seal")]:
            if not (in_place and (source / path.name).exists()):
                path.unlink()
        for path in [*source.glob("device.db*"), *source.glob("device.seal")]:
            with contextlib.suppress(FileNotFoundError):
                shutil.copy2(path, target / path.name)


async def sessions(device, folders, caps, random):
    async def work(device, count):
        file = random.choice(FILES)
        for _ in range(count):
            cell = random.randrange(contents.CELLS // 4) if kind_of(file) == "sheet" else None
            await device.do(random.choice(["write", "read"]), file, cell)

    while True:
        await asyncio.sleep(random.random() / 5)
        if random.random() < 0.4:
            folders.tamper(device.log)
        number = random.randrange(FOLDERS)
        with contextlib.suppress(BlockingIOError), folders.lock(number, fcntl.LOCK_SH) as home:
            if not (folders.path / f"made-{number}").exists():
                continue
            if random.random() < 0.2:
                device.way = ways.WarmCommand(home, caps, random)
                await work(device, 2)
                continue
            async with tenfold.connect(home) as grid:
                device.way = ways.Api(grid, caps, random)
                await work(device, random.randint(1, 6))
