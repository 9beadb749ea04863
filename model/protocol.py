"""The protocol, as the steps that are possible in a state and what each does.

A message is one step, which may come at any time or never. So there are no clocks, and a pause, a partition or a
false suspicion needs no step of its own. A round ends as soon as its rule allows, and its replies take effect
then. `gossip` is a reply taken early or late, a request whose reply is lost, or a heartbeat. The writer and the
reader may ask any server at all, as a device with any roster, however old, might.
"""

from functools import reduce

from model.state import FILES, NONE, UNPROVEN, VIEW, Job, Seen, Server, View, initial, put

RULES = {
    "rejoin": "every start is a join",
    "highest-bid": "an acknowledgement does not count with one that knows a higher bid for its slot",
    "bid-first": "a joiner publishes its bid before it adopts",
    "witness-sources": "fewer than seven sources must be witnesses",
    "current-sources": "a source must still hold its slot",
    "empty-disk": "an empty disk is no source",
    "listed": "an answer shows an empty disk only if its sender knew that it held the slot",
    "same-source": "a source must not have restarted since it heard the bid",
    "take": "a newcomer publishes that it holds the slot before it acknowledges",
    "confirm": "a read from fewer than seven polls the council",
    "informed": "a councillor that has not polled since it started counts for less",
    "steady": "a councillor records a view only by answering twice in one run",
    "margin": "one round publishes only if it has enough recorders to outvote the old disks",
    "unbroken": "a holder renews without adopting only if nobody else has held its slot",
    "joint": "during a handover, a change is published to both councils",
    "announce": "a handover publishes the new council before it drops the old",
    "cold-start": "seven stored states can stand in for four witnesses",
    "old-disks": "a disk that is behind its key folder counts as an empty one",
    "file-first": "a stand-in that holds early adopts a file before it answers for it",
    "predecessor": "until it has adopted the group, it is a source only together with the holder before it",
    "successor": "and that holder only together with it",
    "pairs": "but the two together are a source",
    "new-run": "going into debt counts as a restart, so that nobody adopts from it by an earlier answer",
    "relied-on": "a server goes into debt only once a later holder of its last slot has caught up",
}

_BID = "record", "verify"
_TAKE = "take", "record", "verify"
_GENERATION = 1000


def is_recorded(setup, view, recorders, margin=0):
    councils = view.councils[:1] if setup.without == "joint" else view.councils
    return all(sum(m in recorders for m in setup.councils[c]) >= setup.majority(c) + margin for c in councils)


def is_polled(setup, view, informed, spare=0):
    for council in view.councils:
        answers = [informed[member] for member in setup.councils[council] if member in informed]
        needed = len(setup.councils[council]) - setup.majority(council) + 1 + spare
        trusted = len(answers) if setup.without == "informed" else sum(answers)
        if trusted < needed and len(answers) < needed + setup.outvoted:
            return False
    return True


def _sources(setup, view, answers):
    """For each slot whose past is known, the answers of those that know it between them."""
    whole = [(seen,) for seen in _whole_sources(setup, view, answers)]
    by_server = {seen.server: seen for seen in answers}
    lines = (_line(setup, slot, by_server.get(key), by_server) for slot, (_, key) in enumerate(view.holders))
    return whole + list(filter(None, lines)) if setup.early and setup.without != "pairs" else whole


def _line(setup, slot, seen, by_server):
    line = ()
    while seen and seen.debt[:1] == (slot,) and seen not in line:
        line, seen = (*line, seen), by_server.get(seen.debt[1])
    if setup.without == "predecessor":
        return line
    if not (line and seen and seen.kept != NONE):
        return ()
    return (seen,) if setup.without == "successor" else (*line, seen)


def _whole_sources(setup, view, answers):
    if setup.without == "current-sources":
        return list({seen.kept: seen for seen in sorted(answers) if seen.kept != NONE}.values())
    if setup.without == "empty-disk":
        return [seen for seen in answers if view.slot_of(seen.server) != NONE]
    return [seen for seen in answers if seen.kept != NONE and view.holders[seen.kept][1] == seen.server]


