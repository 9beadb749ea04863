"""Mounting and unmounting through `fusermount3`, which lets an ordinary user do both."""

import contextlib
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from tenfold.errors import TenfoldError


def _program() -> str:
    if program := shutil.which("fusermount3"):
        return program
    raise TenfoldError("mounting needs Linux and the program fusermount3; install your system's package fuse3")


@contextlib.contextmanager
def mounted(mountpoint: Path, *, read_only: bool) -> Iterator[int]:
    """The descriptor on which the kernel sends its requests."""
    options = "fsname=tenfold,subtype=tenfold," + ("ro" if read_only else "rw")
    ours, theirs = socket.socketpair()
    with ours, theirs:
        done = subprocess.run(
            [_program(), "-o", options, "--", mountpoint],
            env=os.environ | {"_FUSE_COMMFD": str(theirs.fileno())},
            pass_fds=[theirs.fileno()],
            stdin=subprocess.DEVNULL,
            capture_output=True,
        )
        if done.returncode:
            raise TenfoldError(f"cannot mount: {done.stderr.decode(errors='replace').strip()}")
        _, (descriptor,), _, _ = socket.recv_fds(ours, 1, 1)
    # A shell waits for a word from this process, and unmounts if it ends without one, as it does when it is killed.
    # The option `auto_unmount` is meant for this, but in some releases it works only for root.
    command = ["sh", "-c", 'read word || exec "$@"', "sh", *_unmounting(mountpoint)]
    quiet = subprocess.DEVNULL
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=quiet, stderr=quiet, start_new_session=True) as guard:
        try:
            yield descriptor
        finally:
            os.close(descriptor)
        guard.communicate(b"unmounted\n")


def detach(mountpoint: Path) -> None:
    """Takes the mount out of the tree, even while programs are using it."""
    subprocess.run(_unmounting(mountpoint), stdin=subprocess.DEVNULL, capture_output=True)


def _unmounting(mountpoint: Path) -> list[str]:
    return [_program(), "-u", "-z", "--", str(mountpoint)]
