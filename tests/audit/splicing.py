"""Timed scripts about insertions and removals."""

import contextlib
import hashlib
import time
from collections import Counter

import tenfold
from tests.audit import contents, network
from tests.audit.scripting import MIB, script
from tests.audit.tally import DONE, NOT_APPLIED, Tally, amid_outages, outcome_of


def _digest(data):
    return hashlib.sha256(data).digest()


@script(10, cuts=True)
def rival_insertions(grid, watch, random):
    """Three devices insert records anywhere in one file, without waiting for each other, amid outages."""

    def insert(is_over):
        with tenfold.connect_blocking(grid.new_home()) as device:
            file = device.open(cap)
            while not is_over():
                least = sum(records for outcome, records, _ in list(tally.endings.values()) if outcome == DONE)
                offset = random.randint(0, least) * contents.RECORD_BYTES
                tally.add("splice", lambda data, at=offset: file.splice(at, 0, data), random.choice([1, 1, 2, 50]))
                time.sleep(random.random() / 20)

    cap, tally = grid.put(b""), Tally()
    tally.add("first", lambda data: grid.run("append", cap, "-", data=data), 10_000)
    amid_outages(grid, cap, random, [insert] * 3)
    tally.check(watch, [grid.do("get", cap)])


@script(10, cuts=True)
def splices_against_bytes(grid, watch, random):
    """Devices change what they have read, if it is still current, amid outages. Each version is what was meant."""

    def change(file, old, version):
        start = random.randint(0, len(old))
        end = min(len(old), start + random.choice([0, 0, 1, 100, 4096, 30_000, len(old) // 8]))
        data = random.randbytes(random.choice([1, 1, 100, 4096, 30_000, 300_000 if len(old) < 2 * MIB else 1]))
        way, new = random.choice(["splice"] * 4 + ["replace", "write"]), old[:start] + data + old[end:]
        if way == "write":
            new = old[:start] + data + old[start + len(data) :]
        arguments = {"splice": (start, end - start, data), "replace": (new,), "write": (start, data)}[way]
        outcome, _ = outcome_of(lambda: stats.append(getattr(file, way)(*arguments, if_version=version)))
        edits.append((_digest(old), _digest(new), outcome))

    def work(is_over):
        home = grid.new_home()
        while not is_over():
            with tenfold.connect_blocking(random.choice([home, grid.new_home()])) as device:
                file = device.open(cap)
                for _ in range(random.randint(1, 30)):
                    with contextlib.suppress(tenfold.UnavailableError):
                        least = max(stat.sequence for stat in stats) if stats else 0
                        with file.snapshot() as snapshot:
                            old, stat = snapshot.read(), snapshot.stat
                        assert stat.sequence >= least, "a read was old"
                        seen.add(_digest(old))
                        change(file, old, stat.version)
                    if is_over():
                        return
                    time.sleep(random.random() / 5)

    first, edits, stats, seen = random.randbytes(2 * MIB), [], [], set()
    cap = grid.put(first)
    amid_outages(grid, cap, random, [work] * 2)
    watch.lines.append(str(dict(Counter(outcome for _, _, outcome in edits))))
    assert seen <= {_digest(first), *(new for _, new, _ in edits)}, "a read gave what nobody had meant"
    parents, line = {new: old for old, new, _ in edits if new != old}, [_digest(grid.do("get", cap))]
    while line[-1] != _digest(first):
        line.append(parents[line[-1]])
    assert not [1 for _, new, outcome in edits if outcome == DONE and new not in line], "a confirmed edit was lost"
    assert not [1 for old, new, outcome in edits if outcome == NOT_APPLIED and old != new in line], "a failed one stays"
    assert len(line) > 50


@script(10)
def insertions_send_little(grid, watch, random):
    """`put` of a large file with a few bytes inserted or removed, from a device that has never seen it."""
    content = random.randbytes(32 * MIB)
    cap = grid.put(content)
    time.sleep(10)  # The last holders may still be fetching.
    for removed, added in ((0, 1), (1, 0), (5000, 70), (0, 10_000)):
        start = random.randrange(len(content) // 4)
        content = content[:start] + random.randbytes(added) + content[start + removed :]
        before = network.sent()
        grid.do("put", "-", cap, data=content)
        watch.lines.append(f"{(part := (network.sent() - before) / len(content)):.1%} of the file crossed the network")
        assert grid.do("get", cap) == content
        assert part < 0.1
