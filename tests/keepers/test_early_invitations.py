"""A code that is printed before any server runs must name an open one, although nobody knows which those are."""

from unittest import mock

import pytest

from tenfold.admin.census import Census
from tenfold.config.invitations import Invitation
from tenfold.format.deed import Role
from tests.keepers.test_commands import run  # noqa: F401


@pytest.mark.parametrize(("moves", "contacts"), [(None, 10), ([], 7)])
def test_a_code_names_ten_servers_if_none_has_answered(run, monkeypatch, moves, contacts):  # noqa: F811
    monkeypatch.setattr(Census, "newer_moves", mock.AsyncMock(return_value=moves))
    code = max(run("coop", "invite", "Sam").split(), key=len)
    assert len(Invitation.parse(code, Role.MEMBER).contacts) == contacts
