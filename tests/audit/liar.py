"""The product's server, with what it says about files falsified: python -m tests.audit.liar FOLDER OFTEN SEED LIE...

It prints a line once it listens.
"""

import asyncio
import sys
from collections import defaultdict
from pathlib import Path
from random import Random

from msgspec.structs import replace

from tenfold.config.running import lock_for_this_process
from tenfold.config.server import load_server
from tenfold.format.refusal import Reason
from tenfold.format.statements import Claim, Header, index_in
from tenfold.net.host import Host
from tenfold.protocol.file.state import FileState
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.compare_messages import Heads, States, pack_state
from tenfold.protocol.wire.group_messages import History, Past
from tenfold.protocol.wire.messages import Hashes, Noticed, Pinned, Records, Refused, Report, Stored
from tenfold.server.logs import log_to_stderr
from tenfold.server.run import PROGRESS_FOLDER
from tenfold.server.server import Server
from tenfold.store.disk import FolderDisk
from tenfold.store.store import Store

MEMORY = 50


class Liar:
    """Tells each of its lies with the probability `often`, to members and servers alike.

    pretend: acknowledges a write without storing it
    miss: never gets a write, as if the network had lost it. That is no lie
    disown: stores a write, and says that it refused it
    hoard: stores a write whatever the quota, and says that there was no room for its data
    shed: says that it is too busy to tell what it has
    deny: says that it never had the file, and grants any claim
    favour: says that it knows only the higher of two versions with one number
    replay: gives one of its earlier answers, and grants any claim
    freeze: gives its first answer about each file for ever, and no records
    garble: flips a bit in records, hashes, earlier headers, or lists of files or versions
    deaf: drops notices, as if their writers had died first. That alone is no lie
    """

    def __init__(self, server, lies, often, random):
        self.server, self.lies, self.often, self.random = server, lies, often, random
        self.said = defaultdict(list)

    def tells(self, *lies):
        return any(lie in self.lies and self.random.random() < self.often for lie in lies)

    def around(self, handler):
        async def handle(peer, request):
            if isinstance(request, messages.Write | messages.Commit) and self.tells("pretend"):
                return Stored(self.server.membership.standing(Header.parse(request.header).index, request.stamp), True)
            if isinstance(request, messages.Write | messages.Announce) and self.tells("miss"):
                await asyncio.Future()
            if isinstance(request, messages.Announce) and self.tells("deaf", "pretend"):
                return Noticed(self.server.membership.standing(index_in(request.notice), request.stamp), True, True)
            return self.falsify(request, await handler(peer, request))

        return handle

    def falsify(self, request, reply):
        kind = type(reply).__name__  # The previous release runs this too, and lacks some messages.
        match reply:
            case Report() if isinstance(request, messages.Look) and self.tells("shed"):
                return Refused(Reason.OVERLOADED)
            case Stored() if isinstance(request, messages.Write) and request.runs and self.tells("hoard"):
                return Refused(Reason.OVER_QUOTA)
            case Report():
                return self.report(request, reply)
            case Stored() if self.tells("disown"):
                return Refused(Reason.STALE)
            case Records() | Hashes() | Pinned() if self.tells("deny", "freeze"):
                return Refused(Reason.DAMAGED)
            case History() if self.tells("deny", "freeze"):
                return replace(reply, past=Past.NEVER)
            case _ if kind == "KeptVersions" and self.tells("deny", "freeze"):
                return replace(reply, versions=[])
            case _ if kind == "KeptVersions" and self.tells("garble"):
                return replace(reply, versions=[replace(one, id=self.flip(one.id)) for one in reply.versions])
            case _ if kind == "KeptHeaders" and self.tells("garble"):
                return replace(reply, headers=list(map(self.flip, reply.headers)))
            case States() if self.tells("deny", "freeze"):
                return replace(reply, states=[pack_state(FileState())] * len(reply.states))
            case Records() if self.tells("garble"):
                return replace(reply, records=self.flip(reply.records))
            case Hashes() if self.tells("garble"):
                return replace(reply, hashes=self.flip(reply.hashes))
            case Heads() if self.tells("garble"):
                return replace(reply, cells=list(map(self.flip, reply.cells)))
            case States() if self.tells("garble"):
                return replace(reply, states=list(map(self.flip, reply.states)))
        return reply

    def report(self, request, true):
        said = self.said[Claim.parse(request.claim).index if isinstance(request, messages.Propose) else request.index]
        said.append(replace(true, data=None))
        del said[1:-MEMORY]
        if self.tells("freeze"):
            return replace(said[0], standing=true.standing, granted=True)
        if self.tells("replay"):
            return replace(self.random.choice(said), standing=true.standing, granted=True)
        if self.tells("deny"):
            return Report(true.standing, [], [], b"", b"", true.mark, True)
        if len({Header.parse(raw).sequence for raw, _ in true.copies}) < len(true.copies) and self.tells("favour"):
            return Report(true.standing, true.copies[-1:], [], true.claim, b"", true.mark, true.granted)
        if true.data and self.tells("garble"):
            return replace(true, data=replace(true.data, records=self.flip(true.data.records)))
        return true

    def flip(self, data):
        changed = bytearray(data)
        if changed:
            changed[self.random.randrange(len(data))] ^= 1 << self.random.randrange(8)
        return bytes(changed)


async def main(path, often, seed, lies):
    folder = load_server(path)
    lock_for_this_process(path)
    log_to_stderr()
    store = Store.open(FolderDisk(folder.settings.data), folder.disk_bytes)
    keys = FolderDisk(path / PROGRESS_FOLDER)
    server = Server(Host(), folder.identity, folder.roster, folder.roster_raw, store, keys, folder.address)
    await server.start(folder.settings.listen)
    liar = Liar(server, lies, often, Random(seed))
    if "hoard" in lies:
        server.writes.admit = lambda *_: None
    for kind, handler in list(server.connections.handlers.items()):
        server.handle(kind, liar.around(handler))
    print("listening", flush=True)
    raise await store.failed()


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3], sys.argv[4:]))
