"""Timed scripts about answers that must be true: "saved" from copies of a device, and "refused" across a revocation."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tenfold
from tests.audit import network
from tests.audit.faults import DISORDERS
from tests.audit.outside import each
from tests.audit.recoveries import cooperative, new_member, publish
from tests.audit.scripting import script
from tests.audit.tally import DONE, Tally, amid_outages


@script(10, cuts=True)
def copied_devices(grid, watch, random):
    """A device saves and is copied. The copies then save, at once or in turn, small and large, amid outages."""

    def save(home, way, gate=None):
        with tenfold.connect_blocking(home) as device:
            file = device.open(cap)
            if gate:
                gate.wait()
            for _ in range(random.choice([1, 1, 3])):
                tally.add(way, file.append, random.choice([1] * 20 + [100] * 4 + [20_000]))

    def work(is_over):
        home, other = grid.new_home(), grid.new_home()
        while not is_over():
            save(home, "original")
            copies = [home, *(shutil.copytree(home, f"{home}-{number}") for number in range(2))]
            gate = threading.Barrier(len(copies))
            if random.random() < 0.6:
                each(lambda copy, gate=gate: save(copy, "at once", gate), copies)
            else:
                for copy in random.sample([*copies, other], 4):
                    save(copy, "in turn")
            each(shutil.rmtree, copies[1:])

    cap, tally = grid.put(b""), Tally()
    amid_outages(grid, cap, random, [work])
    tally.check(watch, [grid.do("get", cap)])


@script(10, cuts=True)
def refused_is_true(grid, watch, random):
    """Members append until they are revoked or over quota, while datagrams stray and some servers are paused."""

    def append(home, cap, way):
        with tenfold.connect_blocking(home) as device:
            file, failures = device.open(cap), 0
            while failures < 2:
                failures += tally.add(way, file.append, 100 if way == "over quota" else 1) != DONE

    tally, caps = Tally(), []
    with network.far_links(), ThreadPoolExecutor(4) as threads:
        for number, percentages in enumerate(DISORDERS * 2):
            way = "over quota" if number % 4 == 3 else "revoked"
            home = new_member(grid, f"Sam {number}", "--quota", "2 MB" if way == "over quota" else "1 GB")
            new = [grid.do("put", "-", home=home).decode().strip() for _ in range(3)]
            cooperative(grid, "revoke", f"Sam {number}") if way == "revoked" else None
            grid.disorder(grid.everyone, **percentages)
            tasks = [threads.submit(append, home, cap, way) for cap in [*new, new[0]]]
            time.sleep(2)
            grid.pause(*random.sample(grid.everyone, random.choice([0, 0, 2, 4])))
            publish(grid) if way == "revoked" else None
            time.sleep(random.random())
            grid.resume(*grid.paused)
            for task in tasks:
                task.result()
            caps += new
        time.sleep(8)  # Until the last stray datagram has come.
    grid.disorder([])
    tally.check(watch, [grid.do("get", cap) for cap in caps])
