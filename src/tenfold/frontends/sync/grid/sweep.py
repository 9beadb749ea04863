"""Finding the changes that nobody announced, and retrying what could not be read, at a cost that has a bound.

A proper read asks ten servers. The sweep asks one holder of one file at a time, chosen by chance, and has the file read
properly only if that holder shows a version that is new. A holder that lies or lags only delays a change by a lap.

At that pace a large tree takes days. So a start that went by its bookmark *catches up* meanwhile: it reads every
file properly, a few each second. That costs 10 kB a file, so it is left out if it was done within half a day.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable

from tenfold.base.tasks import until_one_ends
from tenfold.errors import DeletedError, TenfoldError
from tenfold.format import pointer
from tenfold.format.caps import Cap
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.reporting.health import Pulse
from tenfold.frontends.sync.trees import parent_of
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.wire.messages import Look, Report

GAP_S = 0.87
"""Between two requests. Watching the change log takes the rest of two a second."""
GLANCE_S = 3 * GAP_S
LEAST_LAP_S = 20.0
LAP = 500
RECENT = 150
"""In a tree too large for one lap, so many of each lap's files are those that changed last."""
READ_REQUESTS = 10
MOST_POINTERS = 8
MOST_GLANCES = 4
"""Three holders may be down. If no more answer, the file has not been checked."""
KEPT_CONNECTIONS = 7
"""Besides those to the change log's holders, and those that the sweep has just used."""
RETRY_S = 1.0, 20.0
CAUGHT_UP_S, CATCH_UP_AFTER_S = 12 * 3600, 30.0
CATCH_UP_FILES, CATCH_UP_GAP_S = 50, 1.0


