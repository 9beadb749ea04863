"""A command's threads do not each keep memory of their own."""

import os
import platform
import subprocess
import sys

import pytest

PROGRAM = """
import ctypes, sys
from tenfold.cli.main import main
main(sys.argv[1:])
libc = ctypes.CDLL(None)
libc.malloc_info(0, ctypes.c_void_p.in_dll(libc, "stderr"))
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has a heap for each thread")
def test_a_large_upload_uses_one_heap_for_all_its_threads(shared_grid, tmp_path):
    (source := tmp_path / "source").write_bytes(os.urandom(4 << 20))
    command = [sys.executable, "-c", PROGRAM, "put", source, "--home", shared_grid.home]
    assert subprocess.run(command, capture_output=True, text=True, check=True).stderr.count("<heap nr=") == 1
