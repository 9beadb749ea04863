"""A log that nobody reads holds nothing up."""

import json
import subprocess
import sys

FLOOD = """
import logging, sys
from tenfold.server.logs import log_to_stderr
log_to_stderr()
for number in range(20_000):
    logging.info("a line", extra={"number": number})
print("went on", flush=True)
for _ in sys.stdin:
    logging.info("later")
"""


def test_a_full_pipe_costs_only_lines_and_the_log_says_how_many():
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", FLOOD], text=True, **pipes) as process:
        assert process.stdout.readline() == "went on\n"
        lines = [json.loads(process.stderr.readline()) for _ in range(4000)]
        print(file=process.stdin, flush=True)
        while lines[-1]["event"] != "later":
            lines.append(json.loads(process.stderr.readline()))
        process.stdin.close()
    numbers = [line["number"] for line in lines[:-1]]
    assert numbers == sorted(numbers) and len(numbers) < 20_000
    assert len(numbers) + sum(line.get("lines_dropped", 0) for line in lines) == 20_000


def test_nor_does_it_keep_the_process_from_ending():
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", FLOOD], **pipes) as process:
        assert process.wait() == 0
