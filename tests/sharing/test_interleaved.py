"""Removals among everything else that members do, in a seeded order, on real servers.

Those who stay must see what they would have seen with no removal: a plain table of paths and contents. Whoever was
removed must learn nothing new, with any key that they ever saw. The colleagues also act between two steps of a removal.
"""

import asyncio
import itertools
import os
import random
from contextlib import ExitStack, suppress
from datetime import UTC, datetime

import pytest

import tenfold
from tenfold.client.directory.unshare.unsharing import Unsharing
from tenfold.client.sharing.records import Grant, Record, grant_in
from tests.links.test_links import files_of
from tests.mount.mounting import Mount, needs_fuse
from tests.operations.test_cooperative import Member
from tests.sharing.conftest import share
from tests.sync.conftest import Device, files_under

pytestmark = needs_fuse

SEEDS = range(*map(int, os.environ.get("REMOVAL_SEEDS", "0 1").split()))
ARCHIVE = {f"archive/{year}/minutes": str(year).encode() for year in (2025, 2026)}
FIRST = ARCHIVE | {"books/ledger": b"ledger", "books/plan": b"plan", "logs/log": b"log "}


class Leaver:
    """Keeps every key that their code leads to."""

    def __init__(self, member, code, stack):
        self.name, self.code, self.caps = member.name, code, set()
        self.grid = stack.enter_context(tenfold.connect_blocking(member.home))
        self.known = None
        """All that was written until their removal ended."""

    def keep_keys(self):
        async def gather(grid):
            grant = await Record(grid, grant_in(self.code), Grant).read()
            caps, seen = [*self.caps, *(cap for one in grant.shares for cap in (one.cap, one.next) if cap)], set()
            while caps:
                if (cap := caps.pop()) not in seen:
                    seen.add(cap)
                    with suppress(tenfold.NotFoundError):
                        _, rows, hidden = await grid.directory(cap).table.stored() if cap.directory else ("", [], [])
                        caps += [one for row in (*rows, *hidden) for one in (*row.caps, row.next_cap) if one]
            self.caps = seen

        self.grid.thread.run(lambda: gather(self.grid.twin))

    def check_shut_out(self):
        async def earlier_versions(file):
            with suppress(tenfold.NotFoundError):
                return [await one.read() for one in await file.past.own() if one.has_content]
            return []

        self.keep_keys()
        assert len(self.caps) >= len(FIRST)
        for cap in self.caps:
            with pytest.raises(tenfold.NotFoundError):
                self.grid.open(cap).stat()
            if not cap.directory:
                texts = self.grid.thread.run(lambda cap=cap: earlier_versions(self.grid.twin.file(cap)))
                assert {word for text in texts for word in text.split()} <= self.known


