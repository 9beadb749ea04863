"""Two copies of one device use the same claim. Run it with `python -m model.twins`.

Unlike the other models, this one has no rules of its own. It finds every state that `protocol/file/accept.py` and
`protocol/membership/adoption.py` let one holder reach. It then gives `reading.choose` and `twins.losers` everything
that seven to ten holders could answer, and checks the outcome against each save that fits those answers.

`fast_path.py` shows that no rule can always decide rightly among liars. So the search demands only this:

- With no liar and up to three lost disks, a confirmed twin is never dropped.
- Nor is it with no liar and any number of holders away, whose stand-ins abstain.
- With three liars, nothing older than a confirmed twin is chosen. A higher twin displaces it only if its notice is
  overdue and missing. Whatever the faults, the writer then keeps it, or waits for its shares.
- Ten honest holders always decide. Once they have recorded that, any seven give a reader the winner with no wait.
"""

from collections import Counter
from itertools import combinations, combinations_with_replacement
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.format.crypto import Signer
from tenfold.format.deed import DEED_BYTES
from tenfold.format.statements import Header
from tenfold.protocol.file import accept, reading, twins
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.membership import adoption

HOLDERS, QUORUM, FAULTS = 10, 7, 3


def signed(sequence, *tags, **fields):
    editors = {bytes([tag]) * 8: mark for mark, tag in enumerate(tags, 1)}
    fixed = {"size": 0, "root": bytes(32), "deed": bytes(DEED_BYTES), "session": bytes(8)}
    return Header.sign(Signer(bytes(32)), sequence=sequence, editors=editors, **fixed, **fields)


BASE = signed(1, 1)
LOW, HIGH = sorted((signed(2, tag, parent=BASE.id, saved=BASE.version) for tag in (2, 3)), key=lambda h: h.id)
FOLLOWER = signed(3, 4, 5, parent=bytes([1]) * 32, saved=BASE.version)
"""The other kind of higher twin: it follows a version that has the lower one's number."""
START = accept.with_notice(accept.with_copy(FileState(), Copy(BASE, 0, 0)), LOW)


class Holder(NamedTuple):
    state: FileState
    acknowledged: frozenset = frozenset()
    lost_disk: bool = False


def repaired(state, header):
    return state if accept.is_stale(state, header) else accept.with_copy(state, Copy(header, 0, 0))


def adopted(state, headers):
    return adoption.adopt(state, BASE.index, [FileState(doubts=tuple(headers))], all_verified=True)


def steps(holder, pair):
    """A joining server adopts at least all that may have been saved, and so all that its slot has acknowledged."""
    state, acknowledged, _ = holder
    for header in pair:
        taken = repaired(state, header)
        yield holder._replace(state=taken)
        if accept.acknowledges(taken, header, 0):
            yield holder._replace(state=taken, acknowledged=acknowledged | {header})
    for told in *combinations(pair, 1), pair:
        yield holder._replace(state=adopted(FileState.decode(state.encode()), told))
        if set(state.headers()) <= {BASE, *told}:  # It hands its slot over.
            yield holder._replace(state=accept.with_votes_of(adopted(START, told), state))
        if len(told) == len(pair):  # It returns, after a stand-in that abstained.
            yield holder._replace(
                state=accept.with_votes_of(adopted(state, told), adopted(START, told), returning=True)
            )
        if acknowledged <= set(told):
            for early in BASE, *pair:  # Repair may get there before the join ends.
                yield Holder(accept.without_votes(adopted(repaired(START, early), told)), acknowledged, True)


def reachable(pair):
    holders = [Holder(START)]
    for holder in holders:
        for after in steps(holder, pair):
            if after not in holders:
                holders.append(after)
    return holders


def answer(state, share, saved=BASE):
    copies = [(copy.header, share) for copy in state.copies]
    known = {header.version: header for header in state.headers()}
    return reading.Answer(bytes([share]), True, copies, known, saved.version, 0, slot=share, votes=state.twin_votes())


def answers_of(states, saved=BASE):
    return [answer(state, share, saved) for share, state in enumerate(states)]


def choice(answers, *, overdue, writing=True, own=()):
    """The version that is read or built on, or None for a wait."""
    chosen = reading.choose(answers, more=not overdue, overdue=overdue, writing=writing, unconfirmed=own)
    return chosen.header if chosen.verdict is reading.Verdict.FOUND else None


