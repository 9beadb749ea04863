"""Random operations give on a mount what they give on a local disk: contents, errors, inodes and link counts."""

import itertools
import os
import time

import pytest

from tenfold.frontends.mount.node import KERNEL_S
from tests.against_disk import Disk, compare
from tests.mount.mounting import needs_fuse

pytestmark = needs_fuse

SEEDS = range(int(os.environ.get("TENFOLD_SEEDS", "2")))


class Inspected(Disk):
    """Inodes are numbered in the order in which they appear, so two disks agree if each file keeps its own."""

    def __init__(self, folder):
        super().__init__(folder)
        self._numbers, self._count = {}, itertools.count()

    def tree(self):
        contents = super().tree()
        stats = {path: (self.folder / path).stat() for path in sorted(contents)}
        inodes = dict.fromkeys(stat.st_ino for stat in stats.values())
        self._numbers = {inode: self._numbers.get(inode) or 1 + next(self._count) for inode in inodes}
        self.details = {
            path: (self._numbers[stat.st_ino], contents[path] is None or (stat.st_nlink, stat.st_size))
            for path, stat in stats.items()
        }
        return contents


class WithDescriptors(Disk):
    """Writes also go through descriptors that stay open while their files are renamed, replaced and removed."""

    def __init__(self, folder):
        super().__init__(folder)
        self.kept = []

    def hold(self, path):
        self.kept.append((self.folder / path).open("a+b", buffering=0))
        while self.kept[3:]:
            self.kept.pop(0).close()

    def use_held(self, number, data):
        if self.kept:
            file = self.kept.pop(number % len(self.kept))
            with file:
                file.write(data)
                return os.fstat(file.fileno()).st_nlink
        return None


def both(local, mounted):
    def tree():
        contents = mounted.tree()
        if contents == local.tree():
            assert mounted.details == local.details
        return contents

    return tree


@pytest.mark.parametrize("pauses", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_one_device(here, tmp_path, seed, pauses):
    (local := tmp_path / "local").mkdir()
    drivers = WithDescriptors(local), WithDescriptors(here.path)
    try:
        compare(2 * seed + pauses, drivers[0], drivers[1:], both(Inspected(local), Inspected(here.path)), pauses=pauses)
    finally:
        for file in drivers[0].kept + drivers[1].kept:
            file.close()


@pytest.mark.parametrize("pauses", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_two_devices(here, there, tmp_path, seed, pauses):
    """A device may believe a name for a second, unless it has listed the directory since."""
    (local := tmp_path / "local").mkdir()
    disk, mounts, folders = Disk(local), [Disk(here.path), Disk(there.path)], set()

    def tree():
        nonlocal folders
        before, folders = folders, {(path, path.stat().st_ino) for path in local.rglob("*") if path.is_dir()}
        time.sleep(KERNEL_S * bool(before - folders))
        first, second = (mount.tree() for mount in mounts)
        assert first == second
        assert all((here / path).stat().st_ino == (there / path).stat().st_ino for path in first)
        return first

    compare(2 * seed + pauses, disk, mounts, tree, pauses=pauses)
    time.sleep(1)
    assert both(Inspected(local), Inspected(there.path))() == disk.tree()
