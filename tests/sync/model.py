"""Devices that sync one directory, with dictionaries for their disks and for the grid, and the real planner.

A device plans on what it saw some time ago, carries out any part of a plan in any order, and may die between a step's
effect and its record. Each step makes only the checks that `steps.py` makes. Every content is written once, so
the model can say of each whether a user has knowingly overwritten or deleted it. All others must be there at the end.
"""

import itertools
import random
from dataclasses import dataclass, field

from msgspec.structs import replace

from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.planning import planner
from tenfold.frontends.sync.planning.planner import has_changed
from tenfold.frontends.sync.trees import (
    LEFT_OUT,
    TOP,
    Attempt,
    Local,
    Remote,
    Synced,
    child_of,
    is_unknown,
    is_within,
    parent_of,
)

NAMES = "abcd"


class Refused(Exception):
    pass


class Died(Exception):
    pass


def need(condition):
    if not condition:
        raise Refused


@dataclass(eq=False)
class Thing:
    kind: Kind
    identity: str
    content: bytes = b""
    version: int = 0
    executable: bool = False
    names: dict = field(default_factory=dict)


class Disk:
    """A local folder, or the grid."""

    def __init__(self, world):
        self.world = world
        self.top = self.new(Kind.DIRECTORY)

    def new(self, kind, content=b"", executable=False):
        return Thing(kind, f"i{next(self.world.numbers)}", content, next(self.world.numbers), executable)

    def all(self):
        found = [(TOP, self.top)]
        for path, thing in found:
            found += [(child_of(path, name), below) for name, below in thing.names.items()]
        return dict(found)

    def place(self, path):
        """The names of the directory that holds a path, and its name there."""
        holder = self.all().get(parent_of(path))
        need(holder and holder.kind is Kind.DIRECTORY)
        return holder.names, path.rpartition("/")[2]

    def add(self, path, thing):
        names, name = self.place(path)
        need(name not in names)
        names[name] = thing
        return thing

    def take(self, path):
        names, name = self.place(path)
        need(name in names)
        return names.pop(name)

    def move(self, path, to):
        names, name = self.place(to)
        need(name not in names and not is_within(to, [path]))
        names[name] = self.take(path)

    def write(self, thing, content):
        thing.content, thing.version = content, next(self.world.numbers)

    def picture(self):
        return {path: (thing.kind, thing.content) for path, thing in self.all().items()}

    def use(self, rng):
        """One thing that a person or a program does."""
        things, world = self.all(), self.world
        path = rng.choice(sorted(things))
        thing, fresh = things[path], b"c%d" % next(world.numbers)
        directory = rng.choice(sorted(at for at, there in things.items() if there.kind is Kind.DIRECTORY))
        to = child_of(directory, rng.choice(NAMES))
        action = rng.choices(["add", "edit", "save", "remove", "move", "mode", "swap"], [6, 5, 3, 2, 4, 1, 1])[0]
        world.story.append(f"{self.name}: {action} {path!r} {to!r} {fresh}")
        kind = rng.choices(list(Kind), [6, 3, 1])[0]
        new = self.new(kind, b"" if kind is Kind.DIRECTORY else fresh)
        if action == "add":
            self.add(to, new)
        elif action == "move":
            need(path)
            self.move(path, to)
        elif action in ("edit", "save", "mode"):
            need(thing.kind is Kind.FILE)
            if action == "mode":
                thing.executable ^= True
                return
            world.given_up.add(thing.content)
            self.write(thing, fresh)
            thing.identity = new.identity if action == "save" else thing.identity
        else:
            need(path)
            self.take(path)
            world.given_up.update(there.content for at, there in things.items() if is_within(at, [path]))
            if action == "swap":
                self.add(path, new)
        world.written.update(there.content for there in self.all().values())


def local_node(thing):
    return Local(thing.kind, thing.content, thing.identity, thing.executable, stamp=str(thing.version))


def remote_node(thing):
    content = b"%d" % thing.version if thing.kind is Kind.FILE else thing.content
    return Remote(thing.kind, content, "" if thing.kind is Kind.SYMLINK else thing.identity, thing.executable)


def skip(tree, top, why):
    for path in [path for path in tree if path != top and is_within(path, [top])]:
        del tree[path]
    tree[top] = replace(tree[top], content=b"", skip=why)


