"""Promise 2: two versions under one number, spread over ten servers in every pattern."""

import asyncio
import functools
import itertools

import pytest

from tenfold.errors import UnavailableError
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.refusal import Refusal
from tenfold.protocol.file import accept, reading
from tenfold.protocol.file.state import Copy, FileState
from tests.history.convergence import eventually
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

ARRIVALS = ("", "w", "l", "wl", "lw")
"""What reaches one server, in order: the winner of the tie-break, the loser, both or neither."""
PATTERNS = list(itertools.combinations_with_replacement(ARRIVALS, 10))
PARTS = 8


async def siblings(world, file, device=None):
    hand = Hand(world, file, device)
    base = (await hand.look(hand.holders[0])).head
    drafts = {}
    for content in b"one", b"two":
        hand.session = world.random.randbytes(len(hand.session))
        drafts[content] = hand.sign(base, content, saved=base.version)
    loser, winner = sorted(drafts.items(), key=lambda item: item[1].header.id)
    return hand, base, {"l": loser, "w": winner}


def first_on(pattern, name):
    return sum(got.startswith(name) for got in pattern)


def newest_with(pattern, shares=NEEDED_SHARES):
    """The sibling that seven have acknowledged, or else the one that has that many shares, the winner first.

    A server that has the winner refuses the loser.
    """
    counts = {"w": sum("w" in got for got in pattern), "l": first_on(pattern, "l")}
    return "l" if counts["l"] >= 7 else next((name for name, count in counts.items() if count >= shares), None)


def readable(pattern):
    """While servers cannot repair: a sibling that seven got first, or the saved version if seven lack each."""
    names = {name for name in "lw" if first_on(pattern, name) >= 7}
    return names or ({None} if newest_with(pattern, 4) is None else set())


async def unrepaired_files(world, writer, part):
    world.history.siblings = True
    patterns = [world.random.sample(pattern, 10) for pattern in PATTERNS[part::PARTS]]
    files = [await writer.create(b"saved") for _ in patterns]
    await asyncio.sleep(5)
    world.network.partition(world.servers, world.servers)
    return files, patterns


async def mix(world, file, pattern):
    hand, base, versions = await siblings(world, file, file.device)
    for server, arrivals in zip(hand.holders, pattern, strict=True):
        for name in arrivals:
            await hand.send(versions[name][1], server)
    return base, versions


@pytest.mark.parametrize("part", range(PARTS))
@simulated()
async def test_what_a_reader_that_may_save_shows_of_any_mixture_stays(world, part):
    writer, reader, shown = world.device(), world.device(timeout_s=0.5), []
    files, patterns = await unrepaired_files(world, writer, part)
    for file, pattern in zip(files, patterns, strict=True):
        _, versions = await mix(world, file, pattern)
        shown.append(await outcome((await reader.open(file.cap)).read()))
        assert all(shown[-1] == versions[name][0] for name in "lw" if first_on(pattern, name) >= 7), pattern
    world.network.heal()
    await asyncio.sleep(40)
    for file, read, pattern in zip(files, shown, patterns, strict=True):
        may_move_on = read == b"saved" and None in readable(pattern)  # Repair spreads a sibling that three have.
        assert await file.read() == read or may_move_on or isinstance(read, UnavailableError), pattern


@pytest.mark.parametrize("part", range(PARTS))
@simulated()
async def test_every_mixture_shows_only_what_stays_and_converges(world, part):
    """All 1,001 mixtures of arrivals, each on servers drawn at random, with real servers, reads and repair."""
    writer, reader = world.device(), world.device(timeout_s=0.1)
    files, patterns = await unrepaired_files(world, writer, part)
    wanted = []
    for file, pattern in zip(files, patterns, strict=True):
        base, versions = await mix(world, file, pattern)
        read = await outcome((await reader.open(file.cap.read_cap())).read())
        if isinstance(read, UnavailableError):
            assert newest_with(pattern) and max(first_on(pattern, name) for name in "lw") < 7, pattern
        else:
            assert read in [versions[name][0] if name else b"saved" for name in readable(pattern)], pattern
        names = {newest_with(pattern), *(["l"] if first_on(pattern, "l") >= 4 > first_on(pattern, "w") else [])}
        wanted.append([versions[name][1].header if name else base for name in names])
    world.network.heal()
    for file, headers, pattern in zip(files, wanted, patterns, strict=True):

        async def behind(file=file, headers=headers):
            copies = [copy for state in (await world.states(file.cap.index)).values() for copy in state.copies]
            whole = [h for h in headers if len({c.share for c in copies if c.header == h and not c.missing}) == 10]
            return not whole or (await (await reader.open(file.cap.read_cap())).stat()).version not in [
                h.id.hex() for h in whole
            ]

        assert not await eventually(behind), "/".join(pattern)
        await (await writer.open(file.cap)).truncate(0)


@simulated(converges=False)
async def test_the_rules_give_one_answer_for_every_placement(world):
    """All 59,049 ways to give each server the winner, the loser or neither, through the rules alone."""
    _, base, versions = await siblings(world, await world.device().create(b"saved"))
    headers = {name: draft.header for name, (_, draft) in versions.items()}

    @functools.cache
    def state_after(share, arrivals):
        state = accept.with_copy(FileState(), Copy(base, share, 0))
        for name in arrivals:
            try:
                state = accept.with_copy(state, Copy(headers[name], share, 0))
            except Refusal:
                assert state.head == headers["w"]
        return state

    @functools.cache
    def answer(share, arrivals):
        state = state_after(share, arrivals)
        assert state_after(share, arrivals + "wl").head == state_after(share, arrivals + "lw").head == headers["w"]
        copies = [(copy.header, copy.share) for copy in state.copies]
        return reading.Answer(
            bytes([share]), True, copies, {header.version: header for header, _ in copies}, state.floor(), 0
        )

    for pattern in itertools.product(ARRIVALS[:3], repeat=10):
        answers = [answer(*place) for place in enumerate(pattern)]
        choice = reading.choose(answers, more=False, overdue=True, writing=True)
        assert (choice.verdict, choice.header) == (reading.Verdict.FOUND, headers.get(newest_with(pattern, 4), base))
        read = reading.choose(answers, more=False, overdue=True)
        verdict = reading.Verdict.FOUND if readable(pattern) else reading.Verdict.UNDECIDED
        assert (read.verdict, read.header) == (verdict, choice.header)
