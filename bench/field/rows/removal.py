"""Removing one of two colleagues from a share: the owner's bytes sent for each byte of it. Run it with --servers 12.

With --unshare it times that command instead, which older releases have too.
"""

import hashlib
import os
import time

from bench.field.site import field


def add_options(parser):
    parser.add_argument("--mb", type=int, default=100, help="of the whole share")
    parser.add_argument("--files", type=int, nargs="+", default=[1, 10], help="a share of each number of files")
    parser.add_argument("--unshare", action="store_true")


def measure(options):
    with field(options, 2) as made:
        made.found_cooperative()
        return {f"{count} files": _remove(made, options, count) for count in options.files}


def _remove(made, options, count):
    (owner, colleague), name = made.households, f"team{count}"
    (local := made.scratch / name).mkdir()
    for number in range(count):
        (local / str(number)).write_bytes(os.urandom(options.mb * 10**6 // count))
    made.as_member(owner, "cp", "-r", local, "home:")
    for person in () if options.unshare else ("stays", "leaves"):
        said = made.as_member(owner, "share", "add", f"home:{name}", person).split()[-1]
        if person == "stays" and said.startswith("tenfold"):
            made.as_member(colleague, "share", "accept", said)
    command = ("unshare", f"home:{name}") if options.unshare else ("share", "remove", f"home:{name}", "leaves")
    made.slow(True)
    before, began = made.traffic()[owner][0], time.monotonic()
    made.as_member(owner, *command)
    took_s, sent = time.monotonic() - began, made.traffic()[owner][0] - before
    late = made.late_packets()
    made.slow(False)
    reader, place = (owner, f"home:{name}") if options.unshare else (colleague, f"{name}:")
    made.as_member(reader, "cp", "-r", place, copy := made.scratch / f"copy{count}")
    assert _digests(copy) == _digests(local)
    return {"sent": round(sent / options.mb / 10**6, 2), "s": round(took_s), "late": late}


def _digests(folder):
    return {path.name: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}
