import secrets

import pytest

import tenfold
from tests.operations.test_cooperative import Member


@pytest.fixture
def member(shared_grid):
    """Each has a name that no other test uses."""

    def member(name, **options):
        made = Member(shared_grid, name := f"{name}-{secrets.token_hex(3)}", **options)
        made.name = name
        return made

    return member


def share(owner, path, other, *options):
    code = owner("share", "add", path, other.name, *options).text.splitlines()[-1]
    other("share", "accept", code)
    return code


def link_two_shares(owners_grid, other):
    """The other member gets `home:work/team/ledger` and `home:work/minutes`, by links to what the owner shares."""
    owners_grid.path("home:team").mkdir()
    for path in "home:team/ledger", "home:minutes":
        owners_grid.path(path).create(b"olga")
    code = owners_grid.shares.add("home:team", other.name, write=True)
    owners_grid.shares.add("home:minutes", other.name)
    with tenfold.connect_blocking(other.home) as grid:
        grid.shares.accept(code)
        grid.path("home:work").mkdir()
        for name in "team", "minutes":
            grid.path(f"home:work/{name}").link(grid.path(f"{name}:"))


def remove_someone_else(owners_grid):
    for path in "home:team", "home:minutes":
        owners_grid.shares.add(path, "bob")
        owners_grid.shares.remove(path, "bob")
