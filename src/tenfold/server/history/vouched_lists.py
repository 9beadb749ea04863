"""What other servers hold of one file, and for which midnights. `protocol/file/vouching.py` has the rules."""

from collections.abc import Collection
from functools import partial

from msgspec.structs import replace

from tenfold.peers.kept import Lists, Offer
from tenfold.peers.peers import Peers
from tenfold.protocol.file import vouching
from tenfold.protocol.file.holding import NO_NIGHTS, Nights
from tenfold.protocol.wire.history_messages import KeptVersions, Listed
from tenfold.protocol.wire.message import Message
from tenfold.server.history.batching import Batches


class VouchedLists(Lists):
    """Its `offers` are only of history, which the writer has named and not erased."""

    def __init__(self, peers: Peers, index: bytes, saved: bytes = b"", batches: Batches | None = None) -> None:
        """`saved` is the id of the newest version that this server knows to be saved."""
        super().__init__(peers, index, with_held=True)
        self._saved, self._batches = saved, batches
        self.holds: dict[bytes, Offer] = {}
        """The versions that some server holds, or has yet to replace."""
        self._ended: dict[bytes, dict[bytes, Listed]] = {}
        """By version and server, those that have been replaced there."""

    def send(self, key: bytes, request: Message | bytes, *, patient: bool = False) -> None:
        if not self._batches:
            return super().send(key, request, patient=patient)
        self.expect(key)
        self._batches.ask(key, self.index, partial(self.receive, key))

    def agrees(self, key: bytes, reply: Message) -> bool:
        if isinstance(reply, KeptVersions):
            unreplaced = (Listed(c.sequence, c.id, c.share, 0, 0, nights=vouching.since(c.day)) for c in reply.current)
            for listed in *unreplaced, *(one for one in reply.versions if one.nights.last):
                by_server = self.holds.setdefault(listed.id, Offer(listed.id, {}, self.asked_s)).by_server
                before = by_server[key].nights if key in by_server else NO_NIGHTS
                by_server[key] = replace(listed, nights=listed.nights.joined(before))
            for listed in reply.versions:
                self._ended.setdefault(listed.id, {})[key] = listed
            reply = replace(reply, versions=[one for one in reply.versions if not one.is_only_held])
        return super().agrees(key, reply)

    def listed(self, version: bytes) -> list[Nights]:
        listers, testimony = self.holds[version].by_server if version in self.holds else {}, self.testimony
        numbered = testimony.numbered(version)
        return [testimony.until_outlived(numbered, one.nights) for one in listers.values()]

    def ended(self, version: bytes) -> Offer | None:
        """When it was replaced, if four say. That dates the next version, even if this one is only held."""
        offer = Offer(version, self._ended.get(version, {}), self.asked_s)
        return offer if offer.is_vouched else None

    def vouched(self, version: bytes) -> Nights:
        return vouching.vouched(self.listed(version))

    def possible(self, version: bytes) -> Nights:
        """What four might list, if the silent holders answered too."""
        silent = set(self.holders.servers) - {*self.clocks_s, self.peers.key}
        return vouching.vouched(self.listed(version), len(silent))

    def to_adopt(self, version: bytes) -> Nights:
        return vouching.to_adopt(self.vouched(version), self.asked_s, is_saved=version == self._saved)

    def sources(self, version: bytes) -> Offer:
        """With every server that has the version, for whatever reason."""
        offers = (found[version] for found in (self.holds, self.offers) if version in found)
        return Offer(version, {key: one for offer in offers for key, one in offer.by_server.items()}, self.asked_s)

    def _is_disputed(self) -> bool:
        """Whether some server had only later versions at a midnight for which a version would be adopted."""
        lasts = ((self.testimony.numbered(one), self.to_adopt(one).last) for one in self.holds)
        return any(self.testimony.denials(version, night) for version, night in lasts if night)

    async def gather_holds(self, also: Collection[bytes], former: Collection[bytes]) -> None:
        """Waits for the last holders too, if their answers could add a midnight.

        If one to three list a midnight, the rest of the four may be stand-ins that have handed their slots back. Each
        offers its copy only to its own successor, so all `former` holders are asked.
        """
        if self._is_disputed():
            await self.ask_all((*self.holders.servers, *also, *former))
        if any(vouching.falls_short(self.vouched(one), self.possible(one), self.asked_s) for one in self.holds):
            await self.ask_all((*self.holders.servers, *also))
        listed = ((self.vouched(one), nights) for one in self.holds for nights in set(self.listed(one)))
        if any(vouching.falls_short(*pair, self.asked_s) for pair in listed):
            await self.ask_all(former)