def _may_adopt(setup, view, answers):
    sources = _sources(setup, view, answers)
    if sum(all(seen.witness for seen in line) or setup.without == "witness-sources" for line in sources) >= setup.read:
        return True
    everyone = {holder[1] for holder in view.holders} <= {
        s.server for s in answers if s.listed or setup.without == "listed"
    }
    everyone &= {seen.debt[1] for seen in answers if seen.debt} <= {seen.server for seen in answers}
    return setup.without != "cold-start" and len(sources) >= setup.read + (0 if everyone else setup.outvoted)


def _heard(server):
    return server.view.merged(server.job.heard)


def _round_is_over(setup, server):
    job, view = server.job, _heard(server)
    informed = {seen.server: seen.informed for seen in job.answers}
    match job.rounds[0]:
        case "poll":
            return is_polled(setup, view, informed)
        case "record":
            return is_recorded(setup, view, informed)
        case "verify":
            runs = {(n, either) for n, boot in job.earlier for either in (boot, ~boot)}  # In debt or not.
            steady = {s.server for s in job.answers if setup.without == "steady" or (s.server, s.boot) in runs}
            wide = setup.hasty and is_recorded(setup, view, informed, setup.outvoted * (setup.without != "margin"))
            recorded = wide or is_recorded(setup, view, steady)
            return recorded and is_polled(setup, view, informed) and _has_sources(setup, server)
        case "adopt":
            if setup.without == "bid-first":
                return _may_adopt(setup, view, job.answers)
            boots = {seen.server: seen.boot for seen in job.answers}
            any_boot = setup.without == "same-source"
            told = [s for s in job.earlier if s.server in boots and (any_boot or boots[s.server] == s.boot)]
            return _may_adopt(setup, job.sent, told)


def _seeks_sources(job):
    return job.rounds[1:2] in (("adopt",), ("owe",))


def _has_sources(setup, server):
    return not _seeks_sources(server.job) or _may_adopt(setup, _heard(server), server.job.answers)


def steps(state):
    left = state.left
    for n, server in enumerate(state.servers):
        if server.witness and not state.saved and (server.view.stamp, server.slot) not in state.acks:
            yield "acknowledge", n
        if job := server.job:
            answered = {seen.server for seen in job.answers}
            yield from (("ask", n, other) for other in asked_by(left, server) if other not in answered)
            if left.hasty and job.rounds[0] == "record" and not answered:
                yield "hurry", n
        else:
            own = server.view.slot_of(n)
            if left.joins and not server.witness and n < left.servers - left.bystanders:
                yield from (("join", n, slot) for slot in (range(left.slots) if own == NONE else [own]))
                if left.early and own == NONE and is_free(state, n):
                    yield from (("stand_in", n, slot) for slot in range(left.slots))
            if server.debt and server.term:
                yield "finish", n
            if left.renewals and server.witness:
                yield "renew", n
            if left.polls and not server.informed:
                yield "poll", n
            if left.handovers and server.witness:
                yield from (("hand_over", n, c) for c in range(server.view.councils[-1] + 1, len(left.councils)))
        if left.restarts:
            yield "restart", n
        if left.rollbacks:
            yield from (("roll_back", n, whole) for whole in ([False, True] if server.has else [True]))
        if left.wipes:
            yield "wipe", n
        if left.gossips:
            behind = (m for m, other in enumerate(state.servers) if not other.view.includes(server.view))
            yield from (("gossip", n, other) for other in behind)
    if left.power_cuts:
        yield ("power_cut",)


def is_free(state, n):
    """Whether no stand-in needs this server's disk in order to be a source."""
    server = state.servers[n]
    if server.slot == NONE or state.left.without == "relied-on":
        return True
    successor = server.view.holders[server.slot]
    return server.view.bids[server.slot][:2] == successor and state.servers[successor[1]].kept == server.slot


