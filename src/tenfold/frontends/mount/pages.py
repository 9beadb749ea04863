"""The kernel's caches of open files, of which each node has one.

The mount does not hear of a write to a mapping until the kernel sends the page back, whole. Dropping a cache has it do
that, and waits for the answers. So the file's turn must be free meanwhile.
"""

import asyncio
import contextlib
import os
import subprocess
from pathlib import Path

from tenfold.frontends.mount.channel import Channel
from tenfold.frontends.mount.node import Node


class Pages:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel

    async def drop(self, node: Node, offset: int = 0, length: int = 0) -> None:
        await self._channel.invalidate(node.id, offset, length)

    async def renew(self, node: Node) -> None:
        """For a node that has moved to another version, which may be larger."""
        await self.drop(node)
        await self._channel.extend(node.id, node.view.size if node.view else 0)


async def is_mapped(node: Node, processes: set[int]) -> bool:
    """Whether one of them has a shared mapping of the file. FUSE does not say.

    The list of a process's mappings may wait for a page that it is sending back, so the file's turn must be free.
    """
    return bool(processes) and await asyncio.to_thread(any, (mapped_devices(one, node) for one in processes))


async def tell_size(node: Node, process: int) -> None:
    """Has the kernel ask for the size of a node that this process has open.

    FUSE has no message that lowers a size. A short read does, unless a write overtakes it, and then it ends in zeros.
    Another process asks, because a mount that was killed while it waited for itself could never end.
    """
    with contextlib.suppress(OSError):
        links = [f"/proc/{process}/fd/{number}" for number in descriptors_on(process, node)]
        await asyncio.to_thread(subprocess.run, ["stat", "-L", *links], capture_output=True)


def mapped_devices(process: int, node: Node) -> set[int]:
    """Those on which the process has a shared mapping of the node's inode number."""
    with contextlib.suppress(OSError):
        inode, text = b"%d" % node.inode, Path(f"/proc/{process}/maps").read_bytes()
        lines = text.split(b"\n")[:-1] if inode in text else []
        return {
            os.makedev(*(int(part, 16) for part in device.split(b":")))
            for _, access, _, device, number, *_ in map(bytes.split, lines)
            if access.endswith(b"s") and number == inode
        }
    return set()


def descriptors_on(process: int, node: Node) -> dict[str, dict[str, str]]:
    """By number, what Linux tells of those that may be the node's. It tells the inode number from 5.14 on."""
    found = {}
    for number in os.listdir(f"/proc/{process}/fd"):
        with contextlib.suppress(OSError):  # It has just been closed.
            lines = Path(f"/proc/{process}/fdinfo/{number}").read_bytes().decode(errors="replace").split("\n")[:4]
            fields = dict(line.partition(":\t")[::2] for line in lines)
            if int(fields.get("ino", node.inode)) == node.inode:
                found[number] = fields
    return found
