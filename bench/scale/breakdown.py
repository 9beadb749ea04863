"""The table of where the time went, from a run with `TENFOLD_TRACE`: `python -m bench.scale.breakdown TALLY FROM TO`.

FROM and TO are seconds since the load began.
"""

import sys
from pathlib import Path

import msgspec

from bench.scale.tally import Tally

_WAITS = ("save", "read", "start_lag", "limit", "phase", "claim_", "write_", "notice_", "server_")


def main(path: str, start: int, stop: int) -> None:
    tally = msgspec.msgpack.decode(Path(path).read_bytes(), type=Tally)
    totals = {name: sum(by.get(second, 0) for second in range(start, stop)) for name, by in sorted(tally.sums.items())}
    print("In ms: count, median, p90, p99")
    for name in sorted(tally.waits):
        if name.startswith(_WAITS) and (found := tally.between(name, start, stop))["count"]:
            print(f"  {name}", *(found[key] for key in ("count", "p50_ms", "p90_ms", "p99_ms")))
    for count_name, count in totals.items():
        if count and (group := count_name.removesuffix("_saves_s").removesuffix("_sampled_s")) != count_name:
            print(f"Mean ms of {group}, of which there were {count:.0f}")
            for name, total in totals.items():
                if name.startswith(f"{group}_ms_"):
                    print(f"  {name.removeprefix(f'{group}_ms_')} {total / count:.1f}")
    print("Each second")
    for name, total in totals.items():
        if "_ms_" not in name and " " not in name:
            print(f"  {name} {total / (stop - start):.2f}")
    late = {
        name.partition(" ")[2]: round(tally.totals[f"late_{name}"] / count, 3)
        for name, count in tally.totals.items()
        if name.startswith("answers_from")
    }
    print("The share of answers that were late, by machine, over the whole run:", late)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
