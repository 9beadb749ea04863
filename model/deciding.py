"""When can a read decide an unfinished save? Run it with `python -m model.deciding`.

A writer has died, and its version has no notice. A reader may *show* it, or *pass it over* for the one before.

- It must not pass over what seven have acknowledged. That is a save, and another reader may have shown it.
- It must not show what a rival can drop. A rival can if seven holders granted its claim before they knew the version.
- It cannot show what has under three shares.

Each holder knew the version *in time*, got it *late*, or *lacks* it. Liars say what they like to each asker, and
silent holders may be in any state. For each set of answers, the search tries every such world that gives them. Where
some world forbids showing and another forbids passing over, no rule can decide: it hears the same in both.

Further rounds among the holders, such as fences, can take the rival's power away. They cannot bring a third share, and
the liars act in them just as honest holders would. So the sets that are `short` of shares stay undecided for good.
"""

from collections.abc import Iterator
from itertools import combinations_with_replacement, product
from typing import NamedTuple

HOLDERS, QUORUM, NEEDED_SHARES = 10, 7, 3
IN_TIME, LATE, LACKS = STATES = "in time", "late", "lacks"


class Heard(NamedTuple):
    in_time: int
    late: int
    lacks: int

    @property
    def short(self) -> bool:
        return self.in_time + self.late < NEEDED_SHARES


def answer_sets(count: int) -> Iterator[Heard]:
    for said in combinations_with_replacement(STATES, count):
        yield Heard(*map(said.count, STATES))


def worlds(heard: Heard, liars: int) -> Iterator[tuple[int, int]]:
    """How many honest holders knew it in time, and how many holders lie, in each world that gives these answers."""
    silent = HOLDERS - sum(heard)
    for lying in product(*(range(count + 1) for count in heard)):
        for silent_liars, silent_in_time in product(range(silent + 1), repeat=2):
            if sum(lying) + silent_liars <= liars and silent_liars + silent_in_time <= silent:
                yield heard.in_time - lying[0] + silent_in_time, sum(lying) + silent_liars


def may_pass_over(heard: Heard, liars: int) -> bool:
    return all(in_time + lying < QUORUM for in_time, lying in worlds(heard, liars))


def may_show(heard: Heard, liars: int) -> bool:
    return not heard.short and all(HOLDERS - in_time < QUORUM for in_time, _ in worlds(heard, liars))


def undecidable(count: int, liars: int) -> list[Heard]:
    """The answers of so many honest holders that no rule can decide, if it allows for that many liars."""
    return [heard for heard in answer_sets(count) if not (may_show(heard, liars) or may_pass_over(heard, liars))]


if __name__ == "__main__":
    print("answers  liars  undecided if so many knew it in time  of those, for good")
    for count, liars in product(range(QUORUM, HOLDERS + 1), range(HOLDERS - QUORUM + 1)):
        stuck = undecidable(count, liars)
        in_time, for_good = ({one.in_time for one in stuck if one.short or not only} for only in (False, True))
        print(f"{count:7}  {liars:5}  {sorted(in_time)!s:36}  {sorted(for_good)}")
