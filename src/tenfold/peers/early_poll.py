"""A poll that goes along with a round, and asks only the councillors that the round's own witnesses leave it short of.

Seven witnesses may be six replaced holders and a liar (`membership/quorum.py`). More holders rule that out, and so
does a poll. If the holders that it would take are far or silent, the nearest councillors are asked at once.

An answer shows only that no change was published before it was given. That is enough for a read or a claim, since
the call has begun by then. A save's poll leaves with its notice, when seven have the version (`model/early_polls.py`).
Only answers that bring no news count. Everything else is left to the ordinary poll.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial

from msgspec.structs import replace

from tenfold.peers.peers import Peers
from tenfold.peers.timing import MOMENT_S, distances_s
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.quorum import poll_size
from tenfold.protocol.membership.view import NO_VIEW
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.group_messages import Seen
from tenfold.protocol.wire.message import Message

_ABOUT_AS_SOON = 1.15


class EarlyPoll:
    def __init__(self, peers: Peers, index: bytes, on_answer: Callable[[], None]) -> None:
        self.pending = 0
        self._peers, self._index, self._on_answer = peers, index, on_answer
        self._known = peers.groups.known(index)
        self._asked: set[bytes] = set()
        self._told: dict[bytes, Seen] = {}

    def ask_nearest(self, holders_s: Sequence[float], needed: int, spare: int) -> None:
        """`holders_s` says when the holders should answer, in order. One more is asked, in case a packet is lost."""
        prompt = len([one_s for one_s in holders_s if one_s <= prompt_s(holders_s)])
        if (lacking := poll_size(self._peers.groups.largest_council(self._index)) + spare - prompt) <= 0:
            return
        others = self._others()
        for distance_s, key in sorted(zip(distances_s(self._peers.links_to(others)), others, strict=True)):
            if lacking < 0 or distance_s >= holders_s[needed - 1]:
                break
            self._ask([key])
            lacking -= bool(distance_s)  # One that has never answered may be far.

    def ask_all(self) -> None:
        self._ask(key for key in self._others() if key not in self._asked)

    def confirms(self, witnesses: Iterable[bytes], stamps: Collection[int], spare: int) -> bool:
        """Whether its answers and these witnesses, who answered with these stamps, are a poll together."""
        groups, view = self._peers.groups, self._known.view
        if stamps != {view.stamp} or groups.known(self._index) is not self._known:
            return False
        told = self._told.items()
        agreeing = [key for key, seen in told if (view.includes(seen.view) if seen.view else seen.mark == view.mark)]
        return groups.are_poll(self._index, (*witnesses, *agreeing), spare=spare)

    def _others(self) -> tuple[bytes, ...]:
        view = self._known.view
        return tuple([key for key in view.everyone if key not in view.bidders])

    def _ask(self, keys: Iterable[bytes]) -> None:
        """A server sends a new address too little for a view, so a first request asks only for its mark."""
        request = self._known.request()
        usual, first = messages.encode(request), replace(request, mark=NO_VIEW)
        for key in keys:
            self._asked.add(key)
            self.pending += 1
            link = self._peers.link(key)
            link.send(usual if link.connected else first, partial(self._receive, key))

    def _receive(self, key: bytes, reply: Message | None) -> None:
        self.pending -= 1
        if type(reply) is Seen and self._known.take(key, reply) and reply.informed:
            self._told[key] = reply
        self._on_answer()


def prompt_s(holders_s: Sequence[float]) -> float:
    """A holder that answers within this adds little to a round."""
    return _ABOUT_AS_SOON * holders_s[WRITE_QUORUM - 1] + MOMENT_S