class Office:
    """Olga owns the share. Ann works in it by the library and on a mount, and Cy in a synced folder."""

    def __init__(self, grid, folder, seed, stack):
        self.random, self.numbers = random.Random(seed), itertools.count()
        self.files, self.words = dict(FIRST), {text.strip() for text in FIRST.values()}
        self.removed, self.log = {}, "logs/log"
        olga, ann, cy, *leavers = members = [Member(grid, name) for name in ("olga", "ann", "cy", "bob", "dee")]
        for member in members:
            member.name = member.home.name
        self.olga, self.ann = (stack.enter_context(tenfold.connect_blocking(one.home)) for one in (olga, ann))
        for path, text in FIRST.items():
            self.olga.path(f"home:team/{path}").parent.mkdir(parents=True, exist_ok=True)
            self.olga.path(f"home:team/{path}").create(text)
        codes = {one.name: share(olga, "home:team", one, "--write") for one in members[1:]}
        self.leavers = [Leaver(one, codes[one.name], stack) for one in leavers]
        self.olga.path("home:shortcut").link(self.olga.path("home:team/archive"))
        self.device = Device(folder / "laptop", cy("recovery-code").stdout, "team:", stack)
        self.device.once()
        stack.callback((mount := Mount(ann.home, "team:", folder / "mount")).stop)
        self.descriptor = stack.enter_context((mount / self.log).open("ab", buffering=0))
        self.then = datetime.now(UTC), self.under("books")

    def word(self):
        self.words.add(word := f"word-{next(self.numbers)}".encode())
        return word

    def under(self, top):
        return {path: text for path, text in self.files.items() if path.startswith(f"{top}/")}

    def a_book(self):
        return self.random.choice(sorted(self.under("books")))

    # ---- At any time ----

    def save(self):
        self.files[path := self.a_book()] = self.word()
        self.ann.path(f"team:{path}").put(self.files[path])

    def save_by_renaming(self):
        self.files[path := self.a_book()] = self.word()
        (new := self.ann.path("team:books/draft")).create(self.files[path])
        new.rename(self.ann.path(f"team:{path}"))

    def add_and_remove(self):
        path, word = self.a_book(), self.word()
        self.files[new := f"books/{word.decode()}"] = word
        self.ann.path(f"team:{new}").create(self.files[new])
        self.ann.path(f"team:{path}").remove()
        self.removed[path] = self.files.pop(path)

    def append_to_the_open_log(self):
        self.descriptor.write(line := self.word() + b" ")
        os.fsync(self.descriptor.fileno())
        self.files[self.log] += line

    def rotate_the_log(self):
        old, self.log = self.log, f"logs/log.{next(self.numbers)}"
        self.ann.path(f"team:{old}").rename(self.ann.path(f"team:{self.log}"))
        self.files[self.log] = self.files.pop(old)

    def sync(self):
        self.device.write(new := {f"notes/{self.random.randrange(2)}": self.word()})
        self.files |= new
        self.device.once()
        assert self.device.files() == self.files

    def read_all(self):
        assert files_under(self.ann.path("team:")) == {f"team:{path}": text for path, text in self.files.items()}

    def send_a_link(self):
        link = self.ann.links.create("team:books")
        found = {f"books/{path}": file.read() for path, file in files_of(self.ann, link.address).items()}
        assert found == self.under("books")

    # ---- Between removals ----

    def take_from_the_trash(self):
        for path in sorted(self.removed.keys() - self.files.keys())[:1]:
            self.ann.path(f"team:{path}").restore()
            self.files[path] = self.removed.pop(path)

    def restore(self):
        time, books = self.then
        self.random.choice([self.ann.path("team:books"), self.olga.path("home:team/books")]).restore_to(time)
        self.files = {path: text for path, text in self.files.items() if not path.startswith("books/")} | books
        self.removed.clear()

    # ---- The run ----

    def shuffled(self, *actions):
        return self.random.sample(actions, len(actions))

    def remove(self, leaver, monkeypatch):
        async def after_an_action(unsharing, *arguments):
            async with turn:
                await asyncio.to_thread(leaver.keep_keys)
                if actions:
                    await asyncio.to_thread(actions.pop())
                return await step(unsharing, *arguments)

        changes = self.save, self.save_by_renaming, self.add_and_remove, self.rotate_the_log
        actions = self.shuffled(*changes, self.append_to_the_open_log, self.sync, self.read_all, self.send_a_link)
        step, turn = Unsharing._move_inside, asyncio.Lock()
        walk = self.ann.path("team:archive").walk()
        seen = list(itertools.islice(walk, self.random.randrange(1, 4)))
        leaver.keep_keys()
        with monkeypatch.context() as patch:
            patch.setattr(Unsharing, "_move_inside", after_an_action)
            assert self.olga.shares.remove("home:team", leaver.name)
        leaver.known = set(self.words)
        assert not actions
        found = {str(path): path.open().read() for path, entry in (*seen, *walk) if entry.kind is tenfold.Kind.FILE}
        assert found == {f"team:{path}": text for path, text in ARCHIVE.items()}
        assert self.olga.path("home:shortcut/2025/minutes").open().read() == b"2025"


@pytest.mark.parametrize("seed", SEEDS)
def test_those_who_stay_notice_no_removal_and_the_removed_learn_nothing_new(make_grid, tmp_path, monkeypatch, seed):
    (grid := make_grid()).command("up", "--gateway")
    with ExitStack() as stack:
        office = Office(grid, tmp_path, seed, stack)
        for leaver in office.leavers:
            office.remove(leaver, monkeypatch)
            after = office.save, office.append_to_the_open_log, office.take_from_the_trash, office.restore
            for action in *office.shuffled(*after), office.sync, office.read_all:
                action()
        for leaver in office.leavers:
            leaver.check_shut_out()
        assert [(one.people, one.unfinished) for one in office.olga.shares.given()] == [
            ({"ann": "write", "cy": "write"}, [])
        ]
