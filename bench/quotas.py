"""How much a member can store on 900 servers, and how often an honest one is refused, under each rule for quotas.

A model with the servers' own estimate: each file lands on ten neighbours of a ring, a save needs seven of them, and
every audit is current. A greedy member tries new keys until 200 in a row fail. Run: python bench/quotas.py
"""

import random
from statistics import median

from tenfold.protocol.file.accounting import grid_total
from tenfold.server.limits.audit import ALLOWANCE_FOR_CHANCE, NEAR, SAMPLE

SERVERS = 900
QUOTA_GB = 15
PATIENCE = 200


class Model:
    def __init__(self, rule, rng, samples):
        self.rule, self.rng, self.samples = rule, rng, samples
        self.used = [0.0] * SERVERS

    def accepts(self, server, size):
        own = self.used[server]
        if own + size <= QUOTA_GB * 10 / SERVERS:
            return True
        if self.rule == "fair part" or own + size > QUOTA_GB:
            return False
        if self.rule == "whole quota":
            return True
        scale, here = (SERVERS - 1) / SAMPLE, own / 10 + size
        reports = [self.used[other] for other in self.samples[server]]
        if here + grid_total(reports, scale / (1 if "no allowance" in self.rule else ALLOWANCE_FOR_CHANCE)) > QUOTA_GB:
            return False
        if self.rule == "full count" and here + scale * sum(reports) / 10 >= NEAR * QUOTA_GB:
            return here + grid_total(self.used[:server] + self.used[server + 1 :], 1) <= QUOTA_GB + 1e-9
        return True

    def save(self, size):
        first = self.rng.randrange(SERVERS)
        holders = [(first + step) % SERVERS for step in range(10)]
        if sum(self.accepts(server, size) for server in holders) < 7:
            return False
        for server in holders:
            self.used[server] += size
        return True

    def greedy_gb(self, size):
        failures = 0
        while failures < PATIENCE:
            failures = 0 if self.save(size) else failures + 1
        return sum(self.used) / 10


def main():
    rng = random.Random(1)
    samples = [rng.sample([other for other in range(SERVERS) if other != own], SAMPLE) for own in range(SERVERS)]
    print("rule                file GB   honest saves refused   greedy member's quotas")
    for rule in ("fair part", "whole quota", "audit, no allowance", "audit", "full count"):
        for size in (0.05, 0.5, 2, 4):
            members = [Model(rule, rng, samples) for _ in range(int(200 * size))]
            saves = [member.save(size) for member in members for _ in range(int(QUOTA_GB / size))]
            greedy = median(Model(rule, rng, samples).greedy_gb(size) for _ in range(3)) / QUOTA_GB
            print(f"{rule:20} {size:6} {saves.count(False) / len(saves):22.2%} {greedy:24.1f}")


if __name__ == "__main__":
    main()
