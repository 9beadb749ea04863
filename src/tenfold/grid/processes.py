"""Starts and stops many server processes quickly.

Servers are forked from a process that has already imported everything, so they start at once and share its memory.
Their parent does nothing but wait for them: a container's first process often does not, and a killed server would
then stay a zombie whose id looks alive.
"""

import contextlib
import gc
import logging
import os
import select
import selectors
import signal
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn

from tenfold.config.running import running_pid
from tenfold.errors import TenfoldError
from tenfold.server.logs import log_to_stderr

LOG_FILE = "server.log"
START_TIMEOUT_S = 120
TOGETHER_S = 20
"""How long a server that listens waits for those started with it. Polling them in vain would only slow them."""
SIBLINGS = 40
"""Servers to a parent. One alone would still be forking when the first had waited `TOGETHER_S`."""
STOP_TIMEOUT_S = 10
POLL_S = 0.01

Serve = Callable[[Path, Callable[[], None]], None]
"""Runs the server of a folder until it is told to stop, and calls back once it listens."""


def start(folders: Sequence[Path], serve: Serve) -> dict[Path, str]:
    """Returns when each server listens or has failed, with the reason for each failure."""
    reports, reporter = os.pipe()
    sys.stdout.flush()
    sys.stderr.flush()
    if (child := os.fork()) == 0:
        _exit_after(lambda: _detach(folders, serve, reporter))
    os.close(reporter)
    os.waitpid(child, 0)
    failures = {folder: f"it did not start; see {folder / LOG_FILE}" for folder in folders}
    for line in _read_to_end(reports).decode(errors="replace").splitlines():
        number, _, failure = line.partition(" ")
        if failure:
            failures[folders[int(number)]] = failure
        else:
            del failures[folders[int(number)]]
    return failures


def stop(folders: Sequence[Path]) -> None:
    """Asks the servers to stop, paused ones too, and kills those that do not."""
    for signals in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
        for folder in folders:
            if pid := running_pid(folder):
                with contextlib.suppress(ProcessLookupError):
                    for number in signals:
                        os.kill(pid, number)
        folders = wait_until_stopped(folders, STOP_TIMEOUT_S)
    if folders:
        raise TenfoldError(f"the server in {folders[0]} outlived SIGKILL; its disk may be hung")


def wait_until_stopped(folders: Sequence[Path], timeout_s: float) -> Sequence[Path]:
    """Returns the servers that still run."""
    deadline = time.monotonic() + timeout_s
    while (folders := [folder for folder in folders if running_pid(folder)]) and time.monotonic() < deadline:
        time.sleep(POLL_S)
    return folders


def _detach(folders: Sequence[Path], serve: Serve, reporter: int) -> None:
    """Lets go of the caller's terminal, pipes and locks, and forks the servers' parents."""
    os.setsid()
    os.chdir("/")
    nothing = os.open(os.devnull, os.O_RDWR)
    for standard in (0, 1, 2):
        os.dup2(nothing, standard)
    os.closerange(3, reporter)
    os.closerange(reporter + 1, os.sysconf("SC_OPEN_MAX"))
    gc.freeze()
    # These servers share the machine with their devices. One that woke would otherwise stop a device in mid-send.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    barrier = os.pipe()
    servers = [partial(_serve, serve, folder, number, reporter, barrier) for number, folder in enumerate(folders)]
    for first in range(0, len(servers), SIBLINGS):
        if os.fork() == 0:
            _exit_after(partial(_be_parent, servers[first : first + SIBLINGS], (reporter, *barrier)))


def _be_parent(servers: Sequence[Callable[[], None]], pipes: Sequence[int]) -> None:
    for server in servers:
        if os.fork() == 0:
            _exit_after(server)
    for descriptor in pipes:
        os.close(descriptor)
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


def _serve(serve: Serve, folder: Path, number: int, reporter: int, barrier: tuple[int, int]) -> None:
    """The `barrier` is a pipe, which ends once every server has closed its writing end."""
    os.setsid()
    with (folder / LOG_FILE).open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    with open(reporter, "wb", buffering=0) as pipe:

        def report(failure: str = "") -> None:
            if not pipe.closed:
                with contextlib.suppress(BrokenPipeError), pipe:
                    pipe.write(f"{number} {' '.join(failure.split())}".encode()[: select.PIPE_BUF - 1] + b"\n")
                os.close(barrier[1])
                select.select([barrier[0]], [], [], TOGETHER_S)
                os.close(barrier[0])

        try:
            serve(folder, report)
        except (TenfoldError, OSError) as error:
            log_to_stderr()
            logging.getLogger(__name__).error("stopped", extra={"cause": str(error)})
            report(str(error))
        finally:
            logging.shutdown()  # A forked process ends without Python's own clearing up.


def _exit_after(work: Callable[[], None]) -> NoReturn:
    """A forked process must never return into its parent's code."""
    try:
        work()
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def _read_to_end(pipe: int) -> bytes:
    deadline = time.monotonic() + START_TIMEOUT_S
    data = b""
    with open(pipe, "rb", buffering=0) as file, selectors.DefaultSelector() as selector:
        selector.register(file, selectors.EVENT_READ)
        while selector.select(deadline - time.monotonic()) and (part := file.read(1 << 16)):
            data += part
    return data
