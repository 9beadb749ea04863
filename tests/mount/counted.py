"""The command line, counting the bytes of its datagrams, which the kernel does not do for each socket."""

import mmap
import os
import runpy
import struct
import sys
from pathlib import Path

COUNTED = [sys.executable, __file__]
_COUNTS = struct.Struct("QQ")
_DESCRIPTOR = 200


def datagram_bytes(pid):
    """Sent, and received."""
    return _COUNTS.unpack(Path(f"/proc/{pid}/fd/{_DESCRIPTOR}").read_bytes())


def main():

    from tenfold.net.calls import Calls

    os.dup2(os.memfd_create("counts"), _DESCRIPTOR, inheritable=False)
    os.truncate(_DESCRIPTOR, _COUNTS.size)
    counts = memoryview(mmap.mmap(_DESCRIPTOR, _COUNTS.size)).cast("Q")

    def counting(way, method):
        def counted(self, *arguments):
            counts[way] += sum(len(data) for data in arguments if isinstance(data, bytes))
            return method(self, *arguments)

        return counted

    Calls.send, Calls.on_data = counting(0, Calls.send), counting(1, Calls.on_data)
    runpy.run_module("tenfold", run_name="__main__")


if __name__ == "__main__":
    main()
