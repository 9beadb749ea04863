"""When fellow holders fell silent. It is kept on disk, for `tenfold status`, and nothing else depends on it."""

from contextlib import suppress

import msgspec

from tenfold.server.membership.local import Local
from tenfold.store.store import DiskFullError, StoreError

_ABSENCES = b"absences"


class Absences:
    def __init__(self, local: Local) -> None:
        self._local = local
        raw = local.store.get_meta(_ABSENCES)
        self._since_us = msgspec.msgpack.decode(raw, type=dict[bytes, int]) if raw else {}

    def begin(self, key: bytes, silent_s: float) -> None:
        self._since_us[key] = self._local.host.wall_us() - int(silent_s * 1e6)
        self._keep()

    def end(self, key: bytes) -> None:
        if self._since_us.pop(key, None) is not None:
            self._keep()

    def silent_s(self) -> dict[bytes, int]:
        """Lengths of time, so that a wrong clock here does not matter. A former fellow may have returned unseen."""
        now_us, find = self._local.host.wall_us(), self._local.book.find
        return {key: max(0, now_us - since_us) // 10**6 for key, since_us in self._since_us.items() if find(key)}

    def _keep(self) -> None:
        with suppress(StoreError, DiskFullError):
            self._local.store.put_meta(_ABSENCES, msgspec.msgpack.encode(self._since_us) if self._since_us else None)
