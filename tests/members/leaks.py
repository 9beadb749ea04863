"""Looking for plaintext in what a process keeps on disk."""

import contextlib
import os
from pathlib import Path

from tests.live_grid import wait_for

WORDS = b"for members only"
SECRET = WORDS * (3 << 16)


def nameless_files(pid, folder):
    """Paths through which those that the process has open in `folder` can be read."""
    found = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if (target := os.readlink(link)).startswith(f"{folder}/") and target.endswith(" (deleted)"):
                found.append(link)
    return found


def assert_hidden(pid, folder, before_each_look=lambda: None):
    """Waits until most of `SECRET` is in `folder`, so that finding none of its words there means something."""

    def contents():
        before_each_look()
        found = []
        for path in [*nameless_files(pid, folder), *filter(Path.is_file, Path(folder).rglob("*"))]:
            with contextlib.suppress(FileNotFoundError):
                found.append(path.read_bytes())
        return found if any(len(content) >= 2 << 20 for content in found) else None

    assert sum(content.count(WORDS) for content in wait_for(contents)) == 0
