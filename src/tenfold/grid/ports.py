"""Ports that a stopped server can get back.

They lie outside the range that the kernel hands to outgoing connections. A stopped server does not hold its port, so
grids also note their ports in a folder that all of a user's grids share: a link named for the port leads to the grid.
"""

import os
import random
import socket
import tempfile
from collections.abc import Collection, Iterable
from pathlib import Path

from tenfold.config.private import locked
from tenfold.errors import TenfoldError

LOOPBACK = "127.0.0.1"
PORTS = range(10_000, 32_768)
OUTGOING_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")


def reserve_new(grid: Path, count: int) -> list[int]:
    ports: list[int] = []
    lowest, highest = map(int, _outgoing_range().split())
    shuffled = random.SystemRandom().sample(PORTS, len(PORTS))
    with locked(notes := _notes()):
        for port in sorted(shuffled, key=lambda port: lowest <= port <= highest):
            if not (notes / str(port)).exists() and _is_free(port):
                ports.append(port)
                if len(ports) == count:
                    _note(notes, grid, ports)
                    return ports
    raise TenfoldError(f"this machine has only {len(ports)} free ports between {PORTS[0]} and {PORTS[-1]}")


def reserve_again(grid: Path, ports: Collection[int]) -> list[int]:
    """Takes back the ports of a grid that was down. Returns those that something else has taken meanwhile."""
    with locked(notes := _notes()):
        lost = [port for port in ports if not _is_open_to(notes / str(port), grid) or not _is_free(port)]
        _note(notes, grid, set(ports).difference(lost))
    return lost


def release(grid: Path, ports: Iterable[int]) -> None:
    with locked(notes := _notes()):
        for port in ports:
            if _is_open_to(note := notes / str(port), grid):
                note.unlink(missing_ok=True)


def _outgoing_range() -> str:
    try:
        return OUTGOING_RANGE.read_text()
    except OSError:  # Some sandboxes hide it. This is the kernel's default.
        return "32768 60999"


def _notes() -> Path:
    notes = Path(tempfile.gettempdir(), f"tenfold-ports-{os.getuid()}")
    notes.mkdir(mode=0o700, exist_ok=True)
    if notes.lstat().st_uid != os.getuid():
        raise TenfoldError(f"{notes} belongs to another user; remove it, or set TMPDIR")
    return notes


def _is_open_to(note: Path, grid: Path) -> bool:
    return not note.exists() or note.samefile(grid)


def _note(notes: Path, grid: Path, ports: Iterable[int]) -> None:
    for port in ports:
        (notes / str(port)).unlink(missing_ok=True)
        (notes / str(port)).symlink_to(grid)


def _is_free(port: int) -> bool:
    try:
        with socket.create_server((LOOPBACK, port)), socket.socket(type=socket.SOCK_DGRAM) as datagrams:
            datagrams.bind((LOOPBACK, port))
    except OSError:
        return False
    return True
