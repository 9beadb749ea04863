"""Timed scripts about devices: far ones that share files, locks between mounts, and what a device's disk shows."""

import contextlib
import fcntl
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.audit import checker, recording
from tests.audit.faults import Faults
from tests.audit.outside import TENFOLD, each, wait_until
from tests.audit.record import load
from tests.audit.scripting import MIB, on_forty, script


@script(10, cuts=True)
def far_sharers(grid, watch, random):
    """Four far devices edit the same files, with bulk among the small edits: 30 s in calm, then 90 s under faults."""

    def inject():
        time.sleep(30)
        Faults(grid, folder, seed).run(90)

    folder, seed = grid.folder / "record", random.random()
    with ThreadPoolExecutor(1) as thread:
        recording.prepare(folder, grid.unused_home)
        faults = thread.submit(inject)
        recording.record(folder, grid.unused_home, 5, seed, faults.done, ["sharer"] * 4 + ["observer"])
        faults.result()
        recording.finish(folder, grid.unused_home)
    operations = load(folder)
    edits = [edit for edit in operations if (edit.way, edit.action) == ("sharer", "write")]
    bulk = sum(edit.note == "bulk" for edit in edits)
    watch.lines.append(f"edits: {dict(Counter(edit.outcome for edit in edits))}; {bulk} of a megabyte")
    # Here the other ways are idle by design.
    violations = [violation for violation in checker.check(operations) if violation.rule != "idle"]
    assert not violations, violations[:5]
    assert bulk
    assert not (findings := list(recording.findings_in_logs(grid, folder))), findings


far_sharers_of_forty = on_forty(far_sharers)


@contextlib.contextmanager
def mounted(grid, cap, home=None):
    """Gives the mount point and the process."""
    home = home or grid.new_home()
    (point := home.with_suffix(".mount")).mkdir()
    with subprocess.Popen([TENFOLD, "mount", cap, point, "--home", home], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: os.path.ismount(point), "mounted")
            yield point, process
        finally:
            process.terminate()


@script(10)
def locks_in_turn(grid, watch, random):
    """Four programs on each of two mounts count up under a lock, half of the time with three servers dead."""

    def count(path):
        """Each keeps the file open for a while, so that they have opened different versions."""
        seen = []
        for _ in range(5):
            time.sleep(random.random() / 5)
            with path.open("r+b", buffering=0) as file:
                for _ in range(5):
                    time.sleep(random.random() / 50)
                    fcntl.flock(file, fcntl.LOCK_EX)
                    seen.append(int(os.pread(file.fileno(), 8, 0)))
                    os.pwrite(file.fileno(), b"%8d" % (seen[-1] + 1), 0)
                    if random.random() < 0.5:
                        os.fsync(file.fileno())
                    fcntl.flock(file, fcntl.LOCK_UN)
        return seen

    cap = grid.do("mkdir").decode().strip()
    grid.do("put", "-", f"{cap}/count", data=b"%8d" % 0)
    with mounted(grid, cap) as (one, _), mounted(grid, cap) as (two, _):
        seen = each(count, [one / "count", two / "count"] * 4)
        grid.kill(*random.sample(grid.everyone, 3))
        seen += each(count, [one / "count", two / "count"] * 4)
    assert sorted(number for numbers in seen for number in numbers) == list(range(400))
    assert int(grid.do("get", f"{cap}/count")) == 400


@script(10)
def no_plaintext(grid, watch, random):
    """What waits to be saved, from a pipe or on a mount, is on the device's disk only in encrypted form."""

    def check_nameless_files(process):
        def waiting():
            found = []
            for link in Path(f"/proc/{process.pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if os.readlink(link).startswith(str(grid.folder)) and link.is_file():
                        found.append(link.read_bytes())
            return found if sum(map(len, found)) > len(data) / 2 else None

        assert not any(mark in content for content in wait_until(waiting, "a scratch file", 4))

    mark = random.randbytes(16)
    data, cap = mark * (8 * MIB // len(mark)), grid.do("mkdir").decode().strip()
    command = [TENFOLD, "put", "-", f"{cap}/piped", "--home", grid.new_home()]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
        process.stdin.write(data)
        check_nameless_files(process)
    with mounted(grid, cap) as (point, process), (point / "written").open("wb", buffering=0) as file:
        file.write(data)
        check_nameless_files(process)
    assert grid.do("get", f"{cap}/piped") == grid.do("get", f"{cap}/written") == data
    grid.kill(*grid.everyone)
    assert not any(mark in path.read_bytes() for path in grid.folder.rglob("*") if path.is_file())
