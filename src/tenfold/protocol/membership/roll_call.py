"""Telling within half a second that a group cannot save because holders are gone.

Heartbeats take seven seconds, which is right while saves go through. When a device says that a save is held up, the
group's servers each *call the roll*: they ask every councillor for an answer at once. Each then decides for itself.

1. The call counts only once a majority of the council has answered. So a server that is cut off decides nothing.
2. A server is *silent* when it has had half as long again as that majority took, or as it usually takes if that is
   longer, and a margin. So when the caller is late, or the whole grid is slow, the others get more time.
   The same goes for a holder that has answered later than it usually does, since a busy file slows only holders.
3. Silent holders are given up only if no save can succeed without them. They stay so while they are silent, although
   the first stand-in may be enough for saves to go on.

A wrong verdict costs a change of holders, never a right answer. `model/roll_calls.py` checks these rules.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.view import View

MARGIN_S = 0.2
"""Enough to send a lost packet again."""
LEAST_S = 0.5
"""However near a server is, it may be held up for a moment."""
FRESH_S = 1.0
"""An answer, or a call that could not be delivered, serves every group's roll call for this long."""
_VALID_S = 2.5
"""After that it still counts for so long, since the others may be waited for."""


@dataclass
class _Call:
    asked_at: float
    """When the first of the unanswered questions was asked."""
    usual_s: float
    took_s: float = math.inf
    fresh_until: float = math.inf


class RollCall:
    """One server's, for all its groups."""

    def __init__(self) -> None:
        self._calls: dict[bytes, _Call] = {}

    def due(self, keys: Iterable[bytes], now: float) -> list[bytes]:
        """Those of them that must be asked."""
        return [key for key in keys if key not in self._calls or now >= self._calls[key].fresh_until]

    def note_question(self, key: bytes, usual_s: float, now: float) -> None:
        """A silence goes on through questions that follow each other closely."""
        last = self._calls.get(key)
        goes_on = last and last.took_s == math.inf and now < last.fresh_until + FRESH_S
        self._calls[key] = _Call(last.asked_at if last and goes_on else now, usual_s)

    def note_answer(self, key: bytes, now: float) -> None:
        """Any sign of life will do."""
        if (call := self._calls.get(key)) and call.took_s == math.inf:
            call.took_s, call.fresh_until = now - call.asked_at, now + FRESH_S

    def note_failure(self, key: bytes, now: float) -> None:
        if (call := self._calls.get(key)) and call.took_s == math.inf:
            call.fresh_until = now + FRESH_S

    def deadlines(self, view: View, now: float) -> dict[bytes, float]:
        """For each of the group's servers that has not answered, when it will count as silent."""
        calls = self._recent(view, now)
        majority_s = max(
            sorted(calls[key].took_s if key in calls else math.inf for key in council.members)[
                min(quorum.majority(council), len(council.members)) - 1
            ]
            for council in view.councils
        )
        known = (call for key, call in calls.items() if key in view.servers and call.usual_s)
        others_s = max([majority_s, *(call.took_s - call.usual_s for call in known if call.took_s < math.inf)])
        return {
            key: call.asked_at + max(LEAST_S, 1.5 * max(others_s, call.usual_s) + MARGIN_S)
            for key, call in calls.items()
            if call.took_s == math.inf
        }

    def answered(self, view: View, now: float) -> list[bytes]:
        """Those of the group's servers that have just answered, the quickest first."""
        took_s = {key: call.took_s for key, call in self._recent(view, now).items() if call.took_s < math.inf}
        return sorted(took_s, key=took_s.__getitem__)

    def is_decided(self, view: View, now: float) -> bool:
        """Whether every holder has answered or had its time, or enough have answered for a save."""
        deadlines = self.deadlines(view, now)
        return not _blockers(view, {*deadlines}) or all(now >= deadlines.get(key, now) for key in view.servers)

    def silent(self, view: View, now: float) -> set[bytes]:
        return {key for key, deadline in self.deadlines(view, now).items() if now >= deadline}

    def blockers(self, view: View, now: float, earlier: Iterable[bytes] = ()) -> set[bytes]:
        """The silent holders, if no save can succeed without them, or they were among the `earlier` blockers."""
        silent = self.silent(view, now)
        return _blockers(view, silent) | silent.intersection(earlier, view.servers)

    def _recent(self, view: View, now: float) -> dict[bytes, _Call]:
        calls = ((key, self._calls.get(key)) for key in view.everyone)
        return {key: call for key, call in calls if call and now < call.fresh_until + _VALID_S}


def _blockers(view: View, silent: set[bytes]) -> set[bytes]:
    is_short = any(len({*council.members} - silent) < quorum.save_size(council) for council in view.councils)
    return silent.intersection(view.servers) if is_short or len({*view.servers} - silent) < WRITE_QUORUM else set()
