"""The examples in the members' pages, run as written."""

import hashlib
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tenfold.client.directory.entry import Entry
from tests.live_grid import new_user, own_loopback, tenfold
from tests.members.memory import Content
from tests.members.test_directory_format import CHILD, PARENT, change

DOCS = Path(__file__).parents[2] / "docs"


def blocks(page, language):
    found = re.findall(rf"^```{language}\n(.*?)^```", (DOCS / page).read_text(), re.DOTALL | re.MULTILINE)
    assert found
    return "".join(found)


def test_the_guide_prints_what_it_shows(make_grid, tmp_path):
    keeper = (grid := make_grid()).folder / "cooperative"
    for verb, name in (("invite", "invitation.txt"), ("rekey", "new-key.txt")):
        (tmp_path / name).write_bytes(tenfold("coop", verb, "Robin", "--dir", keeper).stdout)
    sections = re.findall(r"^```console\n(.*?)^```", (DOCS / "members.md").read_text(), re.DOTALL | re.MULTILINE)
    can_mount = os.access("/dev/fuse", os.W_OK)
    lines = "".join(section for section in sections if can_mount or "tenfold mount" not in section).splitlines()
    script = "\n".join(line[2:] for line in lines if line.startswith("$ "))
    publish = f"tenfold publish {keeper}/roster --home {grid.home} > /dev/null"  # The keeper's step.
    script = script.replace("tenfold rekey new-key.txt", f"{publish}\ntenfold rekey new-key.txt")
    # It gets a loopback address of this process's own, so that the usual port is free.
    script = script.replace("webdav home:", "webdav home: --listen 127.0.0.1:7381").replace("127.0.0.1", own_loopback())
    environment = new_user(tmp_path)
    command = ["timeout", "240", "bash", "-euo", "pipefail", "-c", f"trap 'jobs -p | xargs -r kill' EXIT\n{script}"]
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert done.stdout.splitlines() == [line for line in lines if not line.startswith("$ ")]
    if not can_mount:
        pytest.skip("all but the mount's section ran; this user cannot open /dev/fuse")


def test_the_readme_runs(tmp_path):
    """With the grid in a folder of the test's own, for a user with a strict umask and no locale."""
    (home := tmp_path / "Zoë's files").mkdir()
    readme = shutil.copy(DOCS.parent / "README.md", home)
    (stop,) = re.findall("`(tenfold grid down .*?)`", Path(readme).read_text())
    (home / "example.py").write_text(blocks("../README.md", "python"))
    script = f"umask 077\ntrap '{stop}' EXIT\n{blocks('../README.md', 'sh')}\npython example.py"
    command = ["bash", "-euo", "pipefail", "-c", script.replace("/tmp/grid", '"$HOME/grid"')]
    done = subprocess.run(command, cwd=home, env=new_user(home) | {"LANG": "C"}, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    assert "# Twofoldb'seeds 12\\ntwine 3\\n'" in done.stdout.splitlines()


def test_the_python_examples_run(shared_grid):
    environment = os.environ | {"TENFOLD_HOME": str(shared_grid.home)}
    done = subprocess.run([sys.executable, "-c", blocks("api.md", "python")], env=environment, capture_output=True)
    assert (done.returncode, done.stderr) == (0, b"")


async def test_a_directory_is_written_as_specified():
    def tagged(tag, data):
        return hashlib.sha256(b"tenfold/1/" + tag + b"\0" + data).digest()

    mask = tagged(b"child-mask", PARENT.body + CHILD.index)
    tail = CHILD.index + tagged(b"read-key", CHILD.body) + bytes(a ^ b for a, b in zip(mask, CHILD.body, strict=True))
    entry = b"\xde\0\4\xa1k\xc4\1f\xa1t\xc4\x60" + tail + b"\xa1m\xcd\x01\xa4\xa1o\xc3"
    body = b"\x94\0\x91\xa5a.txt\x91\xc4" + bytes([len(entry)]) + entry + b"\x90"
    shown = bytes.fromhex(blocks("format.md", "hex"))
    assert shown == b"TFD\3" + len(body).to_bytes(2) + body
    await change(content := Content(), [("a.txt", Entry.for_cap("a.txt", CHILD, owned=True).pack(PARENT))])
    assert content.data == shown.ljust(4096, b"\0")
