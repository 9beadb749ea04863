"""Downloads through a link in real browsers: `python -m bench.links [--megabytes 50 2000] [--browsers firefox]`.

Each run has a fresh profile. The clock runs from the click until the file is in the downloads, where it is checked.
Memory is the most that all the browser's processes, or the gateway, had at once, without mapped files.
"""

import argparse
import contextlib
import hashlib
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.browsers import BROWSERS, Browser
from bench.localgrid import LocalGrid, cpu_s, tenfold


def family(pid: int) -> Iterator[int]:
    yield pid
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                yield from family(int(child))


def total(measure: Callable[[int], float], pid: int) -> float:
    found = 0.0
    for one in family(pid):
        with contextlib.suppress(OSError, IndexError):
            found += measure(one)
    return found


def memory_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1000


def download(browser: Browser, address: str, gateway: int, size: int, digest: bytes) -> str:
    browser.open(address)
    while not browser.run("!!document.querySelector('button.main')"):
        time.sleep(0.05)
    pids, saved = (browser.pid, gateway), browser.downloads / "data.bin"
    peaks = idle = [total(memory_mb, pid) for pid in pids]
    before, began = [total(cpu_s, pid) for pid in pids], time.monotonic()
    browser.run("document.querySelector('button.main').click()")
    while not (saved.exists() and saved.stat().st_size == size):
        assert not (said := browser.run("document.querySelector('output.bad')?.textContent")), said
        peaks = [max(peak, total(memory_mb, pid)) for peak, pid in zip(peaks, pids, strict=True)]
        time.sleep(0.05 if size < 10**8 else 0.5)
    took_s = time.monotonic() - began
    cpu = [total(cpu_s, pid) - start for pid, start in zip(pids, before, strict=True)]
    with saved.open("rb") as file:
        assert hashlib.file_digest(file, "sha256").digest() == digest
    return (
        f"{size / took_s / 1e6:.1f} MB/s; browser {idle[0]:.0f} to {peaks[0]:.0f} MB, {cpu[0]:.1f} s of CPU;"
        f" gateway {peaks[1]:.0f} MB, {cpu[1]:.1f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, nargs="+", default=[50, 2000])
    parser.add_argument("--browsers", choices=BROWSERS, nargs="+", default=[*BROWSERS])
    parser.add_argument("--runs", type=int, default=3)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        grid = LocalGrid(Path(scratch, "grid"))
        stack.callback(grid.command, "down")
        grid.command("up", "--gateway")
        gateway, source = int((grid.folder / "gateway/running.pid").read_text()), Path(scratch, "data.bin")
        tenfold("alias", "create", "bench", "--home", grid.home)
        for megabytes in given.megabytes:
            digest = hashlib.sha256()
            with source.open("wb") as file:
                for _ in range(megabytes):
                    digest.update(part := os.urandom(10**6))
                    file.write(part)
            tenfold("mkdir", f"bench:{megabytes}", "--home", grid.home)
            tenfold("put", source, place := f"bench:{megabytes}/data.bin", "--home", grid.home)
            source.unlink()
            address = tenfold("link", "create", place, "--follow", "--bytes", "1TB", "--home", grid.home)
            for name in given.browsers * given.runs:
                with Browser(name, profile := Path(tempfile.mkdtemp(dir=scratch))) as browser:
                    figures = download(browser, address, gateway, megabytes * 10**6, digest.digest())
                print(f"{name}, {megabytes} MB: {figures}", flush=True)
                shutil.rmtree(profile, ignore_errors=True)


if __name__ == "__main__":
    main()
