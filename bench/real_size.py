#!/usr/bin/env python3
"""The whole cooperative by simulation: how its disks fill, a repair storm, and a year of ordinary losses. Prints JSON.

Placement, the choice of stand-ins, the time that absent holders are given and the order of repair are the product's
own code. The rest is a model. Each group's files are stood for by a few samples of the mean size, and links have
fixed rates. Members are always active. That shows in how fast a server fetches beside them, which
`python -m bench.field refill` measures, and in how much of an uplink is left for records, which is assumed.
"""

import argparse
import heapq
import json
import math
import random
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import groupby

from msgspec.structs import replace

from tenfold.config.units import parse_rate, parse_size
from tenfold.format.chunks import CHUNK_BYTES, NEEDED_SHARES, RECORD_BYTES, TOTAL_SHARES
from tenfold.protocol.file import danger
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.membership import succession
from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.placement import RINGS, Group
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.membership.silence import ABSENT_TICKS, TICK_S
from tenfold.protocol.membership.view import Tenure, Term, View
from tenfold.protocol.wire.group_messages import Seen
from tenfold.server.repair import service

NOTICED_S = ABSENT_TICKS * TICK_S + 2 * service.TICK_S
YEAR_S = 365 * 86400
ORDERS = ("danger and backlog", "danger", "danger, first come at the sources", "fewest shares", "none")
_PRESENT = Seen(0, 0, 0, 0, 0, None)
_TURNS = 12
"""In one step a server's uplink is handed out in this many portions."""


@dataclass(slots=True, eq=False)
class Task:
    rank: int
    start_s: float
    sources: list[bytes]
    """The servers that have a share of this sample. All its tasks have the same list."""
    left_bytes: float
    """From each of three sources."""
    key: bytes
    fellows: list["Task"]
    """The unfinished tasks of its sample, itself among them."""


