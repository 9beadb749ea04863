"""Timed scripts about `tenfold sync`."""

import contextlib
import os
import subprocess
import time
from collections import Counter

from tests.audit import contents, network
from tests.audit.killing import get_everything_back
from tests.audit.outside import TENFOLD, wait_until
from tests.audit.scripting import script
from tests.audit.tally import amid_outages

SHARED = ("log", "folder/log")


def _files_in(folder):
    paths = [path for path in folder.rglob("*") if ".tenfold-sync" not in path.parts and path.is_file()]
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}


class _Laptop:
    """Its user appends to files that all share, and saves, renames and deletes files that nobody else changes."""

    def __init__(self, grid, root, name, random):
        self.name, self.random, self.home = name, random, grid.new_home()
        self.folder, self.own, self.appended, self.kills = grid.folder / name, {}, [], 0
        self.command = [TENFOLD, "sync", root, self.folder, "--home", self.home]
        self.log = grid.folder / "record" / f"{name}.log"
        self.folder.mkdir()

    def note(self, text):
        """Into the file that also takes what `sync` prints."""
        with self.log.open("a") as log:
            print(f"{time.time():.3f}", text, file=log)

    def once(self):
        return subprocess.run([*self.command, "--once"], capture_output=True, text=True, timeout=200)

    def change(self):
        pick = self.random.choice
        verb = pick(
            ["append", "make", "make", *(["save", "save", "overwrite", "rename", "delete"] if self.own else [])]
        )
        old, new = pick([*self.own] or [""]), f"{pick(['', 'folder/'])}{self.name}-{self.random.randbytes(4).hex()}"
        data = self.random.randbytes(pick([10, 5000, 300_000]))
        self.note(f"{verb} {'' if verb in ('append', 'make') else old} {new if verb in ('make', 'rename') else ''}")
        if verb == "append":
            self.appended.append(f"{self.name}-{len(self.appended)}")
            with (self.folder / pick(SHARED)).open("ab") as file:
                file.write(contents.record(self.appended[-1]))
        elif verb == "rename":
            (self.folder / old).rename(self.folder / new)
            self.own[new] = self.own.pop(old)
        elif verb == "delete":
            (self.folder / old).unlink()
            del self.own[old]
        elif verb == "save":
            self.own[old] = data[:100] + self.own[old]
            (self.folder / f"{old}.tmp").write_bytes(self.own[old])
            os.replace(self.folder / f"{old}.tmp", self.folder / old)
        else:
            self.own[name := new if verb == "make" else old] = data
            (self.folder / name).write_bytes(data)

    def work(self, is_over):
        with self.log.open("ab") as log:
            while not is_over():
                with subprocess.Popen(self.command, stdout=log, stderr=log) as process, contextlib.ExitStack() as stack:
                    stack.callback(process.kill)
                    for _ in range(self.random.randint(2, 40)):
                        self.change()
                        time.sleep(self.random.random() * 0.8)
                    assert process.poll() is None, f"sync ended by itself with {process.returncode}"
                self.kills += 1
                self.note("killed")


@script(10, cuts=True)
def synced_folders(grid, watch, random):
    """Three folders change while their `sync` is killed again and again, amid outages. They end equal and whole."""
    root = grid.do("mkdir").decode().strip()
    grid.do("mkdir", f"{root}/folder")
    for name in SHARED:
        grid.do("put", "-", f"{root}/{name}")
    given = grid.do("cap", "read", f"{root}/log").decode().strip()
    laptops = [_Laptop(grid, root, name, random) for name in ("ann", "bo", "cy")]
    assert not any(laptop.once().returncode for laptop in laptops)
    amid_outages(grid, root, random, [laptop.work for laptop in laptops])
    for laptop in laptops * 2:
        assert (result := laptop.once()).returncode == 0, result.stdout + result.stderr
    grid.do("cp", "-r", root, grid.folder / "fetched")
    files = _files_in(grid.folder / "fetched")
    assert all(_files_in(laptop.folder) == files for laptop in laptops), "the folders differ"
    logs = {name: data for name, data in files.items() if name.startswith(SHARED)}
    found = Counter(name for data in logs.values() for name in contents.names_in("ledger", data))
    own = {name: data for laptop in laptops for name, data in laptop.own.items()}
    kills = sum(laptop.kills for laptop in laptops)
    watch.lines.append(f"{len(own)} own files; {len(found)} appends in {len(logs)} logs and copies; {kills} kills")
    assert not (odd := found.keys() ^ {name for each in laptops for name in each.appended}), f"lost or invented: {odd}"
    assert not (lost := [name for name in own if files.get(name) != own[name]]), f"not as last saved: {lost}"
    assert not (extra := files.keys() - own.keys() - logs.keys()), f"came back, or false conflicts: {extra}"
    assert grid.do("get", given) == files["log"]
    get_everything_back(grid, [root], [])


@script(10, cuts=True)
def sync_knows_its_own_save(grid, watch, random):
    """A change is saved, but no answer comes back. The user's next edit or deletion still counts, with no conflict."""
    root = grid.do("mkdir").decode().strip()
    laptop = _Laptop(grid, root, "ann", random)
    for name in ("kept", "edited", "deleted"):
        (laptop.folder / name).write_bytes(b"first")
    assert laptop.once().returncode == 0
    for name in ("edited", "deleted"):
        with subprocess.Popen(laptop.command, stdout=subprocess.DEVNULL) as process, contextlib.ExitStack() as stack:
            stack.callback(process.kill)
            (laptop.folder / name).write_bytes(b"second")
            wait_until(lambda name=name: grid.do("get", f"{root}/{name}") == b"second", "a change sent")
            time.sleep(2)
            grid.cut(grid.everyone, [network.DEVICES], "packets")
            (laptop.folder / name).write_bytes(b"third!")
            time.sleep(4)
        grid.heal()
        watch.lines.append(f"the grid has {grid.do('get', f'{root}/{name}')}")
        (laptop.folder / name).unlink() if name == "deleted" else (laptop.folder / name).write_bytes(b"last")
    assert laptop.once().returncode == 0
    assert (files := _files_in(laptop.folder)) == {"kept": b"first", "edited": b"last"}, files
