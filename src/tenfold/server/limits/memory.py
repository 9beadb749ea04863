"""How much memory this process may use."""

import os
from contextlib import suppress
from pathlib import Path


def memory_bytes(root: Path = Path("/")) -> int:
    """The machine's, or the lowest limit of a container or a systemd unit that it runs in."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            own = Path(line.split(":", 2)[2].lstrip("/"))
            for group in own, *own.parents:
                with suppress(OSError, ValueError):  # No limit is written "max".
                    limits.append(int((root / "sys/fs/cgroup" / group / "memory.max").read_text()))
    return min(limits)
