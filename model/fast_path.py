"""Could a session's first save skip its claim, as in Fast Paxos? Run it with `python -m model.fast_path`.

Two sessions each send a version on the same base, and a holder acknowledges only the first that it gets. Both then die.
A third session hears some holders, and must build on the version that was confirmed, if either was. It can do that only
if no two runs with different confirmed versions give it the same answers. Holders are alike, so counting is enough.
"""

from collections.abc import Iterator
from itertools import product

HOLDERS = 10

Answers = tuple[int, int, int]
"""How many holders say that they have the first version, the second, and neither."""


def _splits(holders: int) -> Iterator[Answers]:
    for first in range(holders + 1):
        for second in range(holders + 1 - first):
            yield first, second, holders - first - second


def answers_after_a_save(quorum: int, liars: int, silent: int) -> Iterator[Answers]:
    """All that the third session may hear if the first version was confirmed. Liars acknowledged both."""
    for honest, unheard, lies in product(_splits(HOLDERS - liars), _splits(silent), _splits(liars)):
        if honest[0] + liars >= quorum and all(some <= all_ for some, all_ in zip(unheard, honest, strict=True)):
            yield tuple(true - lost + false for true, lost, false in zip(honest, unheard, lies, strict=True))


def ambiguity(quorum: int, liars: int, silent: int) -> Answers | None:
    """Answers that fit a save of either version."""
    possible = set(answers_after_a_save(quorum, liars, silent))
    return next((heard for heard in sorted(possible) if (heard[1], heard[0], heard[2]) in possible), None)


if __name__ == "__main__":
    for quorum, liars in product((7, 8, 9), range(4)):
        print(f"quorum {quorum}, {liars} liars, {3 - liars} silent:", ambiguity(quorum, liars, 3 - liars) or "safe")
