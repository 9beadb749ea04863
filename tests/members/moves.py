"""Random moves through paths, links and aliases, and what must hold after them. For memory and for the simulator."""

from graphlib import TopologicalSorter

from tenfold.client.directory.entry import Kind
from tenfold.errors import NotFoundError

DIRECTORIES = ["a", "b", "c", "a/d", "b/e", "a/d/f"]


async def plant(grid, top):
    """Each directory has a file with its name, and `links` has a link to each. Returns their caps, by name."""
    root, caps = grid.path(top), {}
    await (root / "links").mkdir()
    for path in DIRECTORIES:
        name = path[-1]
        caps[name] = await (root / path).mkdir()
        await (root / path / f"{name}.txt").create(name.encode())
        await (root / "links" / name).link(grid.path(caps[name]))
    await grid.chores.finished()
    return caps


async def survey(grid, top):
    """The paths of all real names under `top`, with their entries. There must be no ring."""
    found, below = {}, {}

    async def enter(cap, path):
        entries = [entry for entry in await grid.directory(cap).entries() if entry.counted]
        below[cap] = [entry.cap for entry in entries]
        TopologicalSorter(below).prepare()
        for entry in entries:
            found[(*path, entry.name)] = entry
            if entry.kind is Kind.DIRECTORY:
                await enter(entry.cap, (*path, entry.name))

    await enter(top, ())
    return found


async def contents(grid, top):
    """What the files under `top` have, by path. A name that leads nowhere raises an error."""
    files = {path: entry for path, entry in (await survey(grid, top)).items() if entry.kind is Kind.FILE}
    return {"/".join(path): await grid.file(entry.cap).read() for path, entry in files.items()}


def pick(rng, top, caps, found):
    """A command, as a function of a connection. A bare cap stands for an alias, which is only a name for one."""
    names = {cap: name for name, cap in caps.items()}

    def way_to(path):
        """By the plain path, or from any directory on it through a link or a cap."""
        start = rng.randrange(len(path) + 1)
        if not start:
            return top, path
        cap = found[path[:start]].cap
        by_link = cap in names and rng.random() < 0.5  # No link leads to the copy that a move out of a share makes.
        return (top, ("links", names[cap], *path[start:])) if by_link else (cap, path[start:])

    places = [path for path, entry in found.items() if entry.cap in names]
    source = rng.choice(places if rng.random() < 0.85 else [path for path in found if path != ("links",)])
    (here, above), (there, under) = way_to(source[:-1]), way_to(rng.choice([(), *places]))
    linking = rng.random() < 0.1

    async def command(grid):
        old, new = grid.path(here) / "/".join((*above, source[-1])), grid.path(there) / "/".join((*under, source[-1]))
        await (new.link(old) if linking else old.rename(new, replace=False))
        return not linking

    return command


async def is_freed(grid, cap):
    try:
        await grid.file(cap).stat()
    except NotFoundError:
        return True
    return False
