"""How long a synced folder takes to look at many local files, and to plan for one change. It needs no grid."""

import argparse
import json
import random
import tempfile
import time
from pathlib import Path

from tenfold.frontends.sync.disk.scanning import SETTLED_NS, LocalTree
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.planner import plan
from tenfold.frontends.sync.trees import TOP, Remote, Synced, Tree


def timed(name, work):
    started_s, cpu_s = time.perf_counter(), time.process_time()
    result = work()
    figures = {"s": round(time.perf_counter() - started_s, 3), "cpu_s": round(time.process_time() - cpu_s, 3)}
    print(json.dumps({name: figures}))
    return result


def measure(scratch: Path, files: int) -> None:
    rng, top = random.Random(1), scratch / "folder"
    folders = [top]
    for number in range(files // 25):
        folders.append(rng.choice(folders) / f"folder {number}")
    for folder in (*folders, top / ".tenfold-sync"):
        folder.mkdir()
    for number in range(files):
        (last := rng.choice(folders) / f"file {number}.txt").write_bytes(rng.randbytes(2000))
    time.sleep(SETTLED_NS / 1e9)
    first = LocalTree(top, {})
    timed("the first scan, which reads every file", lambda: first.scan([TOP]))
    remote = {path: Remote(node.kind, node.content, path) for path, node in first.nodes.items()}
    record = Record(scratch / "synced.db")
    record.put({path: Synced(node, remote[path]) for path, node in first.nodes.items()})
    record.close()
    synced = timed("opening the database", lambda: Record(scratch / "synced.db")).synced
    later = LocalTree(top, synced)
    timed("a scan after a restart", lambda: later.scan([TOP]))
    timed("a further scan", lambda: later.scan([TOP]))
    last.write_text("changed")
    path, remote = last.relative_to(top).as_posix(), Tree.of(remote)
    timed("looking at one changed file", lambda: later.scan([path]))
    assert later.files_read == 1
    assert len(timed("a plan", lambda: plan(later.nodes, remote, synced, {}, paths=[path]))) == 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m bench.scanning", description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(scratch), parser.parse_args().files)