def asked_by(setup, server):
    job = server.job
    if job.rounds[0] == "adopt" and job.earlier:
        return sorted(seen.server for seen in job.earlier)
    view = _heard(server)
    holders = () if job.rounds[0] != "adopt" and not _seeks_sources(job) else view.holders
    return sorted({*(holder[1] for holder in holders), *(m for c in view.councils for m in setup.councils[c])})


def apply(state, step):
    before, state = state, _STEPS[step[0]](state, *step[1:])
    if not state.saved:
        return state
    changed = [(n, s) for n, s in enumerate(state.servers) if not before.saved or s[:-1] != before.servers[n][:-1]]
    denials = {(s.view.stamp, s.slot) for _, s in changed if s.witness and not s.has}
    answers = ((n, s.view._replace(bids=()), s.informed) for n, s in changed)
    polled = {
        new for new in answers if new not in state.polled and not any(_misleads_more(old, new) for old in state.polled)
    }
    return state._replace(denials=state.denials | denials, polled=state.polled | polled)


def _misleads_more(old, new):
    return old[0] == new[0] and old[2] >= new[2] and old[1].councils == new[1].councils and new[1].includes(old[1])


def _counting_together(answers, size, chosen=()):
    """Each way to pick (stamp, slot) answers for distinct slots, none knowing a higher bid for another's slot."""
    if len(chosen) == size:
        yield chosen
    elif len(chosen) + len({slot for _, slot in answers}) >= size:
        for at, ((bids, _), slot) in enumerate(answers):
            rest = [
                answer
                for answer in answers[at + 1 :]
                if (j := answer[1]) != slot and answer[0][0][slot] <= bids[slot] and bids[j] <= answer[0][0][j]
            ]
            yield from _counting_together(rest, size, (*chosen, answers[at]))


def stale_read(state):
    """The slots from which a reader could get, and would accept, the version before the save."""
    setup, denials = state.left, sorted(state.denials)
    unpolled = setup.read if setup.without == "confirm" else max(setup.write, setup.read + 1)
    for chosen in _counting_together(denials, unpolled):
        return tuple(slot for _, slot in chosen)
    for chosen in _counting_together(denials, setup.read):
        view = reduce(View.merged, (View(bids, (), councils) for (bids, councils), _ in chosen))
        if _could_confirm(state, view.bids, view.councils, slots := tuple(slot for _, slot in chosen)):
            return slots
    return None


def _could_confirm(state, bids, councils, slots):
    harmless = [answer for answer in state.polled if all(answer[1].holders[j] <= bids[j][:2] for j in slots)]
    base = initial(state.left).servers[0].view._replace(councils=councils)
    for view in {base.merged(base._replace(councils=seen.councils)) for _, seen, _ in harmless}:
        informed = {}
        for server, seen, flag in harmless:
            if view.includes(view._replace(councils=seen.councils)):
                informed[server] = informed.get(server, False) or flag
        if is_polled(state.left, view, informed):
            return True
    return False


def _with(state, n, server, spend=None):
    left = state.left._replace(**{spend: getattr(state.left, spend) - 1}) if spend else state.left
    return state._replace(servers=put(state.servers, n, server), left=left)


def _acknowledge(state, n):
    server, setup = state.servers[n], state.left
    acks = state.acks | {(server.view.stamp, server.slot)}
    if setup.without == "highest-bid":
        saved = len({slot for _, slot in acks}) >= setup.write
    else:
        saved = any(_counting_together(sorted(acks), setup.write))
    return _with(state, n, server._replace(has=True))._replace(acks=frozenset() if saved else acks, saved=saved)


