"""Timed scripts about names and caps: a rename changes only names, a cap follows an editor, and `unshare` ends it."""

import contextlib
import itertools
import os
import subprocess
import time
from collections import Counter

import fsspec

import tenfold
from tests.audit import network
from tests.audit.devices import mounted
from tests.audit.killing import get_everything_back, insist
from tests.audit.outside import TENFOLD
from tests.audit.recoveries import new_member
from tests.audit.scripting import MIB, script
from tests.audit.tally import DONE, NOT_APPLIED, Tally, amid_outages, outcome_of, succeeds


@contextlib.contextmanager
def _movers(grid, root, home=None):
    """Gives a mount of the directory, and each front end's way to rename in it."""
    home = home or grid.new_home()
    files = fsspec.filesystem("tenfold", home=str(home), skip_instance_cache=True)
    with mounted(grid, root, home) as (point, _), tenfold.connect_blocking(home) as device:
        movers = {
            "command": lambda old, new: grid.run("mv", "-f", f"{root}/{old}", f"{root}/{new}", home=home),
            "api": lambda old, new: device.path(f"{root}/{old}").rename(device.path(f"{root}/{new}")),
            "mount": lambda old, new: os.rename(point / old, point / new),
            "fsspec": lambda old, new: files.mv(f"{root}/{old}", f"{root}/{new}"),
        }
        yield point, movers


def _append_on_mount(path, data):
    with open(os.open(path, os.O_WRONLY | os.O_APPEND), "ab", buffering=0) as file:
        file.write(data)


def _contents_under(grid, root):
    """Once for each name, so the edits of a file that a move has left with two names count twice."""
    with tenfold.connect_blocking(grid.new_home()) as device:
        caps = [str(path.cap()) for path, _ in device.path(root).walk()]
        return [device.open(cap).read() for cap in caps if cap.startswith("tf1f")]


def _appender(grid, tally, way, place, random):
    """Keeps a file open for a few appends at a time."""

    def work(is_over):
        with tenfold.connect_blocking(grid.new_home()) as device:
            while not is_over():
                time.sleep(0.05)
                with contextlib.suppress(tenfold.UnavailableError, FileNotFoundError):
                    file = device.open(place())
                    for _ in range(random.randint(1, 20)):
                        if tally.add(way, file.append) != DONE:
                            break
                        time.sleep(random.random() / 10)

    return work


@script(10)
def renames_move_nothing(grid, watch, random):
    """Through each front end, a file of over half the quota is renamed. No content moves, and its cap stays."""
    home, data = new_member(grid, "Sam", "--quota", "10 MB"), random.randbytes(6_000_000)
    root, name = grid.do("mkdir", home=home).decode().strip(), "n"
    grid.do("mkdir", f"{root}/folder", home=home)
    grid.do("put", "-", f"{root}/n", data=data, home=home)
    cap = grid.do("cap", "read", f"{root}/n")
    time.sleep(10)  # The last holders may still be fetching.
    with _movers(grid, root, home) as (point, movers):
        for way, move in movers.items():
            for new in ("n.bak", "folder/n~", "n.tmp", "n"):
                time.sleep(2)  # A mount's names may be this old.
                before = network.sent()
                assert (ending := outcome_of(move, name, new))[0] == DONE, (way, new, ending)
                assert network.sent() - before < len(data) / 2, (way, new)
                assert grid.do("cap", "read", f"{root}/{new}") == cap, (way, new)
                name = new
        subprocess.run("echo old >m; mv m m.bak; echo new >m; cat <m.bak >>m", shell=True, cwd=point, check=True)
    assert [grid.do("get", f"{root}/{name}") for name in ("n", "m.bak", "m")] == [data, b"old\n", b"new\nold\n"]


@script(10, cuts=True)
def rotated_logs(grid, watch, random):
    """A log is renamed through each front end, often over another file, while other devices append, amid outages."""

    def rotate(is_over):
        with _movers(grid, root) as (_, movers), tenfold.connect_blocking(grid.new_home()) as device:
            for number, (way, move) in enumerate(itertools.cycle(movers.items())):
                if is_over():
                    return
                new = random.choice([f"log.{number}", f"folder/log.{number}"])
                if random.random() < 0.5:
                    succeeds(device.path(f"{root}/{new}").create, b"")
                moves[way] += succeeds(move, "log", new)
                succeeds(device.path(f"{root}/log").create, b"")
                time.sleep(random.random())

    def append_on_mount(is_over):
        with mounted(grid, root) as (point, _):
            while not is_over():
                tally.add("mount", lambda data: _append_on_mount(point / "log", data))
                time.sleep(0.1)

    root, tally, moves = grid.do("mkdir").decode().strip(), Tally(), Counter()
    grid.do("mkdir", f"{root}/folder")
    grid.do("put", "-", f"{root}/log")
    appenders = [_appender(grid, tally, "api", lambda: f"{root}/log", random) for _ in range(2)]
    amid_outages(grid, root, random, [rotate, append_on_mount, *appenders])
    watch.lines.append(f"renames: {dict(moves)}")
    tally.check(watch, _contents_under(grid, root))
    assert len(+moves) == 4
    get_everything_back(grid, [root], [])