class Sweep:
    """`wake` is called when there is something to read."""

    def __init__(self, remote: RemoteTree, wake: Callable[[], None], is_idle: Callable[[], bool], pulse: Pulse) -> None:
        self._remote, self._wake, self._is_idle, self._pulse = remote, wake, is_idle, pulse
        self._peers = remote.grid.peers
        self._random = self._peers.host.random
        self._salt = self._random.getrandbits(256)
        self.uncaught = 0
        """How many files `catch_up` has left."""
        self._rest: list[str] = []
        self._recent: dict[str, int] = {}

    async def run(self) -> None:
        await until_one_ends(self._go_round(), self._retry(), self._keep_few_connections())

    async def catch_up(self, admit: Callable[[], Awaitable[None]]) -> None:
        """`admit` waits until the member's limit allows another read."""
        if abs(time.time() - self._pulse.health.swept_s) < CAUGHT_UP_S:
            return
        await asyncio.sleep(CATCH_UP_AFTER_S)
        remote, began_s, left = self._remote, time.time(), self._by_directory(self._directories())
        while left or not remote.is_current:
            if remote.is_current and not self._pulse.error:
                batch, left = left[:CATCH_UP_FILES], left[CATCH_UP_FILES:]
                for _ in batch:
                    await admit()
                for identity in batch:
                    remote.suspect(identity, unannounced=True)
                self._wake()
            self.uncaught = len(left)
            await asyncio.sleep(CATCH_UP_GAP_S)
        if not remote.failures:
            self._pulse.swept_s = max(self._pulse.swept_s, began_s)

    async def _go_round(self) -> None:
        while True:
            if not self._rest:
                self._pulse.begin_round()
            await asyncio.sleep(GAP_S)  # The first pass is finding the files.
            await asyncio.sleep(LEAST_LAP_S - (len(self._directories()) + 1) * GAP_S)
            lap = self.next_lap()
            for identity in lap:
                await asyncio.gather(self._visit(identity), asyncio.sleep(GAP_S))
            if lap and not self._rest and not self._remote.failures:
                self._pulse.end_round()

    def next_lap(self) -> list[str]:
        """Shuffled, so that several devices look at different files. The first to find a change announces it."""
        directories, stats = self._directories(), self._remote.stats
        if len(directories) <= LAP:
            self._rest = []
            return sorted(directories, key=self._place)
        self._rest = self._rest or self._by_directory(directories)
        lap, self._rest = self._rest[: LAP - RECENT], self._rest[LAP - RECENT :]
        self._recent |= {identity: stat.modified_ns for identity, stat in stats.items() if stat.modified_ns}
        self._recent = dict(sorted(self._recent.items(), key=lambda pair: -pair[1])[:RECENT])
        return sorted({*lap, *self._recent}, key=self._place)

    def _by_directory(self, directories: dict[str, int]) -> list[str]:
        return sorted(directories, key=lambda one: hash((self._salt, directories[one])))

    def _directories(self) -> dict[str, int]:
        """A number for the directory of each thing to visit. A large tree is swept by directory, to open each once."""
        nodes = self._remote.nodes.items()
        found = {node.identity: hash(parent_of(path)) for path, node in nodes if node.identity and not node.skip}
        return dict.fromkeys(self._remote.stats, 0) | found

    async def _retry(self) -> None:
        """Tries one failed file at a time, so that an outage costs little. Once that answers, all are read again."""
        pause_s = RETRY_S[0]
        while True:
            await asyncio.sleep(pause_s)
            failed = [what for what, error in self._remote.failures.items() if not isinstance(error, DeletedError)]
            if not failed:
                pause_s = RETRY_S[0]
                continue
            if (cap := self._remote.cap_of(self._random.choice(failed))) and await self._answers(cap):
                for identity in failed:
                    self._remote.suspect(identity, unannounced=True)
                self._wake()
            pause_s = min(2 * pause_s, RETRY_S[1])

    async def _keep_few_connections(self) -> None:
        """A folder's files have holders on nearly every server, and the sweep comes to each in turn."""
        while True:
            await asyncio.sleep(GAP_S)
            if self._is_idle():
                groups, logs = self._peers.groups, self._remote.logs.watched.values()
                needed = {key for log in logs for key in groups.holders(log.cap.index).servers}
                links = (self._peers.link(server.key) for server in groups.roster.servers if server.key not in needed)
                for link in [link for link in links if link.connected and not link.backlog][KEPT_CONNECTIONS:]:
                    link.reset()

    def _place(self, identity: str) -> int:
        """The same in every lap, so that no file waits for nearly two."""
        return int(identity, 16) ^ self._salt

    async def _answers(self, cap: Cap) -> bool:
        try:
            await self._remote.grid.file(cap).stat()
        except TenfoldError as error:
            return isinstance(error, DeletedError)
        return True

    async def _visit(self, identity: str) -> None:
        if closed := self._remote.want(self._remote.tree.paths_of(identity)):
            self._wake()
            await asyncio.sleep(closed * READ_REQUESTS * GAP_S)
        cap = self._remote.cap_of(identity)
        if cap and identity not in self._remote.failures:
            headers, is_own = await self._glance_through(cap)
            known = self._remote.stats.get(identity)
            # The file that a pointer leads to may have been replaced by one with a lower number.
            later = (new for new in headers if known and (new.sequence >= known.sequence or not is_own))
            if known and any(new.last_change[1].hex() != known.last_change for new in later):
                self._remote.suspect(identity, unannounced=True)
                self._wake()
                await asyncio.sleep(READ_REQUESTS * GAP_S)

    async def _glance_through(self, cap: Cap) -> tuple[list[Header], bool]:
        """Of the file that has the content, and whether that is this one. A link may name a file that was replaced."""
        headers, steps = await self._glance(cap), 0
        while headers and steps < MOST_POINTERS:
            if not (successor := pointer.successor(max(headers, key=lambda header: header.sequence), cap)):
                break
            await asyncio.sleep(GAP_S)
            headers, cap, steps = await self._glance(successor), successor, steps + 1
        return headers, not steps

    async def _glance(self, cap: Cap) -> list[Header]:
        """The versions that one holder has."""
        holders = self._peers.groups.holders(cap.index)
        keys = [key for key in holders.servers if not self._peers.link(key).down] or holders.servers
        for key in self._random.sample(keys, min(MOST_GLANCES, len(keys))):
            if isinstance(report := await self._peers.ask(key, Look(holders.stamp, cap.index), GLANCE_S), Report):
                break
            await asyncio.sleep(GAP_S)
        else:
            self._pulse.spoil_round()
            return []
        if sum(not self._peers.link(holder).down for holder in holders.servers) >= WRITE_QUORUM:
            self._pulse.heard()
        self._peers.groups.learn(cap.index, key, report.standing)
        try:
            statements = [self._peers.verified(raw, cap.index) for raw, _ in report.copies]
        except Refusal:
            return []
        return [statement for statement in statements if isinstance(statement, Header)]
