"""A file object never sends again what a failed write has left in its buffer."""

import contextlib

import fsspec
import pytest

import tenfold
from tenfold.client.api import blocking
from tests.live_grid import LiveGrid


@contextlib.contextmanager
def filesystem_of(grid, **options):
    filesystem = fsspec.filesystem("tenfold", home=str(grid.home), skip_instance_cache=True, **options)
    try:
        yield filesystem
    finally:
        filesystem.grid.close()
        filesystem.clear_instance_cache()  # Those of other tests share the connection.


def test_a_row_that_is_written_while_the_servers_pause_is_there_at_most_once(tmp_path):
    with LiveGrid(tmp_path / "grid") as grid, filesystem_of(grid, timeout_s=1) as filesystem:
        file = filesystem.grid.create(b"id,amount\n")
        ledger = filesystem.open(str(file.cap), "a")
        ledger.write("1,40\n")
        ledger.flush()
        grid.pause(*range(10))
        ledger.write("2,15\n")
        with pytest.raises((tenfold.OutcomeUnknownError, tenfold.UnavailableError)) as failure:
            ledger.flush()
        grid.resume(*range(10))
        with pytest.raises(failure.type):
            ledger.close()
        assert ledger.closed
        with tenfold.connect_blocking(grid.home) as other:
            (settled := other.open(file.cap)).append(b"")
            assert settled.read().count(b"2,15\n") <= (failure.type is tenfold.OutcomeUnknownError)


@pytest.mark.parametrize("mode", ["a", "ab", "a+b", "r+b"])
@pytest.mark.parametrize(
    ("failure", "applied"),
    [(tenfold.OutcomeUnknownError, True), (KeyboardInterrupt, True), (tenfold.UnavailableError, False)],
)
def test_closing_does_not_repeat_a_failed_flush(shared_grid, monkeypatch, mode, failure, applied):
    method, calls = "write" if mode == "r+b" else "append", []
    save = getattr(blocking.File, method)

    def fails_once(*arguments):
        calls.append(arguments)
        stat = save(*arguments) if applied or len(calls) > 1 else None
        if len(calls) == 1:
            raise failure
        return stat

    monkeypatch.setattr(blocking.File, method, fails_once)
    with filesystem_of(shared_grid) as filesystem:
        file = filesystem.grid.create()
        with pytest.raises(failure), filesystem.open(str(file.cap), mode) as stream:
            stream.write(b"row" if "b" in mode else "row")
            stream.flush()
        assert (len(calls), file.read()) == (1, b"row" * applied)
