"""Two or three copies of one device use the same claim, and stop. Run it with `python -m model.triplets`.

`twins.py` searches every state for two copies and no rival. More have too many, so this plays random schedules with the
product's own rules. Honest holders take the versions in any order, judge, fence and lock them, from any seven to ten
answers. A rival, which may be one of the copies, gathers grants and chooses its base, and may write at any later time.

Once a read has shown a version, no read or save may choose another. In the end ten holders must decide.
A rival that is one of the copies waits for all ten before it gives a twin up. See docs/design.md for when it cannot.
"""

import random

from msgspec.structs import replace

from model.twins import BASE, HOLDERS, QUORUM, START, answer, choice, repaired, signed
from tenfold.format.crypto import Signer
from tenfold.format.statements import Claim
from tenfold.protocol.file import accept, fences, reading, twins
from tenfold.protocol.membership.view import Standing

TRIPLETS = sorted((signed(2, tag, parent=BASE.id, saved=BASE.version) for tag in (2, 3, 6)), key=lambda h: h.id)
CLAIM = Claim.sign(Signer(bytes(32)), 100, bytes(8))
STEPS = 80


class Schedule:
    def __init__(self, seed):
        self.random = rng = random.Random(seed)
        self.versions = rng.sample(TRIPLETS, rng.choice((2, 3)))
        self.states = [START] * HOLDERS
        self.grants = {}
        self.own = rng.choice(((), (self.versions[0].id,)))
        self.shown = self.rivals_base = None

    def answer(self, at):
        state, granted = self.states[at], self.grants.get(at)
        late = [header.id for header in state.headers() if granted and header.version not in granted.known]
        fenced = state.fence and state.fence.version
        return replace(answer(state, at), claimed=state.claimed, late=late, fenced=fenced, locks=state.locks)

    def heard(self, count=None):
        count = count or self.random.choice((QUORUM, *range(QUORUM, HOLDERS + 1)))
        return [self.answer(at) for at in self.random.sample(range(HOLDERS), count)]

    def write(self, at):
        self.states[at] = repaired(self.states[at], self.random.choice(self.versions))

    def repair(self, at, count=None):
        answers = self.heard(count)
        known = {header for one in answers for header in one.known.values()}.union(self.states[at].headers())
        if lost := twins.losers(rivals := twins.twinned(known, BASE.version), answers):
            self.states[at] = accept.with_losers(self.states[at], lost)
            if count or self.random.random() < 0.8:
                self.states[at] = repaired(self.states[at], next(one for one in rivals if one.version not in lost))
        elif count and (base := choice(answers, overdue=True)):
            self.states[at] = repaired(self.states[at], base)

    def fence(self, at, count=None):
        answers = self.heard(count)
        if any(one.claimed for one in answers) and (header := fences.needed_for(answers)):
            self.states[at] = fences.put_up(self.states[at], header, CLAIM, Standing(at, False, 0), answers)
        self.states[at] = fences.with_locks(self.states[at], answers)

    def claim(self, _):
        for at in self.random.sample(range(HOLDERS), self.random.randint(1, HOLDERS)):
            if not self.rivals_base:
                self.grants.setdefault(at, self.answer(at))
                self.states[at] = accept.with_claim(self.states[at], CLAIM)
        if not self.rivals_base and len(self.grants) >= QUORUM:
            overdue = len(self.grants) == HOLDERS or (self.random.random() < 0.5 and not self.own)
            self.rivals_base = choice(list(self.grants.values()), overdue=overdue, own=self.own)

    def certain(self):
        """A twin that no rival can have left out even without fences, which would hide a mistake in the twins' rules.

        Four had it first and in time. Either seven had it first, or it is the highest that eight know of.
        """
        answers = self.heard()
        header = reading.choose(answers, more=False, overdue=True, floor=BASE.version).header
        if header not in TRIPLETS or sum(header in one.own_copies() for one in answers) < reading.READ_QUORUM:
            return None
        backers = [one for one in answers if twins.backs(one, header)]
        first = [one for one in backers if twins.backs(replace(one, votes=twins.Votes(one.votes.against)), header)]
        is_highest = len(answers) > QUORUM and all(other <= header.version for one in answers for other in one.known)
        is_timely = sum(header.id not in one.late for one in first) >= reading.READ_QUORUM
        return header if is_timely and len(backers if is_highest else first) >= QUORUM else None

    def drops(self):
        """Whether a read or a save that comes now could leave out what has been shown.

        `locking.py` shows what becomes of a rival's write behind seven fences.
        """
        read, base = choice(self.heard(), overdue=True, writing=False), choice(self.heard(), overdue=True, own=self.own)
        self.shown = self.shown or (read if read in TRIPLETS else None)
        if self.rivals_base and self.certain() not in (None, self.rivals_base):
            return True
        is_fenced = sum(bool(state.fence) for state in self.states) >= QUORUM
        return self.shown and not {read, base, None if is_fenced else self.rivals_base} <= {None, self.shown}

    def failure(self):
        rng = self.random
        claims_from = rng.choice((HOLDERS, HOLDERS, rng.randrange(2 * STEPS)))
        for step in range(STEPS):
            steps = [self.write] * 2 + [self.repair, self.fence] * 2 * (step >= HOLDERS)
            rng.choice(steps + [self.claim] * 3 * (step >= claims_from))(rng.randrange(HOLDERS))
            if step % 3 == 2 and self.drops():
                return "shown and dropped"
        for step in self.repair, self.repair, self.repair, self.fence, self.fence:
            for at in range(HOLDERS):
                step(at, HOLDERS)
        if self.drops():
            return "shown and dropped"
        return "" if choice(self.heard(HOLDERS), overdue=True, writing=False) else "ten do not decide"


def failure(seeds):
    return next((f"{found} with seed {seed}" for seed in seeds if (found := Schedule(seed).failure())), "")


if __name__ == "__main__":
    print(failure(range(20_000)) or "ok")
