"""Three copies of one device use the same claim, and all die. Run it with `python -m model.triplets`.

`twins.py` searches every state for two. Three have too many, so this plays random schedules with the product's own
rules: honest holders take the versions in any order, and judge them from any seven to ten answers. Once a read has
shown one, no later read or save may choose another.
"""

import random

from model.twins import BASE, HOLDERS, QUORUM, START, answer, choice, repaired, signed
from tenfold.protocol.file import accept, twins

TRIPLETS = sorted((signed(2, tag, parent=BASE.id, saved=BASE.version) for tag in (2, 3, 6)), key=lambda h: h.id)
STEPS = 70


def drops(seed):
    rng, states, shown = random.Random(seed), [START] * HOLDERS, None
    early, third_from = rng.sample(TRIPLETS, 2), rng.randrange(STEPS // 2)

    def heard():
        count = rng.choice((QUORUM, *range(QUORUM, HOLDERS + 1)))
        return [answer(states[share], share) for share in rng.sample(range(HOLDERS), count)]

    for step in range(STEPS):
        kind, at = rng.choice("wwjjr"), rng.randrange(HOLDERS)
        if kind == "w" or step < HOLDERS:
            states[at] = repaired(states[at], rng.choice(TRIPLETS if step >= third_from else early))
        elif kind == "j":
            answers = heard()
            known = {header for one in answers for header in one.known.values()}.union(states[at].headers())
            if lost := twins.losers(rivals := twins.twinned(known, BASE.version), answers):
                states[at] = accept.with_losers(states[at], lost)
                if rng.random() < 0.8:
                    states[at] = repaired(states[at], next(one for one in rivals if one.version not in lost))
        else:
            read, base = choice(heard(), overdue=True, writing=False), choice(heard(), overdue=True)
            if shown and not {read, base} <= {None, shown}:
                return True
            shown = read if read in TRIPLETS else shown
    return False


def failure(seeds):
    return next((f"dropped with seed {seed}" for seed in seeds if drops(seed)), "")


if __name__ == "__main__":
    print(failure(range(20_000)) or "ok")
