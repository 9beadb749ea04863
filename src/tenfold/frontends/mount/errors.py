"""What a program is told, as an errno, and what the person who mounted is told, as a line."""

import errno
import logging
import os

from tenfold.client.directory.errors import HasCountsError
from tenfold.errors import ConflictError, NotFoundError, OutcomeUnknownError, RefusedError, TenfoldError
from tenfold.format.refusal import Reason

log = logging.getLogger("tenfold.mount")

FAILURES = (TenfoldError, OSError)
_REFUSALS: dict[str, int] = {
    Reason.OVER_QUOTA: errno.EDQUOT,
    Reason.HISTORY_FULL: errno.EDQUOT,
    Reason.DISK_FULL: errno.ENOSPC,
}


def os_error(code: int) -> OSError:
    return OSError(code, os.strerror(code))


def errno_of(error: Exception) -> int:
    if isinstance(error, OSError):
        return error.errno or errno.EIO
    if isinstance(error, ConflictError | NotFoundError):
        return errno.ESTALE
    if isinstance(error, HasCountsError):
        return errno.EPERM
    if isinstance(error, OutcomeUnknownError | RefusedError) and isinstance(error.__cause__, RefusedError):
        return errno_of(error.__cause__)
    if isinstance(error, RefusedError):
        return _REFUSALS.get(error.reason, errno.EACCES)
    return errno.EIO
