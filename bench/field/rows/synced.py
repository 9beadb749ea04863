"""A synced folder in two households, with Jupyter, vim and git, beside Syncthing 2 on the same lines.

Syncthing's households talk to each other directly, 20 ms apart, and keep one copy. Everything in it that would reach
out is off. Its delay after a change is set to 1 s, its least; the default is 10.
"""

import base64
import contextlib
import copy
import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from xml.etree import ElementTree

from bench.field.rows.programs import sh
from bench.field.site import field

ROWS = {}
LIMIT_S = 300

JUPYTER = """
import json, sys, time
from jupyter_server.services.contents.filemanager import FileContentsManager
manager = FileContentsManager(root_dir=sys.argv[1])
model = manager.get("study.ipynb")
model["content"]["cells"][0]["source"] += sys.argv[2]
manager.save(model, "study.ipynb")
"""
"""What Jupyter's server does when a member presses Save."""

WATCHER = """
import sys, time, tenfold
with tenfold.connect_blocking(sys.argv[1]) as grid:
    for _ in grid.open(sys.argv[2]).watch():
        print(time.time(), flush=True)
"""

SYNCTHING_OPTIONS = {
    "globalAnnounceEnabled": "false",
    "localAnnounceEnabled": "false",
    "relaysEnabled": "false",
    "natEnabled": "false",
    "crashReportingEnabled": "false",
    "urAccepted": "-1",
    "autoUpgradeIntervalH": "0",
    "stunKeepaliveStartS": "0",
    "reconnectionIntervalS": "5",
}


def row(function):
    ROWS[function.__name__.replace("_", "-")] = function
    return function


def add_options(parser):
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of {', '.join(ROWS)} or idle (default: all)")
    parser.add_argument("--jupyter", default=sys.executable, help="a Python that has the package jupyter-server")
    parser.add_argument("--only", choices=["tenfold", "syncthing"])
    parser.add_argument("--repeats", type=int, default=3)


def measure(options):
    results = {}
    with field(options, 3) as made:
        made.found_cooperative()
        for kind in (kind for kind in (Tenfold, Syncthing) if options.only in (None, kind.__name__.lower())):
            with contextlib.ExitStack() as stack:
                pair = kind(made, options, stack)
                for name in (name for name in ROWS if name in (options.rows or ROWS)):
                    made.slow(False)
                    results[f"{kind.__name__}: {name}"] = figures = ROWS[name](pair)
                    print(kind.__name__, name, figures, file=sys.stderr)
        if options.only != "syncthing" and "idle" in (options.rows or ["idle"]):
            results["Tenfold: idle"] = idle(made)
    return results


