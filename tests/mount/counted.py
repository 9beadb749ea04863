"""The command line, counting the bytes of its datagrams, which the kernel does not do for each socket."""

import mmap
import os
import runpy
import struct
import sys
import tempfile
from pathlib import Path

COUNTED = [sys.executable, __file__]
UNHURRIED = "UNHURRIED_MOUNT"
"""With this in the environment, a file stays young for an hour."""
PATIENT = "PATIENT_MOUNT"
"""With this, it does not soon probe for a late reply. Loopback loses nothing, so probes would only count the load."""
_COUNTS = struct.Struct("QQ")
_DESCRIPTOR = 200


def datagram_bytes(pid):
    """Sent, and received."""
    return _COUNTS.unpack(Path(f"/proc/{pid}/fd/{_DESCRIPTOR}").read_bytes())


def main():

    from tenfold.client.directory.removal import births
    from tenfold.net import _sockets, round_trip

    if UNHURRIED in os.environ:
        births.MOMENT_US = 3600 * 10**6
    if PATIENT in os.environ:
        round_trip._FIRST_PROBE_S = round_trip._PROBE_MARGIN_S = round_trip.MOST_PROBE_S
    with tempfile.TemporaryFile() as file:
        os.dup2(file.fileno(), _DESCRIPTOR, inheritable=False)
    os.truncate(_DESCRIPTOR, _COUNTS.size)
    counts = memoryview(mmap.mmap(_DESCRIPTOR, _COUNTS.size)).cast("Q")

    send, receive = _sockets.send, _sockets.receive

    def counted_send(*arguments):
        counts[0] += len(arguments[-1])
        return send(*arguments)

    def counted_receive(*arguments):
        arrivals = receive(*arguments)
        counts[1] += sum(len(data) for data, *_ in arrivals)
        return arrivals

    _sockets.send, _sockets.receive = counted_send, counted_receive
    runpy.run_module("tenfold", run_name="__main__")


if __name__ == "__main__":
    main()
