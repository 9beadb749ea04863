"""Pools runs of `peak --keep FILE`, since the floor differs widely between seeds: python -m bench.field.pool FILE..."""

import json
import pickle
import sys
from collections import defaultdict
from pathlib import Path

from bench.field.rows.peak import against, rows
from bench.figures import summary

floor_waits, chosen = [], defaultdict(list)
for name in sys.argv[1:]:
    waits, files, operations = pickle.loads(Path(name).read_bytes())
    floor_waits += waits
    for row, own in rows(files, operations).items():
        chosen[row] += own
floor_figures = summary(floor_waits)
print(json.dumps({"floor": {name: round(floor_figures[name], 1) for name in ("p50_ms", "p90_ms", "p99_ms")}}))
for row, operations in chosen.items():
    if operations:
        print(json.dumps({row: against(floor_figures, operations)}))
