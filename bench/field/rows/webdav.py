"""rclone over WebDAV on a home line: a tree of 1,403 files and 53 MB, and one file that outlasts rclone's timeout.

What was uploaded is checked from a second household.
"""

import contextlib
import os
import random
import subprocess
import time
from functools import partial

from bench.field.site import field, run


def add_options(parser):
    parser.add_argument("rows", nargs="*", metavar="ROW", help="tree or large (default: both)")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the files, the bytes and rclone's timeout")
    parser.add_argument("--transfers", type=int, default=4, help="files at once (default: rclone's own)")


def measure(options):
    with field(options, 2) as made:
        made.found_cooperative()
        rng, rows = random.Random(options.seed), {"tree": partial(tree, transfers=options.transfers), "large": large}
        return {name: rows[name](made, rng, options.scale) for name in options.rows or rows}


def tree(made, rng, scale, transfers=4):
    """Folders of very uneven size, nested at random. Most files are small, and a few hold much of the data."""
    (top := made.scratch / "webdav-tree").mkdir()
    count, folders = round(1403 * scale), [top]
    for number in range(count // 12):
        folders.append(rng.choice(folders) / f"{rng.getrandbits(16):x}-{number}")
        folders[-1].mkdir()
    places = rng.choices(folders, [rng.lognormvariate(0, 1) for _ in folders], k=count)
    weights = [rng.lognormvariate(0, 1.6) for _ in places]
    for number, (folder, weight) in enumerate(zip(places, weights, strict=True)):
        size = int(53e6 * scale * weight / sum(weights))
        (folder / f"{rng.getrandbits(24):x}-{number}").write_bytes(rng.randbytes(size))
    return upload(made, top, "--create-empty-src-dirs", f"--transfers={transfers}") | {"files": count}


def large(made, rng, scale):
    (top := made.scratch / "webdav-large").mkdir()
    (top / "film").write_bytes(rng.randbytes(int(230e6 * scale)))
    return upload(made, top, f"--timeout={300 * scale}s")


def upload(made, source, *options):
    here, there = made.households
    cap = made.as_member(here, "mkdir").strip()
    with serving(made, here, cap) as (_, settings):
        made.slow(True)
        before, started_at = made.traffic()[here][0], time.perf_counter()
        code = made.start(here, "rclone", "copy", *options, source, ":webdav:", env=os.environ | settings).wait()
        seconds, sent = time.perf_counter() - started_at, made.traffic()[here][0] - before
        made.slow(False)
    assert code == 0, "rclone failed"
    made.as_member(there, "cp", "-r", cap, back := source.with_suffix(".back"))
    run("diff", "-r", source, back)
    return {"s": round(seconds, 1), "sent_mb": round(sent / 1e6, 1)}


@contextlib.contextmanager
def serving(made, host, cap):
    """Gives the server and rclone's settings, as docs/webdav.md has them."""
    with made.start(host, made.tenfold, "webdav", cap, "--home", made.home(host), stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout.readline(), "the server did not start"
            password = run("rclone", "obscure", (made.home(host) / "webdav-password").read_text().strip()).strip()
            settings = {"URL": "http://127.0.0.1:7381/", "VENDOR": "owncloud", "USER": "me", "PASS": password}
            settings = {f"RCLONE_WEBDAV_{name}": value for name, value in settings.items()}
            yield server, settings | {"RCLONE_CONFIG": os.devnull}
        finally:
            server.terminate()
