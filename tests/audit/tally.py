"""For scripts that keep several devices at work while servers fail: the faults, and what became of each edit."""

import itertools
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tenfold
from tests.audit import contents, recording
from tests.audit.faults import Faults
from tests.audit.record import FILES

DONE, NOT_APPLIED, UNKNOWN = "done", "not applied", "unknown"


def amid_outages(grid, cap, random, workers, seconds=60):
    """Runs each worker in a thread, for ten calm seconds and then amid faults. It is given a function: is it over?"""

    def inject():
        time.sleep(10)
        Faults(grid, folder, seed, "outages").run(seconds)

    folder, seed = grid.folder / "record", random.random()
    folder.mkdir(exist_ok=True)
    (folder / FILES).write_text(json.dumps({"aim": cap}))
    with ThreadPoolExecutor(1 + len(workers)) as threads:
        faults = threads.submit(inject)
        for task in [faults, *[threads.submit(worker, faults.done) for worker in workers]]:
            task.result()
    assert not (findings := list(recording.findings_in_logs(grid, folder))), findings


def outcome_of(function, *arguments, **options):
    """For a call of the API or on a mount, or a command. An error on a mount does not say what was applied."""
    try:
        code = getattr(result := function(*arguments, **options), "returncode", 0)
    except (tenfold.UnavailableError, tenfold.RefusedError, tenfold.BadInputError) as error:
        return NOT_APPLIED, repr(error)
    except (tenfold.OutcomeUnknownError, OSError) as error:
        return UNKNOWN, repr(error)
    assert code in (0, 2, 3, 4, 5), result.stderr
    return (DONE, "") if not code else (UNKNOWN if code == 5 else NOT_APPLIED, result.stderr.decode())


def succeeds(function, *arguments, **options):
    return outcome_of(function, *arguments, **options)[0] == DONE


class Tally:
    """Each edit adds records that name it."""

    def __init__(self):
        self.endings, self._numbers = {}, itertools.count()

    def add(self, way, function, records=1):
        """Calls `function(data)`."""
        name = f"{way}-{next(self._numbers)}"
        data = b"".join(contents.record(f"{name}/{part}") for part in range(records))
        started = time.time()
        outcome, note = outcome_of(function, data)
        self.endings[name] = (outcome, records, f"{started:.3f} to {time.time():.3f} {note}")
        return outcome

    def check(self, watch, files):
        """The files' contents together must have each confirmed edit once, no failed one, and no part of any."""
        found = Counter(name for data in files for name in contents.names_in("ledger", data))
        edits = Counter(name.partition("/")[0] for name in found)
        outcomes = Counter((name.rpartition("-")[0], ending[0]) for name, ending in self.endings.items())
        watch.lines.append(", ".join(f"{way} {outcome} {count}" for (way, outcome), count in sorted(outcomes.items())))
        assert not (invented := edits.keys() - self.endings.keys()), f"invented: {invented}"
        assert not (twice := [name for name, count in found.items() if count > 1]), f"twice: {twice[:5]}"
        wrong = [
            (name, edits[name], outcome, note)
            for name, (outcome, records, note) in self.endings.items()
            if edits[name] not in {DONE: [records], NOT_APPLIED: [0], UNKNOWN: [0, records]}[outcome]
        ]
        assert not wrong, f"{len(wrong)} edits, with the records found of each: {wrong[:5]}"
        assert all(outcomes[way, DONE] for way, _ in outcomes), "a way had no edit confirmed"
