"""Timed scripts about what a call reports: refusals, unknown outcomes and repeats, and what readers are handed."""

import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import duckdb
import fsspec

import tenfold
from tests.audit.devices import mounted
from tests.audit.outside import OLDER_PYTHON, each, output, wait_until
from tests.audit.outside import tenfold as command
from tests.audit.recoveries import new_member
from tests.audit.scripting import MIB, script
from tests.audit.tally import DONE, NOT_APPLIED, UNKNOWN, Tally, amid_outages, outcome_of

PAYMENT = b"paid 40\n" * 4000
"""It needs more room than a quota that counts as full has left."""


def _refuse_and_repeat(grid, watch, caps, home, make_room, off):
    def append(cap):
        return outcome_of(grid.run, "append", cap, "-", data=PAYMENT, home=home)[0]

    outcomes = each(append, caps)
    watch.lines.append(f"without room: {dict(Counter(outcomes))}")
    assert DONE not in outcomes and NOT_APPLIED in outcomes
    make_room()
    grid.kill(*off)
    for cap, outcome in zip(caps, outcomes, strict=True):
        wait_until(lambda cap=cap: append(cap) != NOT_APPLIED, "an append with room", 60)
        assert grid.do("get", cap) in [b"head\n" + PAYMENT * count for count in (1, 1 + (outcome == UNKNOWN))]


@script(10)
def refused_by_full_disks(grid, watch, random):
    """Seven disks are full, and two honest servers and a liar keep an append. Repeated with room, it is there once."""
    caps, filler = each(grid.put, [b"head\n"] * 5), grid.put(random.randbytes(30 * MIB))
    wait_until(lambda: grid.check(filler)["shares"] == 10, "ten shares")
    grid.corrupt([7], ["hoard"])
    grid.set_disks(range(7), "12 MB")

    def make_room():
        grid.set_disks(range(7), "3 TB")
        grid.corrupt([7], [])

    _refuse_and_repeat(grid, watch, caps, None, make_room, [0])


@script(10)
def refused_for_quota(grid, watch, random):
    """The same where the quota is full, and three liars keep the append."""
    home = new_member(grid, "Sam", "--quota", "1 MB")
    caps = [grid.do("put", "-", data=b"head\n", home=home).decode().strip() for _ in range(5)]
    filler = _fill_quota(grid, home, random)
    grid.corrupt([0, 1, 2], ["hoard"])
    grid.wait_until_ready()

    def make_room():
        grid.do("rm", filler, home=home)
        grid.corrupt([0, 1, 2], [])
        grid.wait_until_ready()

    _refuse_and_repeat(grid, watch, caps, home, make_room, [3])


def _fill_quota(grid, home, random):
    with tenfold.connect_blocking(home) as device:
        file = device.create(b"")
        for length in (256 << 10, 32 << 10, 4096):
            while outcome_of(file.append, random.randbytes(length))[0] == DONE:
                pass
        return str(file.cap)


@script(10)
def removals_at_a_full_quota(grid, watch, random):
    """A hundred removals of nine bytes all succeed."""
    home = new_member(grid, "Sam", "--quota", "4 MB")
    with tenfold.connect_blocking(home) as device:
        file = device.open(_fill_quota(grid, home, random))
        content = bytearray(file.read())
        for _ in range(100):
            file.splice(offset := random.randrange(len(content) - 9), 9)
            del content[offset : offset + 9]
    assert grid.do("get", file.cap) == content


@script(10)
def appends_through_a_pause(grid, watch, random):
    """All servers pause for 14 s while each front end appends a row. No row is there twice."""

    def through(opener, name, flushes):
        with opener(name) as file:
            gate.wait()
            gate.wait()
            file.write(b"row\n")
            if flushes:
                file.flush()

    def on_the_mount(name):
        return open(point / name, "ab", buffering=0, opener=lambda path, flags: os.open(path, flags | sync[name]))

    def in_fsspec(name):
        return system.open(f"{top}/{name}", name.partition("-")[0])

    top, sync = grid.do("mkdir").decode().strip(), {"plain": 0, "synced": os.O_SYNC}
    system = fsspec.filesystem("tenfold", home=grid.new_home())
    ways = [(in_fsspec, f"{mode}-{flushes}", flushes) for mode in ("ab", "a+b") for flushes in (0, 1)]
    ways += [(on_the_mount, name, 0) for name in sync]
    each(lambda way: grid.do("put", "-", f"{top}/{way[1]}", data=b"head\n"), ways)
    gate = threading.Barrier(len(ways) + 1, timeout=60)
    with mounted(grid, top) as (point, _), ThreadPoolExecutor(len(ways)) as threads:
        tasks = [threads.submit(outcome_of, through, *way) for way in ways]
        gate.wait()
        grid.pause(*grid.everyone)
        gate.wait()
        time.sleep(14)
        grid.resume(*grid.everyone)
        outcomes = [task.result()[0] for task in tasks]
        time.sleep(8)
    for (_, name, _), outcome in zip(ways, outcomes, strict=True):
        grid.do("append", f"{top}/{name}", "-", data=b"end\n")
        rows = grid.do("get", f"{top}/{name}").count(b"row\n")
        watch.lines.append(f"{name}: {outcome}, {rows} there")
        assert rows in {DONE: [1], NOT_APPLIED: [0], UNKNOWN: [0, 1]}[outcome]


