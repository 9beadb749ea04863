"""Looking in the page cache must not set the disk going, or reads would get ahead of the store's queue."""

import os
import time
from contextlib import closing
from functools import partial

import pytest

from tenfold.store import _writeback
from tenfold.store.disk import FolderDisk


def test_a_miss_reads_nothing_and_a_hit_gives_the_bytes(tmp_path):
    data = os.urandom(1 << 20)
    with closing(FolderDisk(tmp_path)) as disk:
        disk.write("pack", 0, data)
        disk.sync("pack")
        with (tmp_path / "pack").open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            cached = partial(_writeback.read_cached, file.fileno(), _writeback.window(file.fileno()))
            if cached(0, len(data)):
                pytest.skip("this file system lives in memory")
            assert disk.read_cached("pack", 500_001, 9000) is None
            time.sleep(0.2)
            assert not cached(500_001, 1)
        assert disk.read("pack", 500_001, 9000) == disk.read_cached("pack", 500_001, 9000) == data[500_001:509_001]
        assert disk.read("pack", 0, len(data)) == disk.read_cached("pack", 0, len(data)) == data
        assert disk.read_cached("pack", len(data) - 1, 2) is disk.read_cached("pack", 1 << 28, 1) is None