class Device(Disk):
    def __init__(self, world, name):
        super().__init__(world)
        self.name, self.grid = name, world.grid
        self.synced, self.attempts, self.steps = {}, {}, []
        self.online, self.dying = True, False
        self.facts, self.links = dict, []
        """`facts()` gives the planner's further arguments."""

    def look(self, rng=None):
        """With `rng`, some of either side cannot be read."""
        local = {path: local_node(thing) for path, thing in self.all().items()}
        remote = {path: remote_node(thing) for path, thing in self.grid.all().items()}
        self.seen = self.grid.all()
        for tree in local, remote:
            if rng and rng.random() < 0.15:
                skip(tree, rng.choice(sorted(tree)), "it cannot be read")
        facts = self.facts()
        for top, tree in itertools.product({*facts.get("skipped", ())} - self.synced.keys(), (local, remote)):
            if top in tree and tree[top].kind is Kind.DIRECTORY:
                skip(tree, top, LEFT_OUT)
        if "links" in facts:
            self.links = facts["links"] = [path for path in facts["links"] if path in remote]
        self.steps = self.world.plan(local, remote, self.synced, self.attempts, **facts)
        return self.steps

    def step(self, rng):
        step = self.steps.pop(rng.randrange(len(self.steps)))
        self.world.story.append(f"{self.name}: {step.do.name} {step.path!r} {step.to!r}{' dying' * self.dying}")
        try:
            getattr(self, step.do.name.lower())(step)
        except Refused:
            self.world.story.append("  refused")
        except Died:
            self.steps = []
        self.dying = False

    def put(self, nodes):
        if self.dying:
            raise Died
        for path, node in nodes.items():
            if not (node and is_unknown(node.local.content)):
                self.attempts.pop(path, None)
        self.synced = {path: node for path, node in (self.synced | nodes).items() if node}

    def begin(self, step, **attempt):
        self.attempts.setdefault(step.path, []).append(Attempt(**attempt))

    def forget_under(self, top):
        self.attempts = {path: tried for path, tried in self.attempts.items() if not is_within(path, [top])}
        self.synced = {path: node for path, node in self.synced.items() if not is_within(path, [top])}

    def agree(self, step, local, remote):
        if was := step.synced:
            local = replace(local, executable=was.local.executable)
            remote = replace(remote, executable=was.remote.executable)
        self.put({step.path: Synced(local, remote)})

    def mine(self, step):
        thing = self.all().get(step.path)
        need(thing and thing.kind is step.local.kind)
        need(thing.kind is Kind.DIRECTORY or str(thing.version) == step.local.stamp)
        return thing

    def holder(self, path):
        """Steps hold a directory by its cap, wherever it has been moved. It is gone once it has been deleted."""
        holder = self.seen[parent_of(path)]
        need(holder in self.grid.all().values())
        return holder.names, path.rpartition("/")[2]

    def theirs(self, step):
        names, name = self.holder(step.path)
        need(names.get(name) is self.seen[step.path])
        return names[name]

    # ---- The steps ----

    def record(self, step):
        self.put({step.path: Synced(step.local, step.remote)})

    def forget(self, step):
        self.put({step.path: None})

    def refill(self, step):
        self.put(dict.fromkeys((self.synced | self.attempts).keys() - self.all().keys()))

    def send(self, step):
        content, thing = self.mine(step).content, self.seen[step.path]
        self.begin(step, sent=step.local)
        need(remote_node(thing).content == step.remote.content)
        self.grid.write(thing, content)
        self.theirs(step)
        self.agree(step, step.local, remote_node(thing))

    def confirm(self, step):
        if any(attempt.trashed for attempt in self.attempts.get(step.path, ())):
            return self.attempts.pop(step.path)
        thing = self.theirs(step)
        if planner.is_recreated(step.local, step.remote, step.synced) and step.path not in self.attempts:
            return self.put({step.path: planner.after_comparing(step.synced, thing.content, remote_node(thing))})
        for attempt in self.attempts[step.path]:
            if attempt.sent and (attempt.sent.kind, attempt.sent.content) == (Kind.FILE, thing.content):
                return self.agree(step, attempt.sent, remote_node(thing))
        del self.attempts[step.path]

    def fetch(self, step):
        thing, was = self.seen[step.path], step.synced and step.synced.local
        need(thing in self.grid.all().values())
        new, remote = self.new(Kind.FILE, thing.content, thing.executable), remote_node(thing)
        if step.local:
            if step.local.content == new.content:
                return self.agree(step, step.local, remote)
            if was and was.content == new.content:
                return self.agree(step, replace(step.local, content=new.content), remote)
            new.executable = self.mine(step).executable
            if not has_changed(step.local, was):
                self.forget_under(step.path)
                self.take(step.path)
                return self.agree(step, local_node(self.add(step.path, new)), remote)
            self.set_aside(step)
        self.add(step.path, new)
        self.forget_under(step.path)
        self.put({step.path: Synced(local_node(new), remote)})

    def add_remote(self, step):
        mine, (names, name) = self.mine(step), self.holder(step.path)
        self.begin(step, sent=step.local)
        need(name not in names)
        names[name] = self.grid.new(mine.kind, mine.content, mine.executable)
        self.put({step.path: Synced(step.local, remote_node(names[name]))})

    def add_local(self, step):
        thing = self.add(step.path, self.new(step.remote.kind, step.remote.content))
        self.put({step.path: Synced(local_node(thing), step.remote)})

    def remove_remote(self, step):
        thing, now = self.theirs(step), self.all().get(step.path)
        need((now and now.kind) is (step.local and step.local.kind))
        if step.path in self.links:
            names, name = self.holder(step.path)
            del names[name]
            return self.merge(step)
        need(remote_node(thing).content == step.remote.content and (step.below or not thing.names))
        if step.below:
            self.begin(step, trashed=True)
        for path, below in (tree := [(step.path, thing)]):
            need(path in self.synced and not has_changed(remote_node(below), self.synced[path].remote))
            tree += [(child_of(path, name), one) for name, one in below.names.items()]
        names, name = self.holder(step.path)
        del names[name]
        self.put(dict.fromkeys((step.path, *step.below)))

    def remove_local(self, step):
        need(not self.mine(step).names)
        self.take(step.path)
        self.forget(step)

    def evict(self, step):
        need(remote_node(self.theirs(step)).content == step.remote.content)
        self.mine(step)
        self.forget_under(step.path)
        self.remove_local(step)

    def merge(self, step):
        self.put({})
        self.forget_under(step.path)

    def move_remote(self, step):
        thing, (old, name), (new, new_name) = self.theirs(step), self.holder(step.path), self.holder(step.to)
        where = {there: path for path, there in self.grid.all().items()}
        self.begin(step, to=step.to)
        need(new_name not in new or (thing.kind is Kind.SYMLINK and remote_node(new[new_name]) == step.remote))
        need(not is_within(where[self.seen[parent_of(step.to)]], [where[thing]]))
        new[new_name] = old.pop(name)
        self.move_record(step)

    def move_local(self, step):
        self.move(step.path, step.to)
        self.move_record(step)

    def move_record(self, step):
        old = [path for path in self.synced if is_within(path, [step.path])]
        tried = {path: attempts for path, attempts in self.attempts.items() if is_within(path, [step.path])}
        self.put(dict.fromkeys(old) | {step.to + path[len(step.path) :]: self.synced[path] for path in old})
        for path, attempts in tried.items():
            self.attempts.pop(path, None)
            if carried := [attempt for attempt in attempts if not attempt.to]:
                self.attempts[step.to + path[len(step.path) :]] = carried

    def mode_remote(self, step):
        self.begin(step, executable=step.local.executable)
        self.theirs(step).executable = step.local.executable
        self.put({step.path: Synced(step.local, replace(step.remote, executable=step.local.executable))})

    def mode_local(self, step):
        self.mine(step).executable = step.remote.executable
        self.put({step.path: Synced(replace(step.local, executable=step.remote.executable), step.remote)})

    def move_aside(self, step):
        self.move(step.to, f"{step.to}!{next(self.world.numbers)}")
        self.put({})
        self.forget_under(step.path)

    def set_aside(self, step):
        self.mine(step)
        self.forget_under(step.path)
        self.move(step.path, f"{step.path}!{next(self.world.numbers)}")


