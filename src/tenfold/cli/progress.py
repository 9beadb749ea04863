"""A progress bar for transfers, on a terminal only."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

DELAY_S = 0.3


@contextmanager
def progress_bar() -> Iterator[Callable[[int, int], None]]:
    """Yields `progress(done_bytes, total_bytes)`. A short transfer shows nothing, and never imports the bar."""
    due = time.monotonic() + DELAY_S
    on_terminal = sys.stderr.isatty()
    bar = None

    def progress(done_bytes: int, total_bytes: int) -> None:
        nonlocal bar
        if bar is None:
            if not on_terminal or time.monotonic() < due:
                return
            from tqdm import tqdm

            bar = stack.enter_context(
                tqdm(initial=done_bytes, total=total_bytes, unit="B", unit_scale=True, leave=False)
            )
        bar.total = total_bytes
        bar.update(done_bytes - bar.n)

    with ExitStack() as stack:
        yield progress
