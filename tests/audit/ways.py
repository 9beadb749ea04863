"""The three ways to use a file. `write` gives fields for the record; `read` gives those and `data` or `names`."""

import asyncio
import io
import json
import os
import shutil

import tenfold
from tests.audit import contents, outside
from tests.audit.record import kind_of

SPLICED = ("sheet-1", "sheet-3", "sheet-4")


class EndingError(Exception):
    def __init__(self, outcome, note, **fields):
        self.fields = {"outcome": outcome, "note": note, **fields}


def stamp(stat):
    """An append that another device has saved has no version of its own."""
    stat = getattr(stat, "saved_in", None) or stat  # Devices of the previous release run this too.
    return {"sequence": stat.sequence, "version": stat.version}


class Api:
    def __init__(self, grid, caps, random):
        self.grid, self.caps, self.random = grid, caps, random

    async def write(self, target, name, cell):
        async def by_splices(draft):
            """Gives the sheet a table of extents, which every other way then meets."""
            await draft.splice(cell * contents.STRIDE_BYTES, 0, contents.cell(name))
            await draft.splice(cell * contents.STRIDE_BYTES + contents.CELL_BYTES, contents.CELL_BYTES)

        if kind_of(target) == "folder":
            await (self.grid.path(self.caps[target]) / name).create(b"")
            return {}
        file = await self.grid.open(self.caps[target])
        if target in SPLICED and self.random.random() < 0.3:
            return stamp(await file.commit(by_splices))
        if kind_of(target) == "sheet":
            return stamp(await file.write(cell * contents.STRIDE_BYTES, contents.cell(name)))
        if kind_of(target) == "page":
            return stamp(await file.replace(contents.page(name)))
        record, choice = contents.record(name), self.random.random()
        if choice < 0.1:
            await file.update(lambda old: old + record)
            return {}
        if choice < 0.3:
            seen = await file.stat()
            return stamp(await file.write(seen.size, record, if_version=seen.version))
        return stamp(await file.append(record))

    async def read(self, target, cell):
        if kind_of(target) == "folder":
            return {"names": [entry.name for entry in await self.grid.path(self.caps[target]).entries()]}
        file = await self.grid.open(self.caps[target])
        if cell is not None:
            return {"data": await file.read(cell * contents.STRIDE_BYTES, contents.CELL_BYTES)}
        if self.random.random() < 0.5:
            return {"data": await file.read()}
        async with file.snapshot() as snapshot:
            return {"data": await snapshot.read(), **stamp(snapshot.stat)}

    async def history(self, target, most):
        listed = await (await self.grid.open(self.caps[target])).history()
        versions = [(one.version, contents.names_in(kind_of(target), await one.read())) for one in listed[:most]]
        return {"versions": versions, "is_complete": len(versions) == len(listed)}


class _Stream(io.BytesIO):
    def seekable(self):
        return False


class OpenFiles(Api):
    """Each write calls the product before it awaits anything, so the record has the order of the calls."""

    def __init__(self, grid, caps, random, files):
        super().__init__(grid, caps, random)
        self.files = files

    async def write(self, target, name, cell):
        file, choice = self.files[target], self.random.random()
        data = contents.record(name) if cell is None else contents.cell(name)
        if cell is None and choice < 0.01:
            await file.update(lambda old: old + data)
            return {}
        given = _Stream(data) if choice > 0.99 else io.BytesIO(data) if choice > 0.98 else data
        return stamp(await (file.append(given) if cell is None else file.write(cell * contents.STRIDE_BYTES, given)))


class Bulky(OpenFiles):
    """Now and then a cell is saved together with all the megabyte between the cells, which is written as it was."""

    async def write(self, target, name, cell):
        async def with_the_gaps(draft):
            await draft.write(cell * contents.STRIDE_BYTES, contents.cell(name))
            for number in range(contents.CELLS):
                await draft.write(number * contents.STRIDE_BYTES + contents.CELL_BYTES, contents.GAP)

        if kind_of(target) == "page":
            return stamp(await self.files[target].replace(contents.page(name)))
        if cell is None or self.random.random() > 0.03:
            return await super().write(target, name, cell)
        await self.files[target].edit(with_the_gaps)
        return {"note": "bulk"}


