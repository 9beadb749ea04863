#!/usr/bin/env python3
"""How long a small `write` and `get` take on the command line, start-up included. Prints JSON.

The yardstick is a Python that only imports the libraries that they need.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import localgrid
from figures import summary

SIZE = 32 << 20
LIBRARIES = "import gc, os; gc.disable(); import argparse, asyncio, msgspec, nacl.bindings, uvloop; os._exit(0)"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--times", type=int, default=20)
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    options = parser.parse_args()
    waits = {"write": [], "get": [], "libraries_alone": []}

    def timed(verb: str, *arguments: object) -> None:
        started = time.monotonic()
        localgrid.tenfold(verb, *arguments, "--home", home)
        waits[verb].append(time.monotonic() - started)

    with localgrid.fresh_grid(10, options.scratch) as grid, tempfile.TemporaryDirectory() as folder:
        home, source, copy = grid.home, Path(folder, "source"), Path(folder, "copy")
        source.write_bytes(os.urandom(SIZE))
        cap = localgrid.tenfold("put", source, "--home", home)
        for _ in range(options.times):
            offset = random.randrange(SIZE - 4096)
            source.write_bytes(os.urandom(4096))
            timed("write", cap, source, "--offset", offset)
            timed("get", cap, copy, "--offset", offset, "--length", 4096)
            started = time.monotonic()
            subprocess.run([sys.executable, "-c", LIBRARIES], check=True)
            waits["libraries_alone"].append(time.monotonic() - started)
            if copy.read_bytes() != source.read_bytes():
                raise SystemExit("a read differs from the write before it")
    print(json.dumps({verb: summary(seconds) for verb, seconds in waits.items()}))


if __name__ == "__main__":
    main()
