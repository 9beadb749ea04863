"""Putting a planned load on the field, and checking every answer."""

import math
import pickle
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.contents import Contents, Write, WrongAnswerError, check_ledger, noise
from bench.field.household import WARMING_FILES
from bench.field.site import Field
from bench.field.workload import File, Operation

_STARTING_S = 12
LONG_AGO_S = 24 * 3600


def on_device(made: Field, household: int, home: Path, job: str, *arguments: object) -> list:
    """Carries out one of household.py's jobs in a process of its own."""
    process = made.start_module(household, "bench.field.household", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return pickle.loads(process.communicate(pickle.dumps((job, str(home), *arguments)))[0])


def _in_households(made: Field, job: str, arguments: Callable[[int], tuple]) -> dict[int, list]:
    def one(n: int) -> list:
        return on_device(made, n, made.home(n), job, *arguments(n))

    with ThreadPoolExecutor(len(made.households)) as pool:
        return dict(zip(made.households, pool.map(one, made.households), strict=True))


def fill(made: Field, files: list[File]) -> None:
    """Makes the files and notes their caps. It adds a few, through which devices get their connections."""
    files += [File("document", 1, [], made.households[0]) for _ in range(WARMING_FILES)]

    def make(chosen: list[File], household_of: Callable[[File], int | None], ago_s: int) -> None:
        own = {n: [file for file in chosen if household_of(file) == n] for n in made.households}
        if any(own.values()):
            for n, caps in _in_households(made, "make", lambda n: (own[n], ago_s)).items():
                for file, cap in zip(own[n], caps, strict=True):
                    file.cap = cap

    for ago_s in LONG_AGO_S, 0:
        chosen = [file for file in files if file.is_old == bool(ago_s)]
        make(chosen, lambda file: file.maker, 2 * ago_s)
        make(chosen, lambda file: file.finisher, ago_s)


def run(
    made: Field, files: list[File], planned: list[Operation], meanwhile: Callable[[float], None] = lambda start: None
) -> list[Operation]:
    """The operations with their times and answers. `meanwhile` gets the load's start on the monotonic clock."""
    start = time.monotonic() + _STARTING_S
    with made.forgetting_pages(), ThreadPoolExecutor(1) as pool:
        beside = pool.submit(meanwhile, start)
        done = _in_households(made, "run", lambda n: (files, [o for o in planned if o.household == n], start))
        beside.result()
    return sorted((operation for own in done.values() for operation in own), key=lambda operation: operation.at_s)


def check(made: Field, files: list[File], operations: list[Operation]) -> None:
    """Reads every file that was used once more, and raises WrongAnswerError for any answer that cannot be right."""
    by_file = defaultdict(list)
    for operation in operations:
        by_file[operation.file].append(operation)
    made.slow(False)
    began, count = time.monotonic(), len(made.households)
    numbers = {n: list(by_file)[n % count :: count] for n in made.households}
    for n, answers in _in_households(made, "read_whole", lambda n: ([files[at] for at in numbers[n]],)).items():
        for number, answer in zip(numbers[n], answers, strict=True):
            file = files[number]
            last = Operation(0, n, number, False, 0, file.size, began=began, ended=time.monotonic(), answer=answer)
            reads = [o for o in by_file[number] if not (o.saves or o.error)]
            _CHECKS[file.kind](file, [o for o in by_file[number] if o.saves], [*reads, last])


def _check_large(file: File, saves: list[Operation], reads: list[Operation]) -> None:
    contents = Contents(file.size, Write(0, file.size, -math.inf, -math.inf, file.seed))
    for save in saves:
        contents.add(save.write())
    for read in reads:
        contents.check(read.offset, read.length, read.answer, read.began, read.ended)


def _check_ledger(file: File, saves: list[Operation], reads: list[Operation]) -> None:
    whole = reads[-1].answer
    check_ledger(whole, [Write(0, file.size, -math.inf, -math.inf, file.seed), *(save.write() for save in saves)])
    for read in reads:
        least = file.size + sum(save.length for save in saves if save.ended < read.began)
        if whole[read.offset :][: len(read.answer)] != read.answer or read.offset + len(read.answer) < least:
            raise WrongAnswerError("a ledger's tail was stale, or did not stay")


def _check_document(file: File, saves: list[Operation], reads: list[Operation]) -> None:
    versions = [Write(0, file.size, -math.inf, -math.inf, file.seed), *(save.write() for save in saves)]
    for read in reads:
        replaced_before = max(version.began for version in versions if version.saved < read.began)
        possible = (v for v in versions if v.saved >= replaced_before and v.began < read.ended)
        if not any(read.answer == noise(v.seed, 0, v.length) for v in possible):
            raise WrongAnswerError("a document was stale, or was never saved")


def _check_directory(file: File, saves: list[Operation], reads: list[Operation]) -> None:
    first = {f"first {n}" for n in range(file.size)}
    for read in reads:
        least = first | {save.seed.hex() for save in saves if save.ended < read.began}
        most = first | {save.seed.hex() for save in saves if save.began < read.ended}
        if not least <= set(read.answer) <= most & set(reads[-1].answer):
            raise WrongAnswerError("a listing was stale, or had a name that did not stay")


_CHECKS = {"large": _check_large, "ledger": _check_ledger, "document": _check_document, "directory": _check_directory}
