"""Combined appends, with a mailbox that lies and devices that die anywhere. Run it with `python -m model.combining`.

It takes saving for what the other models show it to be among three liars: a writer builds on the newest saved version
or on any descendant of that, and its own version may then be saved, stay unconfirmed, or be passed over. Twins are two
children of one base, of which at most one is saved. On that it runs the product's `offers.py`, `editors.py` and
`Attempts`, with a list of editors so short that it forgets.

One device makes one append. The mailbox may show it any header at any time, with the receipt of any saved one, and may
give any combiner every offer ever made, twice. Other writers combine or, like release 0.5.0, do not. Any of them may
stop before its confirmation, and the device may give up at any step. The append also stands for a change of
rows, which a combiner may decline.
"""

import functools
from collections import deque
from typing import NamedTuple
from unittest import mock

from tenfold.errors import OutcomeUnknownError
from tenfold.format.crypto import tagged_hash
from tenfold.format.statements import NO_VERSION, Version
from tenfold.protocol.file import editors, offers
from tenfold.protocol.file.offers import Offer
from tenfold.protocol.file.saving import Attempts

RULES = {
    "base": "an offer opens only on its base",
    "distinct": "a combiner takes each offer once",
    "not own": "a combiner leaves out the offers of its own batch",
    "listed": "a combiner lists each offer among the editors",
    "looks": "a device looks for its earlier attempts before it offers again",
    "receipt": "a call returns only on a receipt",
    "open": "an offer keeps the outcome open until a later version is saved",
    "declined": "an offer of rows that is listed as declined leaves no trace",
}
SEED = bytes(32)
VERSIONS = 3
DECLINED = 99
"""A place that no append has here."""


class Made(NamedTuple):
    """It stands for a header. `content` has an x for the device's append, and an o for any other."""

    sequence: int
    content: str
    listed: tuple[tuple[bytes, int], ...]
    forgotten: int
    ancestors: tuple[int, ...]

    @property
    def id(self):
        return bytes([self.sequence]) * 32

    @property
    def version(self):
        return Version(self.sequence, self.id)

    @property
    def editors(self):
        return dict(self.listed)


class State(NamedTuple):
    versions: tuple[Made, ...] = (Made(1, "", (), 0, (1,)),)
    saved: tuple[int, ...] = (1,)
    offered: tuple[tuple[Offer, Made], ...] = ()
    landed: tuple[tuple[bytes, int], ...] = ()
    """The offset of the append under each tag that the device knows for its own."""
    open: tuple[tuple[int, int], ...] = ()
    told: int | str | None = None
    """An offset, "failed" or "unknown"."""
    told_after: int = 0
    """The highest number that existed then."""

    def live(self):
        return [made for made in self.versions if self.saved[-1] in made.ancestors]

    def telling(self, told):
        return self._replace(told=told, told_after=len(self.versions), landed=(), open=())


def tag(*name):
    return tagged_hash("model", repr(name).encode())[:8]


@functools.cache
def taken(offered, base, is_own, without):
    sealed = [offer.sealed(SEED, base if without == "base" else on) for offer, on in offered]
    own = [offer.tag for offer, _ in offered if is_own and without != "not own"]
    return list(offers.usable(sealed * 2, SEED, base, own)) * (1 + (without == "distinct"))


def written(state, base, combined, own, without, declines=False):
    sequence, content, others = len(state.versions) + 1, base.content + "o" * bool(combined), {}
    for offer in combined:
        others[offer.tag_at(DECLINED if declines else len(content) - len(base.content))] = offer.mark
        content += "x" * (not declines or without == "declined")
    replaced = [name for name, _ in state.landed] if own is not None else []
    listed, forgotten = editors.next_editors(
        base, tag(sequence), replaced, sequence, 0, {} if without == "listed" else others
    )
    content += "o" if own is None else own
    made = Made(sequence, content, tuple(listed.items()), forgotten, (*base.ancestors, sequence))
    return state._replace(versions=(*state.versions, made)), made


def looked(state, header, floor):
    """The state after the device has examined a header, and its append's offset if that is in there."""
    attempts = Attempts()
    attempts.results, attempts.open = dict(state.landed), list(state.open)
    for offer, base in state.offered:
        if (place := offer.place_in(header.editors)) is not None:
            attempts.results[offer.tag_at(place)] = ("failed" if place == DECLINED else len(base.content) + place,)
    found = attempts.results_in(header, floor)
    return state._replace(landed=tuple(attempts.results.items()), open=tuple(attempts.open)), found


def shown(state, header, without):
    has_receipt = header.sequence in state.saved
    after, found = looked(state, header, header.version if has_receipt else NO_VERSION)
    if found and (has_receipt or without == "receipt"):
        yield after.telling(*found)
    if (not found or without == "looks") and all(base != header for _, base in state.offered):
        offer = Offer(tag("offer", header.sequence), offers.least_mark(header, 0), (), ())
        opened = () if without == "open" else ((header.sequence, offer.mark),)
        yield after._replace(offered=(*state.offered, (offer, header)), open=after.open + opened)


def own_turn(state, base, without):
    state, found = looked(state, base, state.versions[state.saved[-1] - 1].version)
    for combined in [[]] if found else [[], taken(state.offered, base, True, without)]:
        after, made = written(state, base, combined, "" if found else "x", without)
        result, name = found or (len(made.content) - 1,), tag(made.sequence)
        after = after._replace(
            landed=(*state.landed, (name, result)), open=(*state.open, (made.sequence, made.editors[name]))
        )
        yield after
        yield after._replace(saved=(*state.saved, made.sequence)).telling(*result)


def steps(state, without, most):
    bases = state.live() if len(state.versions) <= most else []
    for base in bases:
        for combined in [], taken(state.offered, base, False, without):
            for declines in {False, bool(combined)}:
                yield written(state, base, combined, None, without, declines)[0]
    for made in state.live()[1:]:
        yield state._replace(saved=(*state.saved, made.sequence))
    if state.told is None:
        yield state.telling("unknown" if state.open else "failed")
        for step, header in [*((shown, made) for made in state.versions), *((own_turn, base) for base in bases)]:
            try:
                yield from step(state, header, without)
            except OutcomeUnknownError:
                yield state.telling("unknown")


def wrong(state):
    live = state.live()
    counts = {made.content.count("x") for made in live}
    if max(counts) > 1:
        return "applied twice"
    if state.told == "failed" and counts != {0}:
        return "applied although it failed"
    if isinstance(state.told, int) and any(made.content.find("x") != state.told for made in live):
        return "not where its caller was told"
    if state.told == "unknown" and state.saved[-1] > state.told_after and len(counts) > 1:
        return "the next save did not settle it"
    return ""


def search(without="", most=VERSIONS):
    """The first failure, and every outcome that the device's caller was told on the way."""
    seen, queue = {State()}, deque([State()])
    with mock.patch.multiple(editors, ALWAYS_KEPT=0, MAX_EDITORS=3):
        while queue:
            for after in steps(queue.popleft(), without, most):
                if after not in seen:
                    if failure := wrong(after):
                        return failure, set()
                    seen.add(after)
                    queue.append(after)
    return "", {state.told for state in seen}


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:8}" if rule else "with every rule ", search(rule, VERSIONS + 1)[0] or "safe")
