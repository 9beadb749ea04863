"""Members' programs that stop at chosen places, so that a script can let them sleep or die there."""

import json
import os
import select
import subprocess
import sys

from tests.audit.outside import HUNG_S

_PREAMBLE = """
import asyncio, json, os, sys, tenfold

def wait(result=None):
    print("waiting", flush=True)
    input()
    return result

async def main(grid, caps):
{}

async def run():
    async with tenfold.connect(sys.argv[1]) as grid:
        await main(grid, json.loads(input()))

asyncio.run(run())
"""


class Program:
    """`body` is that of a coroutine with `grid` and `caps`. This returns when it first calls `wait`."""

    def __init__(self, grid, body, caps, home=None, python=sys.executable):
        source = _PREAMBLE.format("\n".join(f"    {line}" for line in body.splitlines()))
        command = [python, "-c", source, home or grid.new_home()]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.process.stdin.write(json.dumps(caps).encode() + b"\n")
        assert select.select([self.process.stdout], [], [], HUNG_S)[0]
        assert os.read(self.process.stdout.fileno(), 100).startswith(b"waiting")

    def go(self):
        self.process.stdin.write(b"\n")

    def kill(self):
        """Gives the words that it has printed since it waited."""
        self.process.kill()
        return self.process.communicate()[0].decode().split()

    def finish(self):
        printed = self.process.communicate(b"\n", HUNG_S)[0]
        assert self.process.returncode == 0, "a program failed"
        return printed.decode().split()
