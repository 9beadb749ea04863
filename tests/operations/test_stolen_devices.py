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
    tenfold("rekey", code, "--no-unshare", "--home", early)
    assert thief("get", "home:inner/old").text == "old"

    zoe("rekey", code, "--unshare")
    zoe("put", "-", "inner:new", stdin=b"new")
    for place in "home:inner/old", "home:inner/new", f"{cap}/old", f"{cap}/new":
        assert thief("get", place, code=None).returncode
    assert b"'tenfold rekey'" in tenfold("put", "-", "home:other", "--home", early, code=4).stderr
    tenfold("rekey", code, "--no-unshare", "--home", early)
    assert tenfold("get", "home:inner/new", "--home", early).text == "new"

    code = new_key(grid)
    tenfold("rekey", code, "--no-unshare", "--home", late)
    tenfold("join", recovery, "--rekey", code, "--no-unshare", "--home", replacement := tmp_path / "replacement")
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


def test_a_directory_in_a_colleagues_tree_stays_there_and_is_named(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    team = grid.cli("mkdir").text
    zoe("alias", "add", "minutes", zoe("mkdir", f"{team}/minutes").text)
    grid.cli("put", "-", f"{team}/minutes/may", stdin=b"his")
    result = zoe("rekey", new_key(grid), "--unshare", code=None)
    assert grid.cli("get", f"{team}/minutes/may").text == "his"
    assert result.returncode == 4 and b"'minutes'" in result.stderr and b"'home'" not in result.stderr


@pytest.mark.parametrize(("kind", "target"), [("write", "work:"), ("read", "work:"), ("read", "work:inner/")])
def test_an_alias_that_another_links_into_stays_and_is_named(make_grid, kind, target):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("alias", "create", "work")
    zoe("mkdir", "work:inner")
    zoe("put", "-", f"{target}plan", stdin=b"plan")
    zoe("ln", cap := zoe("cap", kind, target).text, "home:link")
    result = zoe("rekey", code := new_key(grid), "--unshare", code=None)
    assert zoe("get", "home:link/plan").text == "plan"
    assert result.returncode == 4 and b"'work'" in result.stderr and b"'home:link'" in result.stderr
    zoe("rm", "-r", "home:link")
    zoe("rekey", code, "--unshare")
    assert zoe("ls", cap, code=None).returncode and zoe("get", f"{target}plan").text == "plan"


def test_aliases_that_moved_with_their_tree_or_lead_to_nothing_are_not_named(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("mkdir", "home:pictures")
    zoe("alias", "add", "gallery", old := zoe("cap", "read", "home:pictures").text)
    zoe("ln", old, "home:link")
    zoe("mkdir", "home:gone")
    zoe("alias", "add", "gone", zoe("cap", "write", "home:gone").text)
    zoe("rm", "-r", "--final", "home:gone")
    zoe("rekey", new_key(grid), "--unshare")
    assert [bool(zoe("ls", place, code=None).returncode) for place in (old, "gallery:", "home:link")] == [1, 0, 0]


def test_an_alias_that_was_then_unshared_by_hand_is_not_named_again(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("alias", "add", "loose", zoe("mkdir").text)
    zoe("rekey", code := new_key(grid), "--unshare", code=None)
    zoe("unshare", "loose:", code=2)
    zoe("unshare", "--force", "loose:")
    assert b"'loose'" not in zoe("rekey", code, "--unshare", code=None).stderr


def test_a_writable_link_is_named_and_does_not_keep_the_rest_of_its_tree_open(make_grid):
    zoe, theirs = Member(grid := make_grid(), "zoe"), grid.cli("mkdir").text
    zoe("put", "-", "home:diary", stdin=b"dear")
    for name in "team", "removed":
        zoe("ln", theirs, f"home:{name}")
    zoe("rm", "-r", "home:removed")
    stolen, code = zoe("cap", "read", "home:diary").text, new_key(grid)
    for _ in range(2):
        said = zoe("rekey", code, "--unshare", code=4).stderr.decode()
        assert "home:team is another member's" in said and "--links" not in said
        grid.cli("get", stolen, code=3)
    zoe("put", "-", "home:team/ledger", stdin=b"zoe")
    assert (grid.cli("get", f"{theirs}/ledger").text, zoe("get", "home:diary").text) == ("zoe", "dear")
    zoe("trash", "restore", "home:removed")
    zoe("put", "-", "home:removed/secret", code=4)


def test_a_read_only_link_is_named_until_its_owner_unshares_and_a_second_run_erases_nothing(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    grid.cli("alias", "create", "payroll")
    zoe("ln", grid.cli("cap", "read", "payroll:").text, "home:payroll")
    code = new_key(grid)
    assert b"home:payroll is another member's" in zoe("rekey", code, "--unshare", code=4).stderr
    grid.cli("unshare", "payroll:")
    zoe("ln", grid.cli("cap", "read", "payroll:").text, "home:fresh")
    home = zoe("stat", "home:").text
    zoe("rekey", code, "--unshare")
    assert zoe("stat", "home:").text == home


@pytest.mark.parametrize("way", ["move", "link", "alias"])
def test_a_second_run_gives_no_all_clear_for_what_has_come_from_an_open_tree(make_grid, way):
    zoe = Member(grid := make_grid(), "zoe")
    grid.cli("alias", "create", "team")
    zoe("alias", "add", "team", grid.cli("cap", "write", "team:").text)
    zoe("rekey", code := new_key(grid), "--unshare", code=4)
    zoe("mkdir", "team:mine")
    known = zoe("cap", "read", "team:mine").text
    ways = {"move": ("mv", "team:mine", "home:mine"), "link": ("ln", known, "home:mine")}
    zoe(*ways.get(way, ("alias", "add", "mine", known)))
    zoe("alias", "remove", "team")
    home = zoe("stat", "home:").text
    assert b"mine'" in zoe("rekey", code, "--unshare", code=4).stderr
    assert zoe("stat", "home:").text == home
    zoe("unshare", "home:") if way == "move" else grid.cli("unshare", "team:")
    zoe("rekey", code, "--unshare")
    if way == "move":  # The known cap has stayed with the original, in the team's trash.
        zoe("put", "-", "home:mine/secret", stdin=b"secret")
        assert not zoe("ls", known).text
    else:
        assert zoe("ls", known, code=None).returncode


def test_a_replacement_device_asks_too_and_takes_no_bare_enter_for_an_answer(make_grid, monkeypatch, tmp_path):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("put", "-", "home:diary", stdin=b"dear")
    recovery, thief, code = zoe("recovery-code").text, thief_of(grid, zoe.home), new_key(grid)
    monkeypatch.setattr("sys.stdin", typed := io.StringIO("\nyes\n"))
    monkeypatch.setattr(typed, "isatty", lambda: True)
    assert main(["join", recovery, "--rekey", code, "--home", str(tmp_path / "new")]) == 0
    assert thief("get", "home:diary", code=None).returncode
    assert tenfold("get", "home:diary", "--home", tmp_path / "new").text == "dear"


def test_without_a_terminal_or_a_choice_no_device_gets_a_key_to_save_with(make_grid, tmp_path):
    zoe = Member(grid := make_grid(), "zoe")
    recovery, code, keys = zoe("recovery-code").text, new_key(grid), load_device(zoe.home).keys
    assert b"--unshare" in zoe("rekey", code, code=2).stderr
    assert load_device(zoe.home).keys == keys
    assert b"--unshare" in tenfold("join", recovery, "--rekey", code, "--home", tmp_path / "new", code=2).stderr
    assert not (tmp_path / "new" / KEYS_FILE).exists()


def test_a_second_run_gives_no_all_clear_for_a_folder_that_has_visited_an_open_tree(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("alias", "add", "team", grid.cli("mkdir").text)
    zoe("mkdir", "home:mine")
    zoe("rekey", code := new_key(grid), "--unshare", code=4)
    zoe("mv", "home:mine", "team:mine")
    zoe("mv", "team:mine", "home:mine")
    zoe("alias", "remove", "team")
    assert zoe("rekey", code, "--unshare", code=None).returncode


@pytest.mark.parametrize("linked", ["", "mine", "mine/f", "mine/twin"])
def test_nor_for_what_has_had_a_link_there(make_grid, linked):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("alias", "add", "team", grid.cli("mkdir").text)
    zoe("mkdir", "home:mine")
    zoe("put", "-", "home:mine/f", stdin=b"text")
    if linked == "mine/twin":
        zoe("ln", "home:mine/f", "home:mine/twin")
    zoe("rekey", code := new_key(grid), "--unshare", code=4)
    zoe("ln", f"home:{linked}", "team:link")
    zoe("rm", "-r", "--final", "team:link")
    zoe("alias", "remove", "team")
    assert b"linked or shared" in zoe("rekey", code, "--unshare", code=4).stderr
    zoe("unshare", "home:")
    zoe("rekey", code, "--unshare")


def test_it_does_for_what_had_left_an_open_tree_before_the_first_or_has_only_moved_at_home(make_grid):
    zoe = Member(grid := make_grid(), "zoe")
    zoe("alias", "add", "team", grid.cli("mkdir").text)
    for name in "kept", "removed":
        zoe("mkdir", f"team:{name}")
        zoe("put", "-", f"team:{name}.txt", stdin=b"text")
        zoe("mv", f"team:{name}", f"team:{name}.txt", "home:")
    zoe("rm", "-r", "home:removed", "home:removed.txt")
    zoe("cap", "read", "home:kept")
    zoe("rekey", code := new_key(grid), "--unshare", code=4)
    zoe("mv", "home:kept.txt", "home:kept")
    zoe("alias", "remove", "team")
    zoe("rekey", code, "--unshare")