def _join(state, n, slot, early=False):
    server, without = state.servers[n], state.left.without
    highest = server.view.bids[slot]
    term = (*highest[:2], highest[2] + 1, server.boot) if highest[1] == n else (highest[0] + 1, n, 1, server.boot)
    rounds = ("adopt", "bid", *_BID) if without == "bid-first" else ("bid", *_BID, "adopt")
    if early:
        rounds = ("bid", *_BID, "owe", *_TAKE, *(() if without == "file-first" else ("recall", "adopt")))
    elif server.view.holders[slot] != term[:2]:
        rounds += ("take",) if without == "take" else _TAKE
    return _with(state, n, _begin(server, Job((*rounds, "enter"), slot, term)), "joins")


def _stand_in(state, n, slot):
    """Hold the slot first, and adopt the file when it is asked for."""
    return _join(state, n, slot, early=True)


def _finish(state, n):
    """The group's other files have been adopted too."""
    server = state.servers[n]
    return _with(state, n, server._replace(kept=server.slot, debt=()))


def _renew(state, n):
    """A tenure of a new generation, which outranks all that this server may have missed."""
    server = state.servers[n]
    term = server.term[0] + _GENERATION, n, 1, server.boot
    return _with(state, n, _begin(server, Job(("bid", *_BID, "adopt", *_TAKE, "enter"), server.kept, term)), "renewals")


def _hurry(state, n):
    """Leave out the first of a publication's two rounds."""
    server = state.servers[n]
    return _with(state, n, server._replace(job=server.job._replace(rounds=server.job.rounds[1:])))


def _poll(state, n):
    return _with(state, n, _begin(state.servers[n], Job(("poll",))), "polls")


def _hand_over(state, n, council):
    server = state.servers[n]
    view = server.view.merged(server.view._replace(councils=(*server.view.councils, council)))
    rounds = ("drop",) if state.left.without == "announce" else (*_BID, "drop")
    return _with(state, n, _begin(server._replace(view=view), Job(rounds, council)), "handovers")


def _begin(server, job):
    """Do what needs no messages, up to the next round."""
    view = server.view
    while job.rounds and job.rounds[0] in ("bid", "owe", "take", "recall", "enter", "drop"):
        kind, slot = job.rounds[0], job.slot
        if kind == "bid":
            view = view.merged(view._replace(bids=put(view.bids, slot, job.term)))
        elif kind == "take":
            view = view.merged(view._replace(holders=put(view.holders, slot, job.term[:2])))
        elif kind == "recall":
            job = job._replace(earlier=job.told[1])
        elif kind == "enter":
            server = server._replace(term=job.term)
        elif kind == "drop":
            view = view.merged(view._replace(councils=(slot,)))
        job = job._replace(rounds=job.rounds[1:])
    sent = job.sent if job.rounds[:1] == ("verify",) else view
    if job.told and job.rounds[:1] == ("adopt",):
        sent = job.told[0]
    return server._replace(
        view=view, job=job._replace(sent=sent, heard=sent, answers=frozenset()) if job.rounds else None
    )


def _ask(state, n, other):
    job, peer = state.servers[n].job, state.servers[other]
    kind = job.rounds[0]
    setup = state.left
    ignored = (
        setup.without == "joint" and job.term and other not in setup.councils[_heard(state.servers[n]).councils[0]]
    )
    if kind in ("record", "verify") and not (ignored and peer.kept == NONE):
        peer = peer._replace(view=peer.view.merged(job.sent))
        state = _with(state, other, peer)
    # Leaving out of a reply what its round does not use keeps equivalent states equal.
    informed = kind in ("poll", "verify") and (peer.informed or peer.memory >= VIEW)
    boot = ~peer.boot if peer.debt and setup.without != "new-run" else peer.boot
    seen = Seen(other, boot, informed=informed, has=kind == "adopt" and peer.has)
    if _seeks_sources(job) or (kind == "adopt" and not job.earlier):
        sure = (peer.caught_up and not peer.debt) or peer.memory == FILES
        seen = seen._replace(kept=peer.kept, witness=sure, listed=peer.view.slot_of(other) != NONE, debt=peer.debt)
    heard = job.heard if kind == "adopt" and job.earlier else job.heard.merged(peer.view)
    server = state.servers[n]._replace(job=job._replace(heard=heard, answers=job.answers | {seen}))
    state = _with(state, n, server)
    return _advance(state, n) if _round_is_over(state.left, server) else state


