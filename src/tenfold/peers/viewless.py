"""Getting a group's view from three holders, where all ten would send the same one.

An answer counts only along with the view that its stamp names, and a view is several times the size of the rest. So
the other holders are asked to leave theirs out. Their reports are held back until a view with that stamp has come.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.view import View
from tenfold.protocol.wire.messages import Report

SENDERS = slice(3, 6)
"""Of the holders, nearest first. One of these is nearly always among the first seven, and has no chunks to read."""
VIEW_BYTES = 3000
"""About one in which a few slots have changed hands."""


class Viewless:
    def __init__(self, servers: Sequence[bytes]) -> None:
        self._senders, self._asked = servers[SENDERS], len(servers)
        self.spared = set(servers).difference(self._senders)
        """Those that were asked to leave their view out, and have not been asked again."""
        self.held: dict[bytes, Report] = {}
        self._views: dict[int, View] = {}

    def take(self, key: bytes, reply: Report) -> list[tuple[bytes, Report]]:
        """Takes a report whose stamp is not the device's, and gives those that can be counted now."""
        ready = [(key, reply)]
        if view := reply.standing.view:
            self._views.setdefault(view.stamp, view)
        elif key in self.spared:
            self.held[key] = reply
            ready = []
        for other, report in list(self.held.items()):
            if view := self._views.get(report.standing.stamp):
                del self.held[other]
                ready.append((other, replace(report, standing=replace(report.standing, view=view))))
        return ready

    def to_ask_again(self, uncounted: Collection[bytes], *, late: bool) -> list[bytes]:
        """The three may be away, lying, or in another view."""
        heard = self._asked - len(uncounted) + len(self.held)
        if not late and heard < WRITE_QUORUM and any(key in uncounted for key in self._senders):
            return []
        servers = [key for key in self.held if key in self.spared]
        self.spared.difference_update(servers)
        return servers
