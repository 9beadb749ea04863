import contextlib

import pytest

from tests.app.member import Member, invite
from tests.browser import chromium


@pytest.fixture
def computer(tmp_path):
    """`computer(name, code)` runs the app for a user, who has joined if there is a code.

    At the end no cap or code may have been in an address or a log, and nothing may have crashed.
    """

    def check(member):
        said = " ".join([member.log, *member.addresses])
        assert not [word for word in ("tf1d", "tf1f", "tenfold1code", "Traceback") if word in said], member.log
        assert member.address not in member.log and not member.script_errors

    def make(name, code=None):
        member = Member(tmp_path / name, browser)
        if code:
            member.cli("join", code)
        stack.callback(check, member)
        stack.callback(member.stop)
        member.start()
        return member

    with chromium() as browser, contextlib.ExitStack() as stack:
        yield make


@pytest.fixture
def ann(shared_grid, computer):
    """She syncs ~/Tenfold."""
    member = computer("ann", invite(shared_grid))
    member.begin_syncing()
    return member
