"""A repeat of `cp -r SOURCE NEW` finishes the copy, although NEW exists by then."""

import asyncio
from types import SimpleNamespace

import pytest

import tenfold
from tenfold.cli import copying
from tenfold.errors import UnavailableError


@pytest.mark.parametrize("side", ["local", "grid"])
def test_it_goes_on_where_it_was_and_a_later_copy_goes_inside(shared_grid, tmp_path, monkeypatch, side):
    async def cut_off(*_):
        raise UnavailableError("cut off")

    async def begin():
        async with tenfold.connect(shared_grid.home) as grid:
            arguments = SimpleNamespace(sources=[source], target=new, recursive=True, salvage=False)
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
    cli("cp", "-r", source, new)
    assert names() == ["f"]
    cli("cp", "-r", source, new)
    assert names() == ["f", "notes", "notes/f"]