@script(10, cuts=True)
def caps_follow_editors(grid, watch, random):
    """A note is saved by renaming, amid outages. The cap that was given out first always shows the last save."""

    def edit(is_over):
        for number, (way, move) in enumerate(itertools.cycle(movers.items()), 1):
            if is_over():
                return
            if succeeds(grid.run, "put", "-", f"{root}/draft{number}", data=b"%d" % number):
                outcome, note = outcome_of(move, f"draft{number}", "note")
                endings[way, outcome] += 1
                if outcome == DONE:
                    saved.append(number)
                elif outcome == NOT_APPLIED:
                    failed[number] = note

    def read(is_over, home=None):
        while not is_over():
            least, result = saved[-1], grid.run("get", given, home=home)
            assert result.returncode in (0, 3) and b"deleted" not in result.stderr, result.stderr
            if not result.returncode:
                assert (number := int(result.stdout)) >= least, f"it showed save {number} after {least}"
                assert number not in failed, f"it showed save {number}, which ended with {failed[number]}"
                endings["read", DONE] += 1

    root, saved, failed, endings = grid.do("mkdir").decode().strip(), [0], {}, Counter()
    grid.do("put", "-", f"{root}/note", data=b"text")
    given, warm = grid.do("cap", "read", f"{root}/note").decode().strip(), grid.new_home()
    with _movers(grid, root) as (point, movers):
        for text in ("first", "second", "0"):
            subprocess.run(["sed", "-i", "s/.*/by sed/", point / "note"], check=True)
            assert grid.do("get", given) == b"by sed"
            (point / "note").rename(point / "note~")  # As vim saves.
            (point / "note").write_text(text)
            (point / "note~").unlink()
            assert grid.do("get", given) == text.encode()
        amid_outages(grid, root, random, [edit, read, lambda is_over: read(is_over, warm)])
    watch.lines.append(str(dict(endings)))
    assert all(endings[way, DONE] for way in (*movers, "read"))
    assert grid.do("get", f"{root}/note") == grid.do("get", given)
    assert grid.run("append", given, "-", data=b"!").returncode == 4
    get_everything_back(grid, [root], [])
    assert grid.run("get", given).returncode == 3


@script(10, cuts=True)
def unshare_amid_writes(grid, watch, random):
    """A tree's caps are taken back again and again while they are used, amid outages. Half the commands are killed."""

    def caps_now():
        return {name: insist(grid, "cap", "write", f"{root}/{name}").strip() for name in (*folders, *files)}

    def unshare(is_over):
        while not is_over():
            time.sleep(random.random() * 2)
            if random.random() < 0.5:
                command = [TENFOLD, "unshare", f"{root}/folder", "--home", grid.new_home()]
                with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
                    time.sleep(random.uniform(0.3, 1.2))
                    process.kill()
            insist(grid, "unshare", f"{root}/folder")
            for name, cap in given.items():
                assert grid.run("ls" if name in folders else "get", cap).returncode == 3, f"{name} is still shared"
            given.update(caps_now())
            rounds.append(time.time())

    root, tally, rounds = grid.do("mkdir").decode().strip(), Tally(), []
    folders, files = ("folder", "folder/folder"), ("folder/a", "folder/b", "folder/folder/c")
    grid.do("mkdir", "-p", f"{root}/folder/folder")
    for name in files:
        tally.add("first", lambda data, name=name: grid.run("put", "-", f"{root}/{name}", data=data), MIB // 300)
    given = caps_now()
    places = {
        "by file cap": lambda: given[random.choice(files)],
        "by folder cap": lambda: given["folder"] + random.choice(files).removeprefix("folder"),
        "by name": lambda: f"{root}/{random.choice(files)}",
    }
    amid_outages(grid, root, random, [unshare, *(_appender(grid, tally, *each, random) for each in places.items())])
    watch.lines.append(f"unshared {len(rounds)} times")
    assert {line.rstrip("/") for line in grid.do("ls", "-r", root).decode().split()} == {*folders, *files}
    tally.check(watch, [grid.do("get", f"{root}/{name}") for name in files])
    assert rounds
    get_everything_back(grid, [root], [])
