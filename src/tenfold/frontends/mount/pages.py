"""The kernel's caches of open files, of which each node has one.

The mount does not hear of a write to a mapping until the kernel sends the page back, whole. Dropping a cache has it do
that, and waits for the answers. So the file's turn must be free meanwhile.
"""

import asyncio
import contextlib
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
    return bool(processes) and await asyncio.to_thread(any, (_maps(process, node) for process in processes))


async def tell_size(node: Node, process: int) -> None:
    """Has the kernel ask for the size of a node that this process has open.

    FUSE has no message that lowers a size. A short read does, unless a write overtakes it, and then it ends in zeros.
    Another process asks, because a mount that was killed while it waited for itself could never end.
    """
    with contextlib.suppress(OSError):
        links = [
            f"/proc/{process}/fd/{info.name}"
            for info in Path(f"/proc/{process}/fdinfo").iterdir()
            if _is_on(info, node)
        ]
        await asyncio.to_thread(subprocess.run, ["stat", "-L", *links], capture_output=True)


def _maps(process: int, node: Node) -> bool:
    with contextlib.suppress(OSError):
        mappings = (line.split() for line in Path(f"/proc/{process}/maps").read_bytes().split(b"\n")[:-1])
        return any(access.endswith(b"s") and int(inode) == node.inode for _, access, _, _, inode, *_ in mappings)
    return False


def _is_on(descriptor_info: Path, node: Node) -> bool:
    with contextlib.suppress(OSError):  # It has just been closed.
        text = descriptor_info.read_text()
        return f"\nino:\t{node.inode}\n" in text or "\nino:" not in text  # Linux tells it from 5.14 on.
    return False
