"""How many shares a file has, by proof and not by anyone's word, and asking its servers to restore them."""

import asyncio
from functools import partial

import msgspec

from tenfold.base.waiting import together
from tenfold.client.cache.contents import Contents
from tenfold.client.read.finder import absent_error, check_exists
from tenfold.client.read.snapshot import Snapshot, version_text
from tenfold.errors import RefusedError, UnavailableError
from tenfold.format import pointer
from tenfold.format.caps import ReadCap, VerifyCap
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.history import NO_NAME
from tenfold.format.refusal import Reason
from tenfold.format.statements import NO_VERSION, Header
from tenfold.format.tree import Span
from tenfold.peers.fetch import Fetcher
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.kept import Lists
from tenfold.peers.patience import Patience
from tenfold.peers.peers import Peers
from tenfold.peers.possession import WHOLE_CHUNKS, Busy, gaps
from tenfold.peers.survey import Survey
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file import recovery
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM, Source, Verdict, distinct_shares
from tenfold.protocol.membership.eras import least_sequence
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.history_messages import MAX_LISTED, KeptLacking, MendKept
from tenfold.protocol.wire.messages import Done, Message, Pin, Pinned, Refused, Report
from tenfold.protocol.wire.repair_messages import Hurry, Mend, Mending

STALL_S = 25.0
"""A repair gives up after this long without progress."""
_MEND_TIMEOUT_S = 15.0
_PAUSE_S = 0.3
_SLOWEST_BYTES_S = 500_000
_SLOWEST_VERSION_S = 1.0


class Holding(msgspec.Struct, frozen=True):
    """One server's newest share. The server proved that one, or its share of the version that is counted."""

    id: str
    share: int
    sequence: int
    version: str


class Earlier(msgspec.Struct, frozen=True):
    """The earlier versions that four or more servers list. It is their word: nothing of these is fetched."""

    versions: int
    shares: int
    """Distinct shares of the one that has fewest."""


class Health(msgspec.Struct, frozen=True):
    shares: int
    """Distinct shares of the chunk of `version` that has fewest, at most one for each server. Reading takes three."""
    servers: list[Holding]
    sequence: int | None = None
    version: str | None = None
    """The newest version that can be recovered or, if none can, the one nearest to it."""
    deleted: bool = False
    damaged: list[str] = []
    """Servers that said they had a share and could not prove all of it, because it has rotted or is on its way."""
    bygone: bool = False
    """The version is from before its group lost most of its disks, so the file cannot be read until it is revived."""
    successor: str | msgspec.UnsetType = msgspec.UNSET
    """If the version is a pointer, the storage index that it leads to."""
    earlier: Earlier | msgspec.UnsetType = msgspec.UNSET
    undecided: bool = False
    """Its holders answer, but failed saves have left no version that a read could return."""
    unvouched: bool = False
    """The shares are there, but too few servers are up and caught up for a read to know that they are the newest."""

    @property
    def is_readable(self) -> bool:
        return self.shares >= NEEDED_SHARES and not (self.undecided or self.unvouched or self.bygone)

    def summary(self) -> str:
        if not self.version:
            return "no reachable server has a share of this file"
        text = f"{self.shares} of {TOTAL_SHARES} shares"
        if self.shares < NEEDED_SHARES:
            text += f": the file cannot be read or repaired until {NEEDED_SHARES} are within reach"
        elif self.bygone:
            text += ": a later save may have been lost, so it needs 'tenfold revive'"
        elif self.undecided:
            text += ": an unfinished save keeps it from being read, until absent servers return or it is saved again"
        elif self.unvouched:
            text += ": it cannot be read, since too few servers are up and caught up to say which version is current"
        elif self.shares < WRITE_QUORUM:
            text += f": a save needs {WRITE_QUORUM} servers"
        if self.damaged:
            text += f"; {len(self.damaged)} could not prove all of their data"
        if earlier := self.earlier:
            versions = "1 earlier version" if earlier.versions == 1 else f"{earlier.versions:,} earlier versions"
            least = "at least " if earlier.shares < TOTAL_SHARES else ""
            text += f"; servers list {versions}, with {least}{earlier.shares} shares"
        return f"deleted; {text}" if self.deleted else text


