"""Timed scripts about saves that are left unfinished, by writers that sleep or die and by copies of a device."""

import contextlib
import shutil
import time
from collections import Counter

from tests.audit import network
from tests.audit.outside import each, python_for, wait_until
from tests.audit.programs import Program
from tests.audit.scripting import script

_UPDATE = """
file, stops = await grid.open(caps[0]), [wait]
await file.update(lambda old: (stops.pop() if stops else bytes)(old + caps[1].encode()))
"""
_APPEND_TO_ALL = """
files = [await grid.open(cap) for cap in caps[1:]]
for file in files:
    await file.read()

async def append(cap, file):
    await file.append(caps[0].encode())
    print(cap, flush=True)

wait()
await asyncio.gather(*map(append, caps[1:], files))
"""


@contextlib.contextmanager
def only(grid, indexes):
    """Devices reach just these servers, and no server another."""
    grid.cut([network.DEVICES], grid.others(indexes))
    grid.cut(grid.everyone, grid.everyone)
    yield
    grid.heal()


def die_in_mid_save(grid, program, reached, hears=False):
    """Unless it `hears` their answers, it sends nothing further."""
    with only(grid, reached):
        grid.cut([] if hears else reached, [network.DEVICES], "packets")
        program.go()
        time.sleep(0.5)
        return program.kill()


def restart_all(grid):
    grid.kill(*grid.everyone)
    grid.start(*grid.everyone)
    grid.wait_until_ready()


def whole_file(grid, data):
    cap = grid.put(data)
    wait_until(lambda: grid.check(cap)["shares"] == 10, "ten shares")
    return cap


