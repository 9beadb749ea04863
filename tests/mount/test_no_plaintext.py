"""While a large change waits to be saved, no front end has its plaintext on the device's disk."""

import os
import subprocess

import fsspec

import tenfold
from tests.live_grid import TENFOLD
from tests.members.leaks import SECRET, assert_hidden
from tests.mount.mounting import needs_fuse
from tests.mount.test_webdav import finish, start_dav  # noqa: F401


@needs_fuse
def test_the_mount(start_mount, second_device, root):
    mount = start_mount(second_device, root.cap())
    with open(mount / "file", "wb", buffering=0) as file:

        def written():
            """Left alone for a while, the mount saves the changes and drops its scratch file."""
            file.seek(0)
            file.write(SECRET)

        assert_hidden(mount.process.pid, second_device, written)
    assert (root / "file").open().read() == SECRET


def test_webdav(start_dav, second_device, root):  # noqa: F811
    dav = start_dav(second_device, root.cap())
    upload = dav.begin("PUT", "file", SECRET, Content_Length=str(len(SECRET) + 1))
    assert_hidden(dav.process.pid, second_device)
    upload.send(b"!")
    assert finish(upload).status == 201
    assert (root / "file").open().read() == SECRET + b"!"


def test_a_pipe(second_device, grid):
    command = [*TENFOLD, "put", "-", "--home", second_device]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdin.write(SECRET)
        assert_hidden(process.pid, second_device)
        cap = process.communicate()[0].decode().strip()
    assert grid.open(cap).read() == SECRET


def test_fsspec(second_device, root):
    filesystem = fsspec.filesystem("tenfold", home=str(second_device), skip_instance_cache=True)
    with filesystem.grid, filesystem.open(f"{root.cap()}/file", "wb") as file:
        file.write(SECRET)
        assert_hidden(os.getpid(), second_device)
    assert (root / "file").open().read() == SECRET


async def test_a_copy_within_the_grid(second_device, root):
    (root / "file").create(SECRET)
    async with tenfold.connect(second_device) as grid, (grid.path(root.cap()) / "file").downloaded() as copy:
        assert_hidden(os.getpid(), second_device)
        assert copy.read() == SECRET
