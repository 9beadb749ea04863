"""The commands in the keeper's and the volunteers' guides, run as written, in order, by one shell."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from tests.live_grid import new_user, own_loopback

DOCS = Path(__file__).parents[2] / "docs"
FOUNDING = """
(echo name,address,disk; for n in {30..40}; do echo s$n,127.0.0.1:73$n,2 TB; done) > servers.csv
tenfold coop found servers.csv
cp cooperative/invitations/s30.txt invitation.txt
"""
TEN_OTHERS = """
for n in {31..40}; do
  tenfold server join cooperative/invitations/s$n.txt --dir s$n --data d$n
  tenfold server run --dir s$n 2>/dev/null &
done
for n in {31..40}; do tenfold server status --dir s$n --wait; done
"""


def commands(page):
    return "\n".join(re.findall(r"^```sh\n(.*?)^```", (DOCS / page).read_text(), re.DOTALL | re.MULTILINE))


def follow(script, tmp_path):
    # The one change: a loopback address of this process's own, so that the fixed ports are free.
    script = script.replace("127.0.0.1", own_loopback())
    with (tmp_path / "output").open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=tmp_path,
            env=new_user(tmp_path),
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        shell.wait(240)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    said = (tmp_path / "output").read_text()
    assert shell.returncode == 0, said
    return said


def test_a_volunteer_joins_and_leaves_by_the_guide(tmp_path):
    script = commands("volunteers.md").replace("server.log &\n", f"server.log &{TEN_OTHERS}")
    said = follow(FOUNDING + script, tmp_path)
    assert "other servers reach it" in said
    assert "tenfold_ready 1.0" in said
    assert "Every share is handed over" in said


def test_the_keepers_guide_rehearses_a_whole_cooperative(tmp_path):
    said = follow(commands("keeper.md"), tmp_path)
    assert re.search(r"Zoë Okafor +80 GB.*\nAmal Haddad <\S+> +30 GB.*\nJun Ito <jun\S+> +15 GB *\n", said)
    assert re.search(r"Jun Ito <ito\S+> +15 GB +revoked\nSam +15 GB +revoked", said)
    assert re.search(r"80 GB.*\nAmal Haddad <\S+> +45 GB *\nJun Ito <jun\S+> +20 GB *\n.*revoked\nSam +20 GB *\n", said)
    assert len(re.findall(r"Zoë Okafor +240 GB +2\d\.?\d* kB", said)) == 2  # Her rekey has lent her two more quotas.
    assert "devices without it are shut out" in said
    assert "Every share is handed over" in said
    assert "You are the keeper. 10 servers" in said
    assert said.endswith("Minutes of the first meeting\n")
