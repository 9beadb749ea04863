"""The status page of a real grid."""

import contextlib
import re
import subprocess
from urllib.parse import urlsplit

from tenfold.grid import ports
from tests.live_grid import TENFOLD

HOSTILE_NAME = '<img src=x onerror=alert(1)>"&amp;</table>'


@contextlib.contextmanager
def status_page(grid, *options):
    [port] = ports.reserve_new(grid.folder, 1)
    command = [*TENFOLD, "status", "--serve", f"127.0.0.1:{port}", "--home", grid.home, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            said = process.stdout.readline()
            assert re.fullmatch(rf"Open http://127\.0\.0\.1:{port}/[0-9a-f]{{32}}/\n", said)
            yield urlsplit(said.split()[1])
        finally:
            process.terminate()
