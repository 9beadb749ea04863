"""A real client whose traffic is altered before it is sealed, which is how it would see servers that lie."""

import contextlib

from tenfold.client.api.grid import Grid
from tenfold.config.device import load_device
from tenfold.net.host import Host
from tenfold.peers.peers import Peers
from tenfold.protocol.wire import messages


class _Middle:
    """Both the caller and the channel, between the real ones."""

    protocol = 0
    """So that requests are not shortened."""

    def __init__(self, host, number, server, caller):
        self._host, self._number, self._caller, self._requests = host, number, caller, {}
        self._channel = Host.dial(host, server, self)

    def __getattr__(self, name):
        return getattr(self._caller if hasattr(self._caller, name) else self._channel, name)

    def send(self, request, *options):
        message = self._requests[request.number] = messages.decode_request(request.body)
        request.body = _bytes(self._host.on_request(self._number, message), request.body)
        return self._channel.send(request, *options)

    def tell(self, body, after):
        return False

    def on_frame(self, request, body, now):
        asked = self._requests.pop(request.number, None)
        reply = self._host.on_reply(self._number, asked, messages.decode_reply(body))
        self._caller.on_frame(request, _bytes(reply, body), now)


def _bytes(message, unchanged):
    return unchanged if message is None else message if isinstance(message, bytes) else messages.encode(message)


class _TamperingHost(Host):
    def __init__(self, roster, on_request, on_reply):
        super().__init__()
        self.on_request, self.on_reply, self._keys = on_request, on_reply, list(roster.by_key)

    def dial(self, server, receiver):
        return _Middle(self, self._keys.index(server.key), server, receiver)


def _leave(*_):
    return None


@contextlib.asynccontextmanager
async def tampered(grid, *, on_request=_leave, on_reply=_leave, timeout_s=10):
    """`on_request(server, request)` and `on_reply(server, request, reply)` return a substitute, or None."""
    device = load_device(grid.home)
    host = _TamperingHost(device.roster, on_request, on_reply)
    client = Grid(Peers(host, device.identity, device.roster, device.roster_raw, timeout_s))
    try:
        yield client
    finally:
        await client.close()