class _Inspection:
    def __init__(self, peers: Peers, index: bytes) -> None:
        self.peers = peers
        self.inquiry = Inquiry(peers, index)
        self.header: Header | None = None
        self.gaps: dict[Source, list[Span]] = {}
        """The proved shares of `header`, each with the chunks that it lacks."""
        self.fewest = 0
        """The distinct shares of its worst chunk."""
        self._busy = Busy()
        self._proofs: dict[tuple[bytes, bytes, int], list[Span] | None] = {}

    @property
    def offers(self) -> list[Source]:
        """The complete ones."""
        return [source for source, missing in self.gaps.items() if not missing]

    async def run(self) -> Health:
        inquiry, groups = self.inquiry, self.peers.groups
        first_asked = [*inquiry.holders.servers, *groups.other_sources(inquiry.index)]
        await asyncio.gather(inquiry.take(first_asked), groups.refresh(inquiry.index, is_repeat=False))
        await inquiry.take([*groups.holders(inquiry.index).servers, *groups.other_sources(inquiry.index)])
        if not inquiry.answers and (refusal := inquiry.lasting_refusal()):
            raise refusal
        await self.choose(await self._candidates())
        holdings = await together(map(self._holding, sorted(inquiry.answers)), len(inquiry.answers) or 1)
        servers = sorted(filter(None, holdings), key=lambda holding: holding.share)
        damaged = sorted({key.hex() for (key, _, _), missing in self._proofs.items() if missing != []})
        if not self.header:
            return Health(0, servers, damaged=damaged)
        chosen = self.header
        shares = min(len(recovery.placed(sources)) for sources in recovery.by_chunk(chosen, self.gaps))
        bygone = not chosen.deleted and chosen.sequence < least_sequence(
            groups.view(inquiry.index), inquiry.counted.values()
        )
        health = Health(shares, servers, chosen.sequence, version_text(chosen), chosen.deleted, damaged, bygone)
        if shares >= NEEDED_SHARES and not bygone:
            health = await self._as_a_read_finds(health)
        successor = pointer.successor(chosen, VerifyCap(chosen.index))
        return msgspec.structs.replace(health, successor=successor.index.hex()) if successor else health

    async def _as_a_read_finds(self, health: Health) -> Health:
        """A read is tried unless the answers so far would plainly do for one."""
        inquiry, heard = self.inquiry, self.inquiry.heard
        is_plain = all(header.version == recovery.floor_of(heard) for header in recovery.candidates(heard))
        witnesses = len(inquiry.counted)
        if is_plain and witnesses >= READ_QUORUM and (witnesses == TOTAL_SHARES or await inquiry.are_current()):
            return health
        survey = Survey(self.peers, inquiry.index)
        survey.look()
        if await survey.decide(NO_VERSION):
            return health
        is_undecided = not is_plain and survey.choice.header is not None
        is_unvouched = not is_undecided and survey.choice.verdict is Verdict.UNAVAILABLE
        return msgspec.structs.replace(health, undecided=is_undecided, unvouched=is_unvouched)

    async def _candidates(self) -> list[Header]:
        """The versions that a read could return, newest first.

        A busy file moves on while slow servers are awaited. The last answer may call a version saved that the first
        ones had not yet got, so those that have shares are asked once more. That raises no floor, or it would recur.
        """
        heard, again = self.inquiry.heard, Inquiry(self.peers, self.inquiry.index)
        keys = [answer.server for answer in heard if answer.copies]
        await again.take(keys, lambda: len(again.answers) >= WRITE_QUORUM)
        floor, known = recovery.floor_of(heard), {version for answer in heard for version in answer.known}
        later = recovery.candidates([msgspec.structs.replace(answer, floor=floor) for answer in again.heard])
        headers = [*recovery.candidates(heard), *(header for header in later if header.version not in known)]
        return sorted(headers, key=lambda header: header.version, reverse=True)

    async def choose(self, headers: list[Header]) -> None:
        """Take the first that proves three shares of every chunk, or else the one that comes nearest."""
        for header in headers:
            proved = await self._prove_all(header)
            fewest = min(map(distinct_shares, recovery.by_chunk(header, proved)))
            if not self.header or fewest > self.fewest:
                self.header, self.gaps, self.fewest = header, proved, fewest
            if fewest >= NEEDED_SHARES:
                break

    async def _prove_all(self, header: Header) -> dict[Source, list[Span]]:
        """Asking afresh finds the version where it has only just arrived, and holds it where it is superseded."""

        async def prove(key: bytes) -> dict[Source, list[Span] | None]:
            reply = await self.peers.ask(key, Pin(header.index, header.id), LATE_S)
            # A copy that has been given up stays readable for a while, and must not be counted.
            held = dict.fromkeys(share for _, share in self.inquiry.answers[key].copies)
            shares = [share for share in held if isinstance(reply, Pinned) and share in reply.shares]
            return {(key, share): await self._gaps(key, header, share) for share in shares}

        keys = [key for key, answer in self.inquiry.answers.items() if answer.copies]
        proofs = await together(map(prove, keys), len(keys) or 1)
        return {source: missing for proof in proofs for source, missing in proof.items() if missing is not None}

    async def _gaps(self, key: bytes, header: Header, share: int) -> list[Span] | None:
        if (key, header.id, share) not in self._proofs:
            self._proofs[key, header.id, share] = await gaps(self.peers, key, header, share, busy=self._busy)
        return self._proofs[key, header.id, share]

    async def _holding(self, key: bytes) -> Holding | None:
        """Never an older copy: a proof also fails when its reply is lost, and the server would seem to go back."""
        offered = [(self.header, share) for server, share in self.offers if self.header and server == key]
        copies = [*self.inquiry.answers[key].copies, *offered]
        counted = {server: share for share, server in recovery.placed(self.offers).items()}.get(key)
        # Between twins of one number, the winner is the newer.
        copies.sort(key=lambda c: (c[0].sequence, c[0] == self.header, c[0].id, c[1] == counted), reverse=True)
        newest = [copy for copy in copies[:TOTAL_SHARES] if copy[0].version == copies[0][0].version]
        for header, share in newest:
            if await self._gaps(key, header, share) == [] or offered:
                return Holding(key.hex(), share, header.sequence, version_text(header))
        return None


