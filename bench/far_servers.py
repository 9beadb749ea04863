"""What it would gain to give far or stalling servers at most three slots. Computed, with the real balancer.

python -m bench.far_servers [--servers 300]
"""

import argparse
import random
import statistics
from collections import Counter

from msgspec.structs import replace

from bench.field.site import HOUSEHOLD_ONE_WAY_MS, server_lines
from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.handicaps import marked
from tenfold.protocol.membership.placement import RINGS, Group
from tenfold.protocol.membership.roster import Roster, ServerEntry

_SYNC_MS, _AWAY, _SHINGLED, _STALLED = 15, 1 / 30, 0.15, 0.05


def seventh_ms(rng, holders, lines, shingled):
    """Of one synced round. A lost packet costs another round trip."""

    def answer_ms(key):
        trip_ms = 2 * (lines[key].one_way_ms + HOUSEHOLD_ONE_WAY_MS)
        is_out = rng.random() < _AWAY + _STALLED * (key in shingled)
        return 3000 if is_out else _SYNC_MS + trip_ms * (1 + (rng.random() < 2 * lines[key].loss_percent / 100))

    return sorted(map(answer_ms, holders))[6]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    rng = random.Random(options.seed)
    servers = tuple(ServerEntry(rng.randbytes(32), f"s{n}:1", 3 << 40, f"z{n}", spot=n) for n in range(options.servers))
    keys = [server.key for server in servers]
    lines = dict(zip(keys, server_lines(rng, len(keys)), strict=True))
    elsewhere = dict(zip(keys, server_lines(rng, len(keys)), strict=True))
    shingled = {key for key in keys if rng.random() < _SHINGLED}
    far, farthest = ({key for key in keys if lines[key].one_way_ms > least_ms} for least_ms in (32, 100))
    for name, chosen in {"none": (), "farthest": farthest, "stalling": shingled, "far": far}.items():
        roster = balanced(replace(Roster(bytes(32), 1, servers, rings=RINGS), servers=marked(servers, "far", chosen)))
        placement = roster.placement
        tens = [placement.councillors(group)[:10] for group in Group(0, 0).at(placement.bits)]
        slots, cells = Counter(key for ten in tens for key in ten), []
        for seen in lines, elsewhere:
            waits = statistics.quantiles(
                (seventh_ms(rng, rng.choice(tens), seen, shingled) for _ in range(30000)), n=100
            )
            cells.append(f"{waits[49]:.0f} / {waits[89]:.0f} / {waits[98]:.0f}")
        fullest = max(slots.values()) / statistics.mean(slots[key] for key in keys)
        print(f"{name:9} p50 / p90 / p99 ms: {cells[0]}; from elsewhere: {cells[1]}; fullest disk {fullest:.2f}")


if __name__ == "__main__":
    main()
