"""Remembering the versions that their writers coded wrongly, so that repair fetches each only once."""

import contextlib
import logging
from collections.abc import Iterator

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.server.repair.supply import BadVersionError
from tenfold.store.store import Store

log = logging.getLogger(__name__)

_BAD = b"repair/bad/"
_MAX_BAD = 2048
_WRONGLY = "the writer coded this version wrongly"


def is_miscoded(store: Store, header: Header) -> bool:
    return bool(store.get_meta(_BAD + header.id))


def explained(store: Store, version: bytes, refusal: Refusal) -> Refusal:
    """Of a request for a share that this server lacks. An auditor needs a chunk that it can check for itself."""
    if chunk := store.get_meta(_BAD + version):
        return Refusal(Reason.BAD_PROOF, _WRONGLY, [(int.from_bytes(chunk), 1)])
    return refusal


@contextlib.contextmanager
def condemning(store: Store, header: Header) -> Iterator[None]:
    """Around the fetching of a version."""
    try:
        yield
    except BadVersionError as error:
        log.warning("a version does not re-encode to its own leaves", extra={"version": header.id.hex()})
        for key, _ in store.meta_items(_BAD)[_MAX_BAD:]:
            store.put_meta(key, None)
        store.put_meta(_BAD + header.id, error.chunk.to_bytes(4))
        raise Refusal(Reason.BAD_PROOF, _WRONGLY) from None
