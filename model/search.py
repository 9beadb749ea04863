"""Looking for a stale read: through every state of a small group, or along random schedules of a full one."""

import random
from collections import deque
from typing import NamedTuple

from model import protocol
from model.protocol import apply, stale_read
from model.state import NONE, initial


class Result(NamedTuple):
    count: int
    """States or schedules visited."""
    saves: int
    """In how many of them the save was confirmed."""
    failure: str = ""
    trace: tuple = ()


def exhaust(setup):
    """Breadth first, so a trace is a shortest one. Only hashes of the visited states are kept."""
    start = initial(setup)
    visited, queue, saves = {hash(start)}, deque([(start, None)]), 0
    while queue:
        state, path = queue.popleft()
        for step in protocol.steps(state):
            after = apply(state, step)
            if (name := hash(after)) not in visited:
                visited.add(name)
                saves += after.saved
                if after.denials and stale_read(after) is not None:
                    return Result(len(visited), saves, "stale read", unwound((path, step)))
                queue.append((after, (path, step)))
    return Result(len(visited), saves)


def unwound(path):
    steps = []
    while path:
        path, step = path
        steps.append(step)
    return tuple(reversed(steps))


class Schedule:
    """Drives the model in larger steps, each of which reaches only some of the servers."""

    def __init__(self, setup):
        self.state = initial(setup)
        self.trace = []

    def do(self, *step):
        self.trace.append(step)
        self.state = apply(self.state, step)

    def acknowledge(self, servers):
        for n in servers:
            if self.state.servers[n].witness and not self.state.saved:
                self.do("acknowledge", n)

    def round(self, n, reachable):
        """Ask these servers in turn, and stop as soon as the rules allow. Whether they did."""
        setup = self.state.left
        asked = set()
        for _ in setup.councils:
            wanted = set(protocol.asked_by(setup, self.state.servers[n]))
            asked |= {seen.server for seen in self.state.servers[n].job.answers}
            for other in (other for other in reachable if other in wanted and other not in asked):
                self.do("ask", n, other)
                if not (job := self.state.servers[n].job) or not job.answers:
                    return True
        return False

    def finish(self, n, reachable):
        while self.state.servers[n].job and self.round(n, reachable):
            pass

    def join(self, n, slot, reachable):
        """Whether the server becomes a witness."""
        self.do("join", n, slot)
        self.finish(n, reachable)
        return self.state.servers[n].witness

    def recover(self, alive):
        """With no more faults, whether every living holder becomes a witness."""
        for _ in range(3):
            for n in alive:
                server = self.state.servers[n]
                self.state = self.state._replace(servers=protocol.put(self.state.servers, n, server._replace(job=None)))
                for other in alive:
                    if not self.state.servers[n].view.includes(self.state.servers[other].view):
                        self.do("gossip", other, n)
                server = self.state.servers[n]
                if not server.witness and (slot := server.view.slot_of(n)) != NONE:
                    self.join(n, slot, alive)
        servers = self.state.servers
        return all(servers[n].witness for n in alive if servers[n].view.slot_of(n) != NONE)


def wander(setup, seeds):
    saves = 0
    for count, seed in enumerate(seeds, 1):
        schedule = _random_schedule(setup, random.Random(seed))
        saves += schedule.state.saved
        failure = ""
        if stale_read(schedule.state) is not None:
            failure = "stale read"
        elif not schedule.recover(range(setup.servers)):
            failure = "never recovers"
        elif stale_read(schedule.state) is not None:
            failure = "stale read after recovering"
        if failure:
            return Result(count, saves, f"{failure} with seed {seed}", tuple(schedule.trace))
    return Result(len(seeds), saves)


def _random_schedule(setup, rng):
    """Quorums that overlap in one server are rare by chance, so everyone asks from one end of a line or the other."""
    schedule = Schedule(setup)
    line = rng.sample(range(setup.servers), setup.servers)
    save_from = rng.randrange(60)
    for turn in range(120):
        state, left = schedule.state, schedule.state.left
        order = rng.choice([line, line[::-1], line[::-1], rng.sample(line, len(line))])
        busy = [n for n in line if state.servers[n].job]
        n, dice = rng.choice(line), rng.random()
        server = state.servers[n]
        if dice < 0.15 and turn >= save_from:
            schedule.acknowledge(line[: rng.randint(1, len(line))])
        elif dice < 0.6 and busy:
            n = rng.choice(busy)
            if ("hurry", n) in protocol.steps(state) and rng.random() < 0.3:
                schedule.do("hurry", n)
            (schedule.finish if rng.random() < 0.5 else schedule.round)(n, order)
        elif dice < 0.85:
            idle = [n for n in line if not state.servers[n].job and not state.servers[n].witness]
            holders = [n for n in idle if state.servers[n].view.slot_of(n) != NONE]
            if idle:
                n = rng.choice(holders if holders and rng.random() < 0.6 else idle)
                own = state.servers[n].view.slot_of(n)
                early = setup.early and own == NONE and protocol.is_free(state, n)
                schedule.do("stand_in" if early else "join", n, rng.randrange(setup.slots) if own == NONE else own)
        else:
            knowing = rng.choice([n for n in line if state.servers[n].has] or line)
            faults = [("restart", n), ("gossip", n, rng.choice(line))]
            faults += [("roll_back", knowing, rng.random() < 0.5)] * (2 * bool(left.rollbacks))
            faults += [("wipe", knowing)] * bool(left.wipes)
            faults += [("power_cut",)] * bool(left.power_cuts and rng.random() < 0.3)
            faults += [("poll", n)] * (not server.job)
            faults += [("renew", n)] * (server.witness and not server.job)
            faults += [("finish", n)] * bool(server.debt and server.term and not server.job)
            if server.witness and not server.job and server.view.councils[-1] + 1 < len(setup.councils):
                faults += [("hand_over", n, server.view.councils[-1] + 1)] * 3
            schedule.do(*rng.choice(faults))
    return schedule
