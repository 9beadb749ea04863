"""What a device does differently on Windows. `posix.py` documents each function, and `windows.py` has the same ones."""

import sys

if sys.platform == "win32":
    from tenfold.base.system.windows import *  # noqa: F403
else:
    from tenfold.base.system.posix import *  # noqa: F403
