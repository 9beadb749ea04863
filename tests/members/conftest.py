import contextlib
from types import SimpleNamespace

import pytest

import tenfold
from tenfold.net.call import Call
from tests.live_grid import tenfold as run


@pytest.fixture
def cli(shared_grid):
    return shared_grid.cli


@pytest.fixture
def fails(cli):
    """Runs a command that must fail with one line, which it returns. No cap may be in it."""

    def fails(code, *arguments, **options):
        result = cli(*arguments, code=code, **options)
        (line,) = result.stderr.decode().splitlines()
        assert line.startswith("tenfold: ")
        assert not any(text[6:40] in line for text in map(str, arguments) if text.startswith("tf1"))
        return line

    return fails


@pytest.fixture
def grid(shared_grid):
    with tenfold.connect_blocking(shared_grid.home) as grid:
        yield grid


@pytest.fixture
def root(grid):
    """A new directory."""
    return grid.path(grid.create(directory=True).cap)


@pytest.fixture
def sending(monkeypatch):
    """`with sending() as sent:` counts in `sent.bytes` what this process sends to servers."""

    @contextlib.contextmanager
    def sending():
        sent, send = SimpleNamespace(bytes=0), Call.send

        def counted(channel, request, *options):
            sent.bytes += len(request.body)
            return send(channel, request, *options)

        with monkeypatch.context() as patch:
            patch.setattr(Call, "send", counted)
            yield sent

    return sending


@pytest.fixture
def second_device(cli, tmp_path):
    """The folder of a device that was given nothing but the recovery code."""
    run("join", "-", "--home", tmp_path / "second", stdin=cli("recovery-code").stdout)
    return tmp_path / "second"
