"""Fixtures for what lies behind two rules: that a share is left by a copy, and that the trash refuses saves."""

import pytest

from tenfold.client.directory import path
from tenfold.client.directory.removal import notices


async def nothing(*_):
    return []


@pytest.fixture
def plain_moves(monkeypatch):
    """Every move keeps its keys, as between private directories, and as every move of release 0.7.0 did."""
    monkeypatch.setattr(path, "shares_left", nothing)


@pytest.fixture(params=["with copies", "plain"])
def both_kinds_of_moves(request):
    """Runs a test on the product as it is, and again with `plain_moves`."""
    if request.param == "plain":
        request.getfixturevalue("plain_moves")
    return request.param


@pytest.fixture
def no_notices(monkeypatch):
    """Nothing that is removed refuses saves, as if each remover had been killed just before it saw to that."""
    monkeypatch.setattr(notices, "_post", nothing)
