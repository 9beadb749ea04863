"""What the moves and links of release 0.5.0 stored, when killed at each step.

`old_moves.json.xz` was written by running this file with a checkout of that release as the working directory:

    PYTHONPATH=. python PATH/TO/old_moves.py
"""

import asyncio
import json
import lzma
from functools import cache
from pathlib import Path

import msgspec

from tenfold.client.directory.register import Register
from tenfold.client.directory.session import new_token
from tenfold.client.directory.table import Table
from tenfold.format.caps import WriteCap
from tests.members.household import Household, cut_off
from tests.members.memory import World

STORED = Path(__file__).with_suffix(".json.xz")
_FILE = ["mkdir a", "mkdir b", "put a/f draft", "save a/f text", "alias cap a/f"]
_TREE = ["mkdir a/d", "mkdir b", "put a/d/f text"]
COMMANDS = {
    "file": (_FILE, "mv a/f b/f"),
    "onto a file": ([*_FILE, "put b/f other", "alias other b/f"], "mv-f a/f b/f"),
    "directory": (_TREE, "mv a/d b/d"),
    "hard link": (_FILE, "ln a/f b/f"),
    "second name": (_TREE, "ln a/d b/d"),
}


@cache
def _stored():
    return json.loads(lzma.decompress(STORED.read_bytes()))


def left_by(command):
    """A household for each state that the command went through. In the last, it has ended."""
    homes = []
    for seed, (top, now_s, files) in enumerate(_stored()[command]):
        homes.append(home := Household())
        home.top, home.world = WriteCap(bytes.fromhex(top), directory=True), World(f"after {seed}")
        home.world.now_s = now_s
        for index, data, sequence, pointer in files:
            index = bytes.fromhex(index)
            home.world.versions[index] = None if data is None else bytes.fromhex(data), sequence
            home.world.owners[index] = "ann"
            if pointer:
                home.world.pointers[index] = bytes.fromhex(pointer)
    return homes


async def add_second_name(grid, source, name, target, new_name):
    """Stores what `ln` of a directory did in those releases."""
    token, number = new_token(grid), new_token(grid)
    entry, _, _ = await Table(grid, source).edit(lambda rows: rows.swap(name, lambda row: row.but(register=number)))
    await Register(grid, entry).file.create(msgspec.msgpack.encode([~token, ~0, 0, token]), None, new_key=True)
    await Table(grid, target).edit(lambda rows: rows.set(new_name, entry.but(owned=False, token=token)))


async def _states(first, command):
    states = {}
    async for home in cut_off(first, command):
        world = home.world
        files = [
            (index.hex(), None if data is None else data.hex(), sequence, world.pointers.get(index, b"").hex())
            for index, (data, sequence) in world.versions.items()
        ]
        saves = sum(file[2] for file in files)
        states[saves] = home.top.body.hex(), world.now_s, files
    return [states[saves] for saves in sorted(states)]


if __name__ == "__main__":
    found = {name: asyncio.run(_states(*command)) for name, command in COMMANDS.items()}
    STORED.write_bytes(lzma.compress(json.dumps(found).encode()))
