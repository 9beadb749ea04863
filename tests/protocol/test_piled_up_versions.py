"""Failed saves leave hundreds of versions, and every answer about their file is searched for twins."""

import random
from unittest import mock

import pytest

from model.twins import answer, signed
from tenfold.format.statements import NO_VERSION
from tenfold.protocol.file import accept, recovery, twins
from tenfold.protocol.file.state import Copy, FileState


def test_only_versions_of_one_claim_are_compared():
    headers = [signed(100 * number, number) for number in range(1, 201)]
    state = FileState(tuple(Copy(header, 0, 0) for header in headers))
    with mock.patch.object(twins, "are_twins", wraps=twins.are_twins) as compared:
        assert recovery.candidates([answer(state, 0)]) == headers[::-1]
        assert not twins.twinned(headers, NO_VERSION)
        assert accept.with_votes(FileState(), state) is state
    assert compared.call_count <= 2 * len(headers)


@pytest.mark.parametrize("seed", range(10))
def test_that_finds_every_twin(seed):
    rng = random.Random(seed)
    held = [signed(rng.randrange(1, 40 * twins.SPAN), tag) for tag in range(40)]
    paired = [header for header in held if any(twins.are_twins(header, other) for other in held)]
    assert twins.twinned(held, NO_VERSION) == sorted(paired, key=lambda header: header.version, reverse=True)
    second = [one.version for at, one in enumerate(held) if any(twins.are_twins(one, first) for first in held[:at])]
    assert twins.votes_by_order(held).against == tuple(second)
