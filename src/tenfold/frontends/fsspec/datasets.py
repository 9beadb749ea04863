"""Telling which of pyarrow's datasets opens a file.

pyarrow wraps an fsspec file system anew for each dataset, and so for each query by address. All of that one's threads
open files through its wrapper.
"""

import functools
import sys
from contextvars import ContextVar
from typing import Any

FOOTERS: ContextVar[dict[str, str]] = ContextVar("footers")
"""While a dataset opens a file: by path, the content whose footer it read last."""


def adapt_pyarrow() -> None:
    """Importing pyarrow is slow. One that is in use asks about a file before it opens it."""
    if handler := getattr(sys.modules.get("pyarrow.fs"), "FSSpecHandler", None):
        _adapt(handler)


@functools.cache
def _adapt(handler_class: Any) -> None:
    plain_open = handler_class.open_input_file

    @functools.wraps(plain_open)
    def open_input_file(handler: Any, path: str) -> Any:
        before = FOOTERS.set(vars(handler).setdefault("_tenfold_footers", {}))
        try:
            return plain_open(handler, path)
        finally:
            FOOTERS.reset(before)

    handler_class.open_input_file = open_input_file
