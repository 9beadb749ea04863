"""Listening to the simulated network, and meddling with chosen messages."""

from tenfold.format import validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header, index_in
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import (
    Announce,
    Commit,
    Fetch,
    Look,
    Noticed,
    Records,
    Report,
    Standing,
    Stored,
    Write,
)
from tests.history.record import Holding, Violation
from tests.history.recorder import version_of


def kind_of(body):
    """A message's name, which is the first item of its array. One of over 15 items has a longer header."""
    at = 3 if body[0] == 0xDC else 1
    return body[at + 1 : at + 1 + (body[at] & 31)].decode()


def decode(end, body):
    return (messages.decode_request if end.dialed else messages.decode_reply)(body)


def through_taps(taps, end, number, body):
    """What is sent on, or None. The product gets a report as short as its server made it."""
    end.filled = b""
    for tap in taps:
        if (body := tap(end, number, body)) is None:
            return None
    if end.filled and kind_of(body) == Report.__name__:
        report = messages.decode_reply(body)
        report.copies = [(b"" if raw == end.filled else raw, share) for raw, share in report.copies]
        return messages.encode(report)
    return body


class Rule:
    """Holds back messages of some kinds between some machines, until `release` or for ever.

    `caught` has each as (sender, receiver, message). Those for which `where(message)` is false pass.
    """

    def __init__(self, network, kinds, sources, targets, where):
        self.caught = []
        self._network = network
        self._kinds = {kind.__name__ for kind in kinds}
        self._sources, self._targets, self._where = sources, targets, where
        self._frames = []
        network.taps.append(self)

    def __call__(self, end, number, body):
        if (
            kind_of(body) not in self._kinds
            or (self._sources is not None and end.local not in self._sources)
            or (self._targets is not None and end.remote not in self._targets)
            or not self._where(message := decode(end, body))
        ):
            return body
        self.caught.append((end.local, end.remote, message))
        self._frames.append((end, number, body))
        return None

    def lift(self):
        """Let later messages pass. Those already caught stay caught."""
        if self in self._network.taps:
            self._network.taps.remove(self)

    def release(self):
        """Lift the rule, and deliver what it caught over the connections that are still open."""
        self.lift()
        frames, self._frames = self._frames, []
        for end, number, body in frames:
            end.inject(number, body)

    def release_through(self, tap):
        """The same, but for what that tap takes."""
        self._frames = [frame for frame in self._frames if tap(*frame)]
        self.release()


class LostNotices(Rule):
    """Saves return although their notices are held back, as if every holder had lied about storing them."""

    def __init__(self, network, sources, targets, where):
        super().__init__(network, [Announce], sources, targets, where)

    def __call__(self, end, number, body):
        if passed := super().__call__(end, number, body):
            return passed
        end.local.world.history.lost_notices = True
        self._frames[-1] = end, 0, body  # Nobody gets the true reply to a request without a number.
        request = decode(end, body)
        slot = end.local.grid.peers.groups.holders(index_in(request.notice)).servers.index(end.remote.key)
        end.peer.inject(number, messages.encode(Noticed(Standing(slot, True, request.stamp), True, True)))
        return None


class Observer:
    """Notes each acknowledgement in the history, and checks what servers with rotten disks send."""

    _KINDS = frozenset(kind.__name__ for kind in (Write, Commit, Fetch, Look))

    def __init__(self, world):
        self._world = world

    def __call__(self, end, number, body):
        if end.dialed:
            if kind_of(body) in self._KINDS:
                end.asked[number] = body
        elif asked := end.peer.asked.pop(number, None):
            kind, server = kind_of(body), end.local
            if kind == Stored.__name__:
                self._stored(server, messages.decode_request(asked))
            elif kind == Records.__name__ and server.rotted:
                self._served(server, messages.decode_request(asked), messages.decode_reply(body))
            elif kind == Report.__name__ and self._world.network.taps[1:]:
                return self._in_full(end, messages.decode_request(asked), body)
        return body

    def _in_full(self, end, look, body):
        """The other taps get a report with the header that its asker already has. `through_taps` removes it again."""
        report = messages.decode_reply(body)
        if not look.knows or all(own for own, _ in report.copies):
            return body
        known = (one.raw for name, one in reversed(self._world.headers.items()) if name.startswith(look.knows))
        end.filled = next(known, b"")
        report.copies = [(own or end.filled, share) for own, share in report.copies]
        return messages.encode(report)

    def _stored(self, server, request):
        header, world = Header.parse(request.header), self._world
        shares = [(version_of(header.version), request.share)]
        world.history.holdings.append(
            Holding(world.clock(), server.name, header.index.hex(), shares, disk=server.disks, whole=False)
        )

    def _served(self, server, request, reply):
        try:
            if len(reply.records) == request.count * RECORD_BYTES:
                header = self._world.headers[request.version]
                is_closed = request.kept and bool(header.history)  # A held version without history has no openers.
                leaves = validate.leaves_of(reply.records, request.share, is_closed)
                validate.check_leaves(header, reply.first, leaves, reply.proof)
        except Refusal:
            self._world.found.append(Violation("invalid share served", f"by {server}"))
