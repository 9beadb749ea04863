"""The commands that work on trees, on a home line: cp -r up, again and down, rm -r, and single changes to names."""

import random
import statistics
import time

from bench.field.rows.programs import Desk, for_each, same_tree
from bench.field.site import field


def add_options(parser):
    parser.add_argument("--scale", type=float, default=1, help="multiplies the tree's 1,400 files")


class Terminal(Desk):
    """A household that only runs commands."""

    def __init__(self, made, options):
        self.made, self.scale, self.rng = made, options.scale, random.Random(options.seed)
        self.household = made.households[0]
        self.cap = self.made.as_member(self.household, "mkdir").strip()

    def command(self, *arguments):
        return self.timed(self.made.as_member, self.household, *arguments)

    def seconds(self, *arguments):
        started_at = time.perf_counter()
        self.made.as_member(self.household, *arguments)
        return time.perf_counter() - started_at


def measure(options):
    with field(options, 1) as made:
        made.found_cooperative()
        desk = Terminal(made, options)
        tree, count = desk.tree(1400)
        there, back = f"{desk.cap}/{tree.name}", made.scratch / "back"
        back.mkdir()
        results = {
            "cp -r up": desk.command("cp", "-r", tree, desk.cap),
            "cp -r up, unchanged": desk.command("cp", "-r", tree, desk.cap),
            "cp -r down": desk.command("cp", "-r", there, back),
            "cp -r down, unchanged": desk.command("cp", "-r", there, back),
            "rm -r": desk.command("rm", "-r", there),
        }
        same_tree(desk, tree, back / tree.name)
        made.slow(True)
        small = next(path for path in sorted(tree.rglob("*.txt")) if path.stat().st_size < 4096)
        steps = {
            "mkdir": ["mkdir", f"{desk.cap}/d"],
            "put": ["put", small, f"{desk.cap}/a"],
            "mv within": ["mv", f"{desk.cap}/a", f"{desk.cap}/b"],
            "mv between": ["mv", f"{desk.cap}/b", f"{desk.cap}/d/c"],
            "rm": ["rm", f"{desk.cap}/d/c"],
            "rm a directory": ["rm", f"{desk.cap}/d"],
        }
        rounds = [{name: desk.seconds(*command) for name, command in steps.items()} for _ in range(5)]
        single = {name: round(statistics.median(times[name] for times in rounds), 2) for name in steps}
        return {name: for_each(figures, count) for name, figures in results.items()} | {"one command, s": single}
