"""A server that runs the production code but edits what it says about files, to members and to servers that repair."""

from collections import defaultdict

from msgspec.structs import replace

from tenfold.format.refusal import Reason
from tenfold.format.statements import Claim, Header
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Commit, Hashes, Propose, Records, Refused, Report, Stored, Write
from tests.simulation.machines import SimDevice
from tests.simulation.taps import decode, kind_of

LIES = ("replay", "deny", "pretend", "disown", "stall", "garble")
_REPAIRS = ("Look", "Supply", "GetHashes")


class Liar:
    """Tells each of its `lies` with probability `often`.

    - replay: answers with a report that it gave earlier, and grants any claim
    - deny: says that it never had the file, and grants any claim
    - pretend: acknowledges a write without storing it
    - disown: stores a write but says that it refused it
    - stall: never finishes a reply
    - garble: flips a bit in the data that it sends
    """

    def __init__(self, server, rng, lies=LIES, often=1.0):
        self._server = server
        self._random = rng
        self._lies = lies
        self._often = often
        self._asked = {}
        self._said = defaultdict(list)
        server.world.history.liars += 1
        server.network.taps.append(self)

    def stop(self):
        """Break the connections too, or their requests would wait for the stalled replies."""
        self._server.network.taps.remove(self)
        for end in list(self._server.host.ends):
            end.close()

    def __call__(self, end, number, body):
        if number and end.remote is self._server and (isinstance(end.local, SimDevice) or kind_of(body) in _REPAIRS):
            return self._request(end, number, decode(end, body)) and body
        if end.local is self._server and (request := self._asked.pop((end, number), None)):
            reply = self._reply(request, decode(end, body))
            return reply and messages.encode(reply)
        return body

    def _tells(self, lie):
        return lie in self._lies and self._random.random() < self._often

    def _request(self, end, number, request):
        if isinstance(request, Write | Commit) and self._tells("pretend"):
            standing = self._server.server.membership.standing(Header.parse(request.header).index, request.stamp)
            end.peer.inject(number, messages.encode(Stored(standing, True)))
            return None
        self._asked[end.peer, number] = request
        return request

    def _reply(self, request, reply):
        if self._tells("stall"):
            return None
        if isinstance(reply, Report):
            said = self._said[Claim.parse(request.claim).index if isinstance(request, Propose) else request.index]
            said.append(reply)
            if self._tells("replay"):
                reply = replace(
                    said[self._random.choice((0, self._random.randrange(len(said))))],
                    standing=reply.standing,
                    granted=True,
                )
            elif self._tells("deny"):
                reply = Report(reply.standing, [], [], b"", b"", reply.mark, True)
            if reply.data and self._tells("garble"):
                reply = replace(reply, data=replace(reply.data, records=flip(self._random, reply.data.records)))
        elif isinstance(reply, Stored) and self._tells("disown"):
            reply = Refused(Reason.STALE)
        elif isinstance(reply, Records) and self._tells("garble"):
            reply.records = flip(self._random, reply.records)
        elif isinstance(reply, Hashes) and self._tells("garble"):
            reply.hashes = flip(self._random, reply.hashes)
        return reply


class Hoarders:
    """Servers that store what they are sent, and say that they had no room for it."""

    def __init__(self, world, servers, reason):
        self._servers, self._refusal = servers, messages.encode(Refused(reason))
        self._taps = world.network.taps
        self._taps.append(self)

    def stop(self):
        self._taps.remove(self)

    def __call__(self, end, number, body):
        return self._refusal if end.local in self._servers and kind_of(body) == "Stored" else body


def flip(rng, data):
    changed = bytearray(data)
    if changed:
        changed[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    return bytes(changed)
