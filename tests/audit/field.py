"""The audit on home lines and hard disks: python -m tests.audit.field. bench/field/site.py makes those. Needs root."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bench.field import site
from tests.audit import __main__ as audit
from tests.audit import network, outside, recording
from tests.audit.faults import Faults
from tests.audit.record import Log


class FieldGrid(outside.Grid):
    """What faults.py needs of a grid. Commands run in the first household."""

    def __init__(self, field, folder):
        self.field, self.folder, self.stopped, self.paused, self.lies = field, folder, set(), set(), {}
        self.unused_home, self.cuts = shutil.copytree(field.home(field.households[0]), folder / "unused-home"), []
        self.ids = [json.loads(self._status(index).stdout)["id"] for index in field.servers]

    def _run_on(self, host, *arguments, data=b""):
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        process = self.field.start(host, self.field.tenfold, *arguments, **pipes)
        said = process.communicate(data, outside.HUNG_S)
        return subprocess.CompletedProcess(["tenfold", *arguments], process.returncode, *said)

    def _status(self, index):
        return self._run_on(index, "server", "status", "--json", "--dir", self.keys(index))

    @property
    def servers(self):
        return [
            {"index": index, "id": self.ids[index], "pid": self.field.running[index].pid}
            for index in self.field.servers
        ]

    def run(self, *arguments, data=b"", home=None):
        return self._run_on(self.field.households[0], *arguments, "--home", home or self.new_home(), data=data)

    def are_ready(self, indexes):
        return all(outside.each(self.field.wait_for_server, indexes))

    def start(self, *indexes):
        for index in self.stopped.intersection(indexes):
            self.field.start_server(index)
        self.stopped.difference_update(indexes)

    def cut(self, senders, receivers, how="both"):
        """Always in both directions."""

        def hosts(nodes):
            return [host for node in nodes for host in (self.field.households if node == network.DEVICES else [node])]

        for host in hosts(senders):
            self.cuts.append((host, hosts(receivers)))
            self.field.cut(*self.cuts[-1])

    def disorder(self, nodes, **percentages):
        """Left out: the field's lines lose packets at rates of their own."""

    def heal(self):
        while self.cuts:
            self.field.cut(*self.cuts.pop(), on=False)

    def keys(self, index):
        return self.field.keys(index)

    def log(self, index):
        return self.field.scratch / f"server-{index}.log"

    def disk(self, index):
        return self.field.disk(index) / "data"


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit.field", description=__doc__)
    site.add_options(parser)
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--faults", choices=("any", "three", "damage"), default="any")
    parser.set_defaults(servers=14, skew_s=0.0)
    options = parser.parse_args()
    scratch = Path(tempfile.mkdtemp(prefix="tenfold-audit-"))
    options.folder = folder = scratch / "record"
    print(f"{options.servers} servers, faults {options.faults}, seed {options.seed}, in {scratch}", flush=True)
    with site.field(options, households=3) as field:

        def step(household, verb, *arguments):
            return field.start_module(household, "tests.audit", verb, folder, "--home", grid.unused_home, *arguments)

        field.found_cooperative()
        grid, first = FieldGrid(field, scratch), field.households[0]
        assert step(first, "prepare").wait() == 0
        field.slow(True)
        with field.forgetting_pages():
            devices = [
                step(n, "record", "--seconds", options.seconds, "--seed", options.seed * 100 + n, "--devices", 6)
                for n in field.households
            ]
            time.sleep(15)
            try:
                Faults(grid, folder, options.seed, options.faults).run(options.seconds - 30)
            except AssertionError as error:
                Log(folder, "grid").finding(f"the faults ended early: {error!r}")
            assert not any(device.wait() for device in devices)
            assert step(first, "finish").wait() == 0
        log = Log(folder, "grid")
        for index, server in field.running.items():
            if server.poll() is not None:
                log.finding(f"server {index} ended by itself")
        for finding in recording.findings_in_logs(grid, folder):
            log.finding(finding)
        for index in grid.everyone:
            shutil.copy(grid.log(index), scratch)
    if not (failed := audit.check(options)):
        shutil.rmtree(scratch)
    return failed


if __name__ == "__main__":
    sys.exit(main())
