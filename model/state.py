"""The model's shapes. Servers are numbers, and the first `slots` of them are the founders."""

from typing import NamedTuple

NONE = -1
UNPROVEN, VIEW, FILES = range(3)
"""What a disk is known to have kept, as in `protocol/membership/rollback.py`."""


class Setup(NamedTuple):
    slots: int
    write: int
    servers: int
    councils: tuple[tuple[int, ...], ...]
    """The founding council, then those of later rosters."""
    least_majority: int
    outvoted: int
    """How many old disks the rules are sized for."""
    bystanders: int = 0
    """How many of the last servers only sit on councils."""
    joins: int = 0
    restarts: int = 0
    rollbacks: int = 0
    wipes: int = 0
    power_cuts: int = 0
    gossips: int = 0
    polls: int = 0
    handovers: int = 0
    running: bool = True
    """Whether the founders start as witnesses. Otherwise the grid is brand new."""
    key_notes: bool = False
    """Whether key folders show which disks are old and which are current."""
    hasty: bool = False
    """Whether a join or a handover may also publish in one round."""
    renewals: int = 0
    early: bool = False
    """Whether a stand-in may hold its slot before it has adopted the group."""
    without: str = ""
    """The rule to leave out."""

    @property
    def read(self):
        return self.slots - self.write + 1

    def majority(self, council):
        return max(self.least_majority, len(self.councils[council]) // 2 + 1)


class View(NamedTuple):
    bids: tuple
    """(tenure, server, run, nonce) for each slot."""
    holders: tuple
    """(tenure, server) for each slot."""
    councils: tuple

    @property
    def stamp(self):
        return self.bids, self.councils

    def merged(self, other):
        if self == other:
            return self
        oldest = max(self.councils[0], other.councils[0])
        councils = tuple(sorted(c for c in {*self.councils, *other.councils} if c >= oldest))
        return View(tuple(map(max, self.bids, other.bids)), tuple(map(max, self.holders, other.holders)), councils)

    def includes(self, other):
        return self.merged(other) == self

    def slot_of(self, server):
        return next((slot for slot, holder in enumerate(self.holders) if holder[1] == server), NONE)


class Seen(NamedTuple):
    """A reply."""

    server: int
    boot: int
    informed: bool
    has: bool
    kept: int = NONE
    witness: bool = False
    listed: bool = False
    """Its own view names it as a holder."""
    debt: tuple = ()


class Job(NamedTuple):
    """A join, a poll or a handover: a list of rounds, the first of which is under way."""

    rounds: tuple
    slot: int = NONE
    term: tuple = ()
    sent: View | None = None
    heard: View | None = None
    answers: frozenset = frozenset()
    earlier: frozenset = frozenset()
    """Who answered the round before: (server, boot), with the whole reply where the next round needs it."""
    told: tuple = ()
    """For a stand-in that holds first: the view and the answers with which its bid was published."""


class Server(NamedTuple):
    view: View
    kept: int
    has: bool = False
    """Whether it knows of the save. This and the two above are its disk."""
    boot: int = 0
    informed: bool = False
    term: tuple = ()
    memory: int = UNPROVEN
    debt: tuple = ()
    """On its disk, until it has adopted the whole group: the slot that it has taken, and the holder before it."""
    job: Job | None = None

    @property
    def slot(self):
        return self.debt[0] if self.debt else self.kept

    @property
    def caught_up(self):
        return bool(self.term) and self.view.holders[self.slot] == self.term[:2]

    @property
    def witness(self):
        return self.caught_up and self.view.bids[self.slot] == self.term


class State(NamedTuple):
    servers: tuple
    left: Setup
    """The setup, less the faults and jobs used so far."""
    acks: frozenset = frozenset()
    """(stamp, slot) of each acknowledgement that the writer has."""
    saved: bool = False
    denials: frozenset = frozenset()
    """(stamp, slot) of each witness that could have told a reader, since the save, that it knows of none."""
    polled: frozenset = frozenset()
    """(server, view, informed) of each answer that such a reader's poll could have had."""


def put(items, at, item):
    return (*items[:at], item, *items[at + 1 :])


def initial(setup):
    founders = range(setup.slots)
    view = View(tuple((0, n, 0, 0) for n in founders), tuple((0, n) for n in founders), (0,))
    servers = [Server(view, n if n in founders else NONE, informed=setup.running) for n in range(setup.servers)]
    if setup.running:
        servers[: setup.slots] = [servers[n]._replace(term=view.bids[n]) for n in founders]
    if setup.running and setup.key_notes:
        servers = [server._replace(memory=FILES if server.term else VIEW) for server in servers]
    return State(tuple(servers), setup)
