"""The status page of a real grid."""

import contextlib
import subprocess

from tenfold.grid import ports
from tests.live_grid import TENFOLD

HOSTILE_NAME = '<img src=x onerror=alert(1)>"&amp;</table>'


@contextlib.contextmanager
def status_page(grid):
    [port] = ports.reserve_new(grid.folder, 1)
    command = [*TENFOLD, "status", "--serve", f"127.0.0.1:{port}", "--home", grid.home]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == f"Open http://127.0.0.1:{port}/\n"
            yield port
        finally:
            process.terminate()
