"""A server's signed ways: nobody can forge them, and their loss on the way through release 0.5.0 shows."""

import asyncio
import random
from unittest.mock import Mock

import msgspec
from msgspec.structs import replace

from tenfold.format.crypto import Signer
from tenfold.peers.contacts import Contacts
from tenfold.protocol.membership.addresses import AddressBook, Move, Ways, introducers_of
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.group_messages import News
from tests.simulation.world import simulated

SIGNERS = [Signer(random.Random(number).randbytes(32)) for number in range(200)]
ROSTER = Roster(bytes(32), 1, tuple(ServerEntry(signer.key, "listed:1", 1, "") for signer in SIGNERS))
CLOSED, FIRST, SECOND = SIGNERS[:3]
WAYS = Ways("198.18.0.1:7", "192.168.1.2:7", (FIRST.key, SECOND.key))
MOVE = Move.sign(CLOSED, 5, "listed:1", "new:1", WAYS)


def book_with(*moves, roster=ROSTER):
    (book := AddressBook(roster)).take_moves(msgspec.msgpack.decode(msgspec.msgpack.encode(moves), type=list[Move]))
    return book


def test_introducers_are_found_where_they_are_now_unless_revoked():
    book = book_with(MOVE, Move.sign(FIRST, 1, "listed:1", "moved:1"), roster=replace(ROSTER, revoked=(SECOND.key,)))
    assert [one.address for one in introducers_of(book.find(CLOSED.key))] == ["moved:1"]


def test_ways_cannot_be_forged_or_carried_over_to_another_move():
    other_ways = replace(WAYS, introducers=(SIGNERS[9].key,)), MOVE.signed_ways[1]
    opened = Move.sign(CLOSED, MOVE.next_number(0), "listed:1", "new:1")
    assert not book_with(replace(MOVE, signed_ways=other_ways), MOVE).moves
    assert not book_with(replace(opened, signed_ways=MOVE.signed_ways)).moves
    assert not introducers_of(book_with(MOVE, opened, MOVE).find(CLOSED.key))


def test_a_move_that_has_lost_its_ways_gives_the_address_and_is_asked_for_again():
    stripped, whole = book_with(replace(MOVE, signed_ways=None)), book_with(MOVE)
    assert stripped.find(CLOSED.key).address == "new:1" and stripped.digest not in (0, whole.digest)
    assert not whole.take_moves(stripped.differing(whole.digests))
    assert stripped.take_moves(whole.differing(stripped.digests)) and stripped.digest == whole.digest


def test_one_change_among_many_moves_is_swapped_with_few_others():
    moves = [Move.sign(signer, 1, "listed:1", "moved:1") for signer in SIGNERS]
    newer = book_with(*moves, MOVE)
    assert MOVE in (sent := newer.differing(book_with(*moves).digests)) and len(sent) < 10
    assert len(newer.differing(b"")) == len(moves)


@simulated()
async def test_a_device_brings_servers_the_moves_that_they_lack(world):
    file, away = await world.device().create(b"_"), world.servers[0]
    away.kill()
    listed = world.roster.by_key[away.key].address
    file.device.grid.peers.groups.book.take_moves([move := Move.sign(away.identity.signer, 1, listed, listed)])
    await file.append(b"A")
    await world.until(lambda: all(one.server.membership.book.moves == {away.key: move} for one in world.servers[1:]))


@simulated(servers=0, converges=False)
async def test_books_that_never_agree_swap_moves_at_a_bounded_rate_and_three_cannot_take_every_turn(world):
    moves = tuple(Move.sign(signer, 1, "listed:1", "moved:1") for signer in SIGNERS)
    contacts, asked = Contacts(Mock(now=world.clock), Mock(), book_with(*moves), lambda: None), []

    def send(key, request, on_reply):
        asked.append(key)
        on_reply(News(1, b"", moves, bytes(len(contacts.book.digests))))

    contacts.send = send
    for _ in range(300):
        for signer in SIGNERS[:4]:
            contacts.compare(signer.key, 1, 12345)
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.1)
    assert len(asked) < 12 and SIGNERS[3].key in asked[:4]


@simulated(servers=0, converges=False)
async def test_a_liar_that_boasts_of_a_newer_roster_cannot_prolong_the_rest_from_moves(world):
    moves = tuple(Move.sign(signer, 1, "listed:1", "moved:1") for signer in SIGNERS)
    contacts = Contacts(Mock(now=world.clock), Mock(), book_with(*moves), lambda: None)
    liar, honest, moved = SIGNERS[0].key, SIGNERS[1].key, Move.sign(SIGNERS[2], 2, "listed:1", "moved:2")
    contacts.send = lambda key, _, on_reply: on_reply(News(1, b"", moves if key == liar else (moved,)))
    for _ in range(100):
        contacts.compare(liar, contacts.book.roster.serial + 1, contacts.book.digest)
        await asyncio.sleep(0.1)
        contacts.compare(honest, contacts.book.roster.serial, 12345)
    assert contacts.book.moves[SIGNERS[2].key] == moved
