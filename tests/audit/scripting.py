"""What the timed scripts are made of."""

import subprocess
import sys
import time

from tests.audit.outside import wait_until

MIB = 1 << 20
_APPEND_AND_DIE = """
import os, sys, tenfold, tenfold.client.write.announcer
tenfold.client.write.announcer.Announcer.saved = lambda *_, **__: os._exit(0)
with tenfold.connect_blocking(sys.argv[1]) as grid:
    grid.open(input()).append(b"last words")
"""


def script(servers, cuts=False):
    def mark(function):
        function.servers, function.cuts = servers, cuts
        return function

    return mark


def on_forty(original):
    @script(40, original.cuts)
    def again(grid, watch, random):
        """The same on forty servers."""
        original(grid, watch, random)

    return again


class File:
    """A file, and the contents that a read may give: the saved one, and any of unknown outcome."""

    def __init__(self, grid, random, size=3 * MIB):
        self.grid, self.random = grid, random
        self.allowed = [random.randbytes(size)]
        self.cap = grid.put(self.allowed[0])
        self.version = grid.stat(self.cap)["version"]
        wait_until(self.is_whole, "ten shares of a new file")
        self.holders = random.sample(grid.holders(self.cap), 10)

    def write(self, home=None):
        data, offset = self.random.randbytes(4096), self.random.randrange(len(self.allowed[0]) - 4096)
        result = self.grid.run("write", self.cap, "-", "--offset", offset, data=data, home=home)
        assert result.returncode in (0, 3, 5), result
        changed = [old[:offset] + data + old[offset + len(data) :] for old in self.allowed]
        self.allowed = {0: changed, 3: self.allowed, 5: self.allowed + changed}[result.returncode]
        return result.returncode == 0

    def save(self):
        assert self.write(), "a save failed"
        self.version = self.grid.stat(self.cap)["version"]

    def reads(self, home=None):
        result = self.grid.run("get", self.cap, home=home)
        assert result.returncode in (0, 3), result.stderr
        assert result.returncode or result.stdout in self.allowed, "a read gave old or wrong data"
        return result.returncode == 0

    def is_whole(self, count=10):
        return self.grid.is_whole(self.cap, self.version, count)

    def never_old(self, for_s):
        """Returns how many reads succeeded."""
        deadline, count = time.monotonic() + for_s, 0
        while time.monotonic() < deadline:
            count += self.reads()
        return count


def back_up(grid, indexes):
    grid.kill(*indexes)
    backups = {index: grid.back_up(index) for index in indexes}
    grid.start(*indexes)
    grid.wait_until_ready()
    return backups


def forget(grid, index, backups):
    grid.restore(index, backups[index]) if index in backups else grid.wipe(index)


def on_a_device(grid, program, cap):
    """Runs Python source with a new device folder as its argument, and the cap as its input."""
    subprocess.run([sys.executable, "-c", program, grid.new_home()], input=cap, text=True, check=True)


def append_and_die(file):
    """The writer sends no notice."""
    on_a_device(file.grid, _APPEND_AND_DIE, file.cap)
