"""Keeping caps and codes out of messages, and out of the list of processes."""

import os
import re
from contextlib import suppress

_SECRET = re.compile(r"(tf\d+[a-z]{2}-|tenfold\d+code\.)\w(?:\.?\w|\\[rnt])*", re.IGNORECASE)
_ARG_START = 45
"""Field 48 of /proc/PID/stat in proc(5), counted from the one after the command's name."""


def without_secrets(message: str) -> str:
    return _SECRET.sub(r"\1...", message)


def hide_arguments() -> None:
    """Every user of a machine can read them, and a mount runs for days. `sys.argv` is a copy, and stays as it is.

    A secret may be broken over lines, and a code over arguments, so all that follows the first is blanked.
    """
    with suppress(OSError, IndexError):  # Only Linux has these files, and under QEMU one is cut short.
        with open("/proc/self/cmdline", "rb") as file:
            shown = file.read()
        if found := _SECRET.search(shown.decode("latin-1")):
            with open("/proc/self/stat", "rb") as file:
                start = int(file.read().rpartition(b")")[2].split()[_ARG_START])
            with open("/proc/self/mem", "r+b", buffering=0) as memory:
                os.pwrite(memory.fileno(), bytes(len(shown) - found.end(1)), start + found.end(1))
