"""The command line on a metered link: python metered.py FOLDER LIMIT ARGUMENT...

No server is sent more than LIMIT bytes of parts. Once all ten have acknowledged those, FOLDER gets a file `stalled`.
Its file `sent` has the number of bytes in all requests.
"""

import runpy
import sys
from collections import Counter
from pathlib import Path

from tenfold.net.host import Host
from tenfold.protocol.wire import messages

folder, limit = Path(sys.argv.pop(1)), int(sys.argv.pop(1))
sent, offered, awaited, dial = Counter(), Counter(), set(), Host.dial


class Meter:
    def __init__(self, host, server, receiver):
        self._key, self._receiver = server.key, receiver
        self.on_open, self.on_close = receiver.on_open, receiver.on_close
        self._channel = dial(host, server, self)

    def __getattr__(self, name):
        return getattr(self._channel, name)

    def on_frame(self, number, body):
        awaited.discard((self._key, number))
        self._receiver.on_frame(number, body)
        self._note_stall()

    def send(self, number, body):
        if number and isinstance(request := messages.decode_request(body), messages.Part):
            offered[self._key] += len(request.records)
            if offered[self._key] > limit:
                return self._note_stall()
            awaited.add((self._key, number))
        sent[self._key] += len(body)
        (folder / "sent").write_text(str(sent.total()))
        self._channel.send(number, body)

    def _note_stall(self):
        if not awaited and sum(size > limit for size in offered.values()) == 10:
            (folder / "stalled").touch()


Host.dial = lambda host, server, receiver: Meter(host, server, receiver)
runpy.run_module("tenfold", run_name="__main__")
