"""One device process, which uses the files in one way until it is killed: FOLDER HOME WAY SEED."""

import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import tenfold
from tests.audit import contents, outside, warm, ways
from tests.audit.record import Log, files_of, kind_of

ROOT = "root"
QUIET = ("ledger-3", "ledger-4", "ledger-5", "sheet-2", "sheet-3")
"""Other devices seldom change these, so that a far one mostly edits alone."""
SHARED = ("ledger-0", "sheet-0", "sheet-1", "page-0")
"""All sharers keep these open."""
TASKS = 4
RECALLED = 6
"""How many of a file's newest versions are read amid the faults. All are read at the end."""
LIFE_S = 3600
_TOO_OLD = "this directory has format 3; it needs a newer release"


class Device:
    def __init__(self, folder, label, way, random):
        self.log, self.label, self.way, self.random = Log(folder, label), label, way, random
        self.files = [file for file in files_of(folder) if file != ROOT]
        self.ledgers = {}

    async def do(self, action, file, cell=None, patience_s=None, calm=""):
        name = self.log.begin(action, file=file, way=self.label, cell=cell, calm=calm)
        arguments = {"write": (name, cell), "read": (cell,), "history": (None if calm else RECALLED,)}.get(action, ())
        try:
            async with asyncio.timeout(patience_s) as patience:
                fields = {"outcome": "done", "settled": True, **await getattr(self.way, action)(file, *arguments)}
        except Exception as error:
            fields = {"outcome": "unknown", "note": "cancelled"} if patience.expired() else ways.ending_of(error)
            if outside.IS_OLDER and kind_of(file) == "folder" and _TOO_OLD in fields["note"]:
                fields["outcome"] = "unavailable"  # The earlier release should refuse, and must then apply nothing.
        ended = time.time()
        if "data" in fields:
            fields |= self._names(file, cell, fields.pop("data"))
        self.log.end(name, end=ended, **fields)
        return fields

    async def work(self, pause_s):
        while True:
            file = self.random.choice(self.files)
            is_quiet = file in QUIET or file in warm.OWN
            if is_quiet and self.random.random() < 0.6:
                continue
            writes = self.random.random() < (0.05 if is_quiet else 0.5)
            in_cell = kind_of(file) == "sheet" and (writes or self.random.random() < 0.5)
            cell = self.random.randrange(contents.CELLS) if in_cell else None
            cancels = self.label == "api" and self.random.random() < 0.03
            await self.do("write" if writes else "read", file, cell, self.random.random() / 20 if cancels else None)
            await asyncio.sleep(self.random.expovariate(1 / pause_s))

    async def volleys(self):
        """Starts edits to one open file without waiting for those before, and cancels some."""
        while True:
            file, gap_s = self.random.choice(QUIET), self.random.choice([0.005, 0.015, 0.04])
            cells = self.random.sample(range(contents.CELLS), 3) if kind_of(file) == "sheet" else [None]
            async with asyncio.TaskGroup() as tasks:
                for _ in range(self.random.randint(2, 60)):
                    patience_s = self.random.random() / 10 if self.random.random() < 0.02 else None
                    tasks.create_task(self.do("write", file, self.random.choice(cells), patience_s))
                    await asyncio.sleep(self.random.expovariate(1 / gap_s))
            await self.do("read", file)

    async def share(self, file):
        """Short runs of edits, with pauses in which a rival may or may not save."""
        while True:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(1 if kind_of(file) == "page" else self.random.choice([1, 1, 2, 8])):
                    cell = self.random.randrange(contents.CELLS) if kind_of(file) == "sheet" else None
                    tasks.create_task(self.do("write", file, cell))
                    await asyncio.sleep(self.random.choice([0, 0.02, 0.15]))
            if self.random.random() < 0.3:
                await self.do("read", file)
            await asyncio.sleep(self.random.expovariate(1 / (5 if kind_of(file) == "page" else 0.7)))

    async def watch(self, grid, file, cap):
        while True:
            name = self.log.begin("watch", file=file, way=self.label)
            try:
                async for stat in (await grid.open(cap)).watch():
                    self.log.end(name, **ways.stamp(stat))
                    await asyncio.sleep(0.1)
                    name = self.log.begin("watch", file=file, way=self.label)
            except Exception as error:
                self.log.end(name, **ways.ending_of(error))
                await asyncio.sleep(0.2)

    async def recall(self):
        files = [file for file in self.files if kind_of(file) != "folder"]
        while outside.HAS_HISTORY:
            await self.do("history", self.random.choice(["page-0", self.random.choice(files)]))
            await asyncio.sleep(self.random.expovariate(1))

    async def observe(self):
        while True:
            await self.do("repair" if self.random.random() < 0.05 else "check", self.random.choice(self.files))

    async def follow(self, grid, file, cap):
        while True:
            data, name = b"", self.log.begin("follow", file=file, way=self.label)
            try:
                async for part in (await grid.open(cap)).follow():
                    data += part
                    whole = data[: len(data) - len(data) % contents.RECORD_BYTES]
                    self.log.end(name, **self._names(file, None, whole))
                    await asyncio.sleep(0.2)
                    name = self.log.begin("follow", file=file, way=self.label)
            except Exception as error:
                self.log.end(name, **ways.ending_of(error))
                await asyncio.sleep(0.2)

    def _names(self, file, cell, data):
        if kind_of(file) != "ledger":
            return {"names": contents.names_in(kind_of(file) if cell is None else "cell", data)}
        last, self.ledgers[file] = self.ledgers.get(file, b""), data
        same = len(last) // contents.RECORD_BYTES if data.startswith(last) else 0
        return {"same": same, "names": contents.names_in("ledger", data[same * contents.RECORD_BYTES :])}


