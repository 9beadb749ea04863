"""Checking a program's request against the modes of files and directories.

The kernel could do that (`default_permissions`). But it would ask for the attributes of every directory on every path,
by the same request that `stat` sends, and then `stat` could not afford to ask the grid. Only the user who mounted can
enter, and everything is shown as theirs, so only the owner's bits count.
"""

import errno
import os

from tenfold.client.directory.entry import Kind
from tenfold.frontends.mount import kernel
from tenfold.frontends.mount.channel import capabilities_of
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.node import Node

CHANGE_NAMES = os.W_OK | os.X_OK
_CAP_DAC_OVERRIDE, _CAP_DAC_READ_SEARCH = 1 << 1, 1 << 2
_BY_ACCESS_MODE = os.R_OK, os.W_OK, os.R_OK | os.W_OK, os.R_OK | os.W_OK


def check_mode(node: Node, wanted: int, caller: int) -> None:
    """`wanted` is as for `os.access`."""
    if not wanted & ~(allowed := node.mode >> 6):
        return
    capabilities, search = capabilities_of(caller), os.X_OK * (node.kind is Kind.DIRECTORY)
    if capabilities & _CAP_DAC_OVERRIDE:
        allowed = os.R_OK | os.W_OK | search | os.X_OK * bool(node.mode & 0o111)
    elif capabilities & _CAP_DAC_READ_SEARCH:
        allowed = os.R_OK | search
    if wanted & ~allowed:
        raise os_error(errno.EACCES)


def wanted_by(open_flags: int) -> int:
    if open_flags & kernel.OPEN_TO_RUN:
        return os.X_OK
    return _BY_ACCESS_MODE[open_flags & os.O_ACCMODE] | os.W_OK * bool(open_flags & os.O_TRUNC)
