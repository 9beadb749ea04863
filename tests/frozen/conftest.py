from types import SimpleNamespace

import pytest

from tests.frozen.archive import ARCHIVES, unpack


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name)
def frozen(request, tmp_path):
    """A stored grid in `folder`, with the fields of its `expected.json`."""
    folder = tmp_path / "unpacked élsewhere"
    return SimpleNamespace(folder=folder, **unpack(request.param, folder))