async def check(peers: Peers, index: bytes) -> Health:
    """Bad news is a result, not an error."""
    return await _with_patience(peers, index, await _Inspection(peers, index).run())


async def _with_patience(peers: Peers, index: bytes, health: Health) -> Health:
    """A read waits for servers that are catching up or taking over, so the verdict on it does too."""
    patience = Patience(peers.host, peers.timeout_s)
    while health.unvouched and not patience.spent():
        if not await peers.groups.refresh(index):
            await patience.pause()
        survey = Survey(peers, index)
        survey.look()
        if await survey.decide(NO_VERSION):
            return msgspec.structs.replace(health, unvouched=False)
    return health


async def with_earlier(peers: Peers, index: bytes, health: Health) -> Health:
    """Adds what the servers that answered keep of the file's history, if anything."""
    keys = {bytes.fromhex(key) for key in (*(one.id for one in health.servers), *health.damaged)}
    lists = Lists(peers, index)
    await lists.ask(sorted(keys))
    await lists.signal.until(lambda: not lists.pending, LATE_S)
    kept = [offer.by_server.values() for offer in lists.offers.values() if offer.is_vouched]
    shares = [len({listed.share for listed in offered}) for offered in kept]
    return msgspec.structs.replace(health, earlier=Earlier(len(shares), min(shares))) if shares else health


