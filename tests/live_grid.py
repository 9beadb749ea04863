"""A grid of real processes for tests, driven through the `tenfold grid` commands, with the faults that tests inject."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from tenfold.grid import ports, processes

TENFOLD = [sys.executable, "-m", "tenfold"]
_BEFORE_PROTOCOL_6 = (
    "import tenfold.config.cooperative as c; c.FEATURES -= {'protocol-6', 'protocol-7'}; import tenfold.__main__"
)


def tenfold(*arguments, stdin=b"", code=0, env=None, cwd=None, program=TENFOLD):
    """Runs the command line and checks its exit code, unless `code` is None. Output is bytes; `.text` is stdout."""
    command = [*program, *map(str, arguments)]
    result = subprocess.run(command, input=stdin, capture_output=True, env=os.environ | (env or {}), cwd=cwd)
    assert code in (None, result.returncode), f"exit code {result.returncode}: {result.stderr.decode()}"
    result.text = result.stdout.decode(errors="replace").strip()
    return result


def new_user(home):
    """The environment of someone who has only installed Tenfold."""
    return {"HOME": str(home), "PATH": f"{sysconfig.get_path('scripts')}:{os.environ['PATH']}"}


def own_loopback():
    """A loopback address that no other test uses."""
    return "127." + ".".join(map(str, (os.getpid() | 1 << 23).to_bytes(3)))


@contextlib.contextmanager
def ports_taken(folder):
    """Takes every other port of a grid that is down, as a program may. One that another grid has is left to that."""
    servers = json.loads((folder / "grid.json").read_bytes())["servers"][::2]
    wanted = {int(server["address"].rpartition(":")[2]) for server in servers}
    with contextlib.ExitStack() as stack:
        for port in (free := wanted.difference(ports.reserve_again(folder, wanted))):
            stack.enter_context(socket.create_server((ports.LOOPBACK, port)))
        ports.release(folder, free)
        yield


def wait_for(condition, timeout_s=60, poll_s=0.05):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still not true after {timeout_s} s"
        time.sleep(poll_s)
    return value


def is_alive(pid):
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return False
    return True


class LiveGrid:
    """Servers are named by their numbers. Use as a context manager."""

    def __init__(self, folder, count=10, disk="3 TB", *, protocol_6=True):
        """Without `protocol_6`, a new grid is like one of the last release whose servers have all been upgraded."""
        self._program = TENFOLD if protocol_6 else [sys.executable, "-c", _BEFORE_PROTOCOL_6]
        self.folder = Path(folder)
        self.count = count
        self.disk = disk

    def __enter__(self):
        # The grid goes down when this pipe closes, even if the tests are killed.
        self._guard = subprocess.Popen(
            ["sh", "-c", 'read _; exec "$@"', "guard", *TENFOLD, "grid", "down", "--dir", self.folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )
        with contextlib.ExitStack() as undo:
            undo.push(self)
            self.command("up", "--servers", self.count, "--disk", self.disk, program=self._program)
            undo.pop_all()
        return self

    def __exit__(self, *_):
        self._guard.communicate()

    @property
    def home(self):
        return Path(self._layout()["home"])

    @property
    def servers(self):
        """As in grid.json right now: index, id, pid, address, dir."""
        return [SimpleNamespace(**server | {"dir": Path(server["dir"])}) for server in self._layout()["servers"]]

    def settings_folder(self, index):
        return self.folder / "servers" / str(index)

    def log(self, index):
        return (self.settings_folder(index) / "server.log").read_text()

    def cli(self, *arguments, env=None, **options):
        """Runs a member's command on this grid."""
        return tenfold(*arguments, env={"TENFOLD_HOME": str(self.home)} | (env or {}), **options)

    def command(self, verb, *arguments, **options):
        return tenfold("grid", verb, "--dir", self.folder, *arguments, **options)

    def forget(self):
        """The device's next process remembers no file."""
        for path in self.home.glob("device.db*"):
            path.unlink()

    def holders(self, cap):
        """The numbers of the reachable servers that hold a share."""
        report = json.loads(self.cli("check", cap, "--json", code=None).stdout)
        ids = {holder["id"] for holder in report["servers"]}
        return [server.index for server in self.servers if server.id in ids]

    def kill(self, *indexes):
        pids = self._signal(indexes, signal.SIGKILL)
        wait_for(lambda: not any(map(is_alive, pids)), poll_s=0.005)

    def stop(self):
        """Stops every server in good order. Unlike `down`, it keeps their ports from other grids."""
        processes.stop([self.settings_folder(server.index) for server in self.servers])

    def pause(self, *indexes):
        pids = self._signal(indexes, signal.SIGSTOP)
        wait_for(lambda: all(map(_is_paused, pids)), poll_s=0.001)

    def resume(self, *indexes):
        self._signal(indexes, signal.SIGCONT)

    def start(self, *indexes):
        self.command("start", *indexes)

    def restart(self, *indexes):
        self.kill(*indexes)
        self.start(*indexes)

    def add(self, count):
        self.command("add", "--servers", count)

    def wipe(self, *indexes):
        """Empties the disks of stopped servers."""
        for index in indexes:
            shutil.rmtree(data := self.servers[index].dir)
            data.mkdir()

    def snapshot(self, index):
        """Copies the disk of a stopped or paused server, for `restore`."""
        return shutil.copytree(self.servers[index].dir, Path(tempfile.mkdtemp(dir=self.folder), "snapshot"))

    def restore(self, index, snapshot):
        """Puts a stopped server's disk back as it was."""
        self.wipe(index)
        shutil.copytree(snapshot, self.servers[index].dir, dirs_exist_ok=True)

    def _layout(self):
        return json.loads((self.folder / "grid.json").read_text())

    def _signal(self, indexes, number):
        servers = self.servers
        pids = [servers[index].pid for index in indexes]
        for pid in pids:
            os.kill(pid, number)
        return pids


def _is_paused(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"
