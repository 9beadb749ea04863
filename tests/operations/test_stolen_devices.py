"""A thief who has a member's device, and another member's help, opens nothing after `rekey --unshare`."""

import io
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.cli.main import main
from tenfold.config.device import load_device
from tenfold.config.keys import KEYS_FILE
from tenfold.config.records import write_record
from tests.live_grid import tenfold
from tests.operations.test_cooperative import Member, coop, publish


def thief_of(grid, home):
    """An accomplice's device, with all that the stolen one knows."""
    stolen, folder = load_device(home).keys, shutil.copytree(grid.home, home.with_name("thief"))
    write_record(folder / KEYS_FILE, replace(load_device(folder).keys, secret=stolen.secret))
    return lambda *arguments, **options: tenfold(*arguments, "--home", folder, **options)


def new_key(grid):
    code = coop(grid, "rekey", "zoe").text
    publish(grid)
    return code


def test_the_thief_reads_neither_old_nor_new_files_and_every_way_back_in_still_works(make_grid, tmp_path):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("mkdir", "home:inner")
    zoe("put", "-", "home:inner/old", stdin=b"old")
    zoe("alias", "add", "inner", cap := zoe("cap", "write", "home:inner").text)
    recovery, thief = zoe("recovery-code").text, thief_of(grid, zoe.home)
    early, late = (shutil.copytree(zoe.home, tmp_path / name) for name in ("early", "late"))
    code = new_key(grid)
    assert b"--unshare" in tenfold("rekey", code, "--home", early).stderr
    assert thief("get", "home:inner/old").text == "old"

    zoe("rekey", code, "--unshare")
    zoe("put", "-", "inner:new", stdin=b"new")
    for place in "home:inner/old", "home:inner/new", f"{cap}/old", f"{cap}/new":
        assert thief("get", place, code=None).returncode
    assert b"'tenfold rekey'" in tenfold("put", "-", "home:other", "--home", early, code=4).stderr
    tenfold("rekey", code, "--home", early)
    assert tenfold("get", "home:inner/new", "--home", early).text == "new"

    code = new_key(grid)
    tenfold("rekey", code, "--home", late)
    tenfold("join", recovery, "--rekey", code, "--home", replacement := tmp_path / "replacement")
    for home in late, replacement:
        assert [tenfold("get", f"inner:{name}", "--home", home).text for name in ("old", "new")] == ["old", "new"]


@pytest.mark.parametrize("step", ["tenfold.client.api.file.File.delete", "tenfold.client.api.rekeying.write_record"])
def test_it_asks_first_is_finished_by_repeating_it_and_names_what_stays_open(make_grid, monkeypatch, capsys, step):
    def answered(text):
        monkeypatch.setattr("sys.stdin", typed := io.StringIO(text))
        monkeypatch.setattr(typed, "isatty", lambda: True)
        return main(["rekey", code, "--home", str(zoe.home)])

    zoe = Member(grid := make_grid(), "zoe")
    zoe("put", "-", "home:diary", stdin=b"dear")
    zoe("alias", "add", "team", grid.cli("mkdir").text)
    thief, code = thief_of(grid, zoe.home), new_key(grid)
    assert answered("\n") == 0 and "erases" in capsys.readouterr().err
    assert thief("get", "home:diary").text == "dear"
    with mock.patch(step, side_effect=OSError("cut off")):
        assert answered("y\n")
    assert answered("y\n") == 4 and "team: is another member's" in capsys.readouterr().err
    assert thief("get", "home:diary", code=None).returncode and zoe("get", "home:diary").text == "dear"
