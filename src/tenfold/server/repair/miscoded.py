"""Remembering the versions that their writers coded wrongly, so that repair fetches each only once."""

import logging

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.peers.fetch import Fetcher
from tenfold.server.repair.pull import BadVersionError, Pull
from tenfold.store.store import Store

log = logging.getLogger(__name__)

_BAD = b"repair/bad/"
_MAX_BAD = 2048


def is_miscoded(store: Store, header: Header) -> bool:
    return bool(store.get_meta(_BAD + header.id))


async def fetch_or_condemn(store: Store, pull: Pull, fetcher: Fetcher) -> None:
    try:
        await pull.fetch(fetcher)
    except BadVersionError:
        header = fetcher.header
        log.warning("a version does not re-encode to its own leaves", extra={"version": header.id.hex()})
        for key, _ in store.meta_items(_BAD)[_MAX_BAD:]:
            store.put_meta(key, None)
        store.put_meta(_BAD + header.id, b"1")
        raise Refusal(Reason.BAD_PROOF, "the writer coded this version wrongly") from None
