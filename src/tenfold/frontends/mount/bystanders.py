"""Whether a program without the lock may have written to a mapping.

Programs share the common node's pages, and the kernel does not say which of them changed one. So a page that comes back
under a lock may be the holder's. Or it may be a *bystander's*: a process that had the file before another device saved
it, and has not locked it since. Refusing the page would fail programs that lock properly and take turns. Believing it
could drop the other device's edit. So it is saved, and the version that it overwrites is kept as a conflict.

That is left out only on proof that no bystander wrote. The kernel drops a node's pages when it moves, so a process can
touch its mapping again only by a page fault, and Linux counts each process's faults. Any doubt keeps the version.
`journal/bugs/lock-covers-anothers-mapping.md` has the tests that were more exact, but no proof.
"""

import asyncio
import contextlib
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.pages import descriptors_on, mapped_devices

_SEARCH_S = 10.0
"""A process that is stuck on some other file system does not give up the list of its mappings."""


@dataclass
class Bystanders:
    faults: dict[int, int] | None = None
    """By process, its page faults before the node moved. None if it is not known who had the file."""

    def note_lock(self, process: int) -> None:
        if self.faults:
            self.faults.pop(process, None)

    def may_have_written(self) -> bool:
        with contextlib.suppress(OSError):  # One has ended.
            return self.faults is None or any(_faults(process) != count for process, count in self.faults.items())
        return True


async def find_bystanders(node: Node, openers: set[int]) -> Bystanders:
    """Before the node's pages are dropped. As for `is_mapped`, the file's turn must be free."""
    with contextlib.suppress(OSError):  # A timeout is one too.
        return await asyncio.wait_for(asyncio.to_thread(_search, node, openers), _SEARCH_S)
    return Bystanders()


def _search(node: Node, openers: set[int]) -> Bystanders:
    """Among all processes, since descriptors and mappings are inherited and passed on."""
    devices: dict[int, set[int]] = {}
    for process in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):  # It has ended, or is another user's.
            if found := {*mapped_devices(process, node), *_mappable_devices(process, node)}:
                devices[process] = found
    if not openers <= devices.keys():
        return Bystanders()
    own = {device for process in openers for device in devices[process]}  # Other mounts use the same inode numbers.
    return Bystanders({process: _faults(process) for process, found in devices.items() if found & own})


def _mappable_devices(process: int, node: Node) -> Iterator[int]:
    """Those on which it has the node's inode number open for reading and writing."""
    for fields in descriptors_on(process, node).values():
        if int(fields["flags"], 8) & os.O_ACCMODE == os.O_RDWR:
            for line in Path(f"/proc/{process}/mountinfo").read_bytes().split(b"\n")[:-1]:
                mount, _, device, *_ = line.split()
                if int(mount) == int(fields["mnt_id"]):
                    yield os.makedev(*map(int, device.split(b":")))


def _faults(process: int) -> int:
    """Of all its threads, past and present. Reading this waits for no page."""
    minor, _, major = Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[7:10]
    return int(minor) + int(major)
