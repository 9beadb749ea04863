"""The examples in the members' pages, run as written."""

import hashlib
import os
import re
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from tenfold.client.directory.entry import Entry
from tests.live_grid import tenfold
from tests.members.memory import Content
from tests.members.test_directory_format import CHILD, PARENT, change

DOCS = Path(__file__).parents[2] / "docs"


def blocks(page, language):
    found = re.findall(rf"^```{language}\n(.*?)^```", (DOCS / page).read_text(), re.DOTALL | re.MULTILINE)
    assert found
    return "".join(found)


def test_the_guide_prints_what_it_shows(shared_grid, tmp_path):
    invitation = tenfold("coop", "invite", "Robin", "--dir", shared_grid.folder / "cooperative").stdout
    (tmp_path / "invitation.txt").write_bytes(invitation)
    sections = re.findall(r"^```console\n(.*?)^```", (DOCS / "members.md").read_text(), re.DOTALL | re.MULTILINE)
    can_mount = os.path.exists("/dev/fuse")
    lines = "".join(section for section in sections if can_mount or "tenfold mount" not in section).splitlines()
    script = "\n".join(line[2:] for line in lines if line.startswith("$ "))
    environment = {"HOME": str(tmp_path), "PATH": f"{sysconfig.get_path('scripts')}:{os.environ['PATH']}"}
    command = ["timeout", "240", "bash", "-euo", "pipefail", "-c", f"trap 'jobs -p | xargs -r kill' EXIT\n{script}"]
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert done.stdout.splitlines() == [line for line in lines if not line.startswith("$ ")]
    if not can_mount:
        pytest.skip("all but the mount's section ran; this machine has no /dev/fuse")


def test_the_python_examples_run(shared_grid):
    environment = os.environ | {"TENFOLD_HOME": str(shared_grid.home)}
    done = subprocess.run([sys.executable, "-c", blocks("api.md", "python")], env=environment, capture_output=True)
    assert (done.returncode, done.stderr) == (0, b"")


async def test_a_directory_is_written_as_specified():
    def tagged(tag, data):
        return hashlib.sha256(b"tenfold/1/" + tag + b"\0" + data).digest()

    mask = tagged(b"child-mask", PARENT.body + CHILD.index)
    tail = CHILD.index + tagged(b"read-key", CHILD.body) + bytes(a ^ b for a, b in zip(mask, CHILD.body, strict=True))
    body = b"\x94\0\x91\xa5a.txt\x91\xc4\x7c" + b"f\1" + (0o644).to_bytes(2) + bytes(24) + tail + b"\x90"
    shown = bytes.fromhex(blocks("directories.md", "hex"))
    assert shown == b"TFD\1" + len(body).to_bytes(2) + body
    await change(content := Content(), [("a.txt", Entry.for_cap("a.txt", CHILD, owned=True).pack(PARENT))])
    assert content.data == shown.ljust(4096, b"\0")
