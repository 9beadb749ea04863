"""Whose invitation a stand-in follows next. Any holder may send one, and only trying shows whether it was true.

So holders take turns, and one whose invitations come to nothing may interrupt a planned move ever more rarely.
"""

from tenfold.protocol.membership.seating import Invitation

FRESH_S = 30.0
PAUSE_S = (10.0, 24 * 3600.0)


class Inviters:
    def __init__(self) -> None:
        self._served = b""
        self._waiting: dict[bytes, tuple[float, Invitation]] = {}
        """Each holder's latest, in the order of their turns."""
        self._failed: dict[bytes, tuple[float, float]] = {}
        """When each holder's last invitation failed, and for how long it may then not interrupt."""

    def may_interrupt(self, inviter: bytes, now: float) -> bool:
        return inviter not in self._failed or now > sum(self._failed[inviter])

    def queue(self, inviter: bytes, invitation: Invitation, now: float) -> None:
        if inviter != self._served:
            self._waiting[inviter] = now, invitation

    def serve(self, inviter: bytes) -> None:
        self._served = inviter
        self._waiting.pop(inviter, None)

    def end_turn(self, now: float, *, joined: bool) -> Invitation | None:
        """Returns the next invitation."""
        if joined:
            self._waiting.clear()
            self._failed.pop(self._served, None)
            return None
        _, pause_s = self._failed.get(self._served, (now, 0.0))
        self._failed[self._served] = now, min(max(2 * pause_s, PAUSE_S[0]), PAUSE_S[1])
        for inviter, (at, invitation) in list(self._waiting.items()):
            self.serve(inviter)
            if now - at < FRESH_S:
                return invitation
        return None
