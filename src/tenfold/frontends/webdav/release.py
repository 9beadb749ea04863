"""Which WsgiDAV the connector runs on.

Locks and conditions rest on its insides, and with another release a lock can be granted and stop nobody. pip keeps to
the bound in pyproject.toml only while it installs the extra, so a later `pip install -U` passes it without a word.
"""

import wsgidav

from tenfold.errors import TenfoldError

_TESTED = "4.5."


def check_release() -> None:
    if not wsgidav.__version__.startswith(_TESTED):
        raise TenfoldError(f"locks may not hold with WsgiDAV {wsgidav.__version__}: pip install 'wsgidav=={_TESTED}*'")
