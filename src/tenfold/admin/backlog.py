"""The repair that servers have left, in words."""

from collections.abc import Collection, Iterator
from typing import Self

import msgspec

from tenfold.admin.groups import counted
from tenfold.config.units import show_duration, show_size
from tenfold.protocol.wire.status_messages import Status


class Backlog(msgspec.Struct, frozen=True):
    """Sizes are estimates, and 0 on a server that has no share yet."""

    shares: int = 0
    size_bytes: int = 0
    time_s: int | None = None
    """Until the slowest server has its shares. None while one of them gets none."""
    put_off_shares: int = 0
    put_off_bytes: int = 0
    put_off_s: int = 0
    """Until the first server stops waiting for the one that it stands in for."""

    @classmethod
    def of(cls, statuses: Collection[Status]) -> Self:
        times_s = [one.repair_time_s for one in statuses if one.repair_files_left]
        return cls(
            sum(one.repair_files_left for one in statuses),
            sum(one.repair_bytes_left for one in statuses),
            max(times_s, default=0) if all(times_s) else None,
            sum(one.put_off_files for one in statuses),
            sum(one.put_off_bytes for one in statuses),
            min((one.put_off_s for one in statuses if one.put_off_files), default=0),
        )

    def sentences(self) -> Iterator[str]:
        if self.shares:
            time = f"That takes about {show_duration(self.time_s)}" if self.time_s else "The time is not known yet"
            yield f"Left to repair: {_amount(self.shares, self.size_bytes)}. {time}."
        if self.put_off_shares:
            yield (
                f"Put off: {_amount(self.put_off_shares, self.put_off_bytes)} of servers that may be back soon."
                f" Copying begins in {show_duration(self.put_off_s)}."
            )


def _amount(shares: int, size_bytes: int) -> str:
    return counted(shares, "share") + (f" (about {show_size(size_bytes)})" if size_bytes else "")
