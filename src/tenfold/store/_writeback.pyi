def start(descriptor: int, offset: int, length: int, /) -> None:
    """Ask the kernel to begin writing this range to the disk. A hint: it makes nothing durable, and never fails."""

def finish(descriptor: int, /) -> None:
    """Write a file's dirty pages, and wait for them. An error raised here is not reported again by a sync."""

def window(descriptor: int, /) -> object | None:
    """What `read_cached` needs for the first 256 MiB of a file, if that can be mapped. It keeps the file open."""

def read_cached(descriptor: int, window: object, offset: int, length: int, /) -> bytes | None:
    """This range, if the page cache has all of it. Otherwise it reads nothing."""
