"""`tenfold sync` while it runs: real programs, outages, and being killed."""

import os
import random
import shutil
import subprocess
import time

import pytest

from tests.live_grid import tenfold as run
from tests.live_grid import wait_for

FILES = {"notes.txt": b"one\n", "d/x": b"x"}


@pytest.fixture
def running(a, b):
    a.write(FILES)
    a.start(), b.start()
    b.wait_until_it_has(FILES)


def test_vim_and_sed_change_the_same_file_and_the_other_device_follows(a, b, root, running):
    file = (root / "notes.txt").open()
    vim = ["vim", "-u", "NONE", "-N", "-es", "-c", "set backupcopy=no backupskip=", "-c", "s/one/two/", "-c", "wq"]
    subprocess.run([*vim, a / "notes.txt"], check=True)
    b.wait_until_it_has(FILES | {"notes.txt": b"two\n"})
    subprocess.run(["sed", "-i", "s/two/three/", b / "notes.txt"], check=True)
    a.wait_until_it_has(FILES | {"notes.txt": b"three\n"})
    assert file.read() == b"three\n"
    (a / "d").rename(a / "e"), (a / "notes.txt").unlink()
    b.wait_until_it_has({"e/x": b"x"})
    assert "already being synced" in a.once(code=2)
    wait_for(lambda: "1 file, all synced (running)" in run("sync", "--status", a.top).text)
    a.process.terminate()
    assert a.process.wait() == 0
    assert "not running" in run("sync", "--status", a.top).text


def test_changes_are_seen_under_a_renamed_directory_and_one_that_symlinks_lead_to(a, b, running):
    (a / "d").rename(a / "e")
    b.wait_until_it_has({"notes.txt": b"one\n", "e/x": b"x"})
    for content in b"renamed", b"linked", b"again":
        a.write({"e/x": content})
        b.wait_until_it_has({"notes.txt": b"one\n", "e/x": content})
        (a / content.decode()).symlink_to("e")


def test_a_git_repository_arrives_whole(a, b, running):
    script = "git init -q .; git add .; git commit -qm one; echo 2 >> d/x; git commit -qam two; git gc -q"
    who = {f"GIT_{role}_{part}": "a@example.org" for role in ("AUTHOR", "COMMITTER") for part in ("NAME", "EMAIL")}
    subprocess.run(["sh", "-ec", script], cwd=a.top, env=os.environ | who, check=True)
    b.wait_until_it_has(a.files())
    said = subprocess.check_output("git fsck && git status --short && git log --format=%s", shell=True, cwd=b.top)
    assert said == b"two\none\n"


def test_the_sweep_finds_what_nobody_announced(a, b, root, running):
    (root / "notes.txt").open().append(b"two\n")
    (root / "d/y").create(b"y")
    for device in a, b:
        device.wait_until_it_has(FILES | {"notes.txt": b"one\ntwo\n", "d/y": b"y"})


def test_a_log_that_is_never_closed_is_sent(a, b, running):
    with (a / "log").open("wb", buffering=0) as log:
        wait_for(lambda: log.write(b"line\n") and b.files().get("log"))
    b.wait_until_it_has(a.files())


def test_a_folder_that_goes_or_is_emptied_deletes_nothing(a, b, on_grid, running):
    away = a.top.rename(a.top.with_name("away"))
    a.top.mkdir()
    wait_for(lambda: "not mounted" in a.said)
    b.write({"new": b"new"})
    a.top.rmdir(), away.rename(a.top)
    a.wait_until_it_has(FILES | {"new": b"new"})
    wait_for(lambda: not a.status()["waiting"])
    shutil.rmtree(a / "d"), (a / "notes.txt").unlink(), (a / "new").unlink()
    a.wait_until_it_has(FILES | {"new": b"new"})
    assert b.files() == on_grid() == FILES | {"new": b"new"}


def test_a_directory_whose_caps_are_taken_back_goes_on_for_its_owner_and_stays_for_others(a, b, root):
    b.cap, a.cap = str((root / "shared").mkdir()), f"{a.cap}/shared"
    a.write(FILES)
    a.start(), b.start()
    b.wait_until_it_has(FILES)
    (root / "shared").unshare()
    a.write({"notes.txt": b"private"})
    wait_for(lambda: b"private" in [path.open().read() for path, entry in root.walk() if not entry.cap.directory])
    b.write({"new": b"new"})
    assert b.process.wait(60) == 3 and "taken back" in b.said
    assert b.files() == FILES | {"new": b"new"}


class TestOnAGridOfItsOwn:
    @pytest.fixture
    def live(self, make_grid):
        return make_grid()

    def test_edits_made_with_no_network_are_sent_later(self, a, b, live, running):
        live.kill(*range(10))
        a.write({"notes.txt": b"on a train"})
        wait_for(lambda: (status := a.status())["problems"] and "notes.txt" in status["waiting"] | status["problems"])
        b.kill()
        b.write({"d/x": b"before starting"})
        b.start()
        wait_for(lambda: "d/x" in b.status()["waiting"])
        live.start(*range(10))
        for device in a, b:
            device.wait_until_it_has({"notes.txt": b"on a train", "d/x": b"before starting"})


@pytest.mark.parametrize("seed", range(2))
def test_devices_that_are_killed_at_random_converge_and_no_line_vanishes(make_device, on_grid, seed):
    """Each line is written once. Only a deletion by someone who could see a line excuses its loss."""
    rng, devices = random.Random(seed), [make_device(name) for name in "abc"]
    written, deleted = set(), set()

    def any_path():
        return "/".join([*rng.choices("pq", k=rng.randrange(3)), rng.choice("wxyz")])

    def use(device, line):
        path, action = device / rng.choice([any_path(), *sorted(device.files())]), rng.random()
        if action < 0.55:
            path.parent.mkdir(parents=True, exist_ok=True)
            with path.open("ab") as file:
                file.write(line + b" " * rng.choice([0, 0, 0, 300_000]) + b"\n")
            written.add(line)
        elif action < 0.75:
            path.rename(path.with_name(f"moved-{line.decode()}"))
        elif action < 0.85:
            (device / rng.choice("pq")).rename(device / rng.choice(["", "p", "q"]) / f"moved-{line.decode()}")
        else:
            deleted.update(path.rename(device.home / "bin").read_bytes().split())

    for device in devices:
        device.start()
    for number in range(150):
        device = rng.choice(devices)
        if rng.random() < 0.12:
            assert device.process.poll() is None, device.said
            device.kill()
            device.start()
        try:
            use(device, b"%d" % number)
        except OSError as error:
            assert isinstance(error, FileNotFoundError) or error.errno == 22  # Moving a directory into itself.
        time.sleep(rng.choice([0, 0.02, 0.1, 0.5]))
    for device in devices:
        device.kill()
    for device in devices * 3:
        device.once()
    final = on_grid()
    assert [device.files() for device in devices] == [final] * 3
    assert written - deleted <= set(b" ".join(final.values()).split())
    assert not any("Traceback" in device.said for device in devices)
