"""The limit of a test ends every hang, however busy the machine is."""

import re
import subprocess
import sys
from pathlib import Path

SAMPLES = """
import os, subprocess, time
from tests import hang_guard

real = hang_guard.starved_s
hang_guard.starved_s = lambda: real() + 600 * ("is_starved" in os.environ.get("PYTEST_CURRENT_TEST", ""))

def test_sleeps():
    time.sleep(600)

def test_spins():
    while True:
        pass

def test_waits_for_a_child_that_spins():
    subprocess.run(["sh", "-c", "while :; do :; done"])

def test_spins_where_the_kernel_keeps_no_count(monkeypatch):
    monkeypatch.setattr(hang_guard, "_COUNTS", hang_guard._COUNTS / "absent")
    while True:
        pass

def test_sleeps_after_a_restart(restart_timeout):
    restart_timeout()
    time.sleep(600)

def test_is_starved():
    time.sleep(2)
"""


def test_only_a_wait_for_a_processor_is_excused(tmp_path):
    (samples := tmp_path / "test_samples.py").write_text(SAMPLES)
    command = [sys.executable, "-m", "pytest", "-p", "tests.hang_guard", "-p", "no:asyncio", "--timeout=1", "-rA"]
    said = subprocess.run([*command, samples], cwd=Path(__file__).parents[2], capture_output=True, text=True).stdout
    (passed,) = (line for line in said.splitlines() if line.startswith("PASSED"))
    assert passed.endswith("::test_is_starved") and len(re.findall(r"(?m)^E +Failed: Timeout", said)) == 5, said
