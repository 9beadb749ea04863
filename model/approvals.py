"""A thief with the keeper's key, against the rules of approvals. Run it with `python -m model.approvals`.

The thief signs a long run of rosters, each a few random edits of the last that a server took, and one server is
offered them all. The edits keep none of the bookkeeping that an honest keeper does. The thief also has an approval that
the trustees signed long ago, one that the server has yet to see, the signatures of two of them, and
trustees of their own.

The thief wins by ever having had more than three servers under their control or out of the grid, by splitting the
groups, by switching a feature off, by naming other founders, or by letting a key that they can derive sign for a later
generation.
"""

import random
from contextlib import nullcontext, suppress
from unittest import mock

from msgspec.structs import replace

from model.keepers import FIRST, naming, signer
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership import approvals
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.approvals import Approval, Consent
from tenfold.protocol.membership.roster import Roster, ServerEntry, ServerKeys
from tenfold.protocol.membership.takeover import with_key
from tenfold.protocol.wire.features import FEATURES

LIMIT = 3


def consented(approval, names):
    consents = (Consent(signer(name).key, signer(name).sign("approval", approval.digest)) for name in names.split())
    return replace(approval, consents=tuple(consents))


def entry(name, spot):
    return ServerEntry(signer(name).key, f"h:{spot}", 1, "", str(name), spot)


def honest_grid():
    """Its roster, and an approval from before the keeper retired a server and put the servers' own keys in force."""
    first = naming("t", Roster(FIRST.key, 1, tuple(entry(at, at) for at in range(13)), features=tuple(FEATURES)))
    first = Approval.of(first).put_in(first)
    old = consented(Approval.of(first.amended()), "t0 t1 t2")
    own = [with_key(one, key := signer(f"own {one.name}").key, first.serial + 1, key) for one in first.servers]
    roster = first.amended(servers=(replace(own[0], retired=True), *own[1:])).amended()
    return consented(Approval.of(roster), "t0 t1 t2").put_in(roster), old


START, OLD = honest_grid()
NEW = consented(Approval.of(START.amended()), "t0 t1 t2")


def edited(roster, rng):
    at, thief = rng.randrange(len(roster.servers)), signer(f"thief {rng.randrange(8)}").key
    server = roster.servers[at]
    was = START.by_key.get(server.key, server)

    def put(new, **changes):
        return replace(roster, servers=(*roster.servers[:at], *new, *roster.servers[at + 1 :]), **changes)

    def ends(end):
        return {key: value for key, value in (roster.ends | {server.key: end}).items() if value}

    edits = [
        lambda: put([server, entry(f"thief {rng.randrange(8)}", rng.randrange(30))]),
        lambda: put([]),
        lambda: put([with_key(server, thief, roster.serial, rng.choice([None, thief]))]),
        lambda: put([replace(server, keys=ServerKeys(0, ((roster.serial, thief),), thief))]),
        lambda: put([replace(server, keys=ServerKeys())]),
        lambda: put([replace(server, keys=replace(was.keys, later=((roster.serial, was.signing_key),)))]),
        lambda: put([replace(server, retired=True)], ends=ends(roster.serial)),
        lambda: replace(roster, revoked=(*roster.revoked, server.key)),
        lambda: put([was], revoked=(*(roster.barred - {server.key}),), ends=ends(START.ends.get(server.key))),
        lambda: replace(roster, least_bits=roster.placement.bits + 1),
        lambda: replace(roster, features=roster.features[1:]),
        lambda: replace(roster, sections={}),
        lambda: OLD.put_in(roster),
        lambda: NEW.put_in(roster),
        lambda: replace(roster, founders=roster.founders[1:]),
        lambda: consented(Approval.of(roster), rng.choice(["", "t0 t1 t1", "t0 t1 first x0"])).put_in(roster),
    ]
    return rng.choice(edits)()


def harmed(roster):
    """The servers that the thief controls, or that no longer serve, judged without the rules under test."""
    return {
        key
        for key in {*roster.by_key, *START.by_key}
        if (now := roster.by_key.get(key)) is None
        or (was := START.by_key.get(key)) is None
        or (now.signing_key, now.retired, key in roster.barred) != (was.signing_key, was.retired, False)
    }


def failure(roster, ever):
    if len(ever) > LIMIT:
        return f"{len(ever)} servers have been harmed"
    if roster.placement.bits > START.placement.bits or not {*START.features} <= {*roster.features}:
        return "the groups have split, or a feature is off"
    if roster.founders != START.founders:
        return "the founders have changed"
    for key, was in START.by_key.items():
        if key not in ever and roster.by_key[key].keys_for(START.serial) != [was.signing_key]:
            return "the key of an invitation signs again"
    return ""


def run(seed, steps=60):
    """Returns the failure, if any, and how many rosters the server took."""
    rng, book, ever, taken = random.Random(seed), AddressBook(START), set(), 0
    for _ in range(steps):
        roster = replace(book.roster, serial=book.roster.serial + 1, ancestors=tuple(book.roster.line))
        for _ in range(rng.choice((1, 1, 2, 3))):
            roster = edited(roster, rng)
        with suppress(Refusal):
            taken += book.take_roster(roster.sign(FIRST))
        ever |= harmed(book.roster)
        if found := failure(book.roster, ever):
            return found, taken
    return "", taken


RULES = {
    "at most three": lambda: mock.patch.object(approvals, "MOST_CHANGED", LIMIT + 1),
    "nothing is undone": lambda: mock.patch.object(approvals, "_undoes_something", lambda *_: False),
    "the past stays": lambda: mock.patch.object(approvals, "_changes_the_past", lambda *_: False),
    "three trustees": lambda: mock.patch.object(approvals, "QUORUM", 2),
}


def any_failure(without=None, seeds=range(60)):
    with RULES[without]() if without else nullcontext():
        return next(filter(None, (run(seed)[0] for seed in seeds)), "")


if __name__ == "__main__":
    results = [run(seed) for seed in range(1000)]
    print(f"{sum(taken for _, taken in results)} rosters taken; failures: {[one for one, _ in results if one]}")
    for rule in RULES:
        print(f"without '{rule}': {any_failure(rule)}")
