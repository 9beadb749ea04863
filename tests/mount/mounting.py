"""`tenfold mount` as a process that a test can stop, pause or kill."""

import contextlib
import os
import re
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

import tenfold
from tests.mount.counted import COUNTED, datagram_bytes

needs_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="this user cannot open /dev/fuse")


def is_mounted(path):
    return f" {path} " in Path("/proc/self/mounts").read_text().replace("\\040", " ")


class Mount:
    def __init__(self, home, place, path, *options):
        self.path = path
        self._log = tempfile.TemporaryFile()  # noqa: SIM115
        path.mkdir(exist_ok=True)
        command = ["setpriv", "--pdeathsig", "KILL", *COUNTED, "mount", str(place), path, "--home", home, *options]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=self._log)
        assert self.process.stdout.readline().startswith(b"Mounted on"), self.log

    def __truediv__(self, name):
        return self.path / name

    @property
    def log(self):
        return os.pread(self._log.fileno(), 1 << 20, 0).decode()

    @property
    def peak_memory_bytes(self):
        return int(Path(f"/proc/{self.process.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10

    def stop(self, number=signal.SIGTERM):
        """Returns the exit code."""
        self.process.send_signal(signal.SIGCONT)
        self.process.send_signal(number)
        try:
            self.process.communicate(timeout=120)
        finally:
            self.process.kill()
        return self.process.returncode


@contextlib.contextmanager
def traffic(pid):
    """The bytes that a process, started as `COUNTED`, exchanges with the servers meanwhile."""

    def counts():
        sockets = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout.splitlines()
        own = " ".join(line for line in sockets if f"pid={pid}," in line)
        streams = [sum(map(int, re.findall(rf"bytes_{way}:(\d+)", own))) for way in ("sent", "received")]
        return list(map(sum, zip(streams, datagram_bytes(pid), strict=True)))

    moved, before = SimpleNamespace(), counts()
    yield moved
    moved.sent, moved.received = (after - earlier for earlier, after in zip(before, counts(), strict=True))


def is_deleted(file):
    try:
        file.stat()
    except tenfold.NotFoundError:
        return True
    return False


def at_once(function, *arguments):
    with ThreadPoolExecutor(len(arguments)) as pool:
        return list(pool.map(function, arguments))


def sh(script, cwd, code=0):
    """Runs real programs. Returns what they print."""
    who = {f"GIT_{role}_{field}": "a@example.org" for role in ("AUTHOR", "COMMITTER") for field in ("NAME", "EMAIL")}
    command = ["bash", "-euo", "pipefail", "-c", f'cd "$0"; {script}', cwd]
    done = subprocess.run(command, env=os.environ | who, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert code in (None, done.returncode), done.stdout + done.stderr
    return (done.stdout + done.stderr).strip()
