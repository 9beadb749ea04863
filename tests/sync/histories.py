"""Random histories on real folders and a real grid, with what a careful person would expect of each round.

| Round | What is expected |
|---|---|
| One device writes to files | The other gets their contents and times. They keep their caps, owners and attributes |
| One device, or a member on the grid, does anything | Every side ends exactly as that one left it |
| All do anything, also between a plan and its steps | All sides end alike, and no content is lost or leaked |

Each content is written once. Only someone who has it in front of them can give it up.
"""

import mmap
import os
import random
import shutil
import unicodedata
from contextlib import suppress

import tenfold
from tenfold import Kind
from tenfold.client.history.former_keys import FormerKeysError
from tenfold.frontends.sync.running import sync_once

NAMES = [
    "a",
    "b.txt",
    "c",
    "d",
    ".e",
    "-f g ",
    "line\nbreak.x",
    "木" * 85,
    "e\u0301.",
    "x.tar.gz",
    "a-journal",
    "*?[\\",
]
LIST, OWN = ".tenfoldignore", ".own"
WAYS = ["overwrite", "append", "rename over", "backup first", "unlink first", "memory map", "same time", "hard link"]


def nfc(text):
    return unicodedata.normalize("NFC", text)


def paths_in(top):
    for directory, below, names in os.walk(top):
        below[:] = sorted(name for name in below if name != ".tenfold-sync")
        yield from (top / directory / name for name in sorted([*below, *names]))


def is_file(path):
    return path.is_file() and not path.is_symlink()


def picture(top):
    """A file's content and whether it is executable, a symlink's target, or None for a directory."""

    def node(path):
        if path.is_symlink():
            return os.readlink(path)
        return (path.read_bytes(), bool(path.stat().st_mode & 0o100)) if path.is_file() else None

    return {nfc(str(path.relative_to(top))): node(path) for path in paths_in(top)}


async def picture_on_grid(top):
    found = {}
    async for path, entry in top.walk():
        if names := path.names[len(top.names) :]:
            file = entry.kind is Kind.FILE and (await top.grid.file(entry.cap).read(), bool(entry.mode & 0o100))
            found[nfc("/".join(names))] = file or entry.target or None
    return found


def contents(*pictures):
    return {
        word for found in pictures for node in found.values() if isinstance(node, tuple) for word in node[0].split()
    }


def shared(found):
    """Without what is left out. A directory stays for the sake of that, so only those with something shared count."""
    kept = {path: node for path, node in found.items() if not path.endswith(OWN)}
    return {path: node for path, node in kept.items() if node is not None}


def belongings(path):
    found = path.stat()
    return (
        found.st_uid,
        found.st_gid,
        found.st_mode & ~0o111,
        {name: os.getxattr(path, name) for name in os.listxattr(path)},
    )


async def move(source, target, **options):
    """As the refusal advises, if its history would open what was moved out of it."""
    try:
        await source.rename(target, **options)
    except FormerKeysError:
        await source.forget_history(moved=True)
        await source.rename(target, **options)


