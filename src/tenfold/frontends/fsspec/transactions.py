"""Transactions, which save their files at the end, or none of them.

fsspec gives all of a program's threads one file system, and so one transaction. Nothing tells a library's worker, whose
files belong to it, from a thread that knows nothing of it. So other threads' files are refused unless it is shared.
"""

import functools
import threading
from collections.abc import Callable
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.transaction import Transaction

from tenfold.errors import BadInputError
from tenfold.frontends.fsspec.caches import leads_to_grid
from tenfold.frontends.streams import Replacement


class WholeFiles(Transaction):  # type: ignore[misc]
    def __init__(self, system: Any) -> None:
        super().__init__(system)
        self._is_shared: bool = system.shared_transaction
        self._lock = threading.Lock()
        self._taken: list[Replacement] = []
        self.thread: threading.Thread | None = None
        """The one that has begun it."""
        self._has_ended = False

    def start(self) -> None:
        with self._lock:
            if self.thread:  # fsspec would forget the files so far.
                raise BadInputError("this file system's transaction has already begun")
            self.thread = threading.current_thread()
        super().start()

    def take(self, file: Replacement) -> None:
        with self._lock:
            if not self._has_ended and (self._is_shared or self.thread is threading.current_thread()):
                self._taken.append(file)
                return
        file.discard()
        raise BadInputError(
            "another thread has a transaction on this file system; give it one of its own with "
            "skip_instance_cache=True, and with shared_transaction=True if its workers write files"
        )

    def complete(self, commit: bool = True) -> None:
        with self._lock:
            self._has_ended = True
        # A text wrapper or a compressor may still hold the end of a file that has not been closed.
        unfinished = commit and not all(file.is_whole for file in (*self._taken, *self.files))
        super().complete(commit and not unfinished)
        if unfinished:
            raise BadInputError("a file of this transaction failed or was not closed, so none was saved")


def refuse_transactions_in_front() -> None:
    """A cache's or a `DirFileSystem`'s would take none of the files that are written through it."""

    def checked(plain: Callable[[Any], Any], system_of: Callable[[Any], Any]) -> Callable[[Any], Any]:
        @functools.wraps(plain)
        def start(subject: Any) -> Any:
            if leads_to_grid(system := system_of(subject)) and system.protocol != "tenfold":
                raise BadInputError("a file system in front of the grid has no transactions; use the one behind it")
            return plain(subject)

        return start

    Transaction.start = checked(Transaction.start, lambda transaction: transaction.fs)
    AbstractFileSystem.start_transaction = checked(AbstractFileSystem.start_transaction, lambda system: system)
