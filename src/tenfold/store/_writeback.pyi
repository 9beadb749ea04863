def start(descriptor: int, offset: int, length: int, /) -> None:
    """Ask the kernel to begin writing this range to the disk. A hint: it makes nothing durable, and never fails."""

def finish(descriptor: int, /) -> None:
    """Write a file's dirty pages, and wait for them. An error raised here is not reported again by a sync."""

def is_cached(descriptor: int, offset: int, length: int, /) -> bool:
    """Whether the page cache has all of this range. It reads nothing."""