class Search:
    def __init__(self, pair):
        self.pair = pair
        self.holders = reachable(pair)
        # A doubt differs from a copy only in its share, so one with shares for all that it knows stands for the rest.
        fullest = sorted((holder.state for holder in self.holders), key=lambda state: len(state.copies))
        self.kinds = list({self.kind(state): state for state in fullest}.values())

    @staticmethod
    def kind(state):
        return frozenset(state.headers()), frozenset(state.twin_votes().against)

    def fitting(self, confirmed, lost_disk):
        holders = (h for h in self.holders if confirmed in h.acknowledged and h.lost_disk <= lost_disk)
        return {self.kind(holder.state) for holder in holders}

    def failure(self):
        if any(len(holder.acknowledged) > 1 for holder in self.holders):
            return "both twins are confirmed"
        fits = {header: (self.fitting(header, False), self.fitting(header, True)) for header in self.pair}
        for count in range(QUORUM, HOLDERS + 1):
            for states in combinations_with_replacement(self.kinds, count):
                kinds = Counter(map(self.kind, states))
                for confirmed, (intact, emptied) in fits.items():
                    # Three holders may have missed the save. Any further answer that does not fit it takes a fault.
                    faults = max(0, sum(n for kind, n in kinds.items() if kind not in intact) - FAULTS)
                    lies = sum(n for kind, n in kinds.items() if kind not in emptied) > FAULTS
                    if faults <= FAULTS and (failure := self.drops(states, confirmed, lies)):
                        return failure
                if count == HOLDERS and (failure := self.stays_open(states)):
                    return failure
        return self.drops_for_stand_ins({header: intact for header, (intact, _) in fits.items()})

    def drops_for_stand_ins(self, fits):
        """Ten answers, of which some are from stand-ins with no vote and no share, and one may be a lie."""
        stand_in = adopted(START, self.pair)
        for away in range(FAULTS, QUORUM):
            for states in combinations_with_replacement(self.kinds, HOLDERS - away):
                answers = answers_of([stand_in] * away + list(states))
                for one in answers[:away]:
                    one.stands_in = True
                chosen = choice(answers, overdue=True)
                for confirmed, intact in fits.items():
                    lies = sum(self.kind(state) not in intact for state in states) - FAULTS
                    if chosen in (confirmed, None) or lies > 1:
                        continue
                    if lies <= 0:
                        return "dropped while its holders are away"
                    kept = (rule(chosen, answers, BASE.version) for rule in (twins.displaced, twins.out_of_reach))
                    if chosen != BASE and not any(kept):
                        return "dropped in silence"
        return ""

    def drops(self, states, confirmed, lies):
        [rival] = set(self.pair) - {confirmed}
        answers, safe = answers_of(states), (confirmed, None)
        chosen = choice(answers, overdue=True)
        if chosen not in safe and not lies:
            return "dropped among honest holders"
        if chosen and chosen.version < confirmed.version:
            return "an older version is chosen"
        if confirmed.version > rival.version and confirmed.version in (self.losers(answers) or ()):
            return "an older version is chosen"
        if chosen not in safe and len(states) == HOLDERS and not twins.displaced(chosen, answers, BASE.version):
            return "dropped and not kept"
        if choice(answers_of(states, confirmed), overdue=True) not in safe:
            return "dropped in spite of its notice"
        if any(choice(answers, overdue=False, own=own) not in safe for own in ((), [rival.id])):
            return "dropped before its notice was overdue"
        forged = [replace(one, votes=replace(one.votes, lost=(confirmed.version,))) for one in answers[:FAULTS]]
        if choice(forged + answers[FAULTS:], overdue=False) not in safe:
            return "dropped on the word of three"
        return ""

    def losers(self, answers):
        known = {header for one in answers for header in one.known.values()}
        return twins.losers(twins.twinned(known, BASE.version), answers)

    def stays_open(self, states):
        """Ten honest answers. A holder that knows neither twin is given the one that is chosen."""
        winner = choice(answers_of(states), overdue=True)
        if not winner:
            return "waits for ever"
        if winner == BASE or not all(any(header in state.headers() for state in states) for header in self.pair):
            return ""
        states = [state if len(list(state.headers())) > 1 else repaired(state, winner) for state in states]
        lost = self.losers(answers_of(states))
        if not lost or winner.version in lost:
            return "the holders do not record the winner"
        healed = [repaired(accept.with_losers(state, lost), winner) for state in states]
        if not all(state.find(winner.id, 0) for state in healed):
            return "the winner lacks shares"
        for some in healed[:QUORUM], healed[-QUORUM:], healed[::3] + healed[1::3]:
            if choice(answers_of(some), overdue=False, writing=False) != winner:
                return "a read of the winner waits"
        return ""


def failure():
    return Search((LOW, HIGH)).failure() or Search((LOW, FOLLOWER)).failure()


if __name__ == "__main__":
    print(failure() or "ok")