async def main(folder, home, label, random):
    caps = files_of(folder)
    if label == "api":
        async with tenfold.connect(home) as grid:
            device = Device(folder, label, ways.Api(grid, caps, random), random)
            ledger = random.choice([file for file in caps if kind_of(file) == "ledger"])
            watched = random.choice([file for file in device.files if kind_of(file) != "folder"])
            await asyncio.gather(
                *(device.work(0.08) for _ in range(TASKS)),
                device.follow(grid, ledger, caps[ledger]),
                device.watch(grid, watched, caps[watched]),
                device.recall(),
            )
    elif label == "far":
        async with tenfold.connect(home) as grid:
            files = {file: await grid.open(caps[file]) for file in QUIET}
            await Device(folder, label, ways.OpenFiles(grid, caps, random, files), random).volleys()
    elif label == "sharer":
        async with tenfold.connect(home) as grid:
            files = {file: await grid.open(caps[file]) for file in SHARED}
            await asyncio.gather(
                *map(Device(folder, label, ways.Bulky(grid, caps, random, files), random).share, SHARED)
            )
    elif label == "warm":
        folders = warm.Folders(home.parent.parent / "warm", home, random)
        await asyncio.gather(*(warm.sessions(Device(folder, label, None, random), folders, caps, random) for _ in "ab"))
    elif label == "mount":
        (point := home.with_name("mount")).mkdir(exist_ok=True)
        mount = subprocess.Popen([outside.TENFOLD, "mount", caps[ROOT], point, "--home", home])
        outside.wait_until(lambda: mount.poll() is not None or os.path.ismount(point), "mounted")
        if mount.returncode is None:
            await Device(folder, label, ways.Mount(point), random).work(0.03)
        assert mount.returncode == 3, "the mount failed, and not because the grid was unavailable"
    else:
        device = Device(folder, label, ways.Command(home, caps, random), random)
        await (device.observe() if label == "observer" else device.work(0.03))


if __name__ == "__main__":
    folder, home, label, seed = sys.argv[1:]
    asyncio.run(asyncio.wait_for(main(Path(folder), Path(home), label, Random(seed)), LIFE_S))
