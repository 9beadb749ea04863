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
    """The descriptor on which the kernel sends its requests. The helper unmounts even if this process is killed."""
    options = "fsname=tenfold,subtype=tenfold,default_permissions,auto_unmount," + ("ro" if read_only else "rw")
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            helper = subprocess.Popen(
                [_program(), "-o", options, "--", mountpoint],
                env=os.environ | {"_FUSE_COMMFD": str(theirs.fileno())},
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
            )
        _, descriptors, _, _ = socket.recv_fds(ours, 1, 1)
        if not descriptors:
            raise TenfoldError(f"cannot mount: {helper.communicate()[1].decode(errors='replace').strip()}")
        try:
            yield descriptors[0]
        finally:
            os.close(descriptors[0])
            ours.close()
            helper.communicate()


def detach(mountpoint: Path) -> None:
    """Takes the mount out of the tree, even while programs are using it."""
    subprocess.run([_program(), "-u", "-z", "--", mountpoint], stdin=subprocess.DEVNULL, capture_output=True)
