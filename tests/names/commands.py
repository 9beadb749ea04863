"""The commands of a history: drawing them, and carrying them out."""

from argparse import Namespace
from contextlib import nullcontext
from dataclasses import dataclass

from tenfold.cli.space import _tidy
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.moves.replacing import force
from tenfold.errors import OutcomeUnknownError, TenfoldError
from tenfold.format.caps import Cap
from tests.names.survey import place_of

WEIGHTS = {
    "mv": 5,
    "mv-onto": 4,
    "mv-f": 2,
    "mv-dir": 3,
    "save": 3,
    "vim": 1,
    "ln": 3,
    "create": 2,
    "mkdir": 1,
    "rm": 3,
    "rm-r": 2,
    "rmdir": 1,
    "final": 2,
    "final-r": 0.5,
    "restore": 5,
    "expire": 2,
    "tidy": 1,
    "unshare": 1,
    "unshare-r": 3,
    "append": 2,
    "append-by-cap": 5,
    "create-by-cap": 1,
}
MOVES = "mv", "mv-onto", "mv-f", "mv-dir"


@dataclass(eq=False)
class Command:
    verb: str
    line: str
    """What it saves, if anything. No other command has this one."""
    path: tuple[str, ...] = ()
    target: tuple[str, ...] = ()
    cap: Cap | None = None
    is_done: bool = False
    error: Exception | None = None
    landed_in: str = ""
    """The file to which it has appended."""

    @property
    def may_apply(self):
        return not isinstance(self.error, TenfoldError) or isinstance(self.error, OutcomeUnknownError)

    @property
    def place(self):
        return place_of(self.path)

    @property
    def target_place(self):
        return place_of(self.target)

    def __str__(self):
        words = self.line, self.verb, "/".join(self.path), "/".join(self.target), self.landed_in
        return f"{' '.join(filter(None, words))}: {'done' if self.is_done else repr(self.error)}"


def draw(rng, weights, seen, handed, focus, line):
    """The calls that one program makes, as long as they succeed. Most concern what is at the path `focus`."""

    def choose(found):
        near = [one for one in found if one.who in inside or one.path == focus[: len(one.path)]]
        return rng.choice(near if near and rng.random() < 0.85 else found).path if found else ("none",)

    inside = {one.who for one in seen.found if one.path[: len(focus)] == focus}
    files = [one for one in seen.named if one.entry.kind is Kind.FILE]
    folders = [one for one in seen.named if one.entry.kind is Kind.DIRECTORY]
    file, folder, anywhere = choose(files), choose(folders), rng.choice([(), *(one.path for one in folders)])
    free, spare = (*anywhere, rng.choice("xyz")), (*file[:-1], f"tmp{line}")
    (verb,) = rng.choices(list(weights), weights.values())
    match verb:
        case "save":
            calls = [("create", spare), ("mv-onto", spare, file)]
        case "vim":
            calls = [("mv", file, spare), ("create", file), ("rm-aside", spare, file)]
        case "mv" | "ln":
            calls = [(verb, file, free)]
        case "mv-onto" | "mv-f":
            calls = [(verb, *rng.sample([file, choose([one for one in files if one.path != file])], 2))]
        case "mv-dir":
            calls = [(verb, folder, (*anywhere, folder[-1]))]
        case "create":
            calls = [(verb, free)]
        case "mkdir":
            calls = [(verb, (*anywhere, line))]
        case "restore":
            calls = [(verb, choose([one for one in seen.found if one.is_removed or rng.random() < 0.1]))]
        case "expire" | "tidy":
            calls = [(verb,)]
        case "append-by-cap" | "create-by-cap":
            caps = {path: cap for cap, path in handed.items() if cap.directory == (verb == "create-by-cap")}
            path = choose([one for one in seen.found if one.path in caps])
            return [Command(verb, line, (*path, line), cap=caps[path])] if path in caps else []
        case _:
            calls = [(verb.removesuffix("-r") if verb != "rm-r" else verb, folder if verb[-1] == "r" else file)]
    return [Command(verb, line, *paths) for verb, *paths in calls]


async def perform(grid, top, command):
    async def add_line(draft):
        command.landed_in = (await draft.read(0, draft.size)).decode().split()[0]
        await draft.write(draft.size, line)

    async def append():
        await (await path.open()).edit(add_line)

    root, line = grid.path(top), f"{command.line}\n".encode()
    path, target = root / "/".join(command.path), root / "/".join(command.target)
    await {
        "mv": lambda: path.rename(target, replace=False),
        "mv-dir": lambda: path.rename(target, replace=False),
        "mv-onto": lambda: path.rename(target),
        "mv-f": lambda: force(path, target, nullcontext()),
        "ln": lambda: target.link(path),
        "create": lambda: path.create(line),
        "create-by-cap": lambda: (grid.path(command.cap) / path.name).create(line),
        "mkdir": path.mkdir,
        "rm": path.remove,
        "rmdir": path.remove,
        "rm-aside": path.remove,
        "rm-r": lambda: path.remove(recursive=True),
        "final": lambda: path.remove(recursive=True, final=True),
        "restore": path.restore,
        "expire": grid.trash.expire,
        "tidy": lambda: _tidy(grid, Namespace(paths=[top])),
        "unshare": path.unshare,
        "append": append,
        "append-by-cap": lambda: grid.file(command.cap).edit(add_line),
    }[command.verb]()
