"""Timed scripts about answers that must be true: to copied devices, revoked members, thieves and the keeper."""

import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tenfold
from tests.audit.faults import DISORDERS
from tests.audit.outside import each, wait_until
from tests.audit.recoveries import cooperative, new_member, publish
from tests.audit.scripting import File, script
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
    with ThreadPoolExecutor(4) as threads:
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


@script(10)
def stolen_laptop(grid, watch, random):
    """A rekeyed laptop stays out, though the keeper goes on from an older copy. Its member recovers everything."""

    def is_shut_out():
        return grid.run("get", "home:note", home=shutil.copytree(stolen, grid.new_home() / "thief")).returncode == 4

    stolen, keeper, code = new_member(grid, "Sam"), grid.path / "cooperative", grid.folder / "new-key"
    grid.do("alias", "create", "home", home=stolen)
    grid.do("put", "-", "home:note", data=b"Sam's", home=stolen)
    recovery, older = grid.do("recovery-code", home=stolen), shutil.copytree(keeper, grid.folder / "older")
    code.write_bytes(cooperative(grid, "rekey", "Sam"))
    publish(grid)
    wait_until(is_shut_out, "the thief shut out", 20)
    shutil.rmtree(keeper)
    older.rename(keeper)
    home = grid.new_home()
    for name in ("Ann", "Bo", "Cy"):
        cooperative(grid, "invite", name)
        cooperative(grid, "revoke", name)
        assert grid.run("publish", keeper / "roster", home=home).returncode == 4
        assert is_shut_out()
    cooperative(grid, "catch-up", home / "servers-roster")
    publish(grid)
    grid.kill(*grid.everyone)
    grid.start(*grid.everyone)
    grid.wait_until_ready()
    assert is_shut_out()
    grid.do("join", "-", "--rekey", code, "--no-unshare", data=recovery, home=grid.folder / "replacement")
    assert grid.do("get", "home:note", home=grid.folder / "replacement") == b"Sam's"


@script(10, cuts=True)
def busy_file_is_healthy(grid, watch, random):
    """`check` and `repair` find a file that is saved all the time, though three holders answer late for lack of UDP."""

    def edit():
        with tenfold.connect_blocking(grid.new_home()) as device:
            opened = device.open(file.cap)
            while not over.wait(0.02):
                opened.write(0, random.randbytes(100))

    file, over = File(grid, random, 300_000), threading.Event()
    grid.disorder(file.holders[:3], lost=100)
    with ThreadPoolExecutor(1) as thread:
        editing = thread.submit(edit)
        try:
            shares = [grid.check(file.cap)["shares"] for _ in range(30)]
            repairs = [grid.run("repair", file.cap).stderr for _ in range(5)]
        finally:
            over.set()
        editing.result()
    assert min(shares) >= 7 and not any(repairs), (shares, repairs)


@script(10)
def true_reports(grid, watch, random):
    """The reports print JSON, and their exit codes say whether files can be read and saved."""
    File(grid, random)
    for report in (["status"], ["usage"], ["alias", "list"]):
        json.loads(grid.do(*report, "--json"))
    assert json.loads(grid.do("server", "status", "--json", "--dir", grid.keys(0)))["id"] == grid.servers[0]["id"]
    grid.do("doctor")
    grid.kill(*grid.everyone[:8])
    assert (result := grid.run("status", "--json")).returncode == 3 and json.loads(result.stdout)
    assert grid.run("doctor").returncode