async def salvage(peers: Peers, cap: ReadCap) -> Snapshot:
    """The newest version that has three shares within reach. Unlike a read, it may be older than the last save."""
    inspection = _Inspection(peers, cap.index)
    health = await inspection.run()
    if inspection.header:
        check_exists(inspection.header)
    if inspection.fewest < NEEDED_SHARES:
        held = {header.version: header for answer in inspection.inquiry.heard for header, _ in answer.copies}
        await inspection.choose([held[version] for version in sorted(held, reverse=True)])
    if not inspection.header or inspection.fewest < NEEDED_SHARES:
        raise UnavailableError(health.summary())
    return Snapshot(Fetcher(peers, inspection.header, list(inspection.gaps)), Contents(cap.read_key))


async def repair(peers: Peers, index: bytes) -> Health:
    """Have the servers restore the file now. Returns once every server that can keep a share has one."""
    now = peers.host.now
    progressed_at, best = now(), 0
    hurried = tried = False
    first: Health | None = None
    current: set[Source] = set()
    while True:
        inspection = _Inspection(peers, index)
        health = await inspection.run()
        unheard_of = not health.version and recovery.floor_of(inspection.inquiry.heard) == NO_VERSION
        if unheard_of and len(inspection.inquiry.counted) >= WRITE_QUORUM:
            raise absent_error(inspection.inquiry.least_sequence)
        # Incomplete copies may find the chunks that they lack under other versions, so they get one try.
        if inspection.fewest < NEEDED_SHARES and (tried or distinct_shares(inspection.gaps) < NEEDED_SHARES):
            raise UnavailableError(health.summary())
        if not hurried and any(key not in inspection.inquiry.answers for key in peers.groups.holders(index).servers):
            hurried = True
            await _replace_absent(inspection.inquiry)
            continue
        tasks = _tasks(inspection) + ([] if tried else _only_sampled(inspection))
        # A busy file's slowest holders never have its newest version, so the one that the repair began with will do.
        first = first or health
        current |= _whole_since(health, first.sequence or 0)
        if tried and health.version != first.version:
            tasks = [task for task in tasks if task not in current]
        if not tasks and health.undecided and now() - progressed_at < STALL_S:  # The holders may yet decide it.
            await asyncio.sleep(_PAUSE_S)
            continue
        if not tasks:
            await _mend_history(inspection)
            return await _with_patience(peers, index, health)
        ask = partial(peers.ask, timeout_s=_MEND_TIMEOUT_S)
        replies: dict[Source, Message | None] = dict.fromkeys(tasks, Mending())
        deadline = now() + STALL_S + (inspection.header.size if inspection.header else 0) / _SLOWEST_BYTES_S
        while busy := [task for task, reply in replies.items() if isinstance(reply, Mending)]:
            if now() > deadline:
                raise UnavailableError(f"{health.summary()}; the repair is slow, and the servers go on with it")
            answers = await together((ask(key, Mend(index, share)) for key, share in busy), len(busy))
            replies |= zip(busy, answers, strict=True)
        tried = True
        if health.shares > best:
            progressed_at, best = now(), health.shares
        if now() - progressed_at > STALL_S:
            raise _stalled(health, list(replies.values()))
        await asyncio.sleep(_PAUSE_S)


async def _mend_history(inspection: _Inspection) -> None:
    """Whoever waits for a repair before changing the next disk waits for the earlier versions too."""
    peers, header, now = inspection.peers, inspection.header, inspection.peers.host.now
    if not (header and header.history and header.history.kept != NO_NAME):
        return
    stall_s = STALL_S + header.size / _SLOWEST_BYTES_S
    limit_s = stall_s + await _history_s(peers, header)  # A liar could report progress for ever.
    stuck, deadline = set[bytes](), now() + limit_s

    async def is_mended(key: bytes) -> bool:
        lacking, progressed_at, verify = MAX_LISTED, now(), True
        while now() < min(progressed_at + stall_s, deadline):
            reply = await peers.ask(key, MendKept(header.index, verify), _MEND_TIMEOUT_S)
            if isinstance(reply, Done):
                return True
            if isinstance(reply, KeptLacking) and reply.versions:
                if reply.versions < lacking:
                    progressed_at = now()
                    stuck.discard(key)
                lacking = reply.versions
            if isinstance(reply, Refused) and reply.reason == Reason.INCOMPLETE:
                stuck.add(key)
            verify &= not reply or (isinstance(reply, Refused) and reply.reason != Reason.INCOMPLETE)
            await asyncio.sleep(_PAUSE_S)
        return False

    holders = peers.groups.holders(header.index).servers
    keys = [key for key, share in inspection.offers if holders[share] == key]
    mended = await together(map(is_mended, keys), TOTAL_SHARES)
    if failed := {key for key, is_done in zip(keys, mended, strict=True) if not is_done}:
        why = "find too few shares in reach to rebuild them" if failed <= stuck else "go on trying to fetch them"
        raise UnavailableError(
            f"the current version is repaired, but earlier ones are still missing on {len(failed)} of the file's"
            f" servers, which {why}"
        )


