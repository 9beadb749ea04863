"""A holder keeps a rival's claim waiting for a write's notice. Run it with `python -m model.held_claims`.

One writer sends versions under a standing claim, and may die at any step. A rival's claim arrives at any time. The
holder may restart, and then forgets its hold and the claim that waited.

`notices.py` shows saves to be safe among three liars if an honest holder's grant shows every version that it has
acknowledged, and every notice for which it has vouched. So one holder is enough here: a hold must keep that true, and
end soon. It must also do its job, which is that a prompt notice comes in time.
"""

from collections.abc import Iterator
from typing import NamedTuple

VERSIONS, HOLD_TICKS = 3, 3

RULES = {
    "hold": "a claim waits for the notice of a version that has just been acknowledged",
    "timer": "a hold ends in time, even if no notice comes",
    "no renewal": "a version that follows gains no more time once a claim waits",
    "last notice": "an earlier version's notice does not end the hold",
    "fresh grant": "a grant shows the file as it is after the wait",
    "in time": "a notice is checked against granted claims, although its write had a hold",
}


class Holder(NamedTuple):
    acknowledged: int = 0
    noticed: int = 0
    vouched: int = 0
    """These three are the highest such versions."""
    hold_ticks: int = 0
    waiting: tuple[int, int] | None = None
    """What had been acknowledged and noticed when the claim came."""
    shown: tuple[int, int] | None = None
    """The same in its grant."""
    waited_ticks: int = 0
    prompt_ticks: int = 0
    """For so long the last version's notice is owed a place before the claim. Only `fault` acts on these two."""


def steps(holder: Holder, without: str) -> Iterator[Holder]:
    now = holder.acknowledged, holder.noticed
    if holder.acknowledged < VERSIONS and not holder.shown:
        ticks = holder.hold_ticks if holder.waiting and without != "no renewal" else HOLD_TICKS
        yield holder._replace(acknowledged=now[0] + 1, hold_ticks=ticks * (without != "hold"), prompt_ticks=ticks)
    for version in range(holder.noticed + 1, holder.acknowledged + 1):
        is_last = version == holder.acknowledged
        yield holder._replace(
            noticed=version,
            vouched=holder.vouched if holder.shown and without != "in time" else version,
            hold_ticks=0 if is_last or without == "last notice" else holder.hold_ticks,
            prompt_ticks=0 if is_last else holder.prompt_ticks,
        )
    if not (holder.waiting or holder.shown):
        yield holder._replace(waiting=now)
    yield holder._replace(hold_ticks=0, prompt_ticks=0, waiting=None, waited_ticks=0)
    if holder.waiting and not holder.hold_ticks:
        yield holder._replace(shown=holder.waiting if without == "fresh grant" else now, waiting=None)
    elif holder.waited_ticks <= HOLD_TICKS:
        yield holder._replace(
            hold_ticks=max(0, holder.hold_ticks - (without != "timer")),
            prompt_ticks=max(0, holder.prompt_ticks - 1),
            waited_ticks=holder.waited_ticks + bool(holder.waiting),
        )


def fault(holder: Holder) -> str:
    if holder.shown and (holder.shown[0] < holder.acknowledged or holder.shown[1] < holder.vouched):
        return "a grant hides a save"
    if holder.shown and holder.prompt_ticks:
        return "a prompt notice is overtaken"
    return "a claim waits too long" if holder.waited_ticks > HOLD_TICKS else ""


def search(without: str = "") -> tuple[int, list[str]]:
    """How many states there are, and the kinds of fault among them."""
    seen, fresh = set(), {Holder()}
    while fresh:
        seen |= fresh
        fresh = {after for holder in fresh for after in steps(holder, without)} - seen
    return len(seen), sorted(set(map(fault, seen)) - {""})


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule}:" if rule else "with every rule:", *search(rule))
