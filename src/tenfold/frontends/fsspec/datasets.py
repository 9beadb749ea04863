"""Telling which of pyarrow's datasets opens a file.

pyarrow wraps an fsspec file system anew for each dataset, and so for each query by address. All of that one's threads
open files through its wrapper, which passes nothing on that names it.
"""

import inspect
import traceback


def footers_of_dataset() -> dict[str, str]:
    """For the dataset that is opening a file: by path, the content whose footer it read last."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_code.co_qualname == "FSSpecHandler.open_input_file":
            footers: dict[str, str] = vars(frame.f_locals["self"]).setdefault("_tenfold_footers", {})
            return footers
    return {}
