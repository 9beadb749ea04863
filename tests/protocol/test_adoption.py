"""A joining server believes a holder's list only as far as the file's key has signed it."""

import pytest

from tenfold.format.crypto import storage_index
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.membership.adoption import adopt
from tests.protocol.versions import SIGNER, claim, notice, version

INDEX = storage_index(SIGNER.key)
OLD, NEW = version(5), version(9)


def forged(statement):
    return type(statement).parse(statement.raw[:-1] + bytes([statement.raw[-1] ^ 1]))


def adopted(told):
    """From three honest witnesses and one that says this."""
    honest = [FileState(copies=(Copy(OLD, share, 0),)) for share in range(3)]
    return adopt(FileState(), INDEX, [told, *honest])


@pytest.mark.parametrize(
    ("statement", "state_with"),
    [
        (NEW, lambda header: FileState(copies=(Copy(header, 3, 0),))),
        (version(12, saved=NEW), lambda header: FileState(doubts=(header,))),
        (notice(NEW), lambda statement: FileState(notice=statement)),
        (claim(9), lambda statement: FileState(claim=statement)),
    ],
    ids=["copy", "doubt", "notice", "claim"],
)
def test_a_statement_is_adopted_only_with_its_true_signature(statement, state_with):
    assert adopted(state_with(forged(statement))) == FileState(doubts=(OLD,))
    assert adopted(state_with(statement)) != FileState(doubts=(OLD,))
