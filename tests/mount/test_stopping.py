"""A mount that is told to stop finishes what it has begun."""

import asyncio
import contextlib
import socket
from unittest.mock import MagicMock

from tenfold.frontends.mount import fusermount, kernel, serve
from tenfold.frontends.mount.channel import Channel
from tenfold.frontends.mount.kernel import Op
from tenfold.frontends.mount.operations import Operations


def test_a_release_that_is_under_way_when_the_kernel_ends_the_mount_is_finished(grid, root, tmp_path, monkeypatch):
    """It gives a lease back, and a `close` does not wait for it. A socket stands for the kernel."""
    stop, detached, finished, channels = asyncio.Event(), asyncio.Event(), [], []
    kernels, mounts = socket.socketpair(type=socket.SOCK_SEQPACKET)

    def channel(descriptor):
        channels.append(Channel(descriptor))
        channels[0].ready.set()
        return channels[0]

    async def release(operations, request):
        stop.set()
        channels[0]._end(None)
        await detached.wait()
        await asyncio.sleep(0)
        finished.append(request.node)

    async def each(items, function):
        detached.set()

    async def run():
        await serve.serve(grid.twin, root.twin, tmp_path, stop, lambda: None)

    for name, stand_in in (("Channel", channel), ("each", each), ("resource", MagicMock())):
        monkeypatch.setattr(serve, name, stand_in)
    serve.resource.getrlimit.return_value = 0, 0
    monkeypatch.setattr(fusermount, "mounted", lambda *_, **__: contextlib.nullcontext(mounts.fileno()))
    monkeypatch.setattr(fusermount, "detach", lambda mountpoint: None)
    monkeypatch.setattr(Operations, "release", release)
    with kernels, mounts:
        kernels.send(kernel.REQUEST.pack(kernel.REQUEST.size, Op.RELEASE, 1, 7, 0))
        grid.thread.run(run)
    assert finished == [7]
