"""What one process's files held when its last run ended, kept on disk. The next run's history starts from it."""

import itertools
import os
from pathlib import Path

from bench.scale.plan import Plan


class Mirror:
    def __init__(self, plan: Plan, process: int, folder: Path) -> None:
        self._plan = plan
        files = plan.files_of(process)
        self._starts = dict(zip(files, itertools.accumulate(map(plan.size, files), initial=0), strict=False))
        self._lost = folder / f"lost-{process}"
        folder.mkdir(parents=True, exist_ok=True)
        self._fd = os.open(folder / f"mirror-{process}", os.O_RDWR | os.O_CREAT, 0o600)

    def known(self) -> list[int]:
        lost = set(map(int, self._lost.read_text().split())) if self._lost.exists() else set()
        return [file for file in self._starts if file not in lost]

    def read(self, file: int) -> bytes:
        return os.pread(self._fd, self._plan.size(file), self._starts[file])

    def write(self, file: int, content: bytes) -> None:
        os.pwrite(self._fd, content, self._starts[file])

    def forget_losses(self) -> None:
        self._lost.unlink(missing_ok=True)

    def lose(self, file: int) -> None:
        """The file could not be read back, so later runs would have nothing to check it against."""
        with self._lost.open("a") as lost:
            lost.write(f"{file}\n")
