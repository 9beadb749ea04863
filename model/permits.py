"""Could permits keep two copies of a device from sending twins? Run it with `python -m model.permits`.

Before a version leaves the device, a *panel* of near holders must permit it. Each holder has a *register* in memory,
which it opens when it grants a claim, and in which it permits one version for each number. The product has no permits.
They do end twins, but a save that then returns without its notice can be lost in another way: see `early_return.py`
and `journal/seven-notices.md`.

Four holders with one liar, who permits everything, stand for ten with three. A panel is two holders that must both
agree, or all four, of which three must. The device saves twice, and may be copied after any step. Its claim and a
rival's may arrive at any time and again, and holders may restart or lose their disks. The search finds every state.
It leaves out the writes themselves, replaced holders, and a holder that catches up without learning of the claim.
"""

from typing import NamedTuple

from model.state import put

HONEST, LIAR = (0, 1, 2), 3
PANELS = (0, LIAR), (1, LIAR), (*HONEST, LIAR)
OWN, RIVAL = 1, 2
SAVES = 2

RULES = {
    "quorum": "any two sets of yeses from one panel share an honest holder",
    "built first": "a permit names a finished version, and cannot be fetched beforehand",
    "panel first": "a panel is fixed before the claim, or the version before, gets its random bytes",
    "in order": "a device asks for a number only once the one before is permitted",
    "first grant": "a claim that is granted again opens no register",
    "on disk": "a register opens only once the grant is on disk",
    "no register": "a holder without a register refuses",
    "same claim": "a register permits only under the claim that opened it",
    "only upward": "a register never goes back to a lower number",
    "witness": "an emptied holder opens no register before it has caught up",
    "from birth": "a claim needs permits or does not, and every copy of it agrees",
}


class Register(NamedTuple):
    claim: int
    number: int = 0
    permitted: tuple = ()


class Holder(NamedTuple):
    granted: int = 0
    synced: int = 0
    register: Register | None = None


class Device(NamedTuple):
    panel: tuple
    base: tuple = ()
    version: tuple = ()
    """Its base's, and then the copy that built it."""
    next_panel: tuple = ()
    ticket: tuple = ()
    """What it asks the panel to permit."""
    yeses: frozenset = frozenset({LIAR})


class State(NamedTuple):
    holders: tuple
    devices: tuple
    sent: frozenset = frozenset()


def _holder_steps(holder, without):
    granted, synced, register = holder
    for claim in OWN, RIVAL:
        if claim > granted:
            yield Holder(claim, synced, Register(claim) if without == "on disk" else None)
    if granted > synced or (granted and without == "first grant"):
        yield Holder(granted, granted, register or Register(granted))
    yield Holder(synced, synced)  # It restarts, or loses its disk and adopts the claim from the others.
    if without == "witness":
        yield Holder()


def _permitting(holder, number, ticket, without):
    """The holder after it has said yes, or None if it refuses."""
    register = holder.register or (Register(OWN) if without == "no register" else None)
    if not register or (register.claim != OWN and without != "same claim"):
        return None
    wanted = Register(register.claim, number, ticket)
    is_free = number != register.number if without == "only upward" else number > register.number
    return holder._replace(register=wanted) if is_free or wanted == register else None


def _device_steps(state, copy, without):
    device = state.devices[copy]
    number, built = len(device.base) + 1, (*device.base, copy)

    def becoming(changed, **rest):
        return state._replace(devices=put(state.devices, copy, changed), **rest)

    if number > SAVES:
        return
    if not device.panel:
        yield from (becoming(device._replace(panel=panel)) for panel in PANELS)
    elif number < SAVES and not device.next_panel and without != "panel first":
        yield from (becoming(device._replace(next_panel=panel)) for panel in PANELS)
    elif not device.ticket:
        yield becoming(device._replace(ticket=built, version=() if without == "built first" else built))
    else:
        version = device.version or built
        following = Device(device.next_panel, version)
        is_permitted = len(device.yeses) + (without == "quorum") > len(device.panel) // 2
        if is_permitted or (without == "from birth" and copy):
            yield becoming(following, sent=state.sent | {version})
            return
        if without == "in order":
            yield becoming(following)
        for at in sorted(set(device.panel) - device.yeses):
            if holder := _permitting(state.holders[at], number, device.ticket, without):
                yield becoming(device._replace(yeses=device.yeses | {at}), holders=put(state.holders, at, holder))


def steps(state, unsteady, without):
    for at in range(unsteady):
        for holder in _holder_steps(state.holders[at], without):
            yield state._replace(holders=put(state.holders, at, holder))
    if len(state.devices) == 1:
        yield state._replace(devices=state.devices * 2)
    for copy in range(len(state.devices)):
        yield from _device_steps(state, copy, without)


def search(without="", unsteady=3):
    """How many states were visited, and the fault if any.

    Only the first `unsteady` holders restart or hear of the rival. The others begin with the claim granted.
    """
    holders = tuple(Holder() if at < unsteady else Holder(OWN, OWN, Register(OWN)) for at in HONEST)
    waiting = [State(holders, (Device(panel),)) for panel in PANELS]
    seen, most_sent = set(waiting), 0
    while waiting:
        for state in steps(waiting.pop(), unsteady, without):
            if state not in seen:
                seen.add(state)
                waiting.append(state)
                newest = max(state.sent, key=len, default=())
                if any(version != newest[: len(version)] for version in state.sent):
                    return len(seen), "twins are sent"
                most_sent = max(most_sent, len(state.sent))
    return len(seen), "" if most_sent == SAVES else "a save is never permitted"


if __name__ == "__main__":
    for rule in "", *RULES:
        count, fault = search(rule)
        print(f"without {rule:11}" if rule else "with every rule    ", f"{count:9,} states:", fault or "safe")
