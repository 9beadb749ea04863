"""The command line on a disk that is quick until it stalls: python stalling.py FOLDER CALL ARGUMENT...

While FOLDER has a file `stall`, the system call CALL waits, and makes a file `loop` or `thread` there to say where.
The first stall waits for a call on the event loop.
"""

import os
import runpy
import sys
import threading
import time
from pathlib import Path

folder, name = Path(sys.argv.pop(1)), sys.argv.pop(1)
os.fdatasync = lambda descriptor: None
call = getattr(os, name)
stalled = threading.Event()


def stalling(*arguments):
    on_loop = threading.current_thread() is threading.main_thread()
    if (on_loop or stalled.is_set()) and (folder / "stall").exists():
        stalled.set()
        (folder / ("loop" if on_loop else "thread")).touch()
        while (folder / "stall").exists():
            time.sleep(0.01)
    return call(*arguments)


setattr(os, name, stalling)
runpy.run_module("tenfold", run_name="__main__")
