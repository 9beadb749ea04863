"""Search the membership protocol for a stale read, with all its rules or with each left out in turn."""

import argparse
import resource
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from model import changes, doubts, protocol, reaches, recalls
from model.schedules import councillors_forget
from model.search import exhaust, wander
from model.setups import FULL, LARGER, SMALL

MEMORY_BYTES = 4 << 30
SETUPS = SMALL | FULL | LARGER
SCRIPTED = "councillors forget"
DOUBTS = {
    "merged doubts": partial(doubts.exhaust_doubts, 2, room=0, forgetful=2),
    "doubts and a liar": partial(doubts.exhaust_doubts, 3, liar=True),
    "inherited doubts": partial(doubts.exhaust_doubts, 3, losses=1),
}
CHANGES = "absent servers"
REACHES = "returning disks"
RECALLS = "former holders"
NAMES = [SCRIPTED, *DOUBTS, CHANGES, REACHES, RECALLS, *SETUPS]
RULES = protocol.RULES | doubts.RULES | changes.RULES | reaches.RULES | recalls.RULES


def search(name, schedules, without=""):
    if name == SCRIPTED:
        return councillors_forget(without, hasty=without == "margin")
    if name == CHANGES:
        return changes.exhaust_changes(without)
    if name == REACHES:
        return reaches.exhaust_reaches(without)
    if name == RECALLS:
        return recalls.exhaust_recalls(without)
    if name in DOUBTS:
        return DOUBTS[name](without)
    setup = SETUPS[name]._replace(without=without)
    return wander(setup, range(schedules)) if name in FULL else exhaust(setup)


def break_rule(rule, names, schedules):
    for name in names:
        if (name == SCRIPTED and rule not in ("steady", "margin")) or (name in DOUBTS) != (rule in doubts.RULES):
            continue
        apart = {CHANGES: changes, REACHES: reaches, RECALLS: recalls}
        if any((name == own) != (rule in model.RULES) for own, model in apart.items()):
            continue
        if (result := search(name, schedules, rule)).failure:
            return f"{result.failure} in {name!r}, {len(result.trace)} steps"
    return "nothing breaks"


def main():
    parser = argparse.ArgumentParser(prog="python -m model", description=__doc__)
    parser.add_argument("setups", nargs="*", metavar="SETUP", help=f"default: all of {', '.join(NAMES)}")
    parser.add_argument("--schedules", type=int, default=2000, help="for each full-size setup")
    parser.add_argument("--remove", nargs="*", choices=RULES, metavar="RULE", help="leave out each of these, or of all")
    parser.add_argument("--jobs", type=int, default=2, help="processes, each capped at 4 GiB")
    args = parser.parse_args()
    if unknown := set(args.setups) - set(NAMES):
        parser.error(f"no setup is named {min(unknown)!r}")
    names = args.setups or NAMES
    resource.setrlimit(resource.RLIMIT_AS, (MEMORY_BYTES, MEMORY_BYTES))
    with ProcessPoolExecutor(args.jobs) as pool:
        if args.remove is not None:
            rules = args.remove or list(RULES)
            outcomes = pool.map(partial(break_rule, names=names, schedules=args.schedules), rules)
            for rule, outcome in zip(rules, outcomes, strict=True):
                print(f"without {rule:16} {outcome}", flush=True)
            return 0
        failed = False
        for name, result in zip(names, pool.map(partial(search, schedules=args.schedules), names), strict=True):
            unit = "schedules" if name in (*FULL, SCRIPTED, CHANGES, RECALLS) else "states"
            print(f"{name:24} {result.count:10,} {unit}, {result.saves:,} saved: {result.failure or 'ok'}", flush=True)
            print(*(f"    {step}\n" for step in result.trace), sep="", end="")
            failed |= bool(result.failure)
        return int(failed)


if __name__ == "__main__":
    sys.exit(main())
