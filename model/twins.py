"""Two copies of one device use the same claim. Run it with `python -m model.twins`.

Each signs a version under the same number, and one signs a third that follows its own. The rules are those of
`protocol/file/twins.py`. The search first finds every state that an honest holder can reach. It then tries all that
seven to ten holders could tell the next reader or writer, who must not drop a version that was confirmed.

`fast_path.py` shows that no rule can always decide rightly among liars. So the rule waits, and the search shows that it
goes wrong only if a holder lies, and the wait ends with no notice heard.
"""

from collections import Counter
from itertools import combinations_with_replacement, product
from typing import NamedTuple

HOLDERS, QUORUM = 10, 7
VETO = HOLDERS - QUORUM + 1
BASE, LOW, HIGH, FOLLOWER = range(4)
"""The versions, in their order. LOW and HIGH have the same number."""
WAIT = None

RULES = {
    "first-come": "a holder acknowledges no twin of a version that it knows",
    "followers": "a version is also the twin of those that its unconfirmed ancestors are twins of",
    "notice": "a twin of a saved version is passed over",
    "wait": "four answers decide only when the others, and the notice, are overdue",
    "own-loser": "a writer skips that wait only to give up its own attempt",
    "count": "a twin that four holders took first stands against a higher one",
}


class Setup(NamedTuple):
    followed: int
    """The follower's parent."""
    liars: int
    without: str = ""


class Chooser(NamedTuple):
    overdue: bool = False
    saved: int = BASE
    """What a notice in the answers names."""
    own: frozenset = frozenset()
    """Its own attempts, which it knows to be unconfirmed."""


def lineage(setup, version):
    return {BASE, version, *([setup.followed] if version == FOLLOWER else [])}


def are_twins(setup, lower, higher):
    if higher == FOLLOWER and setup.without == "followers":
        return False
    return BASE < lower < higher and lower not in lineage(setup, higher)


def honest_states(setup):
    """Each is the versions that a holder has, and those that it has acknowledged. Repair brings any newer version."""
    states = [(frozenset(), frozenset())]
    for held, acknowledged in states:
        for version in range(max(held, default=BASE) + 1, FOLLOWER + 1):
            after = [(held | {version}, acknowledged)]
            if setup.without == "first-come" or not any(are_twins(setup, other, version) for other in held):
                after.append((held | {version}, acknowledged | {version}))
            states += [state for state in after if state not in states]
    return states


def confirms_both(setup):
    """Liars acknowledge both twins, which is enough only if an honest holder does too."""
    honest, needed = HOLDERS - setup.liars, QUORUM - setup.liars
    return 2 * needed <= honest or any({LOW, HIGH} <= acknowledged for _, acknowledged in honest_states(setup))


def choose(setup, answers, chooser):
    """The version to read or build on. An answer is the set of versions that a holder has."""
    holders = Counter(version for answer in answers for version in answer)
    possible = [v for v in (FOLLOWER, HIGH, LOW) if holders[v] and len(answers) - holders[v] < QUORUM]
    for version in possible:
        if version == chooser.saved:
            break
        lower = [twin for twin in {*possible, chooser.saved} if are_twins(setup, twin, version)]
        verdicts = {_stands(setup, version, twin, holders[twin], len(answers), chooser) for twin in lower}
        if False not in verdicts:
            return WAIT if WAIT in verdicts else version
    return chooser.saved


def _stands(setup, version, twin, holders, answers, chooser):
    if (twin == chooser.saved and setup.without != "notice") or holders >= QUORUM:
        return False
    if setup.without == "count" and chooser.overdue:
        return True
    hasty = chooser.overdue or setup.without == "wait" or (setup.without == "own-loser" and chooser.own)
    if holders >= VETO and version in chooser.own:
        return False
    if answers - holders >= VETO and (hasty or twin in chooser.own):
        return True
    return False if holders >= VETO and hasty else WAIT


def all_answers():
    kinds = [frozenset(v for v, has in enumerate(bits, LOW) if has) for bits in product((False, True), repeat=3)]
    for count in range(QUORUM, HOLDERS + 1):
        yield from combinations_with_replacement(kinds, count)


def drop(setup, *, overdue, noticed):
    """A confirmed version, answers, and a chooser that drops it on hearing them. None if there are none."""
    states = honest_states(setup)
    fitting = {v: {held for held, acknowledged in states if v in acknowledged} for v in (LOW, HIGH, FOLLOWER)}
    for answers in all_answers():
        # Three honest holders may have missed a version. Any further answer that does not fit it is a lie.
        unfit = {version: sum(answer not in fit for answer in answers) for version, fit in fitting.items()}
        for confirmed in fitting:
            line = lineage(setup, confirmed)
            if all(unfit[version] < VETO + setup.liars for version in line - {BASE}):
                losers = frozenset(v for v in fitting if confirmed not in lineage(setup, v) and v not in line)
                for own in frozenset(), losers:
                    chooser = Chooser(overdue, confirmed if noticed else BASE, own)
                    chosen = choose(setup, answers, chooser)
                    if chosen is not WAIT and confirmed not in lineage(setup, chosen):
                        return confirmed, [sorted(answer) for answer in answers], chooser
    return None


def failure(without=""):
    for followed in LOW, HIGH:
        lying, honest = Setup(followed, 3, without), Setup(followed, 0, without)
        if confirms_both(lying):
            return "both twins are confirmed"
        if drop(honest, overdue=True, noticed=False):
            return "dropped among honest holders"
        if drop(lying, overdue=True, noticed=True):
            return "dropped in spite of its notice"
        if drop(lying, overdue=False, noticed=False):
            return "dropped before its notice was overdue"
        if any(choose(honest, answers, Chooser(overdue=True)) is WAIT for answers in all_answers()):
            return "waits for ever"
    return ""


if __name__ == "__main__":
    print("with all rules:", failure() or "ok")
    for rule in RULES:
        print(f"without {rule:12}", failure(rule) or "nothing breaks")
    print("one liar, and no notice in time:", drop(Setup(LOW, 1), overdue=True, noticed=False))
