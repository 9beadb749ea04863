"""Calling a closed server through introducers, of which one lies. Run it with `python -m model.introductions`.

Sessions are sealed from end to end, so to them an introducer is only a network that loses, repeats and delays packets:
`replays.py` covers that. Two things are new, and each has a search of every reachable state here.

**Floods.** Three parties now send to addresses that others have named. A member, a lying introducer and anyone who
forges source addresses work together, and the honest introducer may restart. A bystander, who never answers, must be
sent at most three times what they have spent.

**Being stranded.** Introducers restart, routers forget, a punched path may work one way only, and the liar passes on
what it likes. From every state, the caller's own steps must lead to an answer, whatever the liar then does.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import NamedTuple

RULES = {
    "proof": "an introducer sends an address no more than came from it, until that has shown its cookie",
    "pinned": "an introducer keeps a session to the host that introduced it",
    "no cookie": "a server's cookie for the caller's address never travels by the detour",
    "copies": "what a server sends straight to an address that it was told is at most twice what came",
    "challenge": "a caller sends requests only to the signed address, or to one that has returned its random tag",
    "turn": "after a silence the caller leaves the punched path, and goes to the next introducer",
    "again": "each turn repeats the introduction",
    "once": "only a session's first punch is believed without a challenge",
}
FLOOD, STRANDED = "a bystander is flooded", "the caller is stranded"
BYSTANDER, PLOTTERS = "bystander", "plotters"
REPLY = 10
"""The size of a reply, or of an honest caller's requests. Everything that the plotters send has the size 1."""
MOST_SPENT = 4


def reachable(start: Hashable, steps: Callable[..., Iterable[Hashable]]) -> set:
    seen, queue = {start}, [start]
    while queue:
        fresh = set(steps(queue.pop())) - seen
        seen |= fresh
        queue += fresh
    return seen


class Plot(NamedTuple):
    spent: int = 0
    suffered: int = 0
    pinned: str = ""
    """Where the honest introducer sends the session's replies."""
    is_proved: bool = False
    passable: int = 0
    claimed: str = ""
    """Where the server has been told that the caller is."""
    copyable: int = 0
    cookies: frozenset[str] = frozenset()
    """The hosts for which the plotters have the server's cookie."""


def plot_steps(plot: Plot, without: str) -> Iterator[Plot]:
    def sent(plot: Plot, host: str, size: int) -> Plot:
        return plot._replace(suffered=plot.suffered + size * (host == BYSTANDER))

    def told(plot: Plot, host: str, *, overheard: bool) -> Plot:
        learns = host == PLOTTERS or (overheard and without == "no cookie")
        return plot._replace(claimed=host, copyable=2, cookies=plot.cookies | ({host} if learns else set()))

    def replies(plot: Plot, *, honestly: bool) -> Iterator[Plot]:
        for size in 1, 2, 2 * REPLY:
            after = plot._replace(copyable=plot.copyable + 2)
            if size <= after.copyable or without == "copies":
                after = sent(after._replace(copyable=max(0, after.copyable - size)), after.claimed, size)
            if honestly and (size <= after.passable or after.is_proved or without == "proof"):
                after = sent(after._replace(passable=max(0, after.passable - size)), after.pinned, size)
            yield after

    yield plot._replace(pinned="", is_proved=False, passable=0)  # The honest introducer restarts.
    if plot.spent == MOST_SPENT:
        return
    plot = plot._replace(spent=plot.spent + 1)
    for host in BYSTANDER, PLOTTERS:
        yield told(plot, host, overheard=True)  # The liar introduces.
        if plot.pinned in ("", host) or without == "pinned":
            introduced = plot._replace(pinned=host, passable=plot.passable + 1)
            introduced = introduced._replace(is_proved=plot.is_proved or host == PLOTTERS)
            yield introduced  # It is lost on its way to the server.
            yield told(introduced, host, overheard=host == PLOTTERS)
        yield sent(plot, host, 2 * REPLY if host in plot.cookies else 3)  # A request straight to the server.
        yield sent(plot, host, REPLY if without == "challenge" else 1)  # A punch, passed on to an honest caller.
    yield from replies(plot, honestly=False)
    if plot.pinned:
        yield from replies(plot._replace(passable=plot.passable + 1), honestly=True)


LIAR, HONEST, STRAIGHT = "liar", "honest", "straight"


class Call(NamedTuple):
    way: str = LIAR
    last: str = LIAR
    """The introducer that was tried last."""
    is_known: bool = False
    """The honest introducer has the session."""
    is_open: bool = False
    """Datagrams get straight to the server."""
    is_trusting: bool = True

    @property
    def is_answered(self) -> bool:
        return self.is_open if self.way == STRAIGHT else self.way == HONEST and self.is_known


def punches(call: Call, without: str) -> Iterator[Call]:
    """What may follow an introduction before any reply does. A punch can arrive although nothing gets back."""
    yield call
    yield call._replace(way=STRAIGHT, is_open=True)
    if call.is_trusting:
        yield call._replace(way=STRAIGHT, is_open=False, is_trusting=without == "once")


def turns(call: Call, without: str) -> Iterable[Call]:
    if without == "turn":
        return [call]
    way = HONEST if call.last == LIAR else LIAR
    is_known = call.is_known or (way == HONEST and without != "again")
    return punches(call._replace(way=way, last=way, is_known=is_known), without)


def call_steps(call: Call, without: str) -> Iterator[Call]:
    yield from turns(call, without)
    yield from punches(call, without)
    yield call._replace(is_known=False)
    yield call._replace(is_open=False)


def any_failure(without: str = "") -> str:
    if any(plot.suffered > 3 * plot.spent for plot in reachable(Plot(), lambda plot: plot_steps(plot, without))):
        return FLOOD
    waiting = {call for call in reachable(Call(), lambda call: call_steps(call, without)) if not call.is_answered}
    while helped := {call for call in waiting if waiting.isdisjoint(turns(call, without))}:
        waiting -= helped
    return STRANDED if waiting else ""


if __name__ == "__main__":
    print("with every rule:", any_failure() or "safe")
    for rule, meaning in RULES.items():
        print(f"unless {meaning}: {any_failure(rule) or 'safe'}")
