"""Which releases of fsspec can do what.

Plain files need only its public interface. Whatever rests on its insides asks `is_tested` first. pip keeps to a bound
only while it installs Tenfold's extra, and many programs bring an fsspec of their own, so this is checked at run time.
"""

import re

import fsspec

from tenfold.errors import TenfoldError

_OLDEST, _TESTED = (2026, 7), (2027, 1)
_COPIES_RAISE = (2027, 1)
"""From this release on, `fsspec.generic` raises if it fails to copy a file."""


def check_release() -> None:
    if _release() < _OLDEST:
        raise too_old()


def is_tested() -> bool:
    return _release() == _TESTED


def hides_failed_copies() -> bool:
    return _release() < _COPIES_RAISE


def too_old() -> TenfoldError:
    return TenfoldError(f"fsspec {fsspec.__version__} can lose changes here: pip install --upgrade fsspec")


def _release() -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", fsspec.__version__)[:2]))
