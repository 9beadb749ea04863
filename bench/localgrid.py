"""A local grid for a benchmark, driven through the `tenfold grid` commands and `grid.json` alone."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def tenfold(*arguments: object) -> str:
    """Run the command that is installed beside this interpreter, or else on the path. Returns what it printed."""
    program = shutil.which("tenfold", path=Path(sys.executable).parent) or "tenfold"
    command = [program, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) * _TICK_S


def machine_cores_s() -> dict[str, float]:
    """How all of this machine's cores have spent their time so far."""
    user, nice, system, idle, disk, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + soft, "idle": idle + disk, "stolen": stolen}
    return {name: count * _TICK_S for name, count in ticks.items()}


def memory_mib(pid: int) -> float:
    """Resident memory, counting in full the pages that are shared with other processes."""
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 2**20


class LocalGrid:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.up_s = 0.0
        self.cores: Sequence[int] = ()
        """If there are any, the servers that it starts keep to them."""
        self.has_hard_disks = False

    def command(self, verb: str, *arguments: object) -> str:
        program = [shutil.which("tenfold", path=Path(sys.executable).parent) or "tenfold"]
        for variable, module in ("TENFOLD_TRACE", "traced_server"), ("TENFOLD_PROFILE", "profiled_server"):
            program = [sys.executable, "-m", f"bench.scale.{module}"] if os.environ.get(variable) else program
        confined = ["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []
        command = [*confined, *program, "grid", verb, "--dir", self.folder, *arguments]
        return subprocess.check_output(list(map(str, command)), text=True).strip()

    def empty_caches(self, indexes: Iterable[int]) -> None:
        """Has the kernel forget what it has read of those servers' data, as a power cut does."""
        servers = self.servers
        for path in (path for index in indexes for path in Path(servers[index]["dir"]).iterdir()):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    @property
    def home(self) -> str:
        return str(self._layout()["home"])

    @property
    def servers(self) -> list[dict[str, Any]]:
        return list(self._layout()["servers"])

    def signal(self, indexes: Iterable[int], number: int) -> None:
        servers = self.servers
        for index in indexes:
            os.kill(servers[index]["pid"], number)

    def cpu_s(self) -> dict[int, float]:
        """By process id, for the servers that are running."""
        used = {}
        for server in self.servers:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                used[server["pid"]] = cpu_s(server["pid"])
        return used

    def _layout(self) -> Any:
        return json.loads((self.folder / "grid.json").read_text())


@contextlib.contextmanager
def fresh_grid(servers: int, scratch: Path | None) -> Iterator[LocalGrid]:
    with tempfile.TemporaryDirectory(prefix="tenfold-bench-", dir=scratch) as folder:
        grid = LocalGrid(Path(folder, "grid"))
        try:
            started = time.monotonic()
            grid.command("up", "--servers", servers)
            grid.up_s = time.monotonic() - started
            yield grid
        finally:
            grid.command("down")
