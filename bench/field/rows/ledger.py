"""One busy file: 100 devices append to it, or one edits it 156 times a second beside new ones. Run it with --easy.

    burst      each device appends 100 bytes, all at the same moment
    loop       the same without pause
    scattered  one device edits 8 MiB at random in an open loop, and three new devices a second make one edit each
    names      each device makes a small file in one directory, all at the same moment (only through the API)

Each file is read back, and checked against every write. A mount cannot edit in place beside other devices, so
its `scattered` has no new ones.
"""

import contextlib
import math
import pickle
import random
import signal
import subprocess
import time

from bench.contents import Contents, Write, WrongAnswerError, check_ledger
from bench.field.site import HOUSEHOLD_ONE_WAY_MS, Line, field
from bench.field.workload import arrivals
from bench.figures import summary

SCATTERED_BYTES = 8 << 20
EDIT_BYTES = {100: 25, 1000: 25, 4096: 45, 16384: 4.5, 131072: 0.5}


def add_options(parser):
    parser.add_argument("loads", nargs="*", default=["burst", "loop"], help="burst, loop, scattered or names")
    parser.add_argument("--through", nargs="+", choices=["api", "mount"], default=["api"])
    parser.add_argument("--devices", type=int, default=100)
    parser.add_argument("--households", type=int, default=20, help="each has one line, and one process for the API")
    parser.add_argument("--uplink", type=float, default=20, metavar="MBIT_S", help="scattered needs 34; try 1000")
    parser.add_argument("--rate", type=float, default=156, help="scattered edits a second")
    parser.add_argument("--stall-ms", type=float, default=0, help="the editor has other work for so long at a time")
    parser.add_argument("--farther-ms", type=float, default=0, help="is added to the households' round trips")
    parser.add_argument("--away", type=int, default=0, help="servers that hang")
    parser.add_argument("--seconds", type=float, default=15)
    parser.set_defaults(servers=10)


class Sharers:
    def __init__(self, made, options):
        self.made, self.options, self.first = made, options, made.households[0]
        self.folder = made.as_member(self.first, "mkdir").strip()
        hosts = [made.households[number % options.households] for number in range(options.devices)]
        self.devices = [(host, made.new_device(host, str(number))) for number, host in enumerate(hosts)]

    def burst(self, way):
        return self.loop(way, 0)

    def loop(self, way, seconds=None):
        seconds = self.options.seconds if seconds is None else seconds
        name, cap = self._create([])
        with self._places(way, self.devices, name) as places:
            writes = self._run([(host, "in_a_loop", way, own, cap, "append", seconds) for host, own in places.items()])
        check_ledger(ledger := self._read(cap), writes)
        if way == "api" and not all(ledger.startswith(w.data(), w.landed) for w in writes if w.saved < math.inf):
            raise WrongAnswerError("an append is not where it said")
        return figures(writes)

    def scattered(self, way):
        def plan(rate):
            times = list(arrivals(rng, lambda _: rate, 0, self.options.seconds))
            lengths = rng.choices(list(EDIT_BYTES), EDIT_BYTES.values(), k=len(times))
            return [Write(rng.randrange(SCATTERED_BYTES - n), n, at_s) for at_s, n in zip(times, lengths, strict=True)]

        rng, contents, other = random.Random(self.options.seed), Contents(SCATTERED_BYTES), self.made.households[-1]
        name, cap = self._create(contents.first_version())
        regular, new = plan(self.options.rate), plan(3) if way == "api" else []
        homes = [self.made.new_device(other, f"{name}-{number}") for number in range(len(new))]
        with self._places(way, self.devices[:1], name) as places:
            writes = self._run(
                [
                    (self.first, "as_planned", way, places[self.first][0], cap, regular, self.options.stall_ms / 1000),
                    (other, "from_new_devices", homes, cap, new),
                ]
            )
        for write in writes:
            contents.add(write)
        contents.check(0, SCATTERED_BYTES, self._read(cap), time.monotonic(), time.monotonic())
        return figures(writes[: len(regular)]) | ({"new_devices": figures(writes[len(regular) :])} if new else {})

    def names(self, _):
        cap, copy = self.made.as_member(self.first, "mkdir").strip(), self.made.scratch / f"copy-{time.monotonic_ns()}"
        with self._places("api", self.devices, "") as places:
            writes = self._run([(host, "in_a_loop", "api", own, cap, "name", 0) for host, own in places.items()])
        self.made.as_member(self.first, "cp", "-r", cap, copy)
        if any((copy / write.seed.hex()).read_bytes() != write.data() for write in writes if write.saved < math.inf):
            raise WrongAnswerError("a new file has other content")
        return figures(writes)

    def _create(self, parts):
        (source := self.made.scratch / f"file-{time.monotonic_ns()}").write_bytes(b"".join(parts))
        self.made.as_member(self.first, "cp", source, path := f"{self.folder}/{source.name}")
        return source.name, self.made.as_member(self.first, "cap", "write", path).strip()

    def _read(self, cap):
        self.made.as_member(self.made.households[-1], "get", cap, copy := self.made.scratch / "copy")
        return copy.read_bytes()

    @contextlib.contextmanager
    def _places(self, way, devices, name):
        """By household: its devices' folders, or the file's path on each one's mount."""
        places, mounts = {}, []
        for host, home in devices:
            if way == "mount":
                (path := home.with_name(f"mount-{home.name}")).mkdir(exist_ok=True)
                command = self.made.tenfold, "mount", self.folder, path, "--home", home
                mounts.append(self.made.start(host, *command, stdout=subprocess.PIPE))
            places.setdefault(host, []).append(path / name if way == "mount" else home)
        try:
            assert all(mount.stdout.readline() for mount in mounts), "a mount did not start"
            yield places
        finally:
            for mount in mounts:
                mount.terminate()
            for mount in mounts:
                mount.wait()

    def _meanwhile(self, start):
        """For rows that add faults."""

    def _run(self, jobs):
        def tell(process, what):
            pickle.dump(what, process.stdin)
            process.stdin.flush()

        made, pipes = self.made, {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        made.slow(True)
        processes = [made.start_module(host, "bench.field.sharers", **pipes) for host, *_ in jobs]
        for process, (_, *job) in zip(processes, jobs, strict=True):
            tell(process, job)
        assert all(process.stdout.readline() for process in processes)
        start, away = time.monotonic() + 1, [made.running[n] for n in range(self.options.away)]
        for server in away:
            server.send_signal(signal.SIGSTOP)
        for process in processes:
            tell(process, start)
        self._meanwhile(start)
        writes = [write for process in processes for write in pickle.load(process.stdout)]
        for server in away:
            server.send_signal(signal.SIGCONT)
        made.slow(False)
        return writes


def figures(writes):
    found, ends = summary(w.saved - w.began for w in writes), [w.saved for w in writes if w.saved < math.inf]
    per_s = round(len(ends) / (max(ends) - min(write.began for write in writes)), 1) if ends else 0
    return {name: found[name] for name in ("count", "confirmed", "p50_ms", "p99_ms", "max_ms")} | {"per_s": per_s}


def measure(options):
    line = Line(max(100, options.uplink), options.uplink, HOUSEHOLD_ONE_WAY_MS + options.farther_ms / 2, 0)
    with field(options, options.households, line) as made:
        made.found_cooperative()
        sharers = Sharers(made, options)
        return {
            f"{load}, {way}": getattr(sharers, load)(way) | {"late_packets": made.late_packets()}
            for way in options.through
            for load in options.loads
            if (load, way) != ("names", "mount")
        }
