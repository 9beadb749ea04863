"""A mount from its start to its end."""

import asyncio
import errno
import os
import resource
from collections.abc import Callable
from pathlib import Path

from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.errors import NotDirectoryError
from tenfold.client.directory.path import GridPath
from tenfold.errors import BadInputError, TenfoldError
from tenfold.frontends.mount import fusermount
from tenfold.frontends.mount.channel import Channel
from tenfold.frontends.mount.nodes import Nodes
from tenfold.frontends.mount.operations import Operations


async def serve(
    grid: Grid,
    place: GridPath,
    mountpoint: Path,
    stop: asyncio.Event,
    on_ready: Callable[[], None],
    stat_age_s: float = 0,
) -> None:
    """Returns after `stop` is set or someone unmounts, once all that programs have written is saved."""
    cap = await place.own_cap()
    mountpoint = _checked(mountpoint)
    if not cap.directory:
        raise NotDirectoryError("only a directory can be mounted; 'tenfold ln' gives a file a name in one")
    cap.read_cap()
    await grid.file(cap).stat()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # Each unsaved file takes one.
    nodes = Nodes(grid, cap, place, stat_age_s)
    nodes.root.entry = await place.anchor(cap)
    with fusermount.mounted(mountpoint, read_only=not nodes.root.writable) as descriptor:
        channel = Channel(descriptor)
        operations = Operations(nodes, channel)
        files = operations.files
        serving = asyncio.create_task(channel.serve(operations.handlers(), nodes.forget))
        if await _before(channel.ready, serving):
            on_ready()
        if await _before(stop, serving):
            await asyncio.to_thread(fusermount.detach, mountpoint)
            await each({handle.node.id for handle in files.handles.values() if handle.writes}, channel.invalidate)
            channel.stop()
        await serving
        operations.opening.close()
        await files.finish()
        await each(list(files.handles.values()), operations.close)
        await files.finish()
        await nodes.close()
        operations.space.close()
    if files.unreported_losses:
        raise TenfoldError("some changes could not be saved; their files are named above")


async def _before(event: asyncio.Event, task: asyncio.Task[None]) -> bool:
    waiting = asyncio.create_task(event.wait())
    await asyncio.wait([waiting, task], return_when=asyncio.FIRST_COMPLETED)
    waiting.cancel()
    return not task.done()


def _checked(mountpoint: Path) -> Path:
    try:
        os.statvfs(mountpoint)
    except OSError as error:
        if error.errno == errno.ENOTCONN:
            raise BadInputError(f"a mount has died on {mountpoint}; 'fusermount3 -u' on it clears that") from None
        raise
    mountpoint = mountpoint.resolve(strict=True)
    if mountpoint.is_mount():
        raise BadInputError(f"something is already mounted on {mountpoint}")
    if any(mountpoint.iterdir()):
        raise BadInputError(f"{mountpoint} is not empty, and mounting would hide its files")
    return mountpoint