def _sleep_and_die(grid, watch, random, cases):
    for number, (claims_first, reached, restarts) in enumerate(cases):
        cap, order = whole_file(grid, b"head\n"), random.sample(grid.everyone, 10)
        dying = Program(grid, _UPDATE, [cap, "dead\n"], python=python_for(number))
        if not claims_first:
            die_in_mid_save(grid, dying, order[:reached])
        with only(grid, order[3:]):
            sleeper = Program(grid, _UPDATE, [cap, "slept\n"], python=python_for(number // 2))
        if claims_first:
            die_in_mid_save(grid, dying, order[:reached])
        shown, deadline = [], time.monotonic() + 4
        while time.monotonic() < deadline:
            shown.append(grid.do("get", cap))
        if restarts:
            restart_all(grid)
            shown.append(grid.do("get", cap))
        sleeper.finish()
        final = grid.do("get", cap)
        watch.lines.append(f"{reached} reached, claim first {claims_first}: {set(shown)}, then {final}")
        assert final in (b"head\nslept\n", b"head\ndead\nslept\n")
        assert shown == sorted(shown) and final.startswith(shown[-1]), "a read showed what was dropped"


@script(10, cuts=True)
def sleeper_claims_first(grid, watch, random):
    """One device sleeps in mid-save, and another dies in mid-append. Every read succeeds, and what it shows stays."""
    _sleep_and_die(grid, watch, random, [(True, 10, False), (True, 10, True), (True, 6, False), (True, 3, True)])


@script(10, cuts=True)
def sleeper_claims_last(grid, watch, random):
    """The same where the sleeper comes after the other has died, and misses three that have its append."""
    _sleep_and_die(grid, watch, random, [(False, 3, False), (False, 3, True), (False, 2, False), (False, 6, True)])


@script(10, cuts=True)
def falsely_overloaded(grid, watch, random):
    """One server says "overloaded" to every read. A read cap still opens a file whose writer died in mid-append."""
    grid.corrupt([9], ["shed"])
    grid.wait_until_ready()
    for reached in (1, 3, 4, 5, 6):
        cap = grid.put(b"head\n")
        die_in_mid_save(grid, Program(grid, _UPDATE, [cap, "dead\n"]), random.sample(range(9), reached))
        read_cap = grid.do("cap", "read", cap).decode().strip()
        watch.start()
        shown = grid.do("get", read_cap)
        watch.stop(f"a read of what reached {reached}", 10)
        grid.do("append", cap, "-", data=b"next\n")
        assert grid.do("get", read_cap).startswith(shown)


def split(grid, caps, first, second, number=1):
    """Two copies of a device append to each file, reach those servers, and die. Gives the confirmed lines by cap."""
    home, python = grid.new_home(), python_for(number)
    Program(grid, _APPEND_TO_ALL, ["base\n", *caps], home, python).finish()
    homes = {"one\n": home, "two\n": shutil.copytree(home, f"{home}-copy")}
    copies = each(lambda line: Program(grid, _APPEND_TO_ALL, [line, *caps], homes[line], python), homes)
    confirmed = {}
    for line, copy, reached in zip(homes, copies, (first, second), strict=True):
        # One that heard of its rival from seven would go on, and apply its edit on top.
        saved = die_in_mid_save(grid, copy, reached, hears=reached is first or not {*first} & {*second})
        assert not confirmed.keys() & saved, "both twins were confirmed"
        confirmed |= dict.fromkeys(saved, line.encode())
    return confirmed


def conflicts_of(grid, cap):
    return [grid.do("get", kept) for kept in grid.do("conflicts", cap).decode().split()]


def _twins(grid, watch, random, cases, liars=()):
    def check(cap):
        shown = grid.do("get", cap)
        grid.do("append", cap, "-", data=b"next\n")
        final, kept = grid.do("get", cap), conflicts_of(grid, cap)
        assert final in [b"base\n" + line + b"next\n" for line in (b"", b"one\n", b"two\n")], final
        if (line := confirmed.get(cap)) and line not in final:
            assert liars and b"base\n" + line in kept, f"{line} was confirmed, and is lost: {final}, {kept}"
            return "displaced"
        assert liars or final == shown + b"next\n", (shown, final)
        return f"{'confirmed' if line else 'unconfirmed'}{' with a conflict' * len(kept)}"

    grid.corrupt(grid.others(liars), ["deaf"])
    grid.corrupt(liars, ["deaf", "favour"])
    grid.wait_until_ready()
    for number, (count, overlap, then) in enumerate(cases):
        caps, order = each(grid.put, [b""] * 4), [*liars, *random.sample(grid.others(liars), 10 - len(liars))]
        confirmed = split(grid, caps, order[:count], order[count - overlap :], number)
        if then == "restart":
            restart_all(grid)
        elif then == "wipe":
            grid.kill(*order[:2])
            each(grid.wipe, order[:2])
            grid.start(*order[:2])
        watch.start()
        for cap in () if liars else caps:
            watch.within(40, f"ten shares after {count}, {then}", lambda cap=cap: grid.check(cap)["shares"] == 10)
        grid.wait_until_ready()
        stopped = [] if liars else [random.choice(order)]
        grid.kill(*stopped)
        watch.lines.append(f"{count} first, {overlap} both, {then}: {dict(Counter(each(check, caps)))}")
        grid.start(*stopped)
        grid.wait_until_ready()


@script(10, cuts=True)
def confirmed_twins(grid, watch, random):
    """One copy's save is confirmed, and no notice arrives. It stays, gets ten shares, and outlasts a stopped server."""
    _twins(grid, watch, random, [(8, 0, ""), (7, 7, "restart"), (7, 0, "wipe"), (3, 0, "wipe"), (8, 8, "wipe")])


@script(10, cuts=True)
def unconfirmed_twins(grid, watch, random):
    """Neither copy's save is confirmed. One gets ten shares unaided, and what a read shows of it stays."""
    _twins(grid, watch, random, [(5, 0, ""), (6, 6, "restart"), (4, 0, "wipe"), (6, 0, ""), (5, 5, "wipe")])


@script(10, cuts=True)
def twins_and_liars(grid, watch, random):
    """Three that acknowledged a twin deny it in favour of a higher one. If displaced, it is kept as a conflict."""
    _twins(grid, watch, random, [(7, 7, ""), (7, 7, "restart"), (8, 8, ""), (7, 0, "")], liars=[1, 3, 5])