@script(10)
def repeats_after_an_unknown_outcome(grid, watch, random):
    """Appends go out while seven servers are off. Then each is repeated with `--once`, and is there once."""

    def repeat(cap):
        grid.do("get", cap)
        output(command("append", cap, "-", data=b"other\n", home=grid.new_home(), python=OLDER_PYTHON))
        grid.do("append", cap, "-", "--once", "till:1", data=b"paid\n")
        assert sorted(grid.do("get", cap).split()) == [b"head", b"other", b"paid"]

    with tenfold.connect_blocking(grid.new_home(), timeout_s=2) as device:
        files = [device.create(b"head\n") for _ in range(16)]
        grid.pause(*(seven := random.sample(grid.everyone, 7)))
        with ThreadPoolExecutor(len(files)) as threads:
            outcomes = threads.map(lambda file: outcome_of(file.append, b"paid\n", once="till:1")[0], files)
            watch.lines.append(str(dict(Counter(outcomes))))
    grid.kill(*seven)
    grid.start(*seven)
    grid.wait_until_ready()
    grid.kill(seven[0])
    each(repeat, [str(file.cap) for file in files])


@script(10, cuts=True)
def repeats_amid_outages(grid, watch, random):
    """Tills repeat each append until it returns, on a new device each time. Each lies once where it was said to."""

    def pay(name, number, data):
        def returns():
            with tenfold.connect_blocking(grid.new_home(), timeout_s=random.choice([0.05, 0.5, 3])) as device:
                landed[data] = device.open(cap).append(data, once=f"{name}:{number}").offset

        wait_until(lambda: outcome_of(returns)[0] == DONE, "a payment")

    def till(name, is_over):
        number = 0
        while not is_over():
            tally.add(name, partial(pay, name, number := number + 1))

    cap, tally, landed = grid.put(b""), Tally(), {}
    amid_outages(grid, cap, random, [partial(till, name) for name in ("ann", "bo", "cy")], 40)
    tally.check(watch, [content := grid.do("get", cap)])
    assert landed == {data: content.index(data) for data in landed}


@script(10)
def repeats_after_a_new_key(grid, watch, random):
    """A ledger is unshared, or an editor tries to rename over it, between an append and its repeat."""

    def unshare(place):
        grid.do("unshare", place)
        return [place]

    def save_by_renaming(place):
        cap = grid.do("cap", "write", place).decode().strip()
        for _ in range(2):
            grid.do("put", "-", f"{place}.new", data=grid.do("get", place))
            assert grid.run("mv", "-f", f"{place}.new", place).returncode == 4
        return [place, cap]

    top, counts = grid.do("mkdir").decode().strip(), {}
    for change in (unshare, save_by_renaming):
        grid.do("put", "-", place := f"{top}/{change.__name__}")
        grid.do("append", place, "-", "--once", "till:1", data=b"paid\n")
        for way in change(place):
            grid.do("append", way, "-", "--once", "till:1", data=b"paid\n")
        grid.do("append", place, "-", "--once", "till:2", data=b"more\n")
        counts[change.__name__] = grid.do("get", place)
    assert set(counts.values()) == {b"paid\nmore\n"}, counts


@script(10)
def follow_past_amendments(grid, watch, random):
    """A colleague amends an earlier row and appends. `follow` gives what was appended, or an error."""
    outcomes = Counter()
    with tenfold.connect_blocking(grid.new_home()) as reader, tenfold.connect_blocking(grid.new_home()) as writer:
        for _ in range(60):
            rows = [b"%d,cake,4500\n" % (number * random.randrange(2)) for number in range(random.choice([3, 9000]))]
            file = writer.create(content := b"".join(rows))
            parts, offset = reader.open(file.cap).follow(), random.randrange(len(content))
            seen = b""
            while seen != content:
                seen += next(parts)
            length, data = random.choice([0, 3, 12]), random.choice([b"", b"tea", b"0,cake,4500\n"])
            amended = (content[:offset] + data + content[offset + length :]) + b"last,row,100000\n"
            random.choice([file.replace, lambda new, file=file: file.update(lambda _: new)])(amended)
            try:
                assert (part := next(parts)) == b"last,row,100000\n" or amended == content + part, part
                outcomes["followed"] += 1
            except tenfold.TenfoldError:
                outcomes["error"] += 1
            parts.close()
    watch.lines.append(str(dict(outcomes)))
    assert outcomes["followed"]


@script(10)
def duckdb_sums_one_version(grid, watch, random):
    """A colleague shortens and lengthens a row ten times a second. Every sum is that of one version."""

    def amend():
        with tenfold.connect_blocking(grid.new_home()) as device:
            file = device.open(f"{top}/ledger.csv")
            while not over.wait(0.1):
                file.replace(b"id,item,amount\n" + random.choice([b"1,tea,5\n", b"1,a larger cake,9000\n"]) + rows)

    top, over, sums = grid.do("mkdir").decode().strip(), threading.Event(), Counter()
    rows = b"".join(b"%d,cake,4500\n" % number for number in range(2, 2000))
    grid.do("put", "-", f"{top}/ledger.csv", data=b"id,item,amount\n1,tea,5\n" + rows)
    with ThreadPoolExecutor(1) as thread, duckdb.connect() as database:
        database.register_filesystem(fsspec.filesystem("tenfold", home=grid.new_home()))
        amending, deadline = thread.submit(amend), time.monotonic() + 25
        try:
            while time.monotonic() < deadline:
                [(total,)] = database.sql(f"SELECT sum(amount) FROM 'tenfold://{top}/ledger.csv'").fetchall()
                sums[total - 1998 * 4500] += 1
        finally:
            over.set()
        amending.result()
    watch.lines.append(str(dict(sums)))
    assert set(sums) == {5, 9000}
