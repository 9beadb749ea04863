def start(descriptor: int, offset: int, length: int, /) -> None:
    """Ask the kernel to begin writing this range to the disk. A hint: it makes nothing durable, and never fails."""