def _advance(state, n):
    server = state.servers[n]
    job, kind = server.job, server.job.rounds[0]
    server = server._replace(view=_heard(server), informed=server.informed or kind in ("poll", "verify"))
    if state.left.key_notes and server.informed:
        server = server._replace(memory=max(server.memory, VIEW))
    earlier = frozenset()
    unbroken = (server.caught_up and not server.debt) or (server.term and state.left.without == "unbroken")
    if job.rounds[1:2] == ("adopt",) and unbroken and server.kept == job.slot:
        job = job._replace(rounds=job.rounds[1:])
    elif kind == "record":
        earlier = frozenset((seen.server, seen.boot) for seen in job.answers)
    elif job.rounds[1:2] == ("adopt",):
        earlier = frozenset(seen._replace(informed=False) for seen in job.answers)
    elif job.rounds[1:2] == ("owe",):
        if server.view.bids[job.slot] > job.term or server.view.slot_of(n) != NONE:
            return _with(state, n, server._replace(job=None))
        job = job._replace(told=(server.view, frozenset(seen._replace(informed=False) for seen in job.answers)))
        debt, memory = (job.slot, server.view.holders[job.slot][1]), FILES if state.left.key_notes else UNPROVEN
        server = server._replace(kept=NONE, term=(), debt=debt, memory=memory)
    elif kind == "adopt":
        sources = {seen.server for line in _sources(state.left, job.sent, job.earlier or job.answers) for seen in line}
        has = server.has or any(seen.has for seen in job.answers if seen.server in sources)
        if server.view.bids[job.slot] > job.term:
            return _with(state, n, server._replace(job=None))
        server = server._replace(has=has)
        if not job.told:
            server = server._replace(kept=job.slot, term=server.term if server.kept == job.slot else (), debt=())
            server = server._replace(memory=FILES if state.left.key_notes else UNPROVEN)
    return _with(state, n, _begin(server, job._replace(rounds=job.rounds[1:], earlier=earlier)))


def _started(setup, server, view, kept, has, memory=None, debt=None):
    resumes = setup.without == "rejoin" and kept != NONE
    memory = server.memory if memory is None else memory
    debt = server.debt if debt is None else debt
    return Server(view, kept, has, server.boot + 1, term=server.term if resumes else (), memory=memory, debt=debt)


def _restart(state, n):
    server = state.servers[n]
    return _with(state, n, _started(state.left, server, *server[:3]), "restarts")


def _roll_back(state, n, whole):
    """To the disk with which it was born, or to just before it heard of the save."""
    server = state.servers[n]
    disk = initial(state.left).servers[n] if whole else server
    noticed = state.left.key_notes and state.left.without != "old-disks"
    kept, memory, debt = (NONE, UNPROVEN, ()) if noticed else (disk.kept, disk.memory, disk.debt)
    return _with(state, n, _started(state.left, server, disk.view, kept, False, memory, debt), "rollbacks")


def _wipe(state, n):
    view = initial(state.left).servers[n].view
    return _with(state, n, _started(state.left, state.servers[n], view, NONE, False, UNPROVEN, ()), "wipes")


def _power_cut(state):
    servers = tuple(_started(state.left, server, *server[:3]) for server in state.servers)
    return _with(state._replace(servers=servers), 0, servers[0], "power_cuts")


def _gossip(state, n, other):
    peer = state.servers[other]
    return _with(state, other, peer._replace(view=peer.view.merged(state.servers[n].view)), "gossips")


_STEPS = {
    step.__name__[1:]: step
    for step in (
        *(_acknowledge, _join, _stand_in, _finish, _renew, _hurry, _poll, _hand_over, _ask),
        *(_restart, _roll_back, _wipe, _power_cut, _gossip),
    )
}