def ending_of(error):
    """The record's fields for an exception."""
    if isinstance(error, EndingError):
        return error.fields
    outcomes = {
        tenfold.NotFoundError: "wrong",
        tenfold.UnavailableError: "unavailable",
        tenfold.ConflictError: "conflict",
        tenfold.RefusedError: "refused",
        tenfold.OutcomeUnknownError: "unknown",
    }
    outcome = next((outcome for kind, outcome in outcomes.items() if isinstance(error, kind)), "wrong")
    return {"outcome": outcome, "note": repr(error), "settled": True}


class Command:
    """Each command runs on a device that has seen nothing."""

    def __init__(self, unused_home, caps, random):
        self.unused_home, self.caps, self.random = unused_home, caps, random

    async def write(self, target, name, cell):
        cap, kind = self.caps[target], kind_of(target)
        if kind == "folder":
            await self.run("put", "-", f"{cap}/{name}")
        elif kind == "sheet":
            await self.run("write", cap, "-", "--offset", cell * contents.STRIDE_BYTES, data=contents.cell(name))
        elif kind == "page":
            await self.run("put", "-", cap, data=contents.page(name))
        elif self.random.random() < 0.2:
            seen = json.loads(await self.run("stat", cap, "--json"))
            options = ("--offset", seen["size"], "--if-version", seen["version"])
            await self.run("write", cap, "-", *options, data=contents.record(name))
        else:
            await self.run("append", cap, "-", data=contents.record(name))
        return {}

    async def read(self, target, cell):
        if kind_of(target) == "folder":
            return {"names": (await self.run("ls", self.caps[target])).decode().split()}
        span = () if cell is None else ("--offset", cell * contents.STRIDE_BYTES, "--length", contents.CELL_BYTES)
        return {"data": await self.run("get", self.caps[target], *span)}

    async def check(self, target):
        result = await self._result("check", self.caps[target], "--json")
        health = json.loads(result.stdout)
        if result.returncode != (0 if health["shares"] >= 3 and not health["unvouched"] else 3):
            raise EndingError("wrong", f"check exited with {result.returncode} for {health['shares']} shares")
        return {"health": health}

    async def repair(self, target):
        await self.run("repair", (await self.run("cap", "verify", self.caps[target])).decode().strip())
        return {}

    async def run(self, *arguments, data=b""):
        result = await self._result(*arguments, data=data)
        if result.returncode == 0:
            return result.stdout
        outcomes = {3: "unavailable", 4: "conflict" if "--if-version" in arguments else "refused", 5: "unknown"}
        message = result.stderr.decode()
        outcome = outcomes.get(result.returncode, "wrong") if message.count("\n") == 1 else "wrong"
        raise EndingError(outcome, f"{arguments[0]} exited with {result.returncode}: {message}", settled=True)

    async def _result(self, *arguments, data=b""):
        home = shutil.copytree(self.unused_home, self.unused_home.with_name(f"home-{os.urandom(6).hex()}"))
        try:
            return await asyncio.to_thread(outside.tenfold, *arguments, home=home, data=data)
        finally:
            shutil.rmtree(home)


class WarmCommand(Command):
    """Each command runs on the given folder itself."""

    async def _result(self, *arguments, data=b""):
        return await asyncio.to_thread(outside.tenfold, *arguments, home=self.unused_home, data=data)


class Mount:
    """An error says only that the call failed, so a failed write is of unknown outcome."""

    def __init__(self, point):
        self.point = point

    async def write(self, target, name, cell):
        return await self._call(self._write, "unknown", self.point / target, name, cell)

    async def read(self, target, cell):
        return await self._call(self._read, "unavailable", self.point / target, cell)

    async def _call(self, function, failure, *arguments):
        try:
            return await asyncio.to_thread(function, *arguments)
        except OSError as error:
            raise EndingError("wrong" if isinstance(error, FileNotFoundError) else failure, repr(error)) from None

    def _write(self, path, name, cell):
        kind = kind_of(path.name)
        if kind == "folder":
            (path / name).touch(exist_ok=False)
        elif kind == "page":
            path.write_bytes(contents.page(name))
        elif kind == "ledger":
            with path.open("ab", buffering=0) as file:
                file.write(contents.record(name))
        else:
            with path.open("r+b", buffering=0) as file:
                os.pwrite(file.fileno(), contents.cell(name), cell * contents.STRIDE_BYTES)
                os.fsync(file.fileno())
        return {}

    def _read(self, path, cell):
        if kind_of(path.name) == "folder":
            return {"names": os.listdir(path)}
        with path.open("rb") as file:
            if cell is None:
                return {"data": file.read()}
            return {"data": os.pread(file.fileno(), contents.CELL_BYTES, cell * contents.STRIDE_BYTES)}
