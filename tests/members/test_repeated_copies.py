"""A repeat of `cp -r SOURCE NEW` finishes the copy, although NEW exists by then."""

import asyncio
import os
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

import tenfold
from tenfold.cli import copying
from tenfold.cli.main import main
from tenfold.client.api import grid as connecting
from tenfold.errors import BadInputError, UnavailableError


@pytest.mark.parametrize("replaced", [False, True], ids=["the same", "another directory"])
@pytest.mark.parametrize("side", ["local", "grid"])
def test_it_goes_on_only_in_the_directory_that_it_made(shared_grid, tmp_path, monkeypatch, side, replaced):
    async def cut_off(*_):
        raise UnavailableError("cut off")

    async def begin():
        async with tenfold.connect(shared_grid.home) as grid:
            arguments = SimpleNamespace(sources=[source], target=new, recursive=True, salvage=False, last_steps=[])
            await copying._cp(grid, arguments)

    def names():
        if side == "grid":
            return cli("ls", "-r", new).text.split()
        return sorted(str(path.relative_to(new)) for path in (tmp_path / "new").rglob("*"))

    cli = shared_grid.cli
    top = cli("mkdir").text
    source, new = f"{top}/notes", f"{top}/new" if side == "grid" else str(tmp_path / "new")
    cli("mkdir", source)
    cli("put", "-", f"{source}/f", stdin=b"text")
    monkeypatch.setattr(copying.Copy, "_copy_files", cut_off)
    with pytest.raises(UnavailableError):
        asyncio.run(begin())
    if not replaced:
        cli("cp", "-r", source, new)
        assert names() == ["f"]
    elif side == "grid":
        cli("rm", new)
        cli("mkdir", new)
    else:
        (tmp_path / "new").rename(tmp_path / "aside")
        (tmp_path / "new").mkdir()
    cli("cp", "-r", source, new)
    assert names() == ["f"] * (not replaced) + ["notes", "notes/f"]


@pytest.mark.parametrize("made", [True, False], ids=["made", "refused, and then made by hand"])
@pytest.mark.parametrize("side", ["local", "grid"])
def test_it_goes_on_if_the_first_run_died_as_it_made_the_directory(shared_grid, tmp_path, monkeypatch, side, made):
    class Killed(Exception):
        pass

    async def die(end, item):
        if not made:
            raise UnavailableError("cut off")
        await make_directory(end, item)
        raise Killed

    async def begin():
        async with tenfold.connect(shared_grid.home) as grid:
            arguments = SimpleNamespace(sources=[source], target=new, recursive=True, salvage=False, last_steps=[])
            await copying._cp(grid, arguments)

    cli, end = shared_grid.cli, copying.GridEnd if side == "grid" else copying.LocalEnd
    top, make_directory = cli("mkdir").text, end.make_directory
    source, new = f"{top}/notes", f"{top}/new" if side == "grid" else str(tmp_path / "new")
    cli("mkdir", source)
    cli("put", "-", f"{source}/f", stdin=b"text")
    monkeypatch.setattr(end, "make_directory", die)
    with pytest.raises(Killed if made else UnavailableError):
        asyncio.run(begin())
    if not made:
        cli("mkdir", new) if side == "grid" else os.mkdir(new)
    cli("cp", "-r", source, new)
    assert (cli("ls", new).text.split() if side == "grid" else os.listdir(new)) == ["f" if made else "notes"]


def test_it_goes_on_if_the_first_run_died_as_it_named_a_whole_tree(shared_grid, tmp_path, monkeypatch):
    async def die(*arguments):
        assert await plant(*arguments)
        raise KeyboardInterrupt

    cli, plant = shared_grid.cli, copying.GridEnd.plant
    source, new = tmp_path / "notes", cli("mkdir").text + "/new"
    source.mkdir()
    for name in "abcdef":
        (source / name).write_bytes(bytes(200_000 if name == "f" else 1))
    monkeypatch.setattr(copying.GridEnd, "plant", die)
    assert main(["cp", "-r", str(source), new, "--home", str(shared_grid.home)]) == 130
    cli("cp", "-r", str(source), new)
    assert cli("ls", new).text.split() == list("abcdef")


def test_it_goes_on_if_the_first_run_was_stopped_as_it_closed_its_connection(shared_grid, tmp_path, monkeypatch):
    @asynccontextmanager
    async def stopped_at_the_end(home):
        async with connect(home) as grid:
            yield grid
        raise KeyboardInterrupt

    cli, connect = shared_grid.cli, connecting.connect
    source, new = tmp_path / "notes", cli("mkdir").text + "/new"
    source.mkdir()
    (source / "f").write_text("text")
    monkeypatch.setattr(connecting, "connect", stopped_at_the_end)
    assert main(["cp", "-r", str(source), new, "--home", str(shared_grid.home)]) == 130
    cli("cp", "-r", str(source), new)
    assert cli("ls", new).text.split() == ["f"]


def test_a_time_that_cannot_be_kept_fails_only_its_own_file(shared_grid, tmp_path, monkeypatch):
    async def item(end):
        found = await real(end)
        return found._replace(mtime_ns=1 << 63) if end.name == "b" else found

    async def copy():
        async with tenfold.connect(shared_grid.home) as grid:
            arguments = SimpleNamespace(sources=sources, target=top, recursive=False, salvage=False, last_steps=[])
            await copying._cp(grid, arguments)

    top, real, sources = shared_grid.cli("mkdir").text, copying.LocalEnd.item, [str(tmp_path / name) for name in "abc"]
    for name in "abc":
        (tmp_path / name).write_text(name)
    monkeypatch.setattr(copying.LocalEnd, "item", item)  # Not every file system can hold such a time.
    with pytest.raises(BadInputError, match="all was copied but 1"):
        asyncio.run(copy())
    assert shared_grid.cli("ls", top).text.split() == ["a", "c"]
