"""Requests to single servers, past the client's own checks."""

import contextlib
import os
from dataclasses import dataclass

from tenfold.config.device import load_device
from tenfold.format import chunks, tree
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, SALT_BYTES
from tenfold.format.deed import make_deed
from tenfold.format.statements import Header, Notice
from tenfold.format.validate import Change
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import View
from tenfold.protocol.wire.messages import Announce, Commit, Fetch, Look, Part, Records, Write
from tests.format import reference


@dataclass
class Built:
    """A version of a file, and the requests that would store it."""

    cap: WriteCap
    header: Header
    plaintext: bytes
    coded: list[bytes]
    base: "Built | None"
    written: list[int]

    def records(self, share, first=0, count=None):
        return chunks.records(b"".join(self.coded[first:][:count]), share)

    def hashes(self, nodes):
        leaves = _leaves(self.coded)
        return b"".join(reference.node(leaves, *node) for node in nodes)

    def write(self, share):
        base, spans = self.base, tree.merge((at, 1) for at in self.written)
        change = Change(len(base.coded) if base else 0, len(self.coded), spans)
        hashes = base.hashes(change.kept + change.replaced) if base else b""
        runs = [(span[0], self.records(share, *span)) for span in spans]
        return Write(0, self.header.raw, base and base.header.id, share, runs, [], hashes)

    def part(self, share, first, count):
        proof = self.hashes(tree.around([(first, count)], len(self.coded)))
        return Part(self.header.raw, share, first, self.records(share, first, count), proof)

    def commit(self, share):
        return Commit(0, self.header.raw, self.base and self.base.header.id, share, [])


def _leaves(coded):
    return [chunks.leaves(chunks.records(one, 0), 0) for one in coded]


class Raw:
    """A member with a link to each server of a ten-server grid."""

    def __init__(self, home, identity=None):
        self.device = load_device(home)
        self.identity = identity or self.device.identity
        self.links = {server.key: Link(Host(), self.identity, server) for server in self.device.roster.servers}

    def build(self, written, base=None, *, sequence=None, **fields):
        """A version with fresh data in these chunks. Without a base it is a new file."""
        cap = base.cap if base else WriteCap(os.urandom(32))
        coded, plaintext = list(base.coded if base else []), bytearray(base.plaintext if base else b"")
        for at in written:
            data = plaintext[at * CHUNK_BYTES : (at + 1) * CHUNK_BYTES] = os.urandom(CHUNK_BYTES)
            coded[at : at + 1] = [chunks.code(cap.read_cap().read_key, at, data, os.urandom(SALT_BYTES))[0]]
        defaults = {
            "sequence": sequence or (base.header.sequence + 10 if base else 100),
            "size": len(plaintext),
            "root": reference.root(_leaves(coded)),
            "deed": make_deed(self.identity.signer, self.identity.admission, cap.index),
            "session": os.urandom(8),
        }
        return Built(cap, Header.sign(cap.signer, **defaults | fields), bytes(plaintext), coded, base, list(written))

    def link(self, cap, share):
        roster = self.device.roster
        return self.links[View.first(roster, Group.of(cap.index, roster.placement.bits)).bidders[share]]

    def number(self, cap, share):
        """The number in the grid of the server that has this share."""
        return list(self.links).index(self.link(cap, share).server.key)

    async def ask(self, cap, share, request):
        return await self.link(cap, share).ask(request, 60)

    async def store(self, built, shares=range(10)):
        for share in shares:
            assert (await self.ask(built.cap, share, built.write(share))).acknowledged
        return built

    async def announce(self, built, shares=range(10)):
        notice = Announce(Notice.sign(built.cap.signer, built.header.version).raw, stamp=0)
        for share in shares:
            assert (await self.ask(built.cap, share, notice)).stored
        return built

    async def holds(self, cap, share):
        """Every statement that a server has of a file, and every record."""
        report = await self.ask(cap, share, Look(0, cap.index))
        contents = []
        for raw, number in report.copies:
            header = Header.parse(raw)
            reply = await self.ask(cap, share, Fetch(cap.index, header.id, number, 0, header.chunks))
            assert isinstance(reply, Records)
            assert len(reply.records) == header.chunks * RECORD_BYTES
            contents.append(reply.records)
        return report.copies, report.doubts, report.claim, report.notice, contents

    def close(self):
        for link in self.links.values():
            link.close()


def raw_member(grid, identity=None):
    return contextlib.closing(Raw(grid.home, identity))