def files_of(folder):
    """Without either program's own."""
    found = {}
    for directory, below, names in os.walk(folder):
        below[:] = [name for name in below if name not in (".tenfold-sync", ".stfolder", ".ipynb_checkpoints")]
        for path in (Path(directory, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                found[path.relative_to(folder)] = path.read_bytes()
    return found


def size_of(path):
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_size


def wait_for(condition):
    """Returns when the first look began at which it held."""
    deadline = time.time() + LIMIT_S
    while (at := time.time()) and not condition():
        assert at < deadline
        time.sleep(0.02 + time.time() - at)
    return at


class Pair:
    """One folder, `here` and `there`."""

    def __init__(self, made, options, stack):
        self.made, self.options, self.stack, self.rng = made, options, stack, random.Random(options.seed)
        self.hosts = made.households[:2]
        self.here, self.there = (made.scratch / f"{type(self).__name__}-{host}" for host in self.hosts)
        self.here.mkdir(), self.there.mkdir()
        self.start()

    def run(self, host, *command, **options):
        process = self.made.start(host, *command, **options)
        self.stack.callback(lambda: (process.terminate(), process.wait()))
        return process

    def prepare(self, name, files):
        for path, content in files.items():
            (self.here / name / path).parent.mkdir(parents=True, exist_ok=True)
            (self.here / name / path).write_bytes(content)
        self.until_same(name)
        return self.here / name

    def until_same(self, name):
        wanted = files_of(self.here / name)
        return wait_for(lambda: files_of(self.there / name) == wanted)

    def timed(self, name, work, file=None):
        """Seconds from the last write, or from the time that `work` returns, and what each household moved."""
        runs = []
        self.made.slow(True)
        watcher = file and self.watch(f"{name}/{file}")
        for number in range(self.options.repeats):
            time.sleep(4)
            before = self.made.traffic()
            began_at = work(number)
            saved_at = (self.here / name / file).stat().st_mtime if file else began_at or time.time()
            if file:  # Comparing a large file takes a while, so wait for its size first.
                there_at = wait_for(lambda: size_of(self.there / name / file) == size_of(self.here / name / file))
            same_at = self.until_same(name)
            run = {"there_s": round((there_at if file else same_at) - saved_at, 2)}
            if watcher:
                run["on_the_grid_s"] = round(float(watcher.stdout.readline()) - saved_at, 2)
            time.sleep(2)
            after, (sender, receiver) = self.made.traffic(), self.hosts
            run["sent_mb"] = round((after[sender][0] - before[sender][0]) / 1e6, 3)
            run["received_there_mb"] = round((after[receiver][1] - before[receiver][1]) / 1e6, 3)
            runs.append(run)
        return {key: [run[key] for run in runs] for key in runs[0]}

    def watch(self, path):
        return None


class Tenfold(Pair):
    def start(self):
        made = self.made
        self.cap = made.as_member(self.hosts[0], "mkdir").strip()
        for host, folder in zip(self.hosts, (self.here, self.there), strict=True):
            self.run(host, made.tenfold, "sync", self.cap, folder, "--home", made.home(host), stdout=subprocess.DEVNULL)

    def watch(self, path):
        """From a third household. It sees a version a few round trips after seven servers have it."""
        host = self.made.households[2]
        command = self.made.python, "-c", WATCHER, self.made.home(host), f"{self.cap}/{path}"
        watcher = self.run(host, *command, stdout=subprocess.PIPE)
        watcher.stdout.readline()
        return watcher


class Syncthing(Pair):
    def start(self):
        made, ids = self.made, {}
        homes = {host: made.scratch / f"syncthing-{host}" for host in self.hosts}
        # STMONITORED keeps it to one process.
        quiet = {"env": {"PATH": os.environ["PATH"], "HOME": str(made.scratch), "STMONITORED": "1"}}
        for host, home in homes.items():
            command = "syncthing", "generate", f"--home={home}", "--no-port-probing"
            assert not made.start(host, *command, stdout=subprocess.DEVNULL, **quiet).wait()
            ids[host] = ElementTree.parse(home / "config.xml").find("device").get("id")
        for (host, home), folder in zip(homes.items(), (self.here, self.there), strict=True):
            self._configure(home / "config.xml", host, folder, ids)
            command = "syncthing", "serve", f"--home={home}", "--no-browser", "--no-restart", "--no-upgrade"
            self.run(host, *command, stdout=subprocess.DEVNULL, **quiet)

    def _configure(self, path, host, folder, ids):
        """All else stays as Syncthing has set it."""
        config, (other,) = ElementTree.parse(path), ids.keys() - {host}
        for name, value in (SYNCTHING_OPTIONS | {"listenAddress": f"tcp://{self.made.address(host)}:22000"}).items():
            config.find(f"options/{name}").text = value
        config.find("gui").set("enabled", "false")
        shared, device = (copy.deepcopy(config.find(f"defaults/{kind}")) for kind in ("folder", "device"))
        shared.attrib |= {"id": "shared", "path": str(folder), "fsWatcherDelayS": "1"}
        ElementTree.SubElement(shared, "device", id=ids[other])
        device.set("id", ids[other])
        device.find("address").text = f"tcp://{self.made.address(other)}:22000"
        config.getroot().extend([shared, device])
        config.write(path)


def vim(path, *commands):
    arguments = [word for command in ("set backupskip=", *commands, "wq") for word in ("-c", command)]
    subprocess.run(["vim", "-u", "NONE", "-i", "NONE", "-N", "-es", *arguments, path], check=True)


@row
def notebook(pair):
    """One more character in the first cell of 50 MB of plots."""

    def cell(number):
        plot = {"output_type": "display_data", "metadata": {}}
        plot["data"] = {"image/png": base64.b64encode(pair.rng.randbytes(187_500)).decode()}
        fixed = {"cell_type": "code", "metadata": {}, "execution_count": number}
        return fixed | {"id": f"c{number}", "source": f"plot({number})", "outputs": [plot]}

    def save(folder, text):
        environment = os.environ | {"HOME": str(pair.made.scratch)}
        subprocess.run(
            [pair.options.jupyter, "-c", JUPYTER, folder, text], check=True, env=environment, stderr=subprocess.DEVNULL
        )

    content = {"cells": list(map(cell, range(200))), "metadata": {}, "nbformat": 4, "nbformat_minor": 5}
    (first := pair.made.scratch / "study.ipynb").write_text(json.dumps(content))
    save(first.parent, "")
    folder = pair.prepare("notebook", {first.name: first.read_bytes()})
    return pair.timed("notebook", lambda _: save(folder, "x"), first.name)


@row
def table(pair):
    """vim inserts a row in the middle of a 10 MB CSV."""
    rows = (f"{number},{pair.rng.getrandbits(128):032x},{pair.rng.random():.8f}\n" for number in range(200_000))
    folder = pair.prepare("table", {"table.csv": "".join(rows).encode()})
    return pair.timed("table", lambda n: vim(folder / "table.csv", f"call append({100_000 + n}, 'a,b,c')"), "table.csv")


@row
def note(pair):
    """vim adds a line to a small file."""
    folder = pair.prepare("note", {"note.txt": b"seeds 12\n" * 200})
    return pair.timed("note", lambda _: vim(folder / "note.txt", "call append(1, 'twine 3')"), "note.txt")


@row
def git(pair):
    """`git status` on 750 files, and a commit of one."""
    folder = pair.prepare("git", {f"d{n % 30}/f{n}.txt": pair.rng.randbytes(1500) for n in range(750)})
    sh("git init -q .; git add .; git commit -qm first; git gc -q", folder)
    pair.until_same("git")
    commit = pair.timed("git", lambda number: sh(f"echo {number} >> d0/f0.txt; git commit -qam more", folder))
    started_at = time.perf_counter()
    sh("git status", folder)
    return {"status_s": round(time.perf_counter() - started_at, 3), "commit": commit}


@row
def train(pair):
    """A member edits for a minute with no network. One of the files is changed by a colleague meanwhile."""
    folder = pair.prepare("train", {"mine.txt": b"old\n", "ours.txt": b"old\n"})
    made, others = pair.made, [*pair.made.servers, pair.hosts[1]]
    made.slow(True)
    time.sleep(4)
    made.cut(pair.hosts[0], others)
    for path, line in (folder / "mine.txt", "1"), (folder / "ours.txt", "2"), (pair.there / "train/ours.txt", "3"):
        vim(path, f"call append(1, '{line}')")
    time.sleep(60)
    made.cut(pair.hosts[0], others, on=False)
    back_at, wanted = time.time(), [b"old\n1\n", b"old\n2\n", b"old\n3\n"]
    ends = (folder, pair.there / "train")
    done_at = wait_for(lambda: all(sorted(files_of(end).values()) == wanted for end in ends))
    return {"all_kept_s": round(done_at - back_at, 1), "names": sorted(map(str, files_of(folder)))}


@row
def many(pair):
    """A member adds 2,000 small files."""

    def add(number):
        for path, content in make_tree(pair.rng, 2000).items():
            (staging / path).parent.mkdir(parents=True, exist_ok=True)
            (staging / path).write_bytes(content)
        staging.rename(folder / f"tree{number}")

    folder, staging = pair.prepare("many", {"first": b""}), pair.made.scratch / "staging"
    return pair.timed("many", add)


@row
def moves(pair):
    """200 files are moved to another directory, and then deleted one by one."""
    # With fewer others, the folder would wait to see whether it is being emptied.
    folder = pair.prepare("moves", heaps(pair) | {f"others/{name}": b"" for name in range(900)})
    return {
        "move": pair.timed("moves", lambda number: sh(f"cd a{number}; mv $(seq 0 199) ../b{number}", folder)),
        "delete": pair.timed("moves", lambda number: sh(f"cd b{number}; rm $(seq 0 199)", folder)),
    }


@row
def restores(pair):
    """One command brings 200 files back from the trash."""

    def restore(number):
        paths = [f"{pair.cap}/restores/a{number}/{name}" for name in range(200)]
        pair.made.as_member(pair.hosts[0], "rm", *paths)
        wait_for(lambda: all(len(files_of(end / f"restores/a{number}")) == 1 for end in (pair.here, pair.there)))
        began_at = time.time()
        pair.made.as_member(pair.hosts[0], "trash", "restore", *paths)
        commands_s.append(round(time.time() - began_at, 2))
        wait_for(lambda: len(files_of(pair.here / f"restores/a{number}")) == 201)
        return began_at

    if not isinstance(pair, Tenfold):
        return None
    commands_s = []
    pair.prepare("restores", heaps(pair))
    return {"command_s": commands_s, "there_s": pair.timed("restores", restore)["there_s"]}


def heaps(pair):
    names = (f"{side}{n}/{name}" for side in "ab" for n in range(pair.options.repeats) for name in range(201))
    return {name: pair.rng.randbytes(3300) for name in names if name.startswith("a") or name.endswith("/200")}


def make_tree(rng, count):
    """With 25 files to a directory, of 3.3 kB on average."""
    directories = [Path()]
    for number in range(count // 25):
        directories.append(rng.choice(directories) / f"directory {number}")
    sizes = (min(1 + int(rng.expovariate(1 / 3300)), 60_000) for _ in range(count))
    return {rng.choice(directories) / f"file {number}.txt": rng.randbytes(size) for number, size in enumerate(sizes)}


def idle(made, devices=12, files=500, seconds=100):
    """What idle devices cost the servers. They all sync one directory, from one household."""

    def sample():
        ticks = (Path(f"/proc/{server.pid}/stat").read_text().split()[13:15] for server in made.running.values())
        cpu_s = sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")
        return cpu_s, *made.traffic()[host], made.packets()[host]

    def rates():
        before = sample()
        time.sleep(seconds)
        return [(new - old) / seconds for old, new in zip(before, sample(), strict=True)]

    made.slow(False)
    host, folders = made.households[0], [made.scratch / f"idle-{number}" for number in range(devices)]
    cap = made.as_member(host, "mkdir").strip()
    folders[0].mkdir()
    for number in range(files):
        (folders[0] / str(number)).write_text(str(number))
    for folder in folders:
        made.as_member(host, "sync", cap, folder, "--once")
    made.slow(True)
    time.sleep(20)
    alone = rates()
    for folder in folders:
        made.start(host, made.tenfold, "sync", cap, folder, "--home", made.home(host), stdout=subprocess.DEVNULL)
    time.sleep(90)
    cpu, sent, received, packets = ((new - old) / devices for old, new in zip(alone, rates(), strict=True))
    sockets = made.start(host, "ss", "-Htn", "state", "established", stdout=subprocess.PIPE).communicate()[0]
    return {
        "tcp_streams": sockets.count(b"\n") / devices,
        "packets_sent_a_second": round(packets, 2),
        "sent_bytes_a_second": round(sent),
        "received_bytes_a_second": round(received),
        "servers_cpu_ms_a_second": round(1000 * cpu, 2),
        "cores_of_one_server_in_900_for_40000": round(cpu * 40_000 / 900, 3),
    }