class World:
    def __init__(self, devices=3, plan=planner.plan):
        self.plan = plan
        self.numbers = itertools.count()
        self.written, self.given_up, self.story = set(), set(), []
        self.grid = Disk(self)
        self.grid.name = "the grid"
        self.devices = [Device(self, f"device {number}") for number in range(devices)]

    def play(self, rng, events):
        for _ in range(events):
            device, luck = rng.choice(self.devices), rng.random()
            if luck < 0.22:
                try:
                    (self.grid if luck < 0.02 else device).use(rng)
                except Refused:
                    self.story.pop()
            elif luck < 0.24:
                device.online ^= True
            elif luck < 0.27:
                device.dying = True
            elif luck < 0.273:
                device.synced, device.attempts, device.steps = {}, {}, []
                self.story.append(f"{device.name} loses its database")
            elif luck < 0.33 and device.online:
                self.settle([device], rng)
            elif device.online and device.steps and luck < 0.9:
                device.step(rng)
            elif device.online:
                device.look(rng)

    def settle(self, devices, rng):
        """With no more faults, until none of them has anything to do."""
        for _ in range(200):
            idle = 0
            for device in devices:
                device.dying = False
                idle += not device.look()
                while device.steps:
                    device.step(rng)
            if idle == len(devices):
                return
        raise AssertionError(f"it never ends: {[device.look() for device in devices]}")

    def check(self):
        final = self.grid.picture()
        for device in self.devices:
            assert device.picture() == final, f"{device.name} has not converged"
        lost = self.written - self.given_up - {content for _, content in final.values()}
        assert not lost, f"content has vanished: {lost}"


def run(seed, events=250, plan=planner.plan):
    rng = random.Random(seed)
    world = World(rng.randint(2, 4), plan)
    try:
        world.play(rng, events)
        world.settle(world.devices, rng)
        world.check()
    except AssertionError as error:
        error.add_note("\n".join([f"seed {seed}", *world.story]))
        raise
    return world
