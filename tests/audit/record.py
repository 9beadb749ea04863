"""What was sent and what came back: one JSON-lines file for each process, all in one folder.

An operation has a line when it starts and another when it ends, so one whose device was killed is there too.
"""

import json
import math
import os
import time
from dataclasses import dataclass, field

FILES = "files.json"
FAR_WAYS = ("far", "sharer")
_SHARED_DIGITS = 32
"""Of a version. In one that only settled a failed edit, release 0.4.0 gives other digits after these."""


@dataclass
class Operation:
    name: str
    action: str
    """write, read, follow, watch, history, check, repair; a finding; or a fault.

    Faults are forget (an old or empty disk), rot, lie, tamper (with a device folder) and fault. A narrow is a spell in
    which more than three servers may be harmed.
    """
    file: str = ""
    way: str = ""
    start: float = 0
    end: float = math.inf
    outcome: str = "unknown"
    """done, unavailable, refused, conflict, unknown, or "wrong" for an ending that the manual does not allow."""
    settled: bool = False
    """The product itself reported the outcome, so the edit cannot still be on its way."""
    calm: str = ""
    """For operations after the last fault, their step."""
    cell: int | None = None
    names: list = field(default_factory=list)
    sequence: int | None = None
    version: str | None = None
    versions: list = field(default_factory=list)
    is_complete: bool = False
    """Whether `versions` goes back to the oldest that history listed."""
    health: dict | None = None
    server: str = ""
    note: str = ""

    @property
    def process(self):
        return self.name.rpartition("-")[0]

    @property
    def turn(self):
        """Its place among the calls of its process."""
        return int(self.name.rpartition("-")[2])


class Log:
    def __init__(self, folder, name):
        self.name, self.count = f"{name}-{os.urandom(3).hex()}", 0
        self.descriptor = os.open(folder / f"{self.name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def begin(self, action, **fields):
        self.count += 1
        name = f"{self.name}-{self.count}"
        self._write({"name": name, "action": action, "start": time.time(), **fields})
        return name

    def end(self, name, outcome="done", **fields):
        self._write({"name": name, "outcome": outcome, "end": time.time(), **fields})

    def finding(self, note):
        self.end(self.begin("finding", note=note), "wrong")

    def _write(self, fields):
        os.write(self.descriptor, json.dumps(fields).encode() + b"\n")


def files_of(folder):
    """Caps by name. A name is a kind and a number, such as ledger-0."""
    return json.loads((folder / FILES).read_text())


def kind_of(file):
    return file.partition("-")[0]


def load(folder):
    """A ledger's read leaves out the `same` records with which its process's last one began."""
    operations = {}
    for path in sorted(folder.rglob("*.jsonl")):
        last = {}
        for line in path.read_text().split("\n")[:-1]:
            fields = json.loads(line)
            if "action" in fields:
                operations[fields["name"]] = Operation(**fields)
                continue
            operation = operations[fields["name"]]
            if "same" in fields:
                earlier = last.get(operation.file, [])[: fields.pop("same")]
                last[operation.file] = fields["names"] = earlier + fields["names"]
            for stamp in fields, *([health, *health["servers"]] if (health := fields.get("health")) else ()):
                if stamp.get("version"):
                    stamp["version"] = stamp["version"][:_SHARED_DIGITS]
            for listed in fields.get("versions", ()):
                listed[0] = listed[0][:_SHARED_DIGITS]
            vars(operation).update(fields)
    return sorted(operations.values(), key=lambda operation: operation.start)
