"""A deletion is followed, unless a mount has changed or a directory cannot be read."""

import os
import subprocess

import pytest

from tests.live_grid import TENFOLD

FILES = {"m/x": b"x", "m/d/y": b"y", "other": b"other"}
pytestmark = pytest.mark.skipif(
    subprocess.run("unshare -rm true", shell=True, capture_output=True).returncode != 0, reason="needs mount namespaces"
)


@pytest.fixture
def script(a, tmp_path):
    """Runs in a mount namespace of its own, in which `m` starts as a bind mount from the same disk."""

    def script(text):
        once = subprocess.list2cmdline([*map(str, TENFOLD), "sync", a.cap, str(a.top), "--home", str(a.home)])
        text = f'run() {{ exec {once}; }}; once() {{ sh -c "$ONCE"; }}; mount --bind "$SOURCE" m; once; {text}'
        env = os.environ | {"SOURCE": str(tmp_path / "source"), "ONCE": f"{once} --once"}
        done = subprocess.run(["unshare", "-rm", "sh", "-ec", text], cwd=a.top, env=env, capture_output=True, text=True)
        assert not done.returncode, done.stderr
        return done.stderr

    a.write(FILES)
    (a / "m").rename(tmp_path / "source"), (a / "m").mkdir()
    return script


def test_a_bind_mount_that_goes_away_deletes_nothing_and_goes_on_when_it_is_back(script, on_grid):
    said = script('umount m; once && exit 1; mount --bind "$SOURCE" m; rm m/x; once')
    assert "mounted here has changed" in said and on_grid() == {"m/d/y": b"y", "other": b"other"}


@pytest.mark.parametrize("then", ["rmdir m", "mv m n"])
def test_without_its_mount_point_its_files_are_fetched(a, script, on_grid, then):
    script(f"umount m; {then}; once")
    assert a.files() == on_grid() == FILES


def test_a_running_folder_sees_it_although_no_event_says_so(script, on_grid):
    script('run & sleep 3; umount m; echo more > "$SOURCE/x"; echo new > m/new; sleep 4; kill $!; wait')
    assert on_grid() == FILES


@pytest.mark.parametrize(("new", "place"), [("mkdir ../new", "d"), ("touch ../new", "other")])
def test_a_mount_over_what_was_synced_deletes_nothing(script, on_grid, new, place):
    script(f"mkdir d; printf z > d/z; once; {new}; mount --bind ../new {place}; once && exit 1; umount {place}; once")
    assert on_grid() == FILES | {"d/z": b"z"}


def test_a_colleagues_edit_of_a_mounted_file_is_reported(a, script, root):
    script("true")
    (root / "m/x").put(b"theirs")
    with pytest.raises(AssertionError, match="sync it as a folder of its own"):
        script("true")


@pytest.mark.parametrize("mode", ["000", "444", "111"])
def test_a_directory_that_cannot_be_read_deletes_nothing(script, on_grid, mode):
    confined = "setpriv --bounding-set -dac_override,-dac_read_search"
    said = script(f'chmod {mode} m/d; {confined} sh -c "$ONCE" && exit 1; chmod 755 m/d')
    assert "cannot be read" in said and on_grid() == FILES


def test_nothing_behind_a_bind_mount_is_changed_for_a_colleague(script, root, tmp_path):
    (source := tmp_path / "source").joinpath("link").symlink_to("x"), (source / "empty").mkdir()
    script("true")
    before = {place: place.lstat().st_mode for place in source.rglob("*")}
    (root / "m/x").rename(root / "m/renamed"), (root / "m/d/y").set_attributes(mode=0o755), (root / "m/new").mkdir()
    (root / "m/link").remove(), (root / "m/empty").remove(recursive=True)
    with pytest.raises(AssertionError, match="sync it as a folder of its own"):
        script("true")
    assert {place: place.lstat().st_mode for place in source.rglob("*")} == before


def test_a_disk_that_has_the_whole_folder_is_unmounted_and_comes_back(script, on_grid):
    said = script(
        'top=$PWD; cd ..; mkdir disk; mount -t tmpfs disk disk; umount "$top/m"; rm -r "$top"; mkdir "$top";'
        ' mkdir disk/.tenfold-sync; mount --bind disk "$top"; once; umount "$top"; once && exit 1;'
        ' [ -z "$(ls -A "$top")" ]; mount --bind disk "$top"; echo new > "$top/other"; once'
    )
    assert "not mounted" in said and on_grid() == FILES | {"other": b"new\n"}
