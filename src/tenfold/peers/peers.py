"""A device's or a server's reach into the grid: its links, who holds what, and the statements it has verified."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Claim, Header, Notice, parse_statement
from tenfold.net.channel import Request
from tenfold.net.host import Host
from tenfold.net.link import Link, Links
from tenfold.peers import timing
from tenfold.peers.admission import Admission
from tenfold.peers.crowding import SURGE_TIMEOUTS, Crowding
from tenfold.peers.days import Days
from tenfold.peers.delays import Delays
from tenfold.peers.groups import Groups
from tenfold.peers.patience import Patience
from tenfold.peers.strain import Strain
from tenfold.peers.ways_back import way_back
from tenfold.peers.window import Window
from tenfold.protocol.membership.roster import Identity, Roster
from tenfold.protocol.wire.messages import Message

DEFAULT_TIMEOUT_S = 10.0
_REMEMBERED_STATEMENTS = 1024
_REMEMBERED_GROUPS = 4096


class Peers:
    """`timeout_s` is how long an operation goes on trying while it makes no progress."""

    def __init__(
        self, host: Host, identity: Identity, roster: Roster, roster_raw: bytes, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        self.host = host
        self.identity = identity
        self.key = identity.key
        self.timeout_s = timeout_s
        self.crowding = Crowding(host.now)
        self.window = Window(host.now, self.crowding)
        self.strain = Strain(host.now)
        self.delays = Delays(host.now)
        self.days = Days(host.wall_us, host.now)
        self.takings_back = 0
        """How many commands are taking caps back."""
        self.stripes: dict[Request, Link] = {}
        """The unanswered stripes of all this device's saves."""
        self.links = Links(host, identity)
        self.groups = Groups(host, self.links, roster, roster_raw)
        self.admission = Admission(lambda: host.uplink.pace.line_bytes_s)
        self.borrowed_keys: dict[bytes, bytes] = {}
        """By index, a second key for files that 0.2.0 sealed partly under another's. See `legacy/mending.py`."""
        self.watches = Counter[bytes]()
        """How many requests wait at each server for a file to change."""
        self._links: dict[bytes, Link] = {}
        self._groups_links: dict[tuple[bytes, ...], tuple[Link, ...]] = {}
        self._revision = self.groups.book.revision
        self._verified: dict[bytes, Header | Claim | Notice] = {}
        self._verified_before: dict[bytes, Header | Claim | Notice] = {}

    @property
    def late_s(self) -> float:
        return timing.late_s(self.host.lag)

    def link(self, key: bytes) -> Link:
        if self._revision is not self.groups.book.revision:
            self._forget_links()
        return self._links.get(key) or self._links.setdefault(key, self.groups.link(key))

    def links_to(self, keys: tuple[bytes, ...]) -> tuple[Link, ...]:
        """For a file's holders, which are looked up again and again."""
        if self._revision is not self.groups.book.revision or len(self._groups_links) > _REMEMBERED_GROUPS:
            self._forget_links()
        return self._groups_links.get(keys) or self._groups_links.setdefault(keys, tuple(map(self.link, keys)))

    def allow_for_surge(self, patience: Patience) -> None:
        """Servers have refused an operation. It waits for its turn, unless it is this device that floods them."""
        if self.crowding.is_moving and self.window.has_few:
            patience.prolong(SURGE_TIMEOUTS * self.timeout_s)

    def cost_s(self, key: bytes) -> float:
        return self.delays.cost_s(self.link(key))

    async def ask(self, key: bytes, request: Message, timeout_s: float) -> Message | None:
        return await self.link(key).ask(request, timeout_s)

    def verified(self, raw: bytes, index: bytes | None = None) -> Header | Claim | Notice:
        """Parse a statement and check its signature, and that it is about the file at `index` if that is given."""
        statement = self._verified.get(raw)
        if statement is None:
            statement = self._verified_before.get(raw)
            if statement is None:
                statement = parse_statement(raw)
                statement.verify(statement.index)
            self.trust(statement)
        if index is not None and statement.index != index:
            raise Refusal(Reason.WRONG_KEY, f"the {statement.tag} is for another file")
        return statement

    def trust(self, statement: Header | Claim | Notice) -> None:
        """Remember a statement whose signature is known to be good."""
        if len(self._verified) >= _REMEMBERED_STATEMENTS:
            self._verified_before, self._verified = self._verified, {}
        self._verified[statement.raw] = statement

    @contextmanager
    def taking_back(self) -> Iterator[None]:
        """Around an unsharing, which is a way back. Meanwhile large uploads are frugal with the device's line."""
        self.takings_back += 1
        try:
            with way_back():
                yield
        finally:
            self.takings_back -= 1

    def close(self) -> None:
        self.groups.close()
        self.links.close()

    def _forget_links(self) -> None:
        self._links, self._groups_links, self._revision = {}, {}, self.groups.book.revision
