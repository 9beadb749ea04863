"""Saves from devices whose connections are silently forgotten, or that cannot reach four of a file's holders."""

import asyncio
import json
import math
import os
import random
import subprocess
import sys
import time

import tenfold
from bench.field.site import PORT, field
from bench.figures import summary

FILE_BYTES, EDIT_BYTES = 1 << 20, 1000


def add_options(parser):
    parser.add_argument("--households", type=int, default=20)
    parser.add_argument("--seconds", type=float, default=40, help="for each situation")


def measure(options):
    from tenfold.config.device import load_device

    rng = random.Random(options.seed)
    with field(options, options.households) as made:
        made.found_cooperative()
        roster = load_device(made.home(made.households[0])).roster
        numbers = {server.key.hex(): int(server.name[1:]) for server in roster.servers}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        devices = {n: made.start_module(n, __name__, made.home(n), options.seconds, **pipes) for n in made.households}
        holders = {}
        for n, device in devices.items():
            check = made.start(n, made.tenfold, "check", device.stdout.readline().strip(), "--json", "--home",
                               made.home(n), **pipes)  # fmt: skip
            holders[n] = [numbers[server["id"]] for server in json.loads(check.communicate()[0])["servers"]]
        made.slow(True)

        def waits(situation):
            for device in devices.values():
                print(situation, file=device.stdin, flush=True)
            return [json.loads(device.stdout.readline()) for device in devices.values()]

        found = {situation: waits(situation) for situation in ("calm", "unconnected", "forgotten")}
        waits("once")
        for n in made.households:
            made.cut(n, rng.sample(holders[n], 4))
        found["cut off, first save"] = waits("once")
        found["cut off"], found["cut off, unconnected"] = waits("calm"), waits("unconnected")
        for n in made.households:
            made.cut(n, holders[n], on=False)
        assert all(waits("check")), "a file lacks a confirmed edit"
    return {name: summary(wait for own in each for wait in own) for name, each in found.items()}


def forget_connections(replies_only):
    """Drops the packets of every open socket, as a router that has lost its table does, or a new network."""
    listed = subprocess.run(["ss", "-Htun", f"dport = {PORT}"], check=True, capture_output=True, text=True).stdout
    sockets = {f"{words[0]} . {words[4].rpartition(':')[2]}" for words in map(str.split, listed.splitlines())}
    ports = ", ".join(sockets | {"tcp . 1"})
    rules = f"chain in {{ type filter hook input priority 0; meta l4proto . th dport {{ {ports} }} drop; }};"
    if not replies_only:
        rules += (
            f"chain out {{ type filter hook postrouting priority 0; meta l4proto . th sport {{ {ports} }} drop; }};"
        )
    subprocess.run(["nft", f"flush ruleset; table ip forgotten {{ {rules} }}"], check=True)


async def device(home, seconds):
    """Makes a file, and then edits it in each situation that is named on standard input."""
    confirmed, places = {}, iter(random.sample(range(0, FILE_BYTES - EDIT_BYTES, EDIT_BYTES), 1000))

    async def save(through):
        offset, data, began = next(places), os.urandom(EDIT_BYTES), time.monotonic()
        try:
            await (await through.open(cap)).write(offset, data)
        except tenfold.TenfoldError:
            return math.inf
        confirmed[offset] = data
        return time.monotonic() - began

    async def saves(situation):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            await asyncio.sleep(random.uniform(0.2, 1))
            if situation == "unconnected":
                async with tenfold.connect(home) as fresh:
                    yield await save(fresh)
                continue
            if situation == "forgotten":
                await asyncio.sleep(2)
                forget_connections(replies_only=random.random() < 0.5)
            yield await save(grid)

    async with tenfold.connect(home) as grid:
        cap = (await grid.create(os.urandom(FILE_BYTES))).cap
        await asyncio.sleep(3)
        print(cap, flush=True)
        while situation := (await asyncio.to_thread(sys.stdin.readline)).strip():
            if situation == "check":
                async with tenfold.connect(home) as fresh:
                    content = await (await fresh.open(cap)).read()
                answer = all(content[offset : offset + EDIT_BYTES] == data for offset, data in confirmed.items())
            else:
                answer = [await save(grid)] if situation == "once" else [wait async for wait in saves(situation)]
            print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    asyncio.run(device(sys.argv[1], float(sys.argv[2])))