class History:
    def __init__(self, seed, grids, base, root):
        self.rng, self.seed, self.grids, self.story = random.Random(seed), seed, grids, []
        self.share, self.private, self.links = root / "share", root / "private", root / "links"
        self.tops, self.outside = [base / "ann", base / "bob"], base / "outside"
        self.written, self.given_up, self.secret = set(), set(), set()
        self.own, self.listing = {top: set() for top in self.tops}, set()
        self.count, self.meddling, self.private_as_left = 0, 0, {}

    async def run(self, rounds):
        for path in self.share, self.private, self.links:
            await path.mkdir()
        for top in *self.tops, self.outside:
            top.mkdir()
        for name in NAMES:
            (self.outside / name).write_bytes(self.fresh(secret=True))
        outside = picture(self.outside)
        (self.tops[0] / "anchor").mkdir()  # It is only ever renamed, and holds what is left out.
        (self.tops[0] / "anchor/anchor").write_bytes(b"")  # An emptied folder would be filled again.
        (self.tops[0] / LIST).write_text(f"*{OWN}\n")
        try:
            await self.alone(self.tops[0], 25)
            for _ in range(rounds):
                kind = self.rng.choice([self.writing, self.alone, self.on_the_grid, self.together, self.together])
                self.story.append(f"-- {kind.__name__}")
                await kind(self.rng.choice(self.tops), self.rng.randint(2, 8))
                assert picture(self.outside) == outside
        except BaseException as error:
            error.add_note("\n".join([f"seed {self.seed}", *self.story[-60:]]).replace("木" * 40, "木"))
            raise

    def fresh(self, *, secret=False):
        self.count += 1
        (self.secret if secret else self.written).add(word := b"<%05d>" % self.count)
        return word

    # ---- Rounds ----

    async def writing(self, top, count):
        (other,) = set(self.tops) - {top}
        files = self.files(top)
        paths = [path.relative_to(top) for path in self.rng.sample(files, min(count, len(files)))]
        for path in paths:
            os.setxattr(other / path, "user.colour", b"%d" % self.count)
            if not os.getuid():
                os.chown(other / path, self.rng.randrange(3), self.rng.randrange(3))
            self.write(top / path)
        before = [(belongings(other / path), (await (self.share / str(path)).entry()).cap) for path in paths]
        await self.settle(shared(picture(top)))
        for path, was in zip(paths, before, strict=True):
            now = belongings(other / path), (await (self.share / str(path)).entry()).cap
            times = {(each / path).stat().st_mtime_ns // 1000 for each in self.tops}
            assert now == was and len(times) == 1, (path, was, now, times)

    async def alone(self, top, count):
        for _ in range(count):
            self.use(top)
        await self.settle(shared(picture(top)))

    async def on_the_grid(self, top, count):
        for _ in range(count):
            await self.use_grid()
        await self.settle(shared(await picture_on_grid(self.share)))

    async def together(self, top, count):
        for _ in range(count):
            for each in self.tops:
                self.use(each)
        if both := [path for path in self.files(top) if all(is_file(at / path.relative_to(top)) for at in self.tops)]:
            path = self.rng.choice(both).relative_to(top)
            for each in self.tops:
                if (each / path).resolve() == each / path:
                    self.write(each / path)
        self.meddling = count
        await self.sync(top)
        await self.settle()

    async def meddle(self, top, step):
        """Between a plan and one of its steps, and aimed at that step."""
        if self.meddling and self.rng.random() < 0.3:
            self.meddling -= 1
            self.story.append(f"before {step.do.name} {step.path!r}:")
            near = self.rng.choice([step.path, step.path.partition("/")[0]])
            await self.use_grid(near) if self.rng.random() < 0.5 else self.use(top, top / near)

    async def sync(self, top):
        self.story.append(f"{top.name} syncs")
        grid = self.grids[self.tops.index(top)]
        status, _ = await sync_once(grid, grid.path(self.share.root) / "share", top)
        assert not self.secret & contents(shared(found := picture(top)))
        assert self.secret & contents(found) == self.own[top], "what is left out has come or gone"
        self.listing = self.listing | {top} if self.is_listed(top) else self.listing - {top}
        return status

    async def settle(self, wanted=None):
        """One pass each takes a change from one side to the others. Changes from all sides need a few."""
        self.meddling = 0
        for _ in range(2 if wanted else 5):
            statuses = [await self.sync(top) for top in self.tops]
            found = [await picture_on_grid(self.share), *map(picture, self.tops)]
            if shared(found[0]) == shared(found[1]) == shared(found[2]) and not any(s.waiting for s in statuses):
                break
        assert not any(status.problems or status.waiting for status in statuses), statuses
        for side, each in zip(["the grid", *self.tops], found, strict=True):
            assert not (odd := shared(each).items() ^ (wanted or shared(found[0])).items()), f"{side}: {odd}"
        assert await picture_on_grid(self.private) == self.private_as_left
        assert not self.secret & contents(found[0])
        assert not (lost := self.written - self.given_up - contents(*found)), f"content has vanished: {lost}"

    # ---- In a folder ----

    def files(self, top):
        return [path for path in self.things(top) if is_file(path)]

    def things(self, top):
        return [path for path in paths_in(top) if not str(path.relative_to(top)).startswith(("anchor", LIST))]

    def is_listed(self, top):
        return (top / LIST).exists() and OWN in (top / LIST).read_text()

    def give_up(self, path):
        inside = [path] if path.is_symlink() else [path, *paths_in(path)]
        self.given_up.update(word for each in inside if is_file(each) for word in each.read_bytes().split())

    def write(self, path):
        way, new, before = self.rng.choice(WAYS), self.fresh(), path.stat()
        self.story.append(f"  {way} {str(path.relative_to(self.outside.parent))!r} {new}")
        if way == "append":
            return path.write_bytes(path.read_bytes() + b" " + new)
        self.give_up(path)
        spare = self.outside.with_name("spare")
        if way == "memory map":
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
                memory[:] = new.ljust(before.st_size)
        elif way == "rename over":
            spare.write_bytes(new), spare.rename(path)
        elif way == "hard link":
            os.link(path, spare), spare.write_bytes(new), spare.unlink()
        else:
            if way in ("backup first", "unlink first"):
                path.rename(spare) if way == "backup first" else path.unlink()
            path.write_bytes(new), spare.unlink(missing_ok=True)
        if way == "same time":
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def use(self, top, aim=None):
        rng, things = self.rng, self.things(top)
        directories = [top, *(path for path in things if path.is_dir() and not path.is_symlink())]
        path, to = aim if aim in things else rng.choice(things or [None]), rng.choice(directories) / rng.choice(NAMES)
        odds = {"add": 0 if aim else 8, "mkdir": 4, "write": 4, "move": 4, "to symlink": 2, "own": 3}
        odds |= dict.fromkeys(["symlink", "remove", "to other", "mode", "list", "rename own"], 1)
        (action,) = rng.choices([*odds], [*odds.values()])
        self.story.append(f"{top.name}: {action} {str(path and path.relative_to(top))!r} {str(to.relative_to(top))!r}")
        is_free = not os.path.lexists(to) and not os.path.lexists(to.with_name(nfc(to.name)))
        if action == "add" and is_free:
            to.write_bytes(self.fresh())
        elif action == "mkdir" and is_free:
            to.mkdir(), (to / rng.choice(NAMES)).write_bytes(self.fresh())
        elif action == "symlink" and is_free:
            to.symlink_to(rng.choice([self.outside, ".", "..", "nowhere", rng.choice(NAMES)]))
        elif action == "list":
            (top / LIST).write_text(rng.choice([f"*{OWN}\n", f"nothing\n*{OWN}\n", "nothing\n"]))
        elif action == "own" and top in self.listing and self.is_listed(top):
            self.own[top].add(word := self.fresh(secret=True))
            (rng.choice(sorted(top.glob("anchor*"))) / f"{self.count}{OWN}").write_bytes(word)
        elif action == "rename own" and (anchors := sorted(top.glob("anchor*"))):
            self.count += 1
            rng.choice(anchors).rename(top / f"anchor {self.count}")
        elif not path:
            return
        elif action == "write" and is_file(path):
            self.write(path)
        elif action == "mode" and is_file(path):
            path.chmod(path.stat().st_mode ^ 0o100)
        elif action == "move" and is_free and not to.is_relative_to(path):
            path.rename(to)
            if rng.random() < 0.3:
                path.symlink_to(os.path.relpath(to, path.parent))
        elif action in ("remove", "to symlink", "to other"):
            self.give_up(path)
            was_directory = path in directories
            shutil.rmtree(path) if was_directory else path.unlink()
            if action == "to symlink":
                path.symlink_to(self.outside)
            elif action == "to other":
                path.write_bytes(self.fresh()) if was_directory else path.mkdir()

    # ---- On the grid ----

    async def reach(self, path):
        """The same place, by its own path, or through a link or an alias to its directory."""
        way, name = self.rng.choice(["path", "link", "alias"]), f"way{self.share.root.index.hex()[:8]}{self.count}"
        self.count += 1
        if way == "link":
            await (self.links / name).link(path.grid.path(await path.parent.cap(force=True)))
            return self.links / name / path.name
        if way == "alias":
            await path.grid.aliases.add(name, await path.parent.cap(force=True))
            return path.grid.path(f"{name}:") / path.name
        return path

    async def use_grid(self, aim=None):
        rng, found = self.rng, await picture_on_grid(self.share)
        things = sorted(path for path in found if not path.startswith(("anchor", LIST)))
        if not things:
            return
        path = aim if aim in things else rng.choice(things)
        to = f"{rng.choice(['.', *(at for at in things if found[at] is None)])}/{rng.choice(NAMES)}"
        action = rng.choice(["move", "move", "move out", "move out", "move in", "put", "remove"])
        self.story.append(f"the grid: {action} {path!r} {to!r}")
        inside = {at: node for at, node in found.items() if f"{at}/".startswith(f"{path}/")}
        with suppress(tenfold.BadInputError, tenfold.ConflictError, tenfold.NotFoundError):
            if action == "move":
                await move(await self.reach(self.share / path), await self.reach(self.share / to), replace=False)
            elif action == "move out":
                await move(await self.reach(self.share / path), target := self.private / f"p{self.count}")
                self.count += 1
                self.given_up |= contents(await picture_on_grid(self.private))
                files = [place async for place, entry in target.walk() if entry.kind is Kind.FILE]
                for place in rng.sample(files, len(files) // 2):
                    await place.put(self.fresh(secret=True))
                self.private_as_left = await picture_on_grid(self.private)
            elif action == "move in" and nfc(to.removeprefix("./")) not in found:
                await (new := self.links / f"new{self.count}").mkdir()
                await (new / "x").put(word := self.fresh())
                self.written.remove(word)
                await new.rename(await self.reach(self.share / to), replace=False)
                self.written.add(word)
            elif action == "put" and isinstance(found[path], tuple):
                self.given_up |= contents(inside)
                await (self.share / path).put(self.fresh())
            elif action == "remove":
                self.given_up |= contents(inside)
                await (self.share / path).remove(recursive=True)
