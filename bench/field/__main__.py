"""Benchmarks in the field: real servers on modelled home lines and hard disks. Each prints JSON.

Every module in rows/ is a command, with `add_options(parser)` and `measure(options)`.
"""

import argparse
import importlib
import json
from pathlib import Path

from bench.field import site

parser = argparse.ArgumentParser("python -m bench.field", description=__doc__)
commands = parser.add_subparsers(required=True)
for path in sorted((Path(__file__).parent / "rows").glob("*.py")):
    row = importlib.import_module(f"bench.field.rows.{path.stem}")
    command = commands.add_parser(path.stem.replace("_", "-"), help=row.__doc__.partition("\n")[0].replace("%", "%%"))
    command.set_defaults(measure=row.measure)
    site.add_options(command)
    row.add_options(command)
options = parser.parse_args()
for name, figures in options.measure(options).items():
    print(json.dumps({name: figures}))
