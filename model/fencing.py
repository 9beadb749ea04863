"""How many faults can one round of fences survive? Run it with `python -m model.fencing`.

An unfinished version lies beneath a rival's claim. Each honest holder either *fences* it or takes the rival's write,
whichever comes first. A read shows the version on seven fences, and seven acknowledgements save the rival's. Liars say
what they like to each asker. A later writer hears some holders, and builds on one of the two or waits.

The search tries every world. A *fault* is a liar, or an honest holder that has no fence although a read has shown the
version. With up to three, `rule` never builds on the wrong one, and it waits only for holders that are silent.
With four, the same ten answers come from a world in which the version was shown and from one in which the rival's was
saved. So no rule that goes by one round can decide those, although ten honest holders can give them.
"""

from collections.abc import Callable, Iterator
from itertools import product
from typing import NamedTuple

HOLDERS, QUORUM, LIARS, NEEDED_SHARES = 10, 7, 3, 3
FENCED, RIVAL, WAIT = "fenced", "rival", "wait"


class Heard(NamedTuple):
    fences: int
    rivals: int


class World(NamedTuple):
    fences: int
    liars: int

    @property
    def rivals(self) -> int:
        return HOLDERS - self.fences - self.liars

    def required(self, faults: int) -> set[str]:
        """What a later writer may have to keep."""
        is_shown = self.fences + self.liars >= QUORUM and HOLDERS - self.fences <= faults
        return {one for one, holds in ((FENCED, is_shown), (RIVAL, self.rivals + self.liars >= QUORUM)) if holds}

    def answers(self) -> Iterator[Heard]:
        for fences, rivals, *lies in product(*(range(n + 1) for n in (self.fences, self.rivals, *[self.liars] * 2))):
            if sum(lies) <= self.liars and fences + rivals + sum(lies) >= QUORUM:
                yield Heard(fences + lies[0], rivals + lies[1])


WORLDS = [World(fences, liars) for liars in range(LIARS + 1) for fences in range(HOLDERS + 1 - liars)]


def rule(heard: Heard) -> str:
    """As in `reading.py`: seven denials pass the rival over, and it waits while seven fences are possible."""
    if heard.fences >= QUORUM:
        return FENCED
    return WAIT if HOLDERS - heard.rivals >= QUORUM else RIVAL


def three_make_a_base(heard: Heard) -> str:
    """The rule of release 0.7.0."""
    return FENCED if heard.fences >= QUORUM else RIVAL if heard.rivals >= NEEDED_SHARES else WAIT


def is_safe(choose: Callable[[Heard], str], faults: int) -> bool:
    return all(
        world.required(faults) <= {chosen}
        for world in WORLDS
        for chosen in map(choose, world.answers())
        if chosen != WAIT
    )


def undecidable(faults: int) -> list[Heard]:
    """The answers of all ten that fit a world in which the version was shown, and one in which the rival was saved."""
    ten = (Heard(fences, HOLDERS - fences) for fences in range(HOLDERS + 1))
    fitting = {heard: [world for world in WORLDS if heard in set(world.answers())] for heard in ten}
    return [heard for heard, worlds in fitting.items() if len(set().union(*(w.required(faults) for w in worlds))) > 1]


if __name__ == "__main__":
    print("faults  three make a base  this rule  numbers of fences that no rule can decide")
    for faults in range(2 * LIARS + 1):
        old, new = ("safe" if is_safe(one, faults) else "drops" for one in (three_make_a_base, rule))
        print(f"{faults:6}  {old:17}  {new:9}  {[heard.fences for heard in undecidable(faults)]}")
