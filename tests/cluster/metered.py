"""The command line on a metered link: python metered.py FOLDER SERVERS LIMIT ARGUMENT...

If SERVERS is 10, each is sent at most LIMIT bytes of parts. Otherwise that many are sent no commit. Once all the rest
has been acknowledged, FOLDER gets a file `stalled`. Its file `sent` has the number of bytes in all requests.
"""

import runpy
import sys
from collections import Counter
from pathlib import Path

from tenfold.net.host import Host
from tenfold.protocol.wire import messages

folder, servers, limit = Path(sys.argv.pop(1)), int(sys.argv.pop(1)), int(sys.argv.pop(1))
sent, offered, awaited, ended, dial = Counter(), Counter(), set(), set(), Host.dial


class Meter:
    def __init__(self, host, server, receiver):
        self._key, self._receiver = server.key, receiver
        self._channel = dial(host, server, self)

    def __getattr__(self, name):
        return getattr(self._receiver if hasattr(self._receiver, name) else self._channel, name)

    def on_frame(self, asked, body, now):
        awaited.discard((self._key, asked.number))
        self._receiver.on_frame(asked, body, now)
        self._note_stall()

    def send(self, asked, *options):
        number, body = asked.number, asked.body
        request = messages.decode_request(asked.plain or body)
        if isinstance(request, messages.Commit):
            ended.add(self._key)
            if self._key in list(offered)[:servers]:
                self._note_stall()
                return True
            awaited.add((self._key, number))
        elif isinstance(request, messages.Part):
            offered[self._key] += len(request.records)
            if offered[self._key] > limit and servers == 10:
                ended.add(self._key)
                self._note_stall()
                return True
            awaited.add((self._key, number))
        sent[self._key] += len(body)
        (folder / "sent").write_text(str(sent.total()))
        return self._channel.send(asked, *options)

    def _note_stall(self):
        if not awaited and len(ended) == 10:
            (folder / "stalled").touch()


Host.dial = lambda host, server, receiver: Meter(host, server, receiver)
runpy.run_module("tenfold", run_name="__main__")
