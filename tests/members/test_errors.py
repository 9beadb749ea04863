"""A pool of processes hands errors back by pickle, and hangs on one that cannot be rebuilt."""

import pickle

import pytest

from tenfold.errors import OverloadedError
from tenfold.peers.gathering import RottenError, ShedFetchError


@pytest.mark.parametrize("kind", [OverloadedError, RottenError, ShedFetchError])
def test_an_error_with_a_message_of_its_own_can_be_pickled(kind):
    copy = pickle.loads(pickle.dumps(kind()))
    assert type(copy) is kind and str(copy) == str(kind())
