"""The server's log: one JSON object to a line, on standard error.

Any module logs with `logging.getLogger(__name__).info("what happened", extra={"name": value})`.
A thread does the writing, since a full pipe, a paused terminal or a hung disk must not stop the server.
"""

import json
import logging
import os
import queue
import select
import sys
import threading
from contextlib import suppress
from datetime import UTC, datetime

_STANDARD_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}
_WAITING_LINES = 4096
_FLUSH_S = 2.0


class JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "source": record.name,
            "event": record.getMessage(),
        }
        fields |= {name: value for name, value in vars(record).items() if name not in _STANDARD_FIELDS}
        if record.exc_info:
            fields["traceback"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=lambda value: value.hex() if isinstance(value, bytes) else str(value))


class BackgroundHandler(logging.Handler):
    """Drops lines while too many wait, and afterwards says how many."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self.setFormatter(JsonFormatter())
        self._descriptor = descriptor
        self._waiting = queue.SimpleQueue[bytes | threading.Event]()
        self._dropped = 0
        threading.Thread(target=self._write_all, name="tenfold-log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._waiting.qsize() >= _WAITING_LINES:
            self._dropped += 1
            return
        if self._dropped:
            record.lines_dropped, self._dropped = self._dropped, 0
        try:
            self._waiting.put(self.format(record).encode() + b"\n")
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        self._waiting.put(written := threading.Event())
        written.wait(_FLUSH_S)

    def _write_all(self) -> None:
        while True:
            line = self._waiting.get()
            if isinstance(line, threading.Event):
                line.set()
                continue
            with suppress(OSError):
                while line:
                    select.select([], [self._descriptor], [])  # Another program may have made it non-blocking.
                    line = line[os.write(self._descriptor, line) :]


def log_to_stderr() -> None:
    logging.basicConfig(level=logging.INFO, handlers=[BackgroundHandler(sys.stderr.fileno())], force=True)
    logging.captureWarnings(True)
