"""The product's rule for doubts, on ten slots that change hands far more often than `model/doubts.py` can search."""

import random

import pytest

from tenfold.protocol.membership import refutation
from tenfold.protocol.membership.refutation import Lineage, is_refuted
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.group_messages import MAX_JURORS, MAX_TAKEOVERS, History, Past, Takeover

KEYS = [bytes([number]) * 32 for number in range(14)]
FOUNDERS = tuple((0, key) for key in KEYS[:10])


class Group:
    def __init__(self, seed):
        self.random, self.holders = random.Random(seed), FOUNDERS
        self.lineages = dict.fromkeys(KEYS, Lineage())

    def churn(self, moves):
        for _ in range(moves):
            slot, keys = self.random.randrange(10), [key for _, key in self.holders]
            key = self.random.choice([keys[slot], *(key for key in KEYS if key not in keys)])
            tenure = self.holders[slot][0] + self.random.randint(1, 3)
            self.lineages[key] = self.lineages[key].after(Takeover(slot, tenure, self.holders))
            self.holders = (*self.holders[:slot], (tenure, key), *self.holders[slot + 1 :])

    def some_holders(self, count):
        return [key for _, key in self.random.sample(self.holders, count)]

    def heard(self, written):
        """Stand-ins came with empty disks."""
        told = {
            key: own.history(1, Past.NEVER if key in KEYS[:10] else Past.LOST) for key, own in self.lineages.items()
        }
        return told | dict.fromkeys(written, History(1, Past.MAYBE))


def as_0_5_0_sees(heard):
    return {key: History(told.stamp, told.past, told.takeovers) for key, told in heard.items()}


@pytest.mark.parametrize("moves", [5, 50, 2000])
def test_a_version_on_two_servers_is_refuted_after_any_churn(moves):
    group = Group(moves)
    written = group.some_holders(2)
    group.churn(moves)
    heard = {key: messages.decode_reply(messages.encode(told)) for key, told in group.heard(written).items()}
    assert any(told.spells for told in heard.values()) == (moves == 2000)
    assert is_refuted(group.holders, heard, ())


@pytest.mark.parametrize("room", [1, 3, MAX_TAKEOVERS])
def test_a_save_is_never_refuted_whenever_its_write_arrives(room, monkeypatch):
    monkeypatch.setattr(refutation, "MAX_TAKEOVERS", room)
    for seed in range(150):
        group = Group(seed)
        group.churn(group.random.choice((0, 5, 40)))
        written = group.some_holders(7)
        group.churn(group.random.choice((1, 5, 40)))
        lies = dict.fromkeys(written[:3], History(1, Past.NEVER))
        old_disks = dict.fromkeys(written, History(1, Past.LOST))
        for faults in lies, lies | {written[3]: History(1, Past.LOST)}, old_disks:
            heard = group.heard(written) | faults
            assert not is_refuted(group.holders, heard, ()), seed
            assert not is_refuted(group.holders, as_0_5_0_sees(heard), ()), seed


def test_a_server_with_two_slots_denies_once():
    holders = (*FOUNDERS[:9], (1, KEYS[8]))
    assert not is_refuted(holders, Group(0).heard(KEYS[:3]), ())
    assert is_refuted(holders, Group(0).heard(KEYS[:2]), ())


def test_takeovers_that_0_5_0_has_dropped_are_not_taken_for_denials():
    full = Lineage(tuple(Takeover(0, tenure, FOUNDERS) for tenure in range(MAX_TAKEOVERS)))
    assert full.after(Takeover(0, 99, FOUNDERS)).history(1, Past.NEVER) == History(1, Past.MAYBE)


def test_a_jury_that_is_too_large_to_send_refutes_nothing():
    lineage, strangers = Lineage(), [number.to_bytes(32) for number in range(1, MAX_JURORS + MAX_TAKEOVERS + 9)]
    for tenure, key in enumerate(strangers):
        lineage = lineage.after(Takeover(9, tenure, (*FOUNDERS[:9], (0, key))))
    heard = dict.fromkeys(strangers, History(1, Past.NEVER)) | Group(0).heard(KEYS[:3])
    heard[KEYS[9]] = messages.decode_reply(messages.encode(lineage.history(1, Past.NEVER)))
    assert not is_refuted(FOUNDERS, heard, ())
