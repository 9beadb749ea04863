"""Tenfold's errors as HTTP statuses."""

import contextlib
import errno
import logging
from collections.abc import Iterator
from http import HTTPStatus

from wsgidav.dav_error import DAVError

from tenfold.client.directory.errors import NoSuchEntryError, PathError
from tenfold.errors import (
    BadInputError,
    ConflictError,
    DeviceFullError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnvouchedError,
)
from tenfold.format.refusal import Reason

log = logging.getLogger("tenfold.webdav")


def failure(status: HTTPStatus, message: str) -> Exception:
    error: Exception = DAVError(status.value, message)
    return error


@contextlib.contextmanager
def translated() -> Iterator[None]:
    """Also a decorator."""
    try:
        yield
    except TenfoldError as error:
        status = _status(error)
        if status >= HTTPStatus.INTERNAL_SERVER_ERROR:
            log.warning("%s", error)
        raise failure(status, str(error)) from None
    except DAVError:
        raise
    except Exception:
        log.exception("a request failed")
        raise


def _status(error: TenfoldError) -> HTTPStatus:
    match error:
        case NoSuchEntryError() | NotFoundError() if not isinstance(error, UnvouchedError):
            return HTTPStatus.NOT_FOUND
        case PathError() if error.errno not in (errno.EINVAL, errno.ENAMETOOLONG):
            return HTTPStatus.CONFLICT
        case BadInputError():
            return HTTPStatus.BAD_REQUEST
        case ConflictError():
            return HTTPStatus.PRECONDITION_FAILED
        case RefusedError(reason=Reason.OVER_QUOTA | Reason.HISTORY_FULL | Reason.DISK_FULL) | DeviceFullError():
            return HTTPStatus.INSUFFICIENT_STORAGE
        case RefusedError():
            return HTTPStatus.FORBIDDEN
    return HTTPStatus.SERVICE_UNAVAILABLE
