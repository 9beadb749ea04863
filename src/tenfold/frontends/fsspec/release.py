"""Which releases of fsspec can do what.

pip keeps to a bound only while it installs Tenfold's extra, and many programs bring an fsspec of their own, so the
release is checked at run time. Only fsspec's caches of blocks are used through their insides, and those ask `is_tested`
first. What `adapting.py` wraps, it wraps in every release: without that, a change could be lost.
"""

import re

import fsspec

from tenfold.errors import TenfoldError

_OLDEST = _TESTED = (2027, 1)


def check_release() -> None:
    if _release() < _OLDEST:
        raise TenfoldError(f"fsspec {fsspec.__version__} can lose changes here: pip install --upgrade fsspec")


def is_tested() -> bool:
    return _release() == _TESTED


def _release() -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", fsspec.__version__)[:2]))