class Cooperative:
    def __init__(self, options: argparse.Namespace) -> None:
        rng = random.Random(options.seed)
        sizes = [options.disk * rng.uniform(1 - options.unequal, 1 + options.unequal) for _ in range(options.servers)]
        entries = [ServerEntry(spot.to_bytes(32), "", int(size), "", spot=spot) for spot, size in enumerate(sizes)]
        self.roster = Roster(bytes(32), 1, tuple(entries), rings=1 if options.one_ring else RINGS)
        self.roster = self.roster if options.one_ring else balanced(self.roster)
        self.keys = [entry.key for entry in entries]
        self.views = {group: View.first(self.roster, group) for group in Group(0, 0).at(self.roster.placement.bits)}
        self.files_per_group = options.files / len(self.views)
        self.share_bytes = self.files_per_group * options.size * RECORD_BYTES / CHUNK_BYTES
        """One share of every file in a group."""

    def fill(self, holders: list[bytes]) -> dict[str, float]:
        by_key = self.roster.by_key
        used = sorted(count * self.share_bytes / by_key[key].capacity_bytes for key, count in Counter(holders).items())
        figures = {"least": used[0], "median": statistics.median(used), "p99": used[len(used) * 99 // 100]}
        figures |= {"most": used[-1], "share_of_servers_over_full": sum(part > 1 for part in used) / len(used)}
        return {name: round(value, 3) for name, value in figures.items()}

    def replace_lost(self, lost: set[bytes], rng: random.Random) -> dict[Group, View]:
        """Each group's holders once its vacancies are filled, and stand-ins that took too much have been relieved."""
        views = dict(rng.sample(list(self.views.items()), len(self.views)))
        slots = Counter(key for view in views.values() for key in view.servers)
        moved = True
        while moved:
            moved = False
            for group, view in views.items():
                council = self.roster.placement.council(group)
                rooms = {server.key: server.capacity_bytes / self.share_bytes - slots[server.key] for server in council}
                answers = {key: replace(_PRESENT, room=succession.room(rooms[key])) for key in rooms if key not in lost}
                vacant = [slot for slot, key in enumerate(view.servers) if key in lost]
                if TOTAL_SHARES - len(vacant) >= NEEDED_SHARES:
                    for slot, key, _ in succession.plan(view, council, answers, vacant, {}):
                        slots.update({key: 1, view.servers[slot]: -1})
                        tenure, moved = Tenure(view.holders[slot].number + 1, key), True
                        views[group] = views[group].with_bid(slot, Term(tenure)).with_holder(slot, tenure)
        return views


class Storm:
    def __init__(self, grid: Cooperative, lost: set[bytes], order: str, options: argparse.Namespace) -> None:
        self.samples: list[list[bytes]] = []
        self.holders: list[bytes] = []
        self.moved_bytes = 0.0
        self._queues: dict[bytes, list[Task]] = defaultdict(list)
        self._options = options
        self._by_rank = order not in ("danger, first come at the sources", "none")
        self._by_backlog = order == "danger and backlog"
        self._weight = grid.files_per_group / options.samples
        rng = random.Random(options.seed)
        for group, view in grid.replace_lost(lost, rng).items():
            before = grid.views[group].servers
            live = [key for key in before if key not in lost]
            stand_ins = {slot: key for slot, key in enumerate(view.servers) if key != before[slot]}
            self.holders += [*live, *stand_ins.values()]
            away = TOTAL_SHARES - len(live)
            start_s = max(NOTICED_S, succession.grace_s(away) + 2 * service.TICK_S)
            start_s += danger.patience_s(away, grid.files_per_group)
            start_s += NOTICED_S * (len(live) < READ_QUORUM)  # Spare copies, since nobody can be admitted.
            for _ in range(options.samples):
                index, sources, tasks = rng.randbytes(32), live.copy(), list[Task]()
                self.samples.append(sources)
                for slot, key in stand_ins.items():
                    rank = danger.rank(index, slot, len(live), stand_ins if order.startswith("danger") else ())
                    size = grid.share_bytes / options.samples
                    tasks.append(Task(rank * (order != "none"), start_s, sources, size, key, tasks))
                    self._queues[key].append(tasks[-1])
        for queue in self._queues.values():
            queue.sort(key=lambda task: task.rank)

    def run(self, step_s: float, until_s: float = math.inf) -> dict[float, Counter[int]]:
        """Samples by their number of shares, after each step."""
        timeline, now_s = {0.0: Counter(map(len, self.samples))}, 0.0
        while any(self._queues.values()) and now_s < until_s:
            self._step(now_s, step_s)
            now_s += step_s
            timeline[now_s] = Counter(map(len, self.samples))
        return timeline

    def files(self, counts: Counter[int]) -> dict[int, int]:
        return {shares: round(count * self._weight) for shares, count in sorted(counts.items())}

    def _step(self, now_s: float, step_s: float) -> None:
        """Sources serve the lowest rank first, and equal ranks in turn. Each request goes to the three least busy."""
        up: dict[bytes, float] = defaultdict(lambda: self._options.uplink * self._options.spare * step_s)
        down = dict.fromkeys(self._queues, self._options.intake * step_s / NEEDED_SHARES)
        portion = self._options.uplink * step_s / _TURNS
        backlogs = {
            key: sum(task.left_bytes for task in queue) * self._by_backlog for key, queue in self._queues.items()
        }
        turns = [(0, 0, key) for key in self._queues]
        heapq.heapify(turns)
        while turns:
            rank, turn, key = heapq.heappop(turns)
            queue = self._queues[key]
            at = next((at for at, task in enumerate(queue) if task.start_s <= now_s), None)
            if at is None:
                continue
            task = queue[at]
            if self._by_rank and (due := danger.turn_at_source(task.rank, backlogs[key])) != rank:
                heapq.heappush(turns, (due, turn, key))
                continue
            sources = heapq.nlargest(NEEDED_SHARES, task.sources, key=up.__getitem__)
            amount = min(portion, task.left_bytes, down[key], up[sources[-1]])
            if receivers := self._receivers(task, now_s) if up[key] > 1 else []:
                amount = min(amount, up[key] / len(receivers), *(one.left_bytes for one in receivers))
            if amount < 1e-6:
                continue
            for source in sources:
                up[source] -= amount
            down[key] -= amount
            up[key] -= amount * len(receivers)
            self.moved_bytes += (NEEDED_SHARES + len(receivers)) * amount
            for one in task, *receivers:
                one.left_bytes -= amount
                if one.left_bytes < 1e-3:
                    self._queues[one.key].remove(one)
                    one.fellows.remove(one)
                    one.sources.append(one.key)
            heapq.heappush(turns, (rank, turn + 1, key))

    def _receivers(self, task: Task, now_s: float) -> list[Task]:
        """Those to whom the server passes their shares on, if its uplink has room."""
        if self._options.alone or task.rank < danger.SAVABLE:
            return []
        return [one for one in task.fellows if one is not task and one.start_s <= now_s]


def storm(grid: Cooperative, lost: set[bytes], order: str, options: argparse.Namespace) -> dict[str, object]:
    model = Storm(grid, lost, order, options)
    timeline = model.run(options.step, options.until)
    floors = {at_s: min(shares for shares in counts if shares >= NEEDED_SHARES) for at_s, counts in timeline.items()}
    reached = {shares: next(times)[0] for shares, times in groupby(floors.items(), key=lambda entry: entry[1])}
    blocked = sum(
        n for counts in timeline.values() for shares, n in model.files(counts).items() if shares < WRITE_QUORUM
    )
    shown = options.show or [hours * 3600 for hours in (0, 1, 2, 4, 8, 16, 24, 48, 96, 144, 192, 240, 336)]
    return {
        "order": order,
        "hours_until_all_have": {shares: round(at_s / 3600, 2) for shares, at_s in reached.items()},
        "file_hours_below_seven": round(blocked * options.step / 3600),
        "moved_bytes": round(model.moved_bytes),
        "fill_after": grid.fill(model.holders),
        "files_by_shares_at_s": {at_s: model.files(timeline[at_s]) for at_s in shown if at_s in timeline},
    }


def losses_in_storms(grid: Cooperative, count: int, options: argparse.Namespace) -> dict[str, float]:
    """A group's files share their holders, so a storm loses either none or a whole group's."""
    rng = random.Random(options.seed)
    masks = [sum(1 << int.from_bytes(key) for key in view.servers) for view in grid.views.values()]
    groups = []
    for _ in range(options.storms):
        lost = sum(1 << spot for spot in rng.sample(range(len(grid.keys)), count))
        groups.append(sum((mask & lost).bit_count() > TOTAL_SHARES - NEEDED_SHARES for mask in masks))
    return {
        "share_of_storms_that_lose_files": sum(map(bool, groups)) / len(groups),
        "mean_files_lost": round(statistics.mean(groups) * grid.files_per_group),
        "most_files_lost": round(max(groups) * grid.files_per_group),
    }


def year(grid: Cooperative, options: argparse.Namespace) -> dict[str, object]:
    """Servers die at random. A slot counts as empty until the last of a lone lost server's shares is rebuilt."""
    rng = random.Random(options.seed)
    alone = [Storm(grid, {key}, ORDERS[0], options) for key in rng.sample(grid.keys, 3)]
    rebuild_s = max(max(model.run(options.step)) for model in alone)
    groups_of = defaultdict(list)
    for view in grid.views.values():
        for key in view.servers:
            groups_of[key].append(view.servers)
    back_at: dict[bytes, float] = {}
    fewest = Counter[int]()
    for number in range(options.years):
        now_s, least = number * YEAR_S, TOTAL_SHARES
        while (now_s := now_s + rng.expovariate(options.deaths * len(grid.keys) / YEAR_S)) < (number + 1) * YEAR_S:
            back_at[key := rng.choice(grid.keys)] = now_s + rebuild_s
            shares = (sum(back_at.get(other, 0) <= now_s for other in holders) for holders in groups_of[key])
            least = min(least, *shares)
        fewest[least] += 1
    fatal = TOTAL_SHARES - NEEDED_SHARES
    chance = math.comb(TOTAL_SHARES - 1, fatal) * (options.deaths * rebuild_s / YEAR_S) ** fatal
    return {
        "hours_to_rebuild_one_server": round(rebuild_s / 3600, 1),
        "bytes_moved_for_one_server": round(statistics.mean(model.moved_bytes for model in alone)),
        "years_by_fewest_shares_of_any_file": dict(sorted(fewest.items())),
        "expected_files_lost": options.files * TOTAL_SHARES * options.deaths * chance,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("parts", nargs="*", default=["fill", "storm", "losses", "year"], help="of: fill storm losses year")
    add("--servers", type=int, default=900)
    add("--files", type=int, default=20_000_000)
    add("--size", type=parse_size, default=30_000_000, help="a file's mean; 30 MB fills four fifths of the disks")
    add("--disk", type=parse_size, default=3 * 10**12)
    add("--unequal", type=float, default=0.0, help="disks differ from the mean by up to this part of it")
    add("--one-ring", action="store_true", help="the placement of a grid that release 0.1.0 founded, unbalanced")
    add("--uplink", type=parse_rate, default=2_500_000)
    add("--spare", type=float, default=0.8, help="the part of an uplink that carries records beside members")
    add("--intake", type=parse_rate, default=5_800_000, help="the most that a server fetches beside members")
    add("--alone", action="store_true", help="no share is passed on")
    add("--lost", type=int, nargs="+", help="servers' numbers; by default a random 15%%")
    add("--orders", nargs="+", choices=ORDERS, default=ORDERS[:1])
    add("--samples", type=int, default=32, help="for each group")
    add("--step", type=float, default=900.0, help="seconds")
    add("--until", type=float, default=math.inf, help="seconds")
    add("--show", type=float, nargs="+", help="the seconds at which to print the files by shares")
    add("--storms", type=int, default=20_000)
    add("--deaths", type=float, default=0.2, help="for each server and year")
    add("--years", type=int, default=200)
    add("--seed", type=int, default=0)
    options = parser.parse_args()
    grid = Cooperative(options)
    spots = options.lost or random.Random(options.seed).sample(range(options.servers), round(0.15 * options.servers))
    if "fill" in options.parts:
        holders = [key for view in grid.views.values() for key in view.servers]
        print(json.dumps({"groups": len(grid.views), "fill": grid.fill(holders)}), flush=True)
    for order in options.orders if "storm" in options.parts else ():
        print(json.dumps(storm(grid, {grid.keys[spot] for spot in spots}, order, options)), flush=True)
    if "losses" in options.parts:
        print(json.dumps(losses_in_storms(grid, len(spots), options)), flush=True)
    if "year" in options.parts:
        print(json.dumps(year(grid, options)))


if __name__ == "__main__":
    main()