async def _history_s(peers: Peers, header: Header) -> float:
    """How long a slow holder takes to fetch the versions that four list. Those that are only held have no size."""
    lists = Lists(peers, header.index)
    await lists.gather(header)
    listed = (offer.by_server.values() for offer in lists.offers.values() if offer.is_vouched)
    sizes = (NEEDED_SHARES * sorted(one.size for one in offered)[-LIARS - 1] or header.size for offered in listed)
    return sum(_SLOWEST_VERSION_S + size / _SLOWEST_BYTES_S for size in sizes)


def _whole_since(health: Health, sequence: int) -> set[Source]:
    proved = (one for one in health.servers if one.sequence >= sequence and one.id not in health.damaged)
    return {(bytes.fromhex(one.id), one.share) for one in proved}


async def _replace_absent(inquiry: Inquiry) -> None:
    witness = next(iter(inquiry.counted), None)
    if witness:
        await inquiry.peers.ask(witness, Hurry(inquiry.index), STALL_S)


def _tasks(inspection: _Inspection) -> list[Source]:
    """Who should fetch which share: each holder its own, and a server with none those that no holder can take."""
    inquiry, header = inspection.inquiry, inspection.header
    assert header
    holders = inquiry.peers.groups.holders(inquiry.index).servers

    def accepts(key: bytes) -> bool:
        return recovery.can_keep(inquiry.answers.get(key), header)

    def slot_of(key: bytes) -> int | None:
        report = inquiry.replies.get(key)
        return report.standing.slot if isinstance(report, Report) else None

    placed = recovery.placed(inspection.offers)
    tasks = [
        (key, share)
        for share, key in enumerate(holders)
        if slot_of(key) == share and accepts(key) and (key, share) not in inspection.offers
    ]
    busy = {*placed.values(), *(key for key, _ in tasks)}
    # A bidder that too few are left to admit has no slot, and can keep a spare copy like any stand-in.
    bidders = [key for key in holders if slot_of(key) == NO_SLOT]
    others = dict.fromkeys((*bidders, *inquiry.peers.groups.stand_ins(inquiry.index)))
    free = [key for key in others if accepts(key) and key not in busy]
    orphans = [share for share in range(TOTAL_SHARES) if share not in placed and all(share != s for _, s in tasks)]
    return tasks + list(zip(free, orphans, strict=False))


def _only_sampled(inspection: _Inspection) -> list[Source]:
    """Samples can miss rot in a large share, so each holder is asked once to read all of its own."""
    if not inspection.header or inspection.header.chunks <= WHOLE_CHUNKS:
        return []
    holders = inspection.peers.groups.holders(inspection.header.index).servers
    return [(key, share) for key, share in inspection.offers if holders[share] == key]


def _stalled(health: Health, replies: list[Message | None]) -> RefusedError | UnavailableError:
    refusal = next((reply for reply in replies if isinstance(reply, Refused)), None)
    start = f"the repair stopped at {health.shares} of {TOTAL_SHARES} shares"
    if refusal and refusal.reason == Reason.DISK_FULL:
        return RefusedError(f"{start}: a server's disk is full")
    if refusal and refusal.reason == Reason.BAD_PROOF:
        return RefusedError(f"{start}: the writer coded this version wrongly; saving the file again mends it")
    return UnavailableError(f"{start}: some servers could not fetch theirs")
