import secrets

import pytest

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
